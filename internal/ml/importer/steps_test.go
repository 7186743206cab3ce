package importer

import (
	"slices"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/tensor"
)

// A commitment depends on the list of steps, so the quick way to find them must give what halving does.
func TestEvenStepsAreThoseThatHalvingFinds(t *testing.T) {
	for name, f := range map[string]func(int64) int64{
		"constant": func(int64) int64 { return 7 },
		"steep":    func(x int64) int64 { return min(max(3*x, -900), 900) },
		"rounded":  func(x int64) int64 { return int64(tensor.Rescale(int32(x), 1.0/7777, -20000, 30000)) },
		"uneven":   func(x int64) int64 { return max(x, 0) * x >> 46 },
	} {
		for _, inputs := range []tensor.Range{{Lo: -1 << 28, Hi: 1 << 28}, {Lo: 5, Hi: 5}, {Lo: -1, Hi: 1}} {
			got := evenSteps(inputs, func(x int64) int32 { return int32(f(x)) })
			if want := monotoneSteps(inputs, f); !slices.Equal(got, want) {
				t.Errorf("%s, over %v: got %d steps, which are not the %d that halving finds", name, inputs, len(got), len(want))
			}
		}
	}
}
