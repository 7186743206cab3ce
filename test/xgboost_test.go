package test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// TestXGBoostExample runs examples/xgboost on claims that have strings and missing numbers.
func TestXGBoostExample(t *testing.T) {
	if os.Getenv("SLICEPROOF_PYTHON") == "" {
		t.Skip("needs SLICEPROOF_PYTHON, a Python with requirements-test.txt, which make test provides")
	}
	t.Parallel()
	dir := t.TempDir()
	claims := filepath.Join(dir, "claims.csv")
	check(t, os.WriteFile(claims, []byte(strings.ReplaceAll(string(labelledClaims()), ",300,", ",,")), 0o600))
	cmd := exec.CommandContext(t.Context(), "../examples/xgboost/run.sh", claims, dir, "--trees", "40")
	cmd.Env = append(os.Environ(), "SLICEPROOF="+binary())
	out, err := cmd.CombinedOutput()
	if err != nil || !strings.Contains(string(out), "600 of 600 verified labels are ONNX Runtime's") {
		t.Fatalf("%v\n%s", err, out)
	}
}
