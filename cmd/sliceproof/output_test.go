package main

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// A command that exits 0 has said that its files are written, so they must outlast a power cut.
func TestCommandsSyncTheFilesThatTheyWrite(t *testing.T) {
	unsynced := regexp.MustCompile(`os\.(WriteFile|Create|MkdirAll)\(.*`)
	sources, _ := filepath.Glob("*.go")
	for _, name := range sources {
		source, err := os.ReadFile(name)
		if err != nil {
			t.Fatal(err)
		}
		for _, call := range unsynced.FindAllString(string(source), -1) {
			if !strings.HasSuffix(name, "_test.go") && !strings.Contains(call, "c.Profile") {
				t.Errorf("%s calls %s, and should use package durable", name, call)
			}
		}
	}
}
