package proof

import (
	"slices"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/importer/synth"
)

func TestOneMachinePadsABatchOnlyIfAnotherWouldCostMore(t *testing.T) {
	m := must(compile(t.Context(), generate(synth.Spec{Inputs: 8, Width: 900, Layers: 5, Outputs: 1}), []int{2, 4}, []int{1, 4, 8192}, nil))
	for _, c := range []struct {
		requests, most int
		rows           []int
	}{{1, 9000, []int{1}}, {3, 9000, []int{4}}, {8000, 9000, []int{8192}}, {8195, 9000, []int{4, 8192}}, {7, 3, []int{1, 4, 4}}, {5, 9000, []int{1, 4}}} {
		var rows []int
		for _, class := range m.Batches(c.requests, c.most) {
			if rows = append(rows, class.Rows); class.Slices != 2 {
				t.Errorf("%d requests take a finer cut: %v", c.requests, class)
			}
		}
		if slices.Sort(rows); !slices.Equal(rows, c.rows) {
			t.Errorf("%d requests, at most %d together, take %v", c.requests, c.most, rows)
		}
	}
}
