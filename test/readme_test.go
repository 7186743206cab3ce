package test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// The README's shell blocks run as one script, which stops at the first failure.
func TestReadmeCommands(t *testing.T) {
	t.Parallel()
	script := `trap 'kill $(jobs -p) 2>/dev/null; wait' ERR` + "\n"
	blocks := regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(string(must(os.ReadFile("../README.md"))), -1)
	for _, block := range blocks {
		script += block[1]
	}
	shell := exec.CommandContext(t.Context(), "bash", "-euxo", "pipefail", "-c", script)
	shell.Dir = t.TempDir()
	shell.Env = append(os.Environ(), "PATH="+filepath.Dir(binary())+string(os.PathListSeparator)+os.Getenv("PATH"))
	if out, err := shell.CombinedOutput(); err != nil || len(blocks) == 0 {
		t.Fatalf("%d blocks: %v\n%s", len(blocks), err, out)
	}
}

func TestLinksLeadSomewhere(t *testing.T) {
	link := regexp.MustCompile(`\]\(([^)#:\s]+)(#[^)]*)?\)`)
	for pattern := range strings.FieldsSeq("../*.md ../docs/*.md ../docs/*/*.md ../journal/*.md ../examples/*/*.md ../python/*.md") {
		for _, page := range must(filepath.Glob(pattern)) {
			for _, match := range link.FindAllStringSubmatch(string(must(os.ReadFile(page))), -1) {
				if _, err := os.Stat(filepath.Join(filepath.Dir(page), match[1])); err != nil {
					t.Errorf("%s links to %s, which is not there", page, match[1])
				}
			}
		}
	}
}

func TestTheIndexListsEveryPage(t *testing.T) {
	index := string(must(os.ReadFile("../docs/README.md")))
	for _, page := range append(must(filepath.Glob("../docs/*/*.md")), must(filepath.Glob("../docs/[a-z]*.md"))...) {
		if !strings.Contains(index, "]("+strings.TrimPrefix(page, "../docs/")+")") {
			t.Errorf("docs/README.md does not list %s", page)
		}
	}
}

func TestEachDesignPageHasADiagramAndInvariants(t *testing.T) {
	diagram := regexp.MustCompile("(?s)```\n[^`]*[─│╱]")
	for _, page := range append(must(filepath.Glob("../docs/design/*.md")), "../ARCHITECTURE.md", "../docs/reference/protocol.md") {
		if text := string(must(os.ReadFile(page))); !diagram.MatchString(text) || !strings.Contains(text, "\n## Invariants\n") {
			t.Errorf(`%s needs a diagram, and a section "Invariants"`, page)
		}
	}
}
