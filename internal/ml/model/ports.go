package model

// This file joins a request's codes into the numbers that they stand for, and splits results into codes.

import (
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/tensor"
	"github.com/sliceproof/sliceproof/receipt"
)

// Read adds an input for the codes of a reading that has no Key, and returns it with the numbers
// that it stands for, which have the given shape. They are from 0 to r.Greatest() whatever the codes are.
func (b *Builder) Read(r receipt.Reading, shape ...int) (codes, numbers TensorID) {
	if digits, _ := r.Digits(); digits == 1 {
		codes = b.Input(shape...)
	} else {
		codes = b.Input(tensor.Shape(shape).Len() * digits)
	}
	return codes, b.decode(r, codes, shape)
}

// decode returns the numbers of a reading, given their digits in row-major order. If a number has one, those have its shape.
func (b *Builder) decode(r receipt.Reading, codes TensorID, shape tensor.Shape) TensorID {
	digits, bitsEach := r.Digits()
	greatest := int32(r.Greatest())
	if digits == 1 {
		return b.Table(codes, func(x int32) int32 { return min(x, greatest) })
	}
	var terms []tensor.Term
	for d := range digits {
		view := tensor.Reshaped(codes, len(b.Shape(codes)), shape, d)
		for i := range shape {
			view.Indices[0].Steps[i].Stride *= digits
		}
		terms = append(terms, tensor.Times(1<<(d*bitsEach), view))
	}
	numbers := b.Sum(shape, terms...)
	if b.Range(numbers).Hi == int64(greatest) {
		return numbers
	}
	// No request has codes that give more than the greatest number, but a proof must allow for them. They give 0.
	fits := b.Steps(numbers, []Step{{Value: 1}, {From: greatest + 1, Value: 0}})
	// fits is 1 if the number is at most the greatest, and otherwise 0.
	product := tensor.Times(1, b.Whole(numbers), b.Whole(fits))
	return b.BoundedSum(tensor.Range{Hi: int64(greatest)}, shape, product)
}

// Write splits x into codes for an output. The stages give x's values back exactly, in row-major order. They
// contain the least value that x can have, so the card makes that public.
func (b *Builder) Write(x TensorID) (codes TensorID, stages []receipt.Stage) {
	n, least := b.Shape(x).Len(), b.Range(x).Lo
	rest := b.Linear(b.Reshape(x, n, 1), 1, -least)
	var digits []TensorID
	places := []float64{1}
	for !b.Range(rest).Within(tensor.Byte) {
		var digit TensorID
		rest, digit = b.DivMod(rest, 256)
		digits, places = append(digits, digit), append(places, 256*slices.Max(places))
	}
	if len(digits) > 0 {
		stages = []receipt.Stage{{Op: "Mul", Values: places, Double: true}, {Op: "Sum", Group: len(places), Double: true}}
	}
	stages = append(stages, receipt.Stage{Op: "Add", Values: []float64{float64(least)}, Double: true})
	return b.Concat(1, append(digits, rest)...), stages
}
