package submit

import (
	"errors"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/internal/tool/scorefile"
	"github.com/sliceproof/sliceproof/receipt"
)

func TestNoTextInTheScoresIsAFormula(t *testing.T) {
	dir, model := t.TempDir(), &receipt.Digest{}
	outputs := func(label string, p ...float64) []receipt.Tensor {
		return []receipt.Tensor{{Name: "@label", Datatype: "BYTES", Text: []string{label}}, {Name: "p", Datatype: "FP32", Data: p}}
	}
	r := &run{Job: Job{Results: filepath.Join(dir, scorefile.ResultsFile), Scores: filepath.Join(dir, "scores.csv")}, lines: []Line{
		{Index: 0, ID: "a", Error: "it failed"},
		{Index: 1, ID: "b", Model: model, Outputs: outputs(" =1+1", -0.5, float64(float32(0.1)))},
		{Index: 2, ID: "c", Model: model, Outputs: outputs("São, \"Paulo\"", 3, math.NaN()), Saturated: scorefile.Marked},
	}}
	for _, step := range []func() error{r.writeResults, r.writeScores, r.writeResults, r.writeScores} {
		if err := step(); err != nil {
			t.Fatal(err)
		}
	}
	got, _ := os.ReadFile(r.Scores)
	want := "\ufeffindex,id,'@label,p_0,p_1,saturated,model_commitment,error\n0,a,,,,,,it failed\n1,b,' =1+1,-0.5,0.1,false,M,\n2,c,\"São, \"\"Paulo\"\"\",3,,true,M,\n"
	if string(got) != strings.ReplaceAll(want, "M", model.String()) {
		t.Errorf("got %s", got)
	}
}

func TestFetchedScoresCallNoClaimUnsaturated(t *testing.T) {
	dir, model := t.TempDir(), &receipt.Digest{}
	outputs := []receipt.Tensor{{Name: "p", Datatype: "FP32", Data: []float64{1}}}
	r := &run{Job: Job{Results: filepath.Join(dir, scorefile.ResultsFile), Scores: filepath.Join(dir, "scores.csv")}, lines: []Line{
		{Index: 0, ID: "a", Model: model, Outputs: outputs, Saturated: scorefile.Unknown},
		{Index: 1, ID: "b", Model: model, Outputs: outputs, Saturated: scorefile.Marked},
	}}
	if err := errors.Join(r.writeResults(), r.writeScores()); err != nil {
		t.Fatal(err)
	}
	if got, _ := os.ReadFile(r.Scores); !strings.Contains(string(got), "\n0,a,1,,") || !strings.Contains(string(got), "\n1,b,1,true,") {
		t.Errorf("got %s", got)
	}
}

func TestScoresReplaceNoTableOfClaims(t *testing.T) {
	r := &run{Job: Job{Scores: filepath.Join(t.TempDir(), "claims.csv")}}
	for table, replaceable := range map[string]bool{
		"\ufeffindex,id,amount\r\n0,a,12.5\r\n":                      false,
		"\ufeffindex,id,p,saturated,model_commitment,error\r\n":      true,
		"\ufeffindex,id,\"p\nq\",saturated,model_commitment,error\n": true,
		"": true,
	} {
		if err := os.WriteFile(r.Scores, []byte(table), 0o600); err != nil {
			t.Fatal(err)
		}
		if err := r.readOldScores(); (err == nil) != replaceable {
			t.Errorf("%q: %v", table, err)
		}
	}
}
