package slice

// This file is how the prover sums a view under its variables' weights, keeping some variables
// free. It takes one index at a time, so a convolution never makes its windows.

import (
	"cmp"
	"slices"
	"sync"

	"github.com/sliceproof/sliceproof/internal/base/parallel"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
	"github.com/sliceproof/sliceproof/internal/zk/arena"
	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/poly"
)

// bindings has a binding for each index of a claim's view. The kept variables stay free.
func (p *prover) bindings(c claim, kept []int) []binding {
	var bindings []binding
	for i, group := range c.view.Groups(p.tensors[c.view.Tensor].Shape) {
		bindings = append(bindings, p.binding(c, c.view.Indices[i], group, kept))
	}
	return bindings
}

func (p *prover) binding(c claim, index tensor.Index, group tensor.Shape, kept []int) binding {
	if index.Plain(group, lengths(c.vars)) && (len(index.Steps) == 0 || slices.Contains(kept, index.Steps[0].Var)) {
		return keep(group[0])
	}
	b := binding{length: group.Len(), size: 1, entries: []entry{{from: index.Offset, weight: field.ExtOne}}}
	for _, step := range index.Steps {
		b = p.extend(b, c.vars[step.Var], step.Stride, slices.Contains(kept, step.Var))
	}
	b.entries = slices.DeleteFunc(b.entries, func(e entry) bool { return e.from < 0 || e.from >= b.length })
	if b.size > 1 {
		slices.SortStableFunc(b.entries, func(x, y entry) int { return cmp.Compare(x.to, y.to) })
	}
	return b
}

// extend adds a variable to a binding.
func (p *prover) extend(b binding, v variable, stride int, kept bool) binding {
	var eq []field.Ext
	if !kept && !v.summed {
		eq = poly.Eq(p.point(v.at))
	}
	entries := make([]entry, 0, len(b.entries)*v.length)
	for _, e := range b.entries {
		for x := range v.length {
			next := entry{e.from + stride*x, e.to, e.weight}
			switch {
			case kept:
				next.to = e.to*v.length + x
			case eq != nil && e.weight == field.ExtOne:
				next.weight = eq[x]
			case eq != nil:
				next.weight = e.weight.Mul(eq[x])
			}
			entries = append(entries, next)
		}
	}
	if b.entries = entries; kept {
		b.size *= v.length
	}
	return b
}

// overRows is a claim's sum for each value of the kept variables, and within that for each row.
func (p *prover) overRows(c claim, kept []int) []field.Ext {
	return bindColumn(p.column(c.view.Tensor), append(p.bindings(c, kept), keep(p.rowsOf(c.view.Tensor))))
}

// atItsRow is a claim's sum for each value of the kept variables.
func (p *prover) atItsRow(c claim, kept []int) []field.Ext { return p.bind(c, p.bindings(c, kept)) }

// fewRows is the most for which a pass over a tensor costs no more than one over its extension elements at a row point.
const fewRows = 8

// bind applies bindings to a claim's tensor, at the claim's row point.
func (p *prover) bind(c claim, bindings []binding) []field.Ext {
	id := c.view.Tensor
	switch rows := p.rowsOf(id); {
	case rows == 1:
		return bindColumn(p.column(id), bindings)
	case rows <= fewRows:
		return bindColumn(p.column(id), append(bindings, weigh(poly.Eq(p.point(c.row)))))
	}
	return bindExts(p.atRow(id, c.row), bindings)
}

// valueOf is a claim's true value.
func (p *prover) valueOf(c claim) field.Ext { return p.atItsRow(c, nil)[0] }

// A rowKey names a tensor at a row point, which is known by its first wire.
type rowKey struct {
	tensor ID
	row    wire
}

// atRow is each of a tensor's elements at a row point. Most claims have the same one, so this is
// the only pass over most tensors. The caller must not change the result.
func (p *prover) atRow(id ID, row point) []field.Ext {
	once, _ := p.atRows.LoadOrStore(rowKey{id, row[0]}, sync.OnceValue(func() []field.Ext {
		return bindColumn(p.column(id), []binding{keep(p.tensors[id].Shape.Len()), weigh(poly.Eq(p.point(row)))})
	}))
	return once.(func() []field.Ext)()
}

// weights is a claim's weights along one of its indices, whose axes have the given shape and are padded.
func (p *prover) weights(c claim, index tensor.Index, group tensor.Shape) []field.Ext {
	if v := index.Steps; len(v) == 1 && index.Plain(group, lengths(c.vars)) && !c.vars[v[0].Var].summed {
		eq := poly.Eq(p.point(c.vars[v[0].Var].at))
		clear(eq[group[0]:])
		return eq
	}
	return pad(p.binding(c, index, group, nil).row(), group)
}

