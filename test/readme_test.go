package test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
)

// runScript runs a script until its first failure, and returns its trace. However the shell ends, it stops its jobs.
// The trace goes to a file, so that if the tests are killed, no broken pipe kills the shell before it has done that.
func runScript(t *testing.T, script string) (trace string, err error) {
	file := must(os.Create(filepath.Join(t.TempDir(), "trace")))
	defer file.Close()
	shell := exec.Command("bash", "-euxo", "pipefail", "-c", `trap 'kill $(jobs -p) 2>/dev/null || true; wait' EXIT`+"\n"+script)
	shell.Dir, shell.Stdout, shell.Stderr = t.TempDir(), file, file
	shell.Env = append(os.Environ(), "PATH="+filepath.Dir(binary())+string(os.PathListSeparator)+os.Getenv("PATH"))
	err = shell.Run()
	return string(must(os.ReadFile(file.Name()))), err
}

// The README's shell blocks run as one script.
func TestReadmeCommands(t *testing.T) {
	t.Parallel()
	var script string
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(string(must(os.ReadFile("../README.md"))), -1) {
		script += block[1]
	}
	if trace, err := runScript(t, script); err != nil || script == "" {
		t.Fatalf("%v\n%s", err, trace)
	}
}

func TestAScriptThatFailsLeavesNoJob(t *testing.T) {
	t.Parallel()
	for _, failure := range []string{"false", "echo $unset", "exit 1", "kill $$", "kill -PIPE $$"} {
		// The script fails only once its job is running.
		trace, err := runScript(t, "mkfifo ready; sh -c 'echo $$ >ready; exec sleep 600' & job=$(<ready)\n"+failure)
		pid := must(strconv.Atoi(regexp.MustCompile(`job=(\d+)`).FindStringSubmatch(trace)[1]))
		if left := must(os.FindProcess(pid)).Kill() == nil; left || err == nil {
			t.Errorf("after %q, the job is left: %v, and the error is %v", failure, left, err)
		}
	}
}

func TestLinksLeadSomewhere(t *testing.T) {
	link := regexp.MustCompile(`\]\(([^)#:\s]+)(#[^)]*)?\)`)
	for pattern := range strings.FieldsSeq("../*.md ../docs/*.md ../docs/*/*.md ../journal/*.md ../journal/bugs/*.md ../examples/*/*.md ../python/*.md promises/*.md") {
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
