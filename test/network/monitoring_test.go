package network

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/test/e2e"
)

const alertTests = "../../deploy/alerts_test.yaml"

func TestAlertsFireAndQueriesParse(t *testing.T) {
	if _, err := exec.LookPath("promtool"); err != nil && os.Getenv("SLICEPROOF_PYTHON") == "" {
		t.Skip("make test installs promtool")
	}
	tests := string(e2e.Must(os.ReadFile(alertTests)))
	for _, alert := range regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(string(e2e.Must(os.ReadFile(e2e.AlertRules))), -1) {
		if !strings.Contains(tests, fmt.Sprintf("alertname=%q", alert[1])) {
			t.Errorf("%s has no test", alert[1])
		}
	}
	panels, asRules := filepath.Join(t.TempDir(), "panels.yaml"), "groups:\n- name: panels\n  rules:\n"
	for i, query := range e2e.DashboardQueries(t) {
		asRules += fmt.Sprintf("  - {record: query%d, expr: %q}\n", i, query)
	}
	e2e.Check(t, os.WriteFile(panels, []byte(asRules), 0o600))
	for _, args := range [][]string{{"check", "rules", "--lint-fatal", e2e.AlertRules, panels}, {"test", "rules", alertTests}} {
		if out, err := exec.Command("promtool", args...).CombinedOutput(); err != nil {
			t.Errorf("promtool %v: %v\n%s", args, err, out)
		}
	}
}
