package model

import (
	"fmt"
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/tensor"
)

// A Sum is a sum of products of views: a matrix product, a convolution or any rearrangement. Its result is never
// committed to, so it adds almost nothing to the cost of each request.
type Sum struct {
	Terms []tensor.Term
}

// Sum adds a Sum whose result has the given shape.
func (b *Builder) Sum(shape tensor.Shape, terms ...tensor.Term) TensorID {
	s, err := b.newSum(shape, terms)
	if err != nil {
		return b.fail(shape, "%w", err)
	}
	return b.emit(s, shape, b.model.sumRanges(shape, terms)...)
}

// RangeOf is the range that Sum would give some terms, which must be well formed. It need not fit in 32 bits.
func (b *Builder) RangeOf(shape tensor.Shape, terms ...tensor.Term) tensor.Range {
	return (&Tensor{Ranges: b.model.sumRanges(shape, terms)}).Range()
}

// Overflows reports whether Sum would refuse some terms for their range, were a bias for each channel added to them.
func (b *Builder) Overflows(shape tensor.Shape, terms []tensor.Term, bias []int64) bool {
	if _, err := b.newSum(shape, terms); err != nil {
		return false
	}
	ranges := b.model.sumRanges(shape, terms)
	for c, v := range bias {
		if !AddRanges(ranges[c%len(ranges)], exactly(v)).Within(tensor.Int32) {
			return true
		}
	}
	return false
}

// newSum checks some terms, and copies them, since Finish renames their tensors.
func (b *Builder) newSum(shape tensor.Shape, terms []tensor.Term) (*Sum, error) {
	shapeOf := func(t TensorID) tensor.Shape {
		if t < 0 || int(t) >= len(b.model.Tensors) {
			return nil
		}
		return b.Shape(t)
	}
	if !shape.Valid() {
		return nil, fmt.Errorf("a tensor of shape %v is empty or too large", shape)
	}
	s := &Sum{}
	for _, t := range terms {
		if err := t.Check(shape, shapeOf); err != nil {
			return nil, err
		}
		b.bytes += 64 + 256*len(t.Factors)
		s.Terms = append(s.Terms, t.Renamed(func(t TensorID) TensorID { return t }))
	}
	return s, nil
}

// Linear adds the Sum scale·x + shift.
func (b *Builder) Linear(x TensorID, scale, shift int64) TensorID {
	terms := []tensor.Term{tensor.Times(scale, b.Whole(x))}
	switch {
	case shift != 0:
		terms = append(terms, tensor.Times(shift))
	case scale == 1:
		return x
	}
	return b.Sum(b.Shape(x), terms...)
}

// Reshape gives x's elements, in row-major order, another shape.
func (b *Builder) Reshape(x TensorID, shape ...int) TensorID {
	from, to := b.Shape(x), tensor.Shape(shape)
	switch {
	case slices.Equal(from, to):
		return x
	case !to.Valid() || from.Len() != to.Len():
		return b.fail(to, "a tensor of shape %v can't be given the shape %v", from, to)
	}
	// Each index takes as few axes as it can, since the verifier pays for the product of their lengths.
	view := tensor.View{Tensor: x}
	for axis, variable := 0, 0; axis < len(from); {
		axes, vars := 1, 0
		for have, want := from[axis], 1; have != want; {
			if want < have {
				want *= to[variable+vars]
				vars++
			} else {
				have *= from[axis+axes]
				axes++
			}
		}
		index := tensor.Index{Axes: axes}
		for v := variable; v < variable+vars; v++ {
			index.Steps = append(index.Steps, tensor.Step{Var: v, Stride: to[v+1 : variable+vars].Len()})
		}
		view.Indices = append(view.Indices, index)
		axis, variable = axis+axes, variable+vars
	}
	return b.Sum(to, tensor.Times(1, view))
}

