package verdict

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/receipt"
)

func TestNoValueOrNameIsShownAsAnother(t *testing.T) {
	v := accept(&receipt.Result{Tenant: "\\u0430  \u0430", Length: 64, Outputs: []receipt.Tensor{
		{Name: "tie", Datatype: "FP32", Data: []float64{198750.125, math.NaN(), 2}},
		{Name: "integer", Datatype: "INT64", Data: []float64{1073741824}},
		{Name: "double", Datatype: "FP64", Data: []float64{0.10000000149011612, math.NaN()}},
		{Name: "a\u202eb\u3164", Datatype: "BYTES", Text: []string{"Prüfen", "不正", "low, review", ""}},
	}}, nil, time.Time{})
	for _, want := range []Fact{
		{"tenant", `"\\u0430  \u0430"`},
		{"length", "at most 64"},
		{"output", `"tie" = 198750.12 NaN 2`},
		{"output", `"integer" = 1073741824`},
		{"output", `"double" = 0.10000000149011612 NaN`},
		{"output", `"a\u202eb\u3164" = "Prüfen" "不正" "low, review" ""`},
	} {
		if !slices.Contains(v.Facts, want) {
			t.Errorf("%s is not in %s", want, v.Facts)
		}
	}
}

func TestAResultThatMayMeanNothingIsNotGreen(t *testing.T) {
	score := func(value float64) []receipt.Tensor {
		return []receipt.Tensor{{Datatype: "FP32", Data: []float64{value}}}
	}
	for want, results := range map[string][]receipt.Result{
		"good": {{Outputs: score(0.5)}},
		"warn": {{Outputs: score(math.NaN())}, {Outputs: score(0.5), Saturated: receipt.Saturations{receipt.Activation}}},
	} {
		for _, r := range results {
			if v := accept(&r, nil, time.Time{}); v.Tone != want || v.Kind != Verified {
				t.Errorf("%+v is %+v", r, v.Finding)
			}
		}
	}
}
