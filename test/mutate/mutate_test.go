package main

import (
	"os/exec"
	"path/filepath"
	"testing"
)

// Trying the mutants takes hours, and is left to make mutate. A check whose form hides it from that must be found sooner.
func TestThePythonVerifiersChecksCanBeListed(t *testing.T) {
	if _, err := exec.LookPath("python3"); err != nil {
		t.Skip("needs python3")
	}
	for file := range pythonTests {
		cmd := exec.Command("python3", "-B", "checks.py", filepath.Join("../../reference", file))
		if _, err := cmd.Output(); err != nil {
			t.Errorf("%s: %v", file, err)
		}
	}
}
