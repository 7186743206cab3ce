package tables

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

	"github.com/sliceproof/sliceproof/client"
	"github.com/sliceproof/sliceproof/internal/tool/audit"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/test/e2e"
)

func TestMain(m *testing.M) { e2e.Main(m) }

// requests are table_cases.claims, as a producer would write them for the relay or the API.
func requests(ports []receipt.Port) (text string) {
	for _, c := range [][7]any{
		{"c1", 1250.5, 3, 1, "Audi", "two\r\nlines", "2027-01-01"},
		{"c2", "null", 40, 0, "sliceproof:missing", "", "2027-01-02"},
		{"c3", 0.1, "null", 1, "Ford", "São Paulo", "2027-01-03"},
		{"c4", 80, 1, 0, "AUDI", "NA", "2027-01-04"},
	} {
		var inputs []string
		for i, name := range []string{"amount", "days", "urgent", "make", "note", "day"} {
			datatype, value := ports[slices.IndexFunc(ports, func(p receipt.Port) bool { return p.Name == name })].Datatype, fmt.Sprint(c[i+1])
			if datatype == "BYTES" {
				value = fmt.Sprintf("%q", value)
			}
			inputs = append(inputs, fmt.Sprintf(`{"name": %q, "shape": [1, 1], "datatype": %q, "data": [%s]}`, name, datatype, value))
		}
		text += fmt.Sprintf(`{"id": %q, "inputs": [%s]}`+"\n", c[0], strings.Join(inputs, ","))
	}
	return text
}

// Python sends the claims first. An ID has one input, so any other way that read a value otherwise would get a conflict.
func TestOneTableIsOneClaimByEveryWayIn(t *testing.T) {
	python, source := e2e.Python(t), e2e.Must(filepath.Abs("../../python"))
	n := e2e.StartNetworkOn(t, "--stores 1")
	first := exec.CommandContext(t.Context(), python, "-B", e2e.Must(filepath.Abs("testdata/ways.py")))
	first.Dir, first.Stderr = n.Dir, t.Output()
	first.Env = append(os.Environ(), "SLICEPROOF_BIN="+n.Command(t.Context()).Path, "PYTHONPATH="+source+"/src"+string(os.PathListSeparator)+source+"/tests")
	model := "--model " + string(e2e.Must(first.Output()))
	var card struct{ Inputs []receipt.Port }
	n.Run(t, 0, &card, "model inspect model.onnx --no-costs")
	e2e.Check(t, os.WriteFile(n.Path("claims.jsonl"), []byte(requests(card.Inputs)), 0o600))
	to, key := "--dir cluster --tenant insurer-01 "+model, "--salt-key "+e2e.Must(client.DefaultSaltKeyFile())

	type row struct {
		Input  string `parquet:"input_commitment"`
		Marked *bool  `parquet:"marked,optional"`
	}
	audited := func(folder, flags string) (report audit.Report, inputs, marks string) {
		n.Run(t, 0, &report, "audit --rows rows.parquet", folder, model, flags)
		for _, r := range e2e.Must(parquet.ReadFile[row](n.Path("rows.parquet"))) {
			if inputs += r.Input; r.Marked == nil {
				marks += "unknown "
			} else {
				marks += fmt.Sprint(*r.Marked, " ")
			}
		}
		return report, inputs, marks
	}
	_, want, marks := audited("python", "")
	if marks != "unknown unknown unknown unknown " {
		t.Errorf("with no claims, the marks are %s", marks)
	}
	paths := append(saved(t, "claims"), "claims.jsonl")
	for i, path := range paths {
		n.Run(t, 0, nil, "submit --name fraud", path, "--out", i, to)
		report, inputs, marks := audited(fmt.Sprint(i), "--claims "+path+" "+key)
		if inputs != want || report.Claims.Tied != 4 || report.Saturated != 1 || marks != "false false false true " {
			t.Errorf("%s: the audit finds %+v and the marks %s", path, report, marks)
		}
	}
	n.Run(t, 0, nil, "prove model.onnx --slices 1 --tenant insurer-01 --out proved --requests", paths[1])
	if _, inputs, _ := audited("proved", ""); inputs != want {
		t.Error("prove gives other input commitments")
	}

	n.Run(t, 0, nil, "submit --name fraud --job night --detach --out night", paths[1], to)
	for folder, want := range map[string][2]string{"night": {"false", ""}, "elsewhere": {"", `"saturated":null`}} {
		n.Run(t, 0, nil, "fetch --job night --out", folder, "--scores", folder+"/scores.csv", to)
		n.Run(t, 0, nil, "audit", folder, model)
		table, results := strings.Split(string(n.Read(folder+"/scores.csv")), "\n"), strings.Split(string(n.Read(folder+"/results.jsonl")), "\n")
		for i, result := range results[:4] {
			if i == 3 && folder == "night" {
				want = [2]string{"true", `"saturated":true`}
			}
			cells := strings.Split(table[i+1], ",")
			if cells[len(cells)-3] != want[0] || !strings.Contains(result, want[1]) || want[1] == "" && strings.Contains(result, "saturated") {
				t.Errorf("fetched into %s: %s and %s", folder, table[i+1], result)
			}
		}
	}

	// A copy that denies a mark is exposed by the folder's other files, or else by the claim.
	unmarked := []byte(strings.ReplaceAll(string(n.Read("night/scores.csv")), ",true,", ",false,"))
	e2e.Check(t, os.WriteFile(n.Path("night/copy.csv"), unmarked, 0o600))
	n.Refused(t, "is said not to be marked", "audit night", model)
	e2e.Check(t, os.WriteFile(n.Path("elsewhere/copy.csv"), unmarked, 0o600))
	n.Refused(t, "is said not to be marked", "audit elsewhere --claims", paths[1], key, model)

	// A run that can't tell the marks keeps those of the files that it replaces.
	n.Run(t, 0, nil, "fetch --job night --out third --results night/results.jsonl", to)
	n.Run(t, 0, nil, "fetch --job night --out fourth --scores night/scores.csv", to)
	if table, results := string(n.Read("night/scores.csv")), string(n.Read("night/results.jsonl")); strings.Count(table, ",true,") != 1 || strings.Count(results, `"saturated":true`) != 1 {
		t.Errorf("a mark was lost: %s and %s", table, results)
	}

	// prove numbers requests by their lines, and submit by their count.
	bare := regexp.MustCompile(`"id": "c.", `).ReplaceAllString(requests(card.Inputs), "")
	e2e.Check(t, os.WriteFile(n.Path("bare.jsonl"), []byte(strings.ReplaceAll(bare, "\n", "\n\n")), 0o600))
	n.Run(t, 0, nil, "prove model.onnx --slices 1 --tenant insurer-01 --out by-line --requests bare.jsonl")
	n.Run(t, 0, nil, "submit --name fraud bare.jsonl --out by-count", to)
	for _, folder := range []string{"by-line", "by-count"} {
		if report, _, _ := audited(folder, "--claims bare.jsonl "+key); report.Claims.Tied != 4 || report.Claims.Unscored != 0 {
			t.Errorf("%s: the audit finds %+v", folder, report.Claims)
		}
	}
}
