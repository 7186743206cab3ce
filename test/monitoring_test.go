package test

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

const (
	alertRules = "../deploy/chart/files/alerts.yaml"
	alertTests = "../deploy/alerts_test.yaml"
	dashboard  = "../deploy/chart/files/dashboard.json"
)

func dashboardQueries(t *testing.T) (queries []string) {
	var file struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	check(t, json.Unmarshal(must(os.ReadFile(dashboard)), &file))
	for _, panel := range file.Panels {
		for _, target := range panel.Targets {
			queries = append(queries, strings.ReplaceAll(target.Expr, "$__rate_interval", "1m"))
		}
	}
	return queries
}

func TestAlertsFireAndQueriesParse(t *testing.T) {
	if _, err := exec.LookPath("promtool"); err != nil && os.Getenv("SLICEPROOF_PYTHON") == "" {
		t.Skip("make test installs promtool")
	}
	tests := string(must(os.ReadFile(alertTests)))
	for _, alert := range regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(string(must(os.ReadFile(alertRules))), -1) {
		if !strings.Contains(tests, fmt.Sprintf("alertname=%q", alert[1])) {
			t.Errorf("%s has no test", alert[1])
		}
	}
	panels, asRules := filepath.Join(t.TempDir(), "panels.yaml"), "groups:\n- name: panels\n  rules:\n"
	for i, query := range dashboardQueries(t) {
		asRules += fmt.Sprintf("  - {record: query%d, expr: %q}\n", i, query)
	}
	check(t, os.WriteFile(panels, []byte(asRules), 0o600))
	for _, args := range [][]string{{"check", "rules", "--lint-fatal", alertRules, panels}, {"test", "rules", alertTests}} {
		if out, err := exec.Command("promtool", args...).CombinedOutput(); err != nil {
			t.Errorf("promtool %v: %v\n%s", args, err, out)
		}
	}
}

// metricsExist requires that some node exports each series that an alert or the dashboard selects.
// Prometheus takes a misspelt name for a series with no samples, and such an alert would never fire.
// It takes either the series of external storage, or all the others.
func (n *network) metricsExist(t *testing.T, external bool) {
	var pages []byte
	for _, node := range n.Layout.Nodes {
		_, page := n.call("", "GET", node.Metrics, "")
		pages = append(pages, page...)
	}
	selector := regexp.MustCompile(`\b((?:sliceproof|process)_\w+)(\{[^}]*\})?`)
	ofExternal := regexp.MustCompile(`^sliceproof_(database|bucket)_`)
	matcher := regexp.MustCompile(`(\w+)="[^"]*"`)
	for _, selected := range selector.FindAllStringSubmatch(fmt.Sprint(string(must(os.ReadFile(alertRules))), dashboardQueries(t)), -1) {
		series := `(?m)^` + selected[1] + `\b`
		for _, label := range matcher.FindAllStringSubmatch(selected[2], -1) {
			if label[1] != "job" { // Prometheus adds that one
				series += `.*\b` + regexp.QuoteMeta(label[0])
			}
		}
		if ofExternal.MatchString(selected[1]) == external && !regexp.MustCompile(series).Match(pages) {
			t.Errorf("no node exports %s", selected[0])
		}
	}
}
