package onnx

// This file is what the operators that rearrange a tensor do to its shape, whatever its elements are.

import (
	"errors"
	"fmt"
	"math"
	"slices"
)

// MaxRank bounds the axes of a shape that is worked out here.
const MaxRank = 16

// ErrAxis is the error for an axis that a tensor doesn't have.
var ErrAxis = errors.New("its axis is out of range")

// Lists returns a list of integers that a node has as an attribute in early opsets, and as the given input since.
// The caller may change it. It is empty if the node has neither, and saturates at ±math.MaxInt32.
type Lists func(attribute string, input int) ([]int, error)

// Resolve turns an index below n, which may count from the end, into one that doesn't.
func Resolve(i, n int) (int, bool) {
	if i < 0 {
		i += n
	}
	return i, 0 <= i && i < n
}

// Broadcast returns the shape that some shapes take together.
func Broadcast(shapes ...[]int) (dims []int, err error) {
	for _, own := range shapes {
		for len(dims) < len(own) {
			dims = slices.Insert(dims, 0, 1)
		}
		tail := dims[len(dims)-len(own):]
		for i, d := range own {
			if tail[i] == 1 {
				tail[i] = d
			} else if d != 1 && d != tail[i] {
				return nil, fmt.Errorf("the shapes %v and %v don't match", dims, own)
			}
		}
	}
	return dims, nil
}

// Reshaped returns the shape that a Reshape, Flatten, Squeeze or Unsqueeze gives. It has as many elements as the old one.
func Reshaped(n *Node, old []int, lists Lists) ([]int, error) {
	reshaping := map[string]func(*Node, []int, Lists) ([]int, error){
		"Reshape": reshape, "Flatten": flatten, "Squeeze": squeeze, "Unsqueeze": unsqueeze,
	}
	dims, err := reshaping[n.Op](n, old, lists)
	if err == nil && (len(dims) > MaxRank || Count(dims) != Count(old)) {
		return nil, fmt.Errorf("the shape %v can't become %v", old, dims[:min(len(dims), MaxRank)])
	}
	return dims, err
}

func reshape(n *Node, old []int, lists Lists) ([]int, error) {
	dims, err := lists("shape", 1)
	if err != nil {
		return nil, err
	}
	copiesZeros := Attribute(n, "allowzero", 0) == 0
	for i, d := range dims {
		if d == 0 && i < len(old) && copiesZeros {
			dims[i] = old[i]
		}
	}
	open := slices.Index(dims, -1)
	if open >= 0 {
		dims[open] = 1
		dims[open] = Count(old) / max(1, Count(dims))
	}
	return dims, nil
}

func flatten(n *Node, old []int, _ Lists) ([]int, error) {
	axis, _ := Resolve(Attribute(n, "axis", 1), len(old))
	if axis < 0 || axis > len(old) {
		return nil, ErrAxis
	}
	return []int{Count(old[:axis]), Count(old[axis:])}, nil
}

func squeeze(n *Node, old []int, lists Lists) (dims []int, _ error) {
	axes, err := lists("axes", 1)
	switch {
	case err != nil:
		return nil, err
	case len(n.In) > 1 && n.In[1] != "" && len(axes) == 0:
		// ONNX infers that an empty list removes no axis, and ONNX Runtime's kernel removes all of size 1.
		return nil, errors.New("its list of axes is empty: leave it out")
	}
	for i := range axes {
		axis, ok := Resolve(axes[i], len(old))
		if !ok || old[axis] != 1 {
			return nil, errors.New("its axis is out of range, or not of size 1")
		}
		axes[i] = axis
	}
	for axis, d := range old {
		if d != 1 || len(axes) > 0 && !slices.Contains(axes, axis) {
			dims = append(dims, d)
		}
	}
	return dims, nil
}

func unsqueeze(_ *Node, old []int, lists Lists) ([]int, error) {
	axes, err := lists("axes", 1)
	if err != nil {
		return nil, err
	}
	dims, rank := slices.Clone(old), len(old)+len(axes)
	for i := range min(rank, MaxRank) {
		if i <= len(dims) && (slices.Contains(axes, i) || slices.Contains(axes, i-rank)) {
			dims = slices.Insert(dims, i, 1)
		}
	}
	if len(dims) != rank {
		return nil, ErrAxis
	}
	return dims, nil
}

