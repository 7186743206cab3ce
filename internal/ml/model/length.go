package model

// This file is the models whose requests vary in length. Such a model is one program for each class of length, and a request
// must have the same result in all that hold it. Otherwise a scheduler could choose a result by choosing the class.
//
// The Builder gives every program the same view of a request, whatever its codes are:
//
//  1. Its length n is the number of positions whose first code is not 0, or 1 if there are none. A longer class only adds zeros.
//  2. At each position from n on, every input is a copy of position 0, and so is the position's own number.
//
// So a program in which each position does the same work computes at a padded position just what it does at position 0. No padding
// can raise the flag, or change a maximum. Whoever builds the program has two duties left: to mask each sum over the positions with
// Present, and to let no rounding depend on the class.

import (
	"errors"
	"reflect"
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/tensor"
	"github.com/sliceproof/sliceproof/receipt"
)

// varying is what a Builder keeps for a program whose requests vary in length.
type varying struct {
	class                     int
	length, present, position TensorID
	// inputs are the tensors of the positions' codes, each with a row for every position. The first is the code that says whether it is there.
	inputs []TensorID
}

// Vary starts the program for requests of up to so many positions.
func (b *Builder) Vary(class int) {
	marks, all := b.Input(class, 1), tensor.Shape{class}
	ones := b.Table(marks, func(code int32) int32 { return min(code, 1) })
	count := b.Sum(tensor.Shape{1}, tensor.Term{Coef: 1, Summed: all, Factors: []tensor.View{tensor.At(ones, 1, tensor.First)}})
	v := &varying{class: class, inputs: []TensorID{marks}}
	v.length = b.Table(count, func(n int32) int32 { return max(n, 1) })
	numbers := make([]int16, class)
	for i := range numbers {
		numbers[i] = int16(i)
	}
	counting := b.Whole(b.Constant(tensor.Shorts(all, numbers)))
	left := b.Sum(all, tensor.Times(1, tensor.At(v.length, tensor.First)), tensor.Times(-1, counting))
	v.present = b.Table(left, func(n int32) int32 { return min(max(n, 0), 1) })
	v.position = b.Sum(all, tensor.Times(1, b.Whole(v.present), counting))
	b.varying = v
}

// Length is a request's, from 1 to the class. It has one element.
func (b *Builder) Length() TensorID { return b.varying.length }

// Present is 1 at each position before the request's length, and 0 at the others.
func (b *Builder) Present() TensorID { return b.varying.present }

// Positions numbers those that are present, from 0. It is 0 at the others.
func (b *Builder) Positions() TensorID { return b.varying.position }

// InputEach is Input for so many codes at each position. It also returns them with position 0's in place of the padding. Both tensors
// have a row for each position. The first is only for Finish.
func (b *Builder) InputEach(width int) (codes, filled TensorID) {
	codes = b.inputEach(width)
	return codes, b.fill(codes)
}

// ReadEach is Read for so many numbers at each position. They have a row for each, and position 0's in place of the padding.
func (b *Builder) ReadEach(r receipt.Reading, count int) (codes, numbers TensorID) {
	digits, _ := r.Digits()
	codes = b.inputEach(count * digits)
	return codes, b.decode(r, b.fill(codes), tensor.Shape{b.varying.class, count})
}

func (b *Builder) inputEach(width int) TensorID {
	codes := b.Input(b.varying.class, width)
	b.varying.inputs = append(b.varying.inputs, codes)
	return codes
}

func (b *Builder) fill(codes TensorID) TensorID {
	present, first := tensor.At(b.Present(), 0), tensor.At(codes, tensor.First, 1)
	// present is 0 or 1, so each element is the position's own code or the first position's.
	return b.BoundedSum(tensor.Byte, b.Shape(codes), tensor.Times(1, present, b.Whole(codes)), tensor.Times(1, first), tensor.Times(-1, present, first))
}

// OfLengths builds a program for each class of length, the longest first. It returns that one, with the others as its Shorter.
// Equal constants are held once. If build returns a program and an error, so does OfLengths.
func OfLengths(lengths []int, build func(length int) (*Model, error)) (longest *Model, doubt error) {
	if err := receipt.CheckLengths(lengths); err != nil {
		return nil, err
	}
	known := constants{}
	for _, length := range slices.Backward(lengths) {
		m, err := build(length)
		if m == nil {
			return nil, err
		}
		if doubt == nil {
			doubt = err
		}
		if m.Length != length || !slices.Equal(receipt.Lengths(m.Inputs), lengths) {
			return nil, errors.New("no input varies in length")
		}
		known.shareAll(m)
		if longest == nil {
			longest = m
			continue
		}
		if !reflect.DeepEqual(m.Inputs, longest.Inputs) || !reflect.DeepEqual(m.Outputs, longest.Outputs) {
			return nil, errors.New("the model's inputs or outputs would have other codes at another length")
		}
		longest.Shorter = slices.Insert(longest.Shorter, 0, m)
	}
	return longest, doubt
}

// Programs lists the model's programs by ascending length. A model whose requests don't vary is its only one.
func (m *Model) Programs() []*Model { return append(slices.Clip(m.Shorter), m) }

// Program returns the one for a class of length, or nil if there is no such class.
func (m *Model) Program(length int) *Model {
	for _, p := range m.Programs() {
		if p.Length == length {
			return p
		}
	}
	return nil
}

// runEach is Run for a model with several programs. It runs each request in the class that has as many codes.
func (m *Model) runEach(inputs [][]byte) [][]byte {
	outputs := make([][]byte, len(inputs))
	for _, p := range m.Programs() {
		var places []int
		var own [][]byte
		for i, codes := range inputs {
			if len(codes) == p.Width(p.Input) {
				places, own = append(places, i), append(own, codes)
			}
		}
		_, results := p.Forward(own, nil)
		for k, i := range places {
			outputs[i] = results[k]
		}
	}
	return outputs
}
