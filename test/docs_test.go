package test

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

func TestLinksLeadSomewhere(t *testing.T) {
	link := regexp.MustCompile(`\]\(([^)#:\s]+)(#[^)]*)?\)`)
	for pattern := range strings.FieldsSeq("../*.md ../docs/*.md ../docs/*/*.md ../journal/*.md ../journal/bugs/*.md ../journal/bugs/fixed/*.md ../examples/*/*.md ../python/*.md */*.md ../internal/storage/store/builtin/*.md") {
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

// YAML allows that, and PyYAML does not.
func TestTheDescriptionOfTheAPIRepeatsNoAnchor(t *testing.T) {
	seen := map[string]bool{}
	for _, anchor := range regexp.MustCompile(`[:-] (&\w+)`).FindAllStringSubmatch(string(must(os.ReadFile("../docs/reference/openapi.yaml"))), -1) {
		if seen[anchor[1]] {
			t.Errorf("openapi.yaml has %s twice", anchor[1])
		}
		seen[anchor[1]] = true
	}
}
