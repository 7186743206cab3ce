package slice

import (
	"slices"
	"testing"

	"github.com/sliceproof/sliceproof/internal/model"
	"github.com/sliceproof/sliceproof/internal/model/modeltest"
)

// The runs of each channel must be its steps, cut up, and no longer than the distances allow.
func TestTheTablesAllowTheTrueCodeAndNoOther(t *testing.T) {
	for name, m := range modeltest.Awkward() {
		t.Run(name, func(t *testing.T) {
			for _, o := range NewProgram(m, whole(m)).ops {
				if o.Dense != nil {
					checkTables(t, o.Dense, o.tables[0], o.tables[1][0])
				}
			}
		})
	}
}

func checkTables(t *testing.T, d *model.Dense, runs table, distances []int32) {
	got := make([][]model.Step, len(d.Bias))
	for i, c := range runs[0] {
		run := model.Step{Lo: runs[2][i], Hi: runs[3][i], Code: uint8(runs[1][i])}
		if run.Hi < run.Lo || int(run.Hi-run.Lo) >= len(distances) {
			t.Fatalf("channel %d has the run %v", c, run)
		}
		if n := len(got[c]); n > 0 && got[c][n-1].Code == run.Code && got[c][n-1].Hi+1 == run.Lo {
			got[c][n-1].Hi = run.Hi
		} else {
			got[c] = append(got[c], run)
		}
	}
	for c := range got {
		if want := d.Steps(c); !slices.Equal(got[c], want) {
			t.Fatalf("channel %d has the runs %v, and the steps %v", c, got[c], want)
		}
	}
}
