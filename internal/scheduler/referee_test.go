package scheduler

import (
	"fmt"
	"testing"

	"github.com/sliceproof/sliceproof/internal/model"
)

func TestTheRefereeKeepsFewBoundariesAtATime(t *testing.T) {
	mebibytes := []int64{30, 30, 30, 100, 1, 63, 1}
	groups := inGroups([]model.TensorID{0, 1, 2, 3, 4, 5, 6}, maxKept, func(id model.TensorID) int64 { return mebibytes[id] << 20 })
	if fmt.Sprint(groups) != "[[0 1] [2] [3] [4 5] [6]]" {
		t.Error(groups)
	}
}
