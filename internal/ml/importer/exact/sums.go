package exact

// This file is the op Sum. Its terms are integers, so their order doesn't matter.

import (
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
)

// An operand is a part of a term, with an axis for the requests and then one for each of some variables.
type operand struct {
	value      value
	vars       []int // none of them has the length 1
	isConstant bool  // if so, the value may be of any integer type
	greatest   float64
}

func (x operand) has(variable int) bool { return slices.Contains(x.vars, variable) }

func (p *program) sum(terms []tensor.Term, shape tensor.Shape) value {
	total, isWhole := p.integer(0), false
	for i, t := range terms {
		y := p.integer(t.Coef)
		if len(t.Factors) > 0 {
			x := p.product(t, shape)
			y = p.spread(x, shape)
			isWhole = isWhole || !x.isConstant && lengthOf(x.vars, shape) == shape.Len()
			if t.Coef != 1 {
				y = p.do("Mul", y, p.integer(t.Coef))
			}
		}
		if i > 0 {
			y = p.do("Add", total, y)
		}
		total = y
	}
	if isWhole {
		return total
	}
	return p.expand(total, shape...)
}

// product multiplies a term's factors, and sums over the variables that are not the result's.
func (p *program) product(t tensor.Term, shape tensor.Shape) operand {
	dims := t.Dims(shape)
	isSummed := func(variable int) bool { return variable >= len(shape) }
	x := p.view(t.Factors[0], dims)
	if len(t.Factors) == 1 {
		return p.sumOver(x, dims, isSummed)
	}
	y := p.view(t.Factors[1], dims)
	if x.isConstant { // A runtime multiplies a whole batch at once if the weights come second.
		x, y = y, x
	}
	x = p.sumOver(x, dims, func(v int) bool { return isSummed(v) && !y.has(v) })
	y = p.sumOver(y, dims, func(v int) bool { return isSummed(v) && !x.has(v) })
	z := operand{isConstant: x.isConstant && y.isConstant}
	inner := keep(x.vars, isSummed)
	if len(inner) == 0 {
		z.vars = keep(tensor.Count(0, len(shape)), func(v int) bool { return x.has(v) || y.has(v) })
		z.value = p.do("Mul", p.spread(x, shape), p.spread(y, shape))
		z.value = p.reshape(z.value, lengths(z.vars, dims)...)
		return z
	}
	stacked := keep(x.vars, func(v int) bool { return y.has(v) && !isSummed(v) })
	rows, columns := keep(x.vars, func(v int) bool { return !y.has(v) }), keep(y.vars, func(v int) bool { return !x.has(v) })
	// Doubles are many times faster than int64, and exact in any order while no partial sum can pass 2^53.
	typ := onnx.Int64
	if x.greatest*y.greatest*float64(lengthOf(inner, dims)) < 1<<52 {
		typ = onnx.Double
	}
	left, right := p.arrange(x, dims, stacked, rows, inner), p.arrange(y, dims, stacked, inner, columns)
	z.vars = slices.Concat(stacked, rows, columns)
	z.value = p.cast(p.do("MatMul", p.cast(left, typ), p.cast(right, typ)), onnx.Int64)
	z.value = p.reshape(z.value, lengths(z.vars, dims)...)
	return z
}

// view reads a tensor at a view's indices. dims are the lengths of the term's variables.
func (p *program) view(v tensor.View, dims []int) operand {
	r, groups := p.model.Tensors[v.Tensor].Range(), v.Groups(p.shape(v.Tensor))
	x := operand{isConstant: p.isConstant(v.Tensor), greatest: float64(max(-r.Lo, r.Hi))}
	x.value = p.reshape(p.value(v.Tensor), each(groups, tensor.Shape.Len)...)
	for i, index := range v.Indices {
		index.Steps = keep(index.Steps, func(s tensor.Step) bool { return dims[s.Var] > 1 })
		x.vars = append(x.vars, each(index.Steps, func(s tensor.Step) int { return s.Var })...)
		length := groups[i].Len()
		if takesAllInOrder(index, dims, length) {
			continue
		}
		places := p.places(index, dims)
		if !index.Range(dims).Within(tensor.Range{Hi: int64(length) - 1}) { // A place outside reads a zero that is appended.
			isInside := p.do("And", p.do("GreaterOrEqual", places, p.integer(0)), p.do("Less", places, p.integer(int64(length))))
			places = p.do("Where", isInside, places, p.integer(int64(length)))
			x.value = p.do("Pad", p.cast(x.value, onnx.Int64), p.list(0, 1), "", p.list(1+i))
		}
		x.value = p.take(x.value, 1+i, places)
	}
	x.value = p.reshape(x.value, lengths(x.vars, dims)...)
	return x
}

// takesAllInOrder reports whether an index only reshapes an axis of some length.
func takesAllInOrder(index tensor.Index, dims []int, length int) bool {
	stride := 1
	for _, s := range slices.Backward(index.Steps) {
		if s.Stride != stride {
			return false
		}
		stride *= dims[s.Var]
	}
	return index.Offset == 0 && stride == length
}

// places lists an index's values, in row-major order of its variables.
func (w *writer) places(index tensor.Index, dims []int) value {
	places := w.list(index.Offset)
	for _, s := range index.Steps {
		places = w.reshape(w.do("Add", w.reshape(places, 1), w.count(dims[s.Var], s.Stride)))
	}
	return places
}

func (w *writer) sumOver(x operand, dims []int, isSummed func(variable int) bool) operand {
	summed := keep(x.vars, isSummed)
	if len(summed) == 0 {
		return x
	}
	axes := each(summed, func(v int) int { return 1 + slices.Index(x.vars, v) })
	x.value = w.doWith("ReduceSum", attributes{"keepdims": 0}, w.wide(x), w.list(axes...))
	x.vars = keep(x.vars, func(v int) bool { return !isSummed(v) })
	x.greatest *= float64(lengthOf(summed, dims))
	return x
}

// wide returns x as int64.
func (w *writer) wide(x operand) value {
	if x.isConstant {
		return w.cast(x.value, onnx.Int64)
	}
	return x.value
}

// arrange gives x one axis for each group of its variables.
func (w *writer) arrange(x operand, dims []int, groups ...[]int) value {
	order := each(slices.Concat(groups...), func(v int) int { return 1 + slices.Index(x.vars, v) })
	sizes := each(groups, func(group []int) int { return lengthOf(group, dims) })
	return w.reshape(w.transpose(x.value, append([]int{0}, order...)), sizes...)
}

// spread gives x the result's axes, with the length 1 where it doesn't vary, as int64.
func (w *writer) spread(x operand, shape tensor.Shape) value {
	x.value = w.arrange(x, shape, each(tensor.Count(0, len(shape)), func(v int) []int { return keep([]int{v}, x.has) })...)
	return w.wide(x)
}

func lengths(vars, dims []int) []int { return each(vars, func(v int) int { return dims[v] }) }

func lengthOf(vars, dims []int) int { return tensor.Shape(lengths(vars, dims)).Len() }

func keep[T any](list []T, wanted func(T) bool) []T {
	return slices.DeleteFunc(slices.Clone(list), func(v T) bool { return !wanted(v) })
}
