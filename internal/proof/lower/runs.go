package lower

import (
	"errors"
	"slices"

	"github.com/sliceproof/sliceproof/internal/base/parallel"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
	"github.com/sliceproof/sliceproof/internal/proof/slice"
	"github.com/sliceproof/sliceproof/internal/zk/poly"
)

// A step function's inputs are shifted so that each channel's least is zero. Each step is then covered, with an
// overlap if need be, by runs [lo, lo + n) whose lengths n are powers of two. The key lists each run's value, and its
//
//	start = lo - mark(n).
//
// The proof shows that x - start is among all d + mark(n) with d < n. Nothing says outright that both have the
// same n. But marks are further apart than any two inputs, so with two different ones x would be a
// number that no request can produce. An index that names no run reads a start of zero, and that admits
// nothing either, since every input is less than the least mark.

// runs is the runs of one step function.
type runs struct {
	lengths lengths
	count   int     // of the indices
	least   []int32 // by channel: the least input
	// starts has a line for each channel, if there are several. So has values, unless they can share one.
	starts, values *tensor.Array
	// steps has each channel's steps, and then their end. Their inputs are shifted, and their
	// Value is replaced by the index of their first run, then its mark in spacings, and lowest the logarithm of its length.
	steps   [][]model.Step
	guesses int // a power of two, and no fewer than a channel's steps
}

const (
	logBits         = 5
	logMask         = 1<<logBits - 1
	channelsPerTask = 64
)

var errTooManyRuns = errors.New("its step function has too many steps, or steps of too many widths: use fewer channels or fewer bits")

func newRuns(f model.StepFunc, x *model.Tensor) (*runs, error) {
	channels := f.Channels()
	r := &runs{least: make([]int32, channels), steps: make([][]model.Step, channels)}
	parallel.Ranges(channels, channelsPerTask, func(lo, hi int) {
		for c := lo; c < hi; c++ {
			inputs := x.RangeOf(c, channels)
			steps := f.List(c, inputs)
			for i := range steps {
				steps[i].From -= int32(inputs.Lo)
			}
			r.least[c], r.steps[c] = int32(inputs.Lo), slices.Concat(steps, []model.Step{{From: int32(inputs.Len())}}) // append would double the room
		}
	})
	r.lengths = chooseLengths(r.steps)

	all, firsts := r.number()
	shared := all != nil
	if r.count > slice.MaxLimit || r.count*channels > tensor.MaxLen {
		return nil, errTooManyRuns
	}
	shape := tensor.Shape{channels, r.count}
	if channels == 1 {
		shape = shape[1:]
	}
	starts, values := make([]int32, shape.Len()), make([]int32, r.count)
	if !shared {
		values = make([]int32, shape.Len())
	}
	for rank, value := range all {
		tensor.Fill(values[firsts[rank]:firsts[rank+1]], value)
	}
	cover := func(c int, unused []int) {
		steps, next, rank := r.steps[c], 0, 0
		for i := range steps[:len(steps)-1] {
			value, first := steps[i].Value, next
			length, n := r.lengths.cover(steps[i+1].From - steps[i].From)
			if shared {
				rank, _ = all.rank(value, rank)
				first = unused[rank]
				unused[rank] += n
			} else {
				tensor.Fill(values[c*r.count+first:][:n], value)
			}
			log := int32(r.lengths.logs[length])
			for run := range int32(n) {
				lo := min(steps[i].From+run<<log, steps[i+1].From-1<<log)
				starts[c*r.count+first+int(run)] = int32(int64(lo) - r.lengths.mark(length))
			}
			steps[i].Value, next = int32(first<<logBits|(length+1))<<logBits|log, next+n
		}
	}
	parallel.Ranges(channels, channelsPerTask, func(lo, hi int) {
		unused := make([]int, len(firsts)) // by value: its first index that the channel has not used
		for c := lo; c < hi; c++ {
			copy(unused, firsts)
			cover(c, unused)
		}
	})
	r.starts, r.values = tensor.Ints(shape, starts), narrowest(shape[len(shape)-1:], values[:r.count])
	if !shared {
		r.values = narrowest(shape, values)
	}
	return r, nil
}

// A valueSet is distinct values, in ascending order.
type valueSet []int32

// rank finds a step's value, given the rank of the step before. In a rising function it is the next.
func (s valueSet) rank(value int32, before int) (_ int, found bool) {
	if before+1 < len(s) && s[before+1] == value {
		return before + 1, true
	}
	return slices.BinarySearch(s, value)
}

// allValues returns the values of all channels, or nil if there are more than so many.
func (r *runs) allValues(most int) (all valueSet) {
	for _, steps := range r.steps {
		known, rank, found := all, 0, false
		for _, step := range steps[:len(steps)-1] {
			if rank, found = known.rank(step.Value, rank); !found {
				all = append(all, step.Value)
			}
		}
		if len(all) > len(known) {
			slices.Sort(all)
			if all = slices.Compact(all); len(all) > most {
				return nil
			}
		}
	}
	return all
}

// number sets the count of the indices. Where that takes at most twice as many, it gives each value its own
// indices in all channels, so that they can share one table of values. It then returns the values, and the first index of
// each and their end.
func (r *runs) number() (all valueSet, firsts []int) {
	runsOf := func(steps []model.Step, i int) int {
		_, n := r.lengths.cover(steps[i+1].From - steps[i].From)
		return n
	}
	totals := make([]int, len(r.steps))
	parallel.Ranges(len(r.steps), channelsPerTask, func(lo, hi int) {
		for c := lo; c < hi; c++ {
			for i := range len(r.steps[c]) - 1 {
				totals[c] += runsOf(r.steps[c], i)
			}
		}
	})
	for c, steps := range r.steps {
		r.count, r.guesses = max(r.count, totals[c]), max(r.guesses, 1<<poly.Vars(len(steps)-1))
	}
	if all = r.allValues(2 * r.count); all == nil {
		return nil, nil
	}
	needs := make([][]int, (len(r.steps)+channelsPerTask-1)/channelsPerTask) // the most runs that any channel has of each value
	parallel.Ranges(len(r.steps), channelsPerTask, func(lo, hi int) {
		most, own := make([]int, len(all)), make([]int, len(all))
		for _, steps := range r.steps[lo:hi] {
			clear(own)
			rank := 0
			for i, step := range steps[:len(steps)-1] {
				rank, _ = all.rank(step.Value, rank)
				own[rank] += runsOf(steps, i)
				most[rank] = max(most[rank], own[rank])
			}
		}
		needs[lo/channelsPerTask] = most
	})
	firsts = make([]int, len(all)+1)
	for rank := range all {
		for _, most := range needs {
			firsts[rank+1] = max(firsts[rank+1], firsts[rank]+most[rank])
		}
	}
	if firsts[len(all)] > 2*r.count {
		return nil, nil
	}
	r.count = firsts[len(all)]
	return all, firsts
}
