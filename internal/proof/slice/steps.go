package slice

import (
	"math/bits"
	"slices"

	"github.com/sliceproof/sliceproof/internal/model"
	"github.com/sliceproof/sliceproof/internal/parallel"
)

// A dense op's result is a step function of its accumulator. Each step is cut into
// runs of at most 2^k. To show that acc lies in the run from lo to hi, the prover
// commits to two distances, acc - lo and hi - acc. It looks up (channel, code, lo, hi)
// among the runs, and each distance among the numbers below 2^k. The distances add up
// to hi - lo, and are too small to wrap.

const maxRunBits = 20

// A stepTable is the runs of one dense op.
type stepTable struct {
	bits  int   // k
	first []int // each channel's first run, and then the number of runs

	// By run, in order of channel and then of lo.
	lo, hi []int32
	codes  []uint8
}

func newStepTable(d *model.Dense) *stepTable {
	steps := make([][]model.Step, len(d.Bias))
	parallel.Ranges(len(steps), 64, func(lo, hi int) {
		for c := lo; c < hi; c++ {
			steps[c] = d.Steps(c)
		}
	})
	k, n := chooseBits(steps)
	t := &stepTable{bits: k, first: make([]int, len(steps)+1), lo: make([]int32, 0, n), hi: make([]int32, 0, n), codes: make([]uint8, 0, n)}
	for c, channel := range steps {
		for _, s := range channel {
			for lo := int64(s.Lo); lo <= int64(s.Hi); lo += 1 << k {
				t.lo, t.hi, t.codes = append(t.lo, int32(lo)), append(t.hi, int32(min(lo+1<<k-1, int64(s.Hi)))), append(t.codes, s.Code)
			}
		}
		t.first[c+1] = len(t.lo)
	}
	return t
}

// chooseBits picks the k that makes the two tables cheapest, and counts its runs.
func chooseBits(steps [][]model.Step) (best int, runs int64) {
	var count int64
	var extra [maxRunBits + 1]int64 // runs, beyond one a step
	for _, channel := range steps {
		count += int64(len(channel))
		for _, s := range channel {
			for k, width := 0, int64(s.Hi)-int64(s.Lo); width > 0 && k <= maxRunBits; k, width = k+1, width>>1 {
				extra[k] += width
			}
		}
	}
	// A run is five committed elements and a distance two. Each is also a fraction,
	// which costs as much as two more.
	cost := func(k int) int64 { return 7*extra[k] + 4<<k }
	for k := range extra {
		if cost(k) < cost(best) {
			best = k
		}
	}
	return best, count + extra[best]
}

// tables is the runs, and the allowed distances.
func (t *stepTable) tables() []table {
	runs := table{make([]int32, len(t.lo)), make([]int32, len(t.lo)), t.lo, t.hi}
	for c := range len(t.first) - 1 {
		for i := t.first[c]; i < t.first[c+1]; i++ {
			runs[0][i], runs[1][i] = int32(c), int32(t.codes[i])
		}
	}
	distances := make([]int32, 1<<t.bits)
	for d := range distances {
		distances[d] = int32(d)
	}
	return []table{runs, {distances}}
}

// place finds the run of each accumulator of one channel, which it takes from
// w.Starts. It writes the run's ends and the distances to them, and counts the uses of
// both tables' rows.
func (t *stepTable) place(c, rows int, w *OpWitness, distanceUses []int32) {
	first, end := t.first[c], t.first[c+1]
	starts, ends, runUses := t.lo[first:end], t.hi[first:end], w.Counts[0][first:end]
	acc, last := w.Starts[c*rows:][:rows], w.Ends[c*rows:][:rows]
	offsets, rests := w.Offsets[c*rows:][:rows], w.Rests[c*rows:][:rows]

	// An index from the top bits leaves a step or two to walk.
	least, span := slices.Min(acc), slices.Max(acc)-slices.Min(acc)
	shift := max(0, bits.Len32(uint32(span))-min(12, bits.Len(uint(len(acc)))-1))
	index := make([]int32, span>>shift+1)
	run := int32(0)
	for i := range index {
		for ends[run] < least+int32(i)<<shift {
			run++
		}
		index[i] = run
	}
	for k, a := range acc {
		run := index[(a-least)>>(shift&31)]
		run -= (ends[run] - a) >> 31 // without a branch, which would be a guess
		for ends[run] < a {
			run++
		}
		lo, hi := starts[run], ends[run]
		acc[k], last[k], offsets[k], rests[k] = lo, hi, a-lo, hi-a
		runUses[run]++
		distanceUses[a-lo]++
		distanceUses[hi-a]++
	}
}
