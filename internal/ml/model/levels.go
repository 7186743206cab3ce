package model

// This file finds a Softmax's levels. Floats only choose where to look next, and exact sums decide.

import (
	"math"
	"slices"

	"github.com/sliceproof/sliceproof/internal/base/parallel"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
)

const (
	// A core takes a block of queries at a time, since a key's scores for them lie together.
	queryBlock = 64
	// One pass over the keys tries a window of levels for each of a group of queries.
	group, window = 8, 8
	// unseen is the step of a hidden key, ⌈s / 2^Log⌉ being that of any other. Unsigned, it is further below any top than the powers reach.
	unseen = math.MinInt32
)

// paddedPowers has a window of powers from every uint16 on.
type paddedPowers [1<<16 + window]int32

// Levels writes the level of each head and query. One that sees no key gets the level none.
func (f *Softmax) Levels(levels, scores, hidden *tensor.Array, none int32) {
	keys, queries := hidden.Shape[0], hidden.Len()/hidden.Shape[0] // the latter over all requests
	powers, blocks := new(paddedPowers), (queries+queryBlock-1)/queryBlock
	copy(powers[:], f.Powers)
	halving := float64(slices.IndexFunc(f.Powers, func(p int32) bool { return p <= f.Powers[0]>>6 })) / 6
	parallel.Ranges(levels.Len()/queries*blocks, max(1, 1<<9/keys), func(lo, hi int) {
		var buffer, tops [queryBlock]int32
		steps := make([]int32, keys*queryBlock)
		for task := lo; task < hi; task++ {
			head, first := task/blocks, task%blocks*queryBlock
			width := min(queryBlock, queries-first)
			tensor.Fill(tops[:], unseen)
			for key := range keys {
				own := steps[key*queryBlock:][:width]
				line, isHidden := scores.Line(own, (head*keys+key)*queries+first), hidden.Line(buffer[:width], key*queries+first)
				for i := vectorSteps(own, tops[:], line, isHidden, f.Log); i < width; i++ { // which is the reference kernel
					if own[i] = -(-line[i] >> (f.Log & 31)); isHidden[i] != 0 {
						own[i] = unseen
					}
					tops[i] = max(tops[i], own[i])
				}
			}
			for i := 0; i < width; i += group {
				f.raise((*[group]int32)(tops[i:]), steps[i:], powers, halving, none)
			}
			levels.Write(tops[:width], head*queries+first)
		}
	})
}

// raise turns the greatest steps of a group of queries into their levels. A power halves in about so many levels.
func (f *Softmax) raise(tops *[group]int32, steps []int32, powers *paddedPowers, halving float64, none int32) {
	var lo, hi, at [group]int32 // A level is from top + lo to top + hi, and the window begins at top + at.
	last := int32(len(f.Powers) - 1)
	for q, top := range tops {
		if top != unseen {
			hi[q] = last
		}
	}
	for try := 0; lo != hi; try++ {
		var totals [group][window]int32
		addWindows(&totals, powers, steps, tops, &at, last)
		for q := range totals {
			if lo[q] == hi[q] {
				continue
			}
			switch fits := int32(slices.IndexFunc(totals[q][:], func(total int32) bool { return total <= f.Powers[0] })); fits {
			case -1:
				lo[q] = at[q] + window
			case 0:
				hi[q] = at[q]
			default:
				lo[q], hi[q] = at[q]+fits, at[q]+fits
			}
			next := at[q] + int32(halving*math.Log2(float64(totals[q][0]+1)/float64(f.Powers[0]+1))) - window/2 + 1
			if try > 3 {
				next = (lo[q] + hi[q]) / 2
			}
			at[q] = max(min(next, hi[q]-window), lo[q])
		}
	}
	for q := range tops {
		if tops[q] += lo[q]; tops[q] == unseen {
			tops[q] = none
		}
	}
}

// addWindows adds up each query's weights at each level of its window. A key's steps are queryBlock past the last key's.
func addWindows(totals *[group][window]int32, powers *paddedPowers, steps []int32, tops, at *[group]int32, last int32) {
	for i := vectorWindows(totals, powers, steps, tops, at, last); i < len(steps); i += queryBlock { // which is the reference kernel
		for q, step := range steps[i:][:group] {
			for k, power := range powers[min(uint32(tops[q]+at[q]-step), uint32(last)):][:window] {
				totals[q][k] += power
			}
		}
	}
}
