package slice

import (
	"math/bits"
	"slices"

	"github.com/sliceproof/sliceproof/internal/model"
	"github.com/sliceproof/sliceproof/internal/parallel"
	"github.com/sliceproof/sliceproof/internal/zk/field"
)

// A dense op's result is a step function of its accumulator. Each step is covered,
// with overlaps if need be, by runs whose lengths are powers of two. To show that
// acc lies in a run [lo, lo + 2^k), the prover commits to one number,
//
//	offset = (acc - lo) + mark(k),
//
// and looks up (channel, code, acc - offset) among the runs' (channel, code,
// lo - mark(k)), and offset among all d + mark(k) with d < 2^k.
//
// Nothing says outright that both lookups use the same k. But the marks are further
// apart than any two accumulators of a channel, so with two different ones acc would
// be a number that no input can produce.

const maxRunBits = 16

// A stepTable is the runs of one dense op.
type stepTable struct {
	lengths []int     // the k in use, ascending
	longest [33]uint8 // by floor(log2(a step's width)): the index of the longest that fits
	spacing int64     // between marks
	first   []int     // each channel's first run, and then the number of runs

	// By run, in order of channel and then of lo.
	lo     []int64
	length []uint8 // an index of lengths
	codes  []uint8
}

func (t *stepTable) mark(length uint8) int64 { return int64(length) * t.spacing }

func newStepTable(d *model.Dense) *stepTable {
	steps := make([][]model.Step, len(d.Bias))
	parallel.Ranges(len(steps), 64, func(lo, hi int) {
		for c := lo; c < hi; c++ {
			steps[c] = d.Steps(c)
		}
	})
	t := &stepTable{lengths: chooseLengths(steps), first: make([]int, len(steps)+1)}
	t.spacing = field.P / int64(len(t.lengths))

	for k := range t.longest {
		i, _ := slices.BinarySearch(t.lengths, k+1)
		t.longest[k] = uint8(max(0, i-1))
	}

	for c, channel := range steps {
		t.first[c+1] = t.first[c]
		for i := range channel {
			lo, end, length := t.cover(channel, i)
			t.first[c+1] += int((end-lo-1)>>t.lengths[length]) + 1
		}
	}
	n := t.first[len(steps)]
	t.lo, t.length, t.codes = make([]int64, n), make([]uint8, n), make([]uint8, n)
	for c, channel := range steps {
		run := t.first[c]
		for i, s := range channel {
			lo, end, length := t.cover(channel, i)
			for size := int64(1) << t.lengths[length]; lo < end; lo, run = lo+size, run+1 {
				t.lo[run], t.length[run], t.codes[run] = min(lo, end-size), length, s.Code
			}
		}
	}
	return t
}

// cover returns the accumulators [lo, end) that a channel's i-th step covers, and the
// length of its runs.
func (t *stepTable) cover(steps []model.Step, i int) (lo, end int64, length uint8) {
	lo, end = int64(steps[i].Lo), int64(steps[i].Hi)+1
	// An outermost step may be stretched over what can't be reached.
	if least := int64(1) << t.lengths[0]; i == 0 {
		lo = min(lo, end-least)
	} else if i == len(steps)-1 {
		end = max(end, lo+least)
	}
	return lo, end, t.longest[bits.Len64(uint64(end-lo))-1]
}

// chooseLengths picks the lengths of runs that make the two tables small, and no
// more of them than can have their marks far enough apart.
func chooseLengths(steps [][]model.Step) []int {
	var count, total [maxRunBits + 1]int64 // of the steps, by the longest run that fits
	var spread int64
	shortest := maxRunBits
	for _, channel := range steps {
		spread = max(spread, int64(channel[len(channel)-1].Hi)-int64(channel[0].Lo))
		for i, s := range channel {
			width := int64(s.Hi) - int64(s.Lo) + 1
			k := min(maxRunBits, bits.Len64(uint64(width))-1)
			count[k], total[k] = count[k]+1, total[k]+width
			if i > 0 && i < len(channel)-1 {
				shortest = min(shortest, k)
			}
		}
	}
	if spread > model.MaxSpread {
		panic("slice: accumulators too far apart for the field")
	}
	// acc and lo + d differ by at most the spread and two runs.
	limit := int(field.P / (spread + 2<<maxRunBits + 1))

	// A run is four committed elements, and an offset two.
	cost := func(lengths []int) (sum int64) {
		for _, k := range lengths {
			sum += 2 << k
		}
		for k := range count {
			i, _ := slices.BinarySearch(lengths, k+1)
			sum += 4 * (total[k]>>lengths[max(0, i-1)] + count[k]/2)
		}
		return sum
	}
	var lengths []int
	for k := range maxRunBits + 1 {
		lengths = append(lengths, k)
	}
	for len(lengths) > 1 {
		var best []int
		for i := range lengths {
			fewer := slices.Delete(slices.Clone(lengths), i, i+1)
			if fewer[0] <= shortest && (best == nil || cost(fewer) < cost(best)) {
				best = fewer
			}
		}
		if len(lengths) <= limit && cost(best) > cost(lengths) {
			break
		}
		lengths = best
	}
	return lengths
}

// tables is the runs' triples, and the allowed offsets.
func (t *stepTable) tables() []table {
	n := len(t.lo)
	runs := table{make([]int32, n), make([]int32, n), make([]int32, n)}
	for c := range len(t.first) - 1 {
		for i := t.first[c]; i < t.first[c+1]; i++ {
			runs[0][i], runs[1][i], runs[2][i] = int32(c), int32(t.codes[i]), int32((t.lo[i]-t.mark(t.length[i]))%field.P)
		}
	}
	var offsets []int32
	for i, k := range t.lengths {
		for d := range int64(1) << k {
			offsets = append(offsets, int32(d+t.mark(uint8(i))))
		}
	}
	return []table{runs, {offsets}}
}

// place finds the run of each accumulator of one channel. It writes the offsets,
// replaces each accumulator with its run's entry of starts, and counts the uses
// of both tables' rows.
func (t *stepTable) place(c int, acc, offsets, starts, runUses, offsetUses []int32) {
	first, end := t.first[c], t.first[c+1]
	starts, runUses = starts[first:end], runUses[first:end]
	length := t.length[first:end]
	var marks, rows [maxRunBits + 2]int32 // by length: its mark, and its first row of offsets
	for i, k := range t.lengths {
		marks[i], rows[i+1] = int32(t.mark(uint8(i))), rows[i]+1<<k
	}

	// lo is relative to the least accumulator, and ends in one that is never reached.
	least, span := slices.Min(acc), slices.Max(acc)-slices.Min(acc)
	lo := make([]int32, end-first+1)
	for i, v := range t.lo[first:end] {
		lo[i] = int32(v - int64(least))
	}
	lo[end-first] = span + 1

	// An index from the top bits leaves a step or two to walk.
	shift := max(0, bits.Len32(uint32(span))-min(12, bits.Len(uint(len(acc)))-1))
	index := make([]int32, span>>shift+1)
	run := int32(0)
	for i := range index {
		for lo[run+1] <= int32(i)<<shift {
			run++
		}
		index[i] = run
	}
	for k, a := range acc {
		a -= least
		run := index[a>>(shift&31)]
		run -= (lo[run+1] - a - 1) >> 31 // without a branch, which would be a guess
		for lo[run+1] <= a {
			run++
		}
		d := a - lo[run]
		acc[k], offsets[k] = starts[run], d+marks[length[run]]
		runUses[run]++
		offsetUses[rows[length[run]]+d]++
	}
}
