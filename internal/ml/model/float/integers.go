package float

// This file is elementwise arithmetic on tensors of integers, of which floats are made.

import (
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
)

// An integer is a tensor whose elements lie in a range. With no shape it is one number.
type integer struct {
	place
	shape tensor.Shape
	tensor.Range
	cases  *cases  // narrower ranges, if it depends on a row of a table
	values []int32 // if it is a constant
	// linear has its terms, if it is a sum with no products. A later sum takes those in its place, and so a tensor that
	// is only added to others is never made.
	linear []term
}

// varies reports whether x depends on the request.
func (x integer) varies() bool { return x.shape != nil && x.values == nil }

// anyCase forgets x's cases, so that a sum is bounded by those of an earlier lookup.
func (x integer) anyCase() integer {
	x.cases = nil
	return x
}

// alone forgets how x was made, so that nothing else need cross a cut with it.
func (x integer) alone() integer {
	x.cases, x.linear = nil, nil
	return x
}

// widened has a range with round ends, so that indices whose ranges are alike share a table.
func (x integer) widened() integer {
	if x.shape != nil {
		x.Range = between(x.Lo&^255, x.Hi|255)
	}
	return x
}

// fromZero has a range that begins at 0. A quotient is then its own index, and the proof needs no copy of it.
func (x integer) fromZero() integer {
	if x.shape != nil {
		x.Range, x.cases = x.Hull(between(0, 0)), nil
	}
	return x
}

// A place is a tensor of the model, or one of the columns that a lookup gave.
type place struct {
	id     model.TensorID
	column int // counted from 1, if the tensor has one more axis, which comes first
}

func between(lo, hi int64) tensor.Range { return tensor.Range{Lo: lo, Hi: hi} }

func number(n int64) integer { return integer{Range: between(n, n)} }

// whole is a tensor with the range that the model's Builder has for it.
func (b *Builder) whole(id model.TensorID, shape tensor.Shape) integer {
	return integer{place: place{id: id}, shape: shape, Range: b.ops.Range(id)}
}

func (b *Builder) constant(shape tensor.Shape, values []int32) integer {
	if r := tensor.RangeOf(values); r.Len() == 1 {
		return number(r.Lo)
	}
	x := b.whole(b.ops.Constant(tensor.Ints(shape, values)), shape)
	x.values = values
	return x
}

// view reads x element by element, and broadcasts its axes of length one.
func (x integer) view() tensor.View {
	vars := tensor.Count(0, len(x.shape))
	for axis, n := range x.shape {
		if n == 1 {
			vars[axis] = tensor.First
		}
	}
	return x.at(vars)
}

// at reads each axis at the given variable.
func (p place) at(vars []int) tensor.View {
	view := tensor.At(p.id, vars...)
	if p.column > 0 {
		view.Indices = slices.Insert(view.Indices, 0, tensor.Index{Axes: 1, Offset: p.column - 1})
	}
	return view
}

// A term is a number times at most two integers.
type term struct {
	coef    int64
	factors []integer
}

func times(coef int64, factors ...integer) term { return term{coef, factors} }

// sum adds up products, element by element. Its range is Lemma 1's.
func (b *Builder) sum(terms ...term) integer {
	r, byCase := b.bound(terms)
	y := b.within(r, terms...)
	if y.shape != nil {
		y.cases = byCase
	}
	return y
}

// within is sum for a result whose range is given. Soundness rests on that range, so only sum and lemmas.go call this.
func (b *Builder) within(r tensor.Range, terms ...term) integer {
	terms, offset := gathered(terms)
	switch {
	case terms == nil:
		return number(offset)
	case r.Len() == 1:
		return number(r.Lo)
	case len(terms) == 1 && len(terms[0].factors) == 1 && terms[0].coef == 1 && offset == 0 && terms[0].factors[0].Within(r):
		return terms[0].factors[0]
	}
	var shape tensor.Shape
	flat := []term{times(offset)}
	for _, t := range terms {
		for _, x := range t.factors {
			shape = broadcast(shape, x.shape)
		}
		flat = append(flat, t.opened()...)
	}
	flat, offset = gathered(flat)
	if offset != 0 {
		flat = append(flat, times(offset))
	}
	list, isLinear := make([]tensor.Term, len(flat)), true
	for i, t := range flat {
		list[i].Coef, isLinear = t.coef, isLinear && len(t.factors) < 2
		for _, x := range t.factors {
			list[i].Factors = append(list[i].Factors, x.view())
		}
	}
	y := b.whole(b.ops.BoundedSum(r, shape, list...), shape)
	if isLinear && len(flat) <= mostOpened {
		y.linear = flat
	}
	return y
}

