package slice

import (
	"github.com/sliceproof/sliceproof/internal/model"
	"github.com/sliceproof/sliceproof/internal/parallel"
	"github.com/sliceproof/sliceproof/internal/zk/field"
)

// A dense op's result is a step function of its accumulator. Each step is covered,
// with overlaps if need be, by runs of a few lengths. To show that acc lies in a run
// [lo, lo + n), the prover commits to one number,
//
//	offset = (acc - lo) + mark(n),
//
// and looks up (channel, code, acc - offset) among the runs' (channel, code,
// lo - mark(n)), and offset among all d + mark(n) with d < n.
//
// Nothing says outright that both lookups use the same n. But the marks are further
// apart than any two accumulators of a channel, so with two different ones acc would
// be a number that no input can produce.

// A stepTable is the runs of one dense op.
type stepTable struct {
	lengths []int    // those in use, ascending
	longest []uint16 // by a step's width, up to maxRun: the index of the longest that fits
	spacing int64    // between marks
	rows    []int32  // each length's first row of offsets, and then the number of rows
	first   []int    // each channel's first run, and then the number of runs

	// By run, in order of channel and then of lo.
	lo     []int64
	length []uint16 // an index of lengths
	runs   table    // the triples
}

func (t *stepTable) mark(length uint16) int64 { return int64(length) * t.spacing }

const channelsPerTask = 64

func newStepTable(d *model.Dense) *stepTable {
	steps := make([][]model.Step, len(d.Bias))
	eachChannel := func(body func(c int)) {
		parallel.Ranges(len(steps), channelsPerTask, func(lo, hi int) {
			for c := lo; c < hi; c++ {
				body(c)
			}
		})
	}
	eachChannel(func(c int) { steps[c] = d.Steps(c) })
	t := &stepTable{lengths: chooseLengths(steps), longest: make([]uint16, maxRun+1), rows: []int32{0}, first: make([]int, len(steps)+1)}
	t.spacing = field.P / int64(len(t.lengths))
	for i, n := range t.lengths {
		t.longest[n], t.rows = uint16(i), append(t.rows, t.rows[i]+int32(n))
	}
	for width := range maxRun {
		t.longest[width+1] = max(t.longest[width+1], t.longest[width])
	}

	eachChannel(func(c int) {
		n := 0
		t.cover(steps[c], func(int64, uint16, uint8) { n++ })
		t.first[c+1] = n
	})
	for c := range steps {
		t.first[c+1] += t.first[c]
	}
	n := t.first[len(steps)]
	t.lo, t.length, t.runs = make([]int64, n), make([]uint16, n), table{make([]int32, n), make([]int32, n), make([]int32, n)}
	eachChannel(func(c int) {
		i := t.first[c]
		t.cover(steps[c], func(lo int64, length uint16, code uint8) {
			t.lo[i], t.length[i] = lo, length
			t.runs[0][i], t.runs[1][i], t.runs[2][i] = int32(c), int32(code), int32((lo-t.mark(length))%field.P)
			i++
		})
	})
	return t
}

// cover calls run for each run of a channel's steps.
func (t *stepTable) cover(steps []model.Step, run func(lo int64, length uint16, code uint8)) {
	for i, s := range steps {
		lo, end := int64(s.Lo), int64(s.Hi)+1
		// An outermost step may be stretched over what can't be reached.
		if least := int64(t.lengths[0]); i == 0 {
			lo = min(lo, end-least)
		} else if i == len(steps)-1 {
			end = max(end, lo+least)
		}
		length := t.longest[min(end-lo, maxRun)]
		for size := int64(t.lengths[length]); lo < end; lo += size {
			run(min(lo, end-size), length, s.Code)
		}
	}
}

// tables is the runs' triples, and the allowed offsets.
func (t *stepTable) tables() []table {
	offsets := make([]int32, 0, t.rows[len(t.lengths)])
	for i, n := range t.lengths {
		for d := range int64(n) {
			offsets = append(offsets, int32(d+t.mark(uint16(i))))
		}
	}
	return []table{t.runs, {offsets}}
}

// A step is where one code's runs are. Each begins where the one before it ends, but the
// last may begin sooner. A stretched first step's lo may wrap at 32 bits, so it is
// only ever subtracted, and not compared.
type step struct {
	lo, run     int32 // the first accumulator, and the first run
	width, size uint32
	mark, row   int32 // row is that of offset 0
}

// steps lists a channel's steps.
func (t *stepTable) steps(c int) []step {
	steps := make([]step, 0, 256)
	for run := t.first[c]; run < t.first[c+1]; run++ {
		lo, length := int32(t.lo[run]), t.length[run]
		if run == t.first[c] || t.runs[1][run] != t.runs[1][run-1] {
			steps = append(steps, step{lo, int32(run), 0, uint32(t.lengths[length]), int32(t.mark(length)), t.rows[length]})
		}
		s := &steps[len(steps)-1]
		s.width = uint32(lo-s.lo) + s.size
	}
	return steps
}

// place finds the run of each accumulator of one channel, given the codes. It writes the
// offsets, replaces each accumulator with its run's start, and counts the uses of both
// tables' rows.
func (t *stepTable) place(c int, codes []uint8, acc, offsets, runUses, offsetUses []int32) {
	// A monotone function has one step for each code, and needs no search. Others, and
	// embeddings, search whenever the last step seen with the code is not the one.
	var latest [256]step
	steps := t.steps(c)
	for _, s := range steps {
		latest[uint8(t.runs[1][s.run])] = s
	}
	codes, offsets = codes[:len(acc)], offsets[:len(acc)]
	for i, a := range acc {
		s := &latest[codes[i]]
		if uint32(a-s.lo) >= s.width {
			at := 0
			for n := len(steps); n > 1; n -= n / 2 {
				if steps[at+n/2].lo <= a {
					at += n / 2
				}
			}
			*s = steps[at]
		}
		run := s.run + int32(uint32(a-s.lo)/s.size)
		d := a - int32(t.lo[run])
		acc[i], offsets[i] = t.runs[2][run], d+s.mark
		runUses[run]++
		offsetUses[s.row+d]++
	}
}
