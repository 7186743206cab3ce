package examples

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/test/e2e"
)

// TestXGBoostExample runs examples/xgboost on claims that have strings and missing numbers.
func TestXGBoostExample(t *testing.T) {
	e2e.Python(t)
	t.Parallel()
	dir := t.TempDir()
	claims := filepath.Join(dir, "claims.csv")
	e2e.Check(t, os.WriteFile(claims, []byte(strings.ReplaceAll(string(labelledClaims()), ",300,", ",,")), 0o600))
	cmd := exec.CommandContext(t.Context(), "../../examples/xgboost/run.sh", claims, dir, "--trees", "40")
	cmd.Env = append(os.Environ(), "SLICEPROOF="+e2e.Binary())
	out, err := cmd.CombinedOutput()
	if err != nil || !strings.Contains(string(out), "600 of 600 verified labels are ONNX Runtime's") {
		t.Fatalf("%v\n%s", err, out)
	}
}