// mostOpened bounds the terms that are repeated to spare a tensor.
const mostOpened = 4

// gathered takes the factors that are numbers into the coefficients, and adds up the terms that have no others.
func gathered(terms []term) (others []term, offset int64) {
	for _, t := range terms {
		made := times(t.coef)
		for _, x := range t.factors {
			if x.shape == nil {
				made.coef *= x.Lo
			} else {
				made.factors = append(made.factors, x)
			}
		}
		if made.factors == nil {
			offset += made.coef
		} else if made.coef != 0 {
			others = append(others, made)
		}
	}
	return others, offset
}

// opened returns terms that add up to t: those of its factor, if that is linear and their coefficients stay small.
func (t term) opened() (terms []term) {
	if len(t.factors) > 1 || t.factors[0].linear == nil {
		return []term{t}
	}
	for _, part := range t.factors[0].linear {
		if part.coef *= t.coef; max(part.coef, -part.coef) > model.MaxSpread {
			return []term{t}
		}
		terms = append(terms, part)
	}
	return terms
}

// broadcast returns the shape that two of one rank take together. The first may be nil.
func broadcast(a, b tensor.Shape) tensor.Shape {
	shape := slices.Clone(b)
	for i := range a {
		shape[i] = max(a[i], b[i])
	}
	return shape
}

// expand returns x as a tensor of its own that has the given shape. A copy has its original's range.
func (b *Builder) expand(x integer, shape tensor.Shape) integer {
	switch {
	case x.shape == nil:
		return b.whole(b.ops.Sum(shape, tensor.Times(x.Lo)), shape)
	case x.column == 0 && slices.Equal(x.shape, shape):
		return x
	}
	return b.whole(b.ops.BoundedSum(x.Range, shape, tensor.Times(1, x.view())), shape)
}

func (b *Builder) name(x integer) model.TensorID { return b.expand(x, x.shape).id }

// fold computes a function of a constant at once.
func (b *Builder) fold(x integer, f func(int) int) (_ integer, ok bool) {
	if x.Len() == 1 {
		return number(int64(f(int(x.Lo)))), true
	}
	if x.values == nil {
		return x, false
	}
	values := make([]int32, len(x.values))
	for i, v := range x.values {
		values[i] = int32(f(int(v)))
	}
	return b.constant(x.shape, values), true
}

// apply is any function of a narrow integer.
func (b *Builder) apply(x integer, f func(int) int) integer {
	if y, ok := b.fold(x, f); ok {
		return y
	}
	y := b.ops.Table(b.name(x), func(v int32) int32 { return int32(f(int(v))) })
	return b.whole(y, x.shape)
}

func (b *Builder) positive(x integer) integer {
	return b.apply(x, func(v int) int { return bit(v > 0) })
}

// reached counts the ascending thresholds that a wide integer is at or above.
func (b *Builder) reached(x integer, thresholds ...int64) integer {
	steps := []model.Step{{From: -1 << 31}}
	for i, from := range thresholds {
		steps = append(steps, model.Step{From: int32(from), Value: int32(i + 1)})
	}
	if y, ok := b.fold(x, func(v int) int { return model.FindStep(steps, int32(v)) }); ok {
		return y
	}
	return b.whole(b.ops.Steps(b.name(x), steps), x.shape)
}

// count adds up some bits.
func (b *Builder) count(bits []integer) integer {
	var terms []term
	for _, x := range bits {
		terms = append(terms, times(1, x))
	}
	return b.sum(terms...)
}

// not takes a bit to its opposite.
func (b *Builder) not(x integer) integer { return b.sum(times(1), times(-1, x)) }
