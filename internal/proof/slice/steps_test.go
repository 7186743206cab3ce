package slice

import (
	"slices"
	"testing"

	"github.com/sliceproof/sliceproof/internal/model"
	"github.com/sliceproof/sliceproof/internal/model/modeltest"
	"github.com/sliceproof/sliceproof/internal/zk/field"
)

// An interval is the integers from lo to hi, inclusive.
type interval struct{ lo, hi int64 }

// merge joins the intervals that touch.
func merge(intervals []interval) (merged []interval) {
	slices.SortFunc(intervals, func(a, b interval) int { return int(a.lo - b.lo) })
	for _, in := range intervals {
		if n := len(merged); n > 0 && in.lo <= merged[n-1].hi+1 {
			merged[n-1].hi = max(merged[n-1].hi, in.hi)
		} else {
			merged = append(merged, in)
		}
	}
	return merged
}

// This pairs every run with every offset, whatever its mark, modulo P: all that the
// two lookups allow. The reachable accumulators that can be given a code must be
// exactly those that have it.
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

// With many channels the commonest widths get lengths of their own, and here there are more
// of those than marks.
func TestLengthsOfEveryWidthStayApart(t *testing.T) {
	const channels, fanIn = 60, 700
	var multipliers []float32
	for c := range channels {
		multipliers = append(multipliers, 1/(10.5+2*float32(c)))
	}
	d := model.NewDense(fanIn, slices.Repeat([]int16{127, -127}, channels*fanIn/2), make([]int32, channels), multipliers, 128)
	steps := newStepTable(d)
	if n := len(steps.lengths); n < 64 || n >= 2*channels {
		t.Fatal(n, "lengths")
	}
	tables := steps.tables()
	checkTables(t, d, tables[0], tables[1][0])
}

func checkTables(t *testing.T, d *model.Dense, runs table, offsets []int32) {
	var allowed []interval
	for _, offset := range offsets {
		allowed = append(allowed, interval{int64(offset), int64(offset)})
	}
	allowed = merge(allowed)

	for c := range d.Bias {
		var want, got [256][]interval
		steps := d.Steps(c)
		for _, s := range steps {
			want[s.Code] = append(want[s.Code], interval{int64(s.Lo), int64(s.Hi)})
		}
		least, greatest := int64(steps[0].Lo), int64(steps[len(steps)-1].Hi)
		for i, channel := range runs[0] {
			for j := 0; int(channel) == c && j < len(allowed); j++ {
				for wraps := int64(-3); wraps <= 3; wraps++ {
					start := int64(runs[2][i]) + wraps*field.P
					if in := (interval{max(least, start+allowed[j].lo), min(greatest, start+allowed[j].hi)}); in.lo <= in.hi {
						got[runs[1][i]] = append(got[runs[1][i]], in)
					}
				}
			}
		}
		for code := range want {
			if got := merge(got[code]); !slices.Equal(got, want[code]) {
				t.Fatalf("channel %d: code %d can be proved of %v, and belongs to %v", c, code, got, want[code])
			}
		}
	}
}
