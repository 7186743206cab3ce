package model

import "github.com/sliceproof/sliceproof/internal/ml/tensor"

// Raise sets a request's flag if a tensor of zeros and ones has a one. Only the flag lives on and crosses the cuts.
func (b *Builder) Raise(ones TensorID) {
	shape := b.Shape(ones)
	terms := []tensor.Term{{Coef: 1, Summed: shape, Factors: []tensor.View{tensor.At(ones, tensor.Count(1, 1+len(shape))...)}}}
	if b.flag != nil {
		terms = append(terms, tensor.Times(1, b.Whole(*b.flag)))
	}
	b.flag = new(b.Steps(b.Sum(tensor.Shape{1}, terms...), []Step{{Value: 0}, {From: 1, Value: 1}}))
}

// Flag returns the bit that marks a result, unless nothing can raise it.
func (b *Builder) Flag() (flag TensorID, ok bool) {
	if b.flag == nil {
		return 0, false
	}
	return *b.flag, true
}
