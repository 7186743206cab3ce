package inference

import (
	"slices"
	"testing"

	"github.com/sliceproof/sliceproof/internal/role/gateway/core"
	"github.com/sliceproof/sliceproof/receipt"
)

func TestTheFirstDimensionOfJoinedOutputsCountsTheRows(t *testing.T) {
	for _, c := range [][2][]int{{{1, 2}, {3, 2}}, {{2, 1}, {3, 2, 1}}, {{2}, {3, 2}}, {{}, {3}}} {
		row := new(core.Request)
		row.Outcome.Outputs = []receipt.Tensor{{Shape: c[0]}}
		if joined, err := joinOutputs([]*core.Request{row, row, row}); err != nil || !slices.Equal(joined[0].Shape, c[1]) {
			t.Errorf("three of %v give %v, %v", c[0], joined, err)
		}
	}
}