// Permutation returns the axes of a Transpose's input, in the order of its output.
func Permutation(n *Node, rank int) ([]int, error) {
	reversed := make([]int, rank)
	for i := range reversed {
		reversed[i] = rank - 1 - i
	}
	axes := Attribute(n, "perm", reversed)
	if !slices.Equal(slices.Sorted(slices.Values(axes)), slices.Sorted(slices.Values(reversed))) {
		return nil, ErrAxis
	}
	return axes, nil
}

// A Run is Len indices of one axis, from First on and Step apart.
type Run struct{ Axis, First, Step, Len int }

// Indices lists them.
func (r Run) Indices() []int {
	indices := make([]int, r.Len)
	for i := range indices {
		indices[i] = r.First + i*r.Step
	}
	return indices
}

// Sliced returns what a Slice takes of each axis that it doesn't leave as it is.
func Sliced(dims []int, lists Lists) (runs []Run, err error) {
	var all [4][]int
	for i, name := range []string{"starts", "ends", "axes", "steps"} {
		all[i], err = lists(name, 1+i)
		if err != nil {
			return nil, err
		}
	}
	starts, ends, axes, steps := all[0], all[1], all[2], all[3]
	for i := 0; len(all[2]) == 0 && i < len(starts); i++ {
		axes = append(axes, i)
	}
	if len(steps) == 0 {
		steps = slices.Repeat([]int{1}, len(starts))
	}
	if len(starts) > len(dims) || len(ends) != len(starts) || len(axes) != len(starts) || len(steps) != len(starts) || slices.Contains(steps, 0) {
		return nil, errors.New("its starts, ends, axes and steps don't match")
	}
	for i, step := range steps {
		axis, ok := Resolve(axes[i], len(dims))
		axes[i] = axis
		switch {
		case !ok || slices.Contains(axes[:i], axis) || dims[axis] >= math.MaxInt32:
			return nil, ErrAxis
		case step < 0 && ends[i] == math.MaxInt32:
			// ONNX Runtime takes the greatest integer for "to the end" even going backwards, where the standard doesn't.
			return nil, errors.New("it steps backwards to an end that is beyond the last element")
		}
		size := dims[axis]
		start, _ := Resolve(starts[i], size)
		end, _ := Resolve(ends[i], size)
		run := Run{Axis: axis, First: min(max(start, 0), size), Step: step}
		if step > 0 {
			run.Len = (max(min(end, size)-run.First, 0) + step - 1) / step
		} else {
			run.First = min(run.First, size-1)
			run.Len = (max(run.First-max(end, -1), 0) - step - 1) / -step
		}
		if run.Len < size || step < 0 {
			runs = append(runs, run)
		}
	}
	return runs, nil
}

// Split returns what a Split takes for each of its outputs.
func Split(n *Node, dims []int, lists Lists) ([]Run, error) {
	errSizes := errors.New("its sizes don't match its input and outputs")
	axis, ok := Resolve(Attribute(n, "axis", 0), len(dims))
	sizes, err := lists("split", 1)
	switch {
	case err != nil:
		return nil, err
	case !ok:
		return nil, ErrAxis
	}
	length, runs := dims[axis], make([]Run, len(n.Out))
	outputs, uneven := Lookup[int](n, "num_outputs")
	if uneven && outputs != len(runs) || !uneven && len(sizes) == 0 && length%len(runs) != 0 || len(sizes) > 0 && len(sizes) != len(runs) {
		return nil, errSizes
	}
	start := 0
	for i := range runs {
		size := min(length-start, (length+len(runs)-1)/len(runs))
		if len(sizes) > 0 {
			size = sizes[i]
		}
		if size < 0 || size > length-start {
			return nil, errSizes
		}
		runs[i], start = Run{axis, start, 1, size}, start+size
	}
	if start < length {
		return nil, errSizes
	}
	return runs, nil
}

// Joined returns the shape of some tensors that are concatenated along an axis of the first.
func Joined(axis int, shapes ...[]int) ([]int, error) {
	dims := slices.Clone(shapes[0])
	for _, own := range shapes[1:] {
		if len(own) != len(dims) || !slices.Equal(own[:axis], dims[:axis]) || !slices.Equal(own[axis+1:], dims[axis+1:]) {
			return nil, errors.New("its inputs' shapes don't match")
		}
		dims[axis] += own[axis]
	}
	return dims, nil
}
