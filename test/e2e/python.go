package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// Python returns an interpreter that has requirements-test.txt, or skips the test.
func Python(t testing.TB) string {
	t.Helper()
	python := os.Getenv("SLICEPROOF_PYTHON")
	if python == "" {
		t.Skip("needs SLICEPROOF_PYTHON, a Python with requirements-test.txt, which make test provides")
	}
	return python
}

// InstallPackage installs the Python package, with its program, under dir. The function
// that it returns runs Python there, requires success, and returns what was printed.
func InstallPackage(t *testing.T, dir string) func(t *testing.T, args ...string) string {
	dependOnSource()
	python, source := Python(t), Must(filepath.Abs("../../python"))
	path := filepath.Join(dir, "site") + string(os.PathListSeparator) + filepath.Join(source, "tests")
	run := func(t *testing.T, args ...string) string {
		t.Helper()
		var stderr strings.Builder
		cmd := exec.CommandContext(t.Context(), python, args...)
		cmd.Dir, cmd.Env, cmd.Stderr = dir, append(os.Environ(), "PYTHONPATH="+path, "PYTHONDONTWRITEBYTECODE=1"), &stderr
		out, err := cmd.Output()
		if err != nil {
			t.Fatalf("%v: %v\n%s%s", args, err, out, &stderr)
		}
		return string(out)
	}
	run(t, "-m", "pip", "install", "--no-index", "--no-deps", "--no-build-isolation", "--target", "site", source)
	return run
}