// Concat joins tensors along an axis. They must agree in all the others.
func (b *Builder) Concat(axis int, parts ...TensorID) TensorID {
	if len(parts) == 1 {
		return parts[0]
	}
	shape, r := slices.Clone(b.Shape(parts[0])), b.Range(parts[0])
	shape[axis] = 0
	s := &Sum{}
	for _, part := range parts {
		own := b.Shape(part)
		if len(own) != len(shape) || !slices.Equal(own[:axis], shape[:axis]) || !slices.Equal(own[axis+1:], shape[axis+1:]) {
			return b.fail(own, "tensors of the shapes %v and %v can't be joined", b.Shape(parts[0]), own)
		}
		view := b.Whole(part)
		view.Indices[axis].Offset = -shape[axis]
		s.Terms = append(s.Terms, tensor.Times(1, view))
		shape[axis] += own[axis]
		r = r.Hull(b.Range(part)) // each element comes from exactly one part
	}
	if !shape.Valid() {
		return b.fail(shape, "a tensor of shape %v is too large", shape)
	}
	if axis != 0 || !slices.ContainsFunc(parts, func(part TensorID) bool { return len(b.Tensor(part).Ranges) > 1 }) {
		return b.emit(s, shape, r)
	}
	var ranges []tensor.Range
	for _, part := range parts {
		own := b.Tensor(part)
		ranges = append(ranges, slices.Repeat(own.Ranges, own.Shape[0]/len(own.Ranges))...)
	}
	return b.emit(s, shape, ranges...)
}

// BoundedSum is Sum for a result that lies in r for a reason that ranges alone don't show.
//
// Soundness rests on that reason. It must hold for every request, however hostile, given
// only that the ops before this one are computed as they are defined. State it where you call this.
func (b *Builder) BoundedSum(r tensor.Range, shape tensor.Shape, terms ...tensor.Term) TensorID {
	s, err := b.newSum(shape, terms)
	if err != nil {
		return b.fail(shape, "%w", err)
	}
	return b.emit(s, shape, r)
}

func (s *Sum) inputs() (in []*TensorID) {
	for _, t := range s.Terms {
		for i := range t.Factors {
			in = append(in, &t.Factors[i].Tensor)
		}
	}
	return in
}

func (s *Sum) run(out *tensor.Array, array func(TensorID) *tensor.Array) {
	tensor.Sum(out, s.Terms, array)
}

func (s *Sum) code(c *coder) {
	list(c, &s.Terms, func(c *coder, t *tensor.Term) {
		number(c, &t.Coef)
		list(c, &t.Summed, number)
		list(c, &t.Factors, codeView)
	})
}

func codeView(c *coder, v *tensor.View) {
	number(c, &v.Tensor)
	list(c, &v.Indices, func(c *coder, x *tensor.Index) {
		number(c, &x.Axes)
		number(c, &x.Offset)
		list(c, &x.Steps, func(c *coder, s *tensor.Step) {
			number(c, &s.Var)
			number(c, &s.Stride)
		})
	})
}

func (s *Sum) cost(m *Model, out *Tensor) (c Cost) {
	for _, t := range s.Terms {
		activations := 0
		for _, v := range t.Factors {
			if constant := m.Tensors[v.Tensor].Constant; constant != nil {
				c.PerBatch += costConstant * int64(constant.Len())
			} else {
				activations++
			}
		}
		c.MulAdds += int64(out.Shape.Len()) * int64(tensor.Shape(t.Summed).Len())
		if activations == 2 {
			c.PerRequest += costProduct * int64(min(m.Tensors[t.Factors[0].Tensor].Shape.Len(), m.Tensors[t.Factors[1].Tensor].Shape.Len()))
		}
	}
	return c
}

// Multiplies reports whether some term has two factors.
func (s *Sum) Multiplies() bool {
	return slices.ContainsFunc(s.Terms, func(t tensor.Term) bool { return len(t.Factors) == 2 })
}