// pad lays out an array with every axis padded to a power of two.
func pad(values []field.Ext, shape tensor.Shape) []field.Ext {
	padded := make([]field.Ext, 1<<vars(shape))
	place(values, shape, nil, func(at int, run []field.Ext) { copy(padded[at:], run) })
	return padded
}

// padded is pad as a polynomial. If order is not nil, the values' axis i is the shape's axis order[i].
func padded(memory *arena.Arena, values []field.Ext, shape tensor.Shape, order []int) field.Vec {
	v := field.Vec(arena.Zeros[field.Pack](memory, poly.Packs(vars(shape))))
	place(values, shape, order, func(at int, run []field.Ext) {
		whole := 0
		if at%field.Lanes == 0 {
			whole = len(run) / field.Lanes
			field.Repack(v[at/field.Lanes:][:whole], run[:whole*field.Lanes])
		}
		for i := whole * field.Lanes; i < len(run); i++ {
			v.Set(at+i, run[i])
		}
	})
	return v
}

// place calls put with each run of values that stay together when they are padded, and the place of its first.
func place(values []field.Ext, shape tensor.Shape, order []int, put func(at int, run []field.Ext)) {
	if order == nil {
		order = tensor.Count(0, len(shape))
	}
	// The innermost axes are one run, as long as they are in order and need no padding within it.
	outer, run := len(order), 1
	for outer > 0 && order[outer-1] == outer-1 && run&(run-1) == 0 {
		outer--
		run *= shape[outer]
	}
	var walk func(i, at int)
	walk = func(i, at int) {
		if i == outer {
			put(at, values[:run])
			values = values[run:]
			return
		}
		shift := vars(shape[order[i]+1:])
		for x := range shape[order[i]] {
			walk(i+1, at+x<<shift)
		}
	}
	walk(0, 0)
}

// outer is the tensor product of some vectors whose lengths are powers of two, the last innermost.
func (p *prover) outer(factors [][]field.Ext) field.Vec {
	size := 1
	for _, f := range factors {
		size *= len(f)
	}
	v := field.Vec(arena.Make[field.Pack](p.scratch, poly.Packs(poly.Vars(size))))
	inner := []field.Ext{field.ExtOne}
	for ; len(factors) > 0 && len(inner) < field.Lanes; factors = factors[:len(factors)-1] {
		inner = times(factors[len(factors)-1], inner)
	}
	inner = append(slices.Clip(inner), make([]field.Ext, max(0, 2*field.Lanes-len(inner)))...)
	field.Repack(v[:len(inner)/field.Lanes], inner)
	n := size / field.Lanes
	for _, f := range factors {
		n /= len(f)
	}
	for _, f := range slices.Backward(factors) {
		parallel.Ranges(len(f)-1, max(1, 1<<12/n), func(lo, hi int) {
			for i := lo + 1; i <= hi; i++ {
				field.Scale(v[i*n:][:n], v[:n], f[i])
			}
		})
		field.Scale(v[:n], v[:n], f[0])
		n *= len(f)
	}
	return v
}

// times is the tensor product of two vectors.
func times(outer, inner []field.Ext) []field.Ext {
	if len(inner) == 1 && inner[0] == field.ExtOne {
		return outer
	}
	packed := poly.Vec(inner, poly.Vars(len(inner)))[:field.Packs(len(inner))]
	product, scaled := make([]field.Ext, len(outer)*len(inner)+field.Lanes), make(field.Vec, len(packed))
	for i, x := range outer {
		if len(inner) < field.Lanes/4 {
			for k, y := range inner {
				product[i*len(inner)+k] = x.Mul(y)
			}
			continue
		}
		field.Scale(scaled, packed, x)
		field.Unpack(product[i*len(inner):][:len(scaled)*field.Lanes], scaled)
	}
	return slices.Clip(product[:len(outer)*len(inner)])
}

// eqOver is scale·eq(at, e) for each element e of a shape, without padding.
func eqOver(shape tensor.Shape, at []field.Ext, scale field.Ext) []field.Ext {
	weights := []field.Ext{scale}
	for axis, coordinates := range slices.Backward(split(shape, at)) {
		weights = times(poly.Eq(coordinates)[:shape[axis]], weights)
	}
	return weights
}
