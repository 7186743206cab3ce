package scaled

// This file keeps the padding out of every result. Call an element real if its place along each axis that varies is within the
// request's length. By induction, a real element has one value in every class:
//
//   - Most operators compute a real element from real ones and from constants, which every class reads from their start.
//   - The others reach along an axis that varies. They are all here, and each takes the padding for zeros, or hides it.
//
// An output has no axis that varies, so all its elements are real. Ranges do depend on the class. So the argument needs that no
// op's result depends on a range: a range only decides whether a file is taken, and how an op is proved.

import (
	"errors"
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
)

type maskedAxis struct {
	*value
	axis int
}

// withoutPadding returns a factor's value with zeros in the padding along one axis. The term's variables have the given lengths.
func (b *builder) withoutPadding(f factor, axis int, dims tensor.Shape) *value {
	shape := make(tensor.Shape, len(f.vars))
	for own, v := range f.vars {
		shape[own] = dims[v]
	}
	key := maskedAxis{f.value, axis}
	if y := b.masked[key]; y != nil && slices.Equal(b.Shape(y.id), shape) {
		return y
	}
	// Each element is the factor's own or 0, so no norm grows.
	r := b.Range(f.id).Hull(tensor.Range{})
	id := b.BoundedSum(r, shape, tensor.Times(1, b.Whole(f.id), tensor.At(b.Present(), axis)))
	b.masked[key] = &value{id: id, varies: f.varies | 1<<axis, bound: func(over axes) int64 { return b.norm(f.value, over) }}
	return b.masked[key]
}

// maskSum makes a term's smaller factor zero in the padding of a variable that is summed over, unless a factor is so already.
func (b *builder) maskSum(t *term, variable int) {
	if slices.ContainsFunc(t.factors, func(f factor) bool { return f.total > 0 && f.along(1<<variable) == f.keys }) {
		return
	}
	f := &t.factors[0]
	if last := &t.factors[len(t.factors)-1]; len(last.vars) < len(f.vars) {
		f = last
	}
	f.value = b.withoutPadding(*f, slices.Index(f.vars, variable), t.dims)
}

// lastMasked returns x with zeros in the padding of its last axis.
func (b *builder) lastMasked(x *value) model.TensorID {
	if last := b.rank(x) - 1; x.varies.has(last) {
		return b.withoutPadding(factor{x, tensor.Count(0, last+1)}, last, b.Shape(x.id)).id
	}
	return x.id
}

// max is that along the last axis. No value is below the padding's zeros.
func (b *builder) max(x *value) (*value, error) {
	if b.Range(x.id).Lo < 0 {
		return nil, errors.New("its input can be negative")
	}
	return &value{id: b.Max(b.lastMasked(x), b.rank(x)-1), varies: x.varies & b.withinToken(x)}, nil
}

// softmax hides the keys in the padding, besides those that the file hides.
func (b *builder) softmax(scores, hidden, powers *value, log int32) (*value, error) {
	rank := b.rank(scores)
	if rank < 2 || b.rank(hidden) != 2 || hidden.varies != scores.varies>>(rank-2) || powers.constant == nil {
		return nil, errors.New("it needs scores, a 0 or a 1 for each of their keys and queries, and constant powers")
	}
	if !b.Range(hidden.id).Within(tensor.Range{Hi: 1}) {
		return nil, errors.New("what hides its keys can be other than 0 or 1")
	}
	if _, ok := b.hidden[hidden]; !ok {
		if b.hidden[hidden] = hidden.id; hidden.varies.has(0) {
			present := tensor.At(b.Present(), 0) // Both factors are 0 or 1.
			b.hidden[hidden] = b.BoundedSum(tensor.Range{Hi: 1}, b.Shape(hidden.id), tensor.Times(1), tensor.Times(-1, present), tensor.Times(1, present, b.Whole(hidden.id)))
		}
	}
	list := make([]int32, powers.constant.Len())
	powers.constant.Array().Read(list, 0)
	return &value{id: b.Softmax(scores.id, b.hidden[hidden], log, list), varies: scores.varies, total: int64(list[0]), keys: 1 << (rank - 2)}, nil
}

// mark counts the ones of a tensor with one axis. Tokens keep their own counts until the end, so that only that needs their length.
func (b *builder) mark(ones *value) error {
	if b.rank(ones) != 1 || ones.constant != nil || !b.Range(ones.id).Within(tensor.Range{Hi: 1}) {
		return errors.New("a mark needs a 0 or a 1 for each token")
	}
	counts, id := &b.marks[ones.varies], ones.id
	if ones.varies == 0 {
		id = b.Sum(tensor.Shape{1}, tensor.Term{Coef: 1, Summed: b.Shape(id), Factors: []tensor.View{tensor.At(id, 1)}})
	}
	if *counts != nil {
		id = b.plus((*counts).id, id)
	}
	*counts = &value{id: id, varies: ones.varies}
	return nil
}

// raise sets the flag if a real token has been marked.
func (b *builder) raise() {
	for _, counts := range b.marks {
		if counts != nil {
			b.Raise(b.lastMasked(counts))
		}
	}
}
