package trees

// This file is the operators that combine the elements along an axis.

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
)

var reductions = map[string]operator{
	"ReduceSum": reduction(stage("Sum")),
	"ReduceMean": reduction(func(c calculator, x ...*scalar) *scalar {
		return c.with("Div", c.do("Sum", x...), float64(len(x)))
	}),
	"ReduceMax":  reduction(func(c calculator, x ...*scalar) *scalar { return c.fold("Max", x) }),
	"ReduceMin":  reduction(func(c calculator, x ...*scalar) *scalar { return c.fold("Min", x) }),
	"ReduceProd": reduction(func(c calculator, x ...*scalar) *scalar { return c.chain("Mul", x) }),
	"ReduceL1":   reduction(func(c calculator, x ...*scalar) *scalar { return c.norm(1, x) }),
	"ReduceL2":   reduction(func(c calculator, x ...*scalar) *scalar { return c.norm(2, x) }),
	"ReduceSumSquare": reduction(func(c calculator, x ...*scalar) *scalar {
		return c.do("Sum", each(x, func(v *scalar) *scalar { return c.do("Mul", v, v) })...)
	}),

	"ArgMax":          one((*importer).argMax),
	"ArgMin":          one((*importer).argMax),
	"Softmax":         one((*importer).softmax),
	"LpNormalization": one((*importer).lpNormalization),
	"MatMul":          one((*importer).matMul),
}

func (c calculator) norm(p int, x []*scalar) *scalar {
	if p == 1 {
		return c.do("Sum", each(x, func(v *scalar) *scalar { return c.do("Abs", v) })...)
	}
	return c.do("Sqrt", c.do("Sum", each(x, func(v *scalar) *scalar { return c.do("Mul", v, v) })...))
}

// along replaces each line of x along some axes by what f makes of it: one element, or as many.
func (im *importer) along(x *value, axes []int, keepDims bool, f func(line []*scalar) []*scalar) (*value, error) {
	axes, ok := resolveAll(axes, len(x.dims))
	if !ok || len(x.at) == 0 {
		return nil, errors.New("its input is empty, or has no such axis")
	}
	slices.Sort(axes)
	var order, back []int // the order has those axes last
	for axis := range x.dims {
		if !slices.Contains(axes, axis) {
			order = append(order, axis)
		}
	}
	kept := len(order)
	order = append(order, axes...)
	y := im.permute(x, order)
	lines := slices.Collect(slices.Chunk(y.at, onnx.Count(y.dims[kept:])))
	y.at = slices.Concat(each(lines, f)...)
	if len(y.at) < len(x.at) {
		y.dims = append(y.dims[:kept], slices.Repeat([]int{1}, len(axes))...)
	}
	if !keepDims {
		y.dims = y.dims[:kept]
		return y, nil
	}
	for axis := range order {
		back = append(back, slices.Index(order, axis))
	}
	return im.permute(y, back), nil
}

func reduction(f function) operator {
	return one(func(im *importer, n *onnx.Node, in []*value) (*value, error) {
		x, keepDims := in[0], onnx.Attribute(n, "keepdims", 1) == 1
		axes, err := listsOf(n, in)("axes", 1)
		if err = cmp.Or(err, checkNumeric(x.typ)); err != nil {
			return nil, err
		}
		if onnx.Attribute(n, "noop_with_empty_axes", 0) != 0 && len(axes) == 0 {
			return nil, errors.New("it reduces no axis: remove it")
		}
		if len(axes) == 0 {
			axes = count(len(x.dims))
		}
		c := im.in(x.typ)
		picks := n.Op == "ReduceMax" || n.Op == "ReduceMin"
		y, err := im.along(x, axes, keepDims, func(line []*scalar) []*scalar {
			y := f(c, line...)
			if picks && x.typ.IsFloat() { // ONNX Runtime keeps a NaN or passes over it, according to its place
				im.refuseIf(c.isNaN(y))
			}
			if !x.typ.IsFloat() && (n.Op == "ReduceMean" || n.Op == "ReduceL2") {
				y = c.do("Trunc", y)
			}
			return []*scalar{y}
		})
		if err == nil && !picks && !x.typ.IsFloat() {
			err = im.requireBelow(beyond(x.typ), y)
		}
		return y, err
	})
}

func (im *importer) argMax(n *onnx.Node, in []*value) (*value, error) {
	c, last := im.in(in[0].typ), onnx.Attribute(n, "select_last_index", 0) != 0
	axis, keepDims := onnx.Attribute(n, "axis", 0), onnx.Attribute(n, "keepdims", 1) == 1
	y, err := im.along(in[0], []int{axis}, keepDims, func(line []*scalar) []*scalar {
		if n.Op == "ArgMin" {
			line = each(line, c.negate)
		}
		for i, v := range line {
			if in[0].typ.IsFloat() && (!v.linear || v.choice != nil) { // ONNX Runtime passes over a NaN, unless it comes first
				line[i] = c.do("Where", c.do("Equal", v, v), v, c.constant(math.Inf(-i)))
			}
		}
		if !last {
			return []*scalar{c.do("ArgMax", line...)}
		}
		slices.Reverse(line)
		return []*scalar{c.do("Sub", c.constant(float64(len(line)-1)), c.do("ArgMax", line...))}
	})
	if err == nil {
		y.typ = onnx.Int64
	}
	return y, err
}

func (im *importer) softmax(n *onnx.Node, in []*value) (*value, error) {
	x, axes := in[0], []int{onnx.Attribute(n, "axis", -1)}
	if first, ok := onnx.Resolve(onnx.Attribute(n, "axis", 1), len(x.dims)); n.Version < 13 {
		if !ok {
			return nil, errors.New("its input has no such axis")
		}
		axes = count(len(x.dims))[first:]
	}
	return im.along(x, axes, true, func(line []*scalar) []*scalar { return im.in(x.typ).softmax(line, false) })
}

func (im *importer) lpNormalization(n *onnx.Node, in []*value) (*value, error) {
	c, p := im.in(in[0].typ), onnx.Attribute(n, "p", 2)
	if p != 1 && p != 2 {
		return nil, errors.New("p must be 1 or 2")
	}
	return im.along(in[0], []int{onnx.Attribute(n, "axis", -1)}, true, func(line []*scalar) []*scalar {
		size := c.norm(p, line)
		return each(line, func(v *scalar) *scalar { return c.do("Where", c.not(size), c.constant(0), c.do("Div", v, size)) })
	})
}

// matMul is for projections such as PCA. It rounds each partial sum once, as a fused multiply-add does.
func (im *importer) matMul(_ *onnx.Node, in []*value) (*value, error) {
	x, w := in[0], in[1]
	switch {
	case len(x.dims) != 2 || len(w.dims) != 2 || x.dims[1] != w.dims[0] || len(w.at) == 0,
		checkNumeric(x.typ) != nil || !x.typ.IsFloat():
		return nil, errors.New("only a product of two matrices of floats is supported")
	case slices.ContainsFunc(slices.Concat(x.at, w.at), func(s *scalar) bool { return s.reads&fromLeaves != 0 && !s.linear }):
		return nil, errWeights
	}
	inner, columns, wide := w.dims[0], w.dims[1], im.in(onnx.Double)
	return im.build(x.typ, []int{x.dims[0], columns}, func(i int) *scalar {
		sum := wide.constant(0)
		for k := range inner {
			im.spend(16)
			sum = wide.do("Add", wide.do("Mul", x.at[i/columns*inner+k], w.at[k*columns+i%columns]), sum)
			if x.typ == onnx.Float {
				sum = im.apply("Copy", false, sum)
			}
		}
		return sum
	}), nil
}
