package importer

import (
	"errors"
	"math"
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
)

var reducingOperators = map[string]operator{
	"ReduceSum":  {2, true, (*importer).reduce},
	"ReduceMean": {2, true, (*importer).reduce},
	"ReduceMax":  {2, true, (*importer).reduce},
	"ReduceMin":  {2, true, (*importer).reduce},
	"ReduceProd": {2, true, (*importer).reduce},
}

func (im *importer) reduce(n *onnx.Node, in []value) (value, error) {
	return im.reduceBy(n, in, func(axes []int) (value, error) { return im.reduceAxes(n.Op, in[0], axes) })
}

// reduceBy takes the function that reduces some ascending axes to length one.
func (im *importer) reduceBy(n *onnx.Node, in []value, reduce func(axes []int) (value, error)) (value, error) {
	axes, err := listOf(n, "axes", in[1])
	if err != nil {
		return nil, err
	}
	dims, keeps := dimsOf(in[0]), onnx.Attribute(n, "keepdims", 1) != 0
	if onnx.Attribute(n, "noop_with_empty_axes", 0) != 0 && len(axes) == 0 {
		return in[0], nil
	}
	if len(axes) == 0 {
		axes = tensor.Count(0, len(dims))
	}
	for i := range axes {
		axes[i], err = im.axis(in[0], axes[i])
		if err != nil {
			return nil, err
		}
	}
	slices.Sort(axes)
	axes = slices.Compact(axes)
	y, err := reduce(axes)
	if err != nil || keeps {
		return y, err
	}
	return im.withDims(y, picked(dims, otherAxes(len(dims), axes)))
}

// reduceAxes leaves the axes, with length one.
func (im *importer) reduceAxes(op string, v value, axes []int) (value, error) {
	c, ok := v.(*constant)
	if ok {
		return foldReduction(op, c.plain(), axes)
	}
	x, err := im.codes(v)
	switch {
	case err != nil:
		return nil, err
	case op == "ReduceMax" || op == "ReduceMin":
		y := im.greatest(x, axes, map[string]int64{"ReduceMax": 1, "ReduceMin": -1}[op])
		y.typ = typeOf(v)
		return y, nil
	case op == "ReduceProd" || typeOf(v) != onnx.Float:
		return nil, errors.New("it is supported only on constants")
	case op == "ReduceMean":
		return im.sum(x, axes, x.scale/float32(onnx.Count(picked(x.dims, axes))))
	}
	return im.sum(x, axes, x.scale)
}

func otherAxes(rank int, axes []int) []int {
	return slices.DeleteFunc(tensor.Count(0, rank), func(axis int) bool { return slices.Contains(axes, axis) })
}

func reducedDims(dims, axes []int) []int {
	dims = slices.Clone(dims)
	for _, axis := range axes {
		dims[axis] = 1
	}
	return dims
}

// sum is the product whose weights are 1.
func (im *importer) sum(x *codes, axes []int, scale float32) (*activation, error) {
	dims := reducedDims(x.dims, axes)
	kept := longAxes(dims)
	term, vars := tensor.Term{Coef: 1}, make([]int, len(dims))
	for axis, d := range x.dims {
		vars[axis] = slices.Index(kept, axis)
		if d > dims[axis] {
			vars[axis], term.Summed = len(shapeOf(dims, kept))+len(term.Summed), append(term.Summed, d)
		}
	}
	term.Factors = []tensor.View{x.view(vars...)}
	if len(slices.DeleteFunc(term.Factors[0].Vars(), func(v int) bool { return v < len(shapeOf(dims, kept)) })) < len(term.Summed) {
		// The view repeats an element along a summed axis, which only a tensor of its own can do.
		term.Factors[0] = tensor.At(x.tensor(longAxes(x.dims)...), picked(vars, longAxes(x.dims))...)
	}
	return im.pooled(dims, kept, scale, term)
}

// pooled is a product that has no weights. Its unit is coarse, so a float that is added to it is not rounded as a bias is.
func (im *importer) pooled(dims, axes []int, scale float32, term tensor.Term) (*activation, error) {
	y, err := im.product(dims, axes, []float32{scale}, term)
	if err == nil {
		y.product.biased, y.product.pooled = true, true
	}
	return y, err
}

// greatest is the maximum along some axes or, with the sign -1, the minimum.
func (im *importer) greatest(x *codes, axes []int, sign int64) *activation {
	dims := reducedDims(x.dims, axes)
	kept := longAxes(dims)
	shape := append(picked(dims, kept), onnx.Count(picked(x.dims, axes)))
	t := im.arrange(x.integers.pick(transposed(x.dims, slices.Concat(kept, axes))), shape)
	return im.hold(im.b.Linear(im.b.Max(im.b.Linear(t, sign, 0), len(kept)), sign, 0), dims, kept, x.scale)
}

// foldReduction is for the arithmetic of shapes. A sum of floats would depend on its order.
func foldReduction(op string, t *onnx.Tensor, axes []int) (value, error) {
	combine := map[string]string{"ReduceSum": "Add", "ReduceProd": "Mul", "ReduceMax": "Max", "ReduceMin": "Min"}[op]
	if !isIndex(t.Type) || combine == "" || t.Len() == 0 {
		return nil, errConstant
	}
	f, n := functions[combine].make(nil), onnx.Count(picked(t.Dims, axes))
	o, exact := transposed(t.Dims, slices.Concat(otherAxes(len(t.Dims), axes), axes)), true
	result := onnx.NewTensor(t.Type, reducedDims(t.Dims, axes), func(i int) float64 {
		y := t.At(int(o[i*n]))
		for _, element := range o[i*n+1:][:n-1] {
			exact = exact && holds(t.Type, y)
			y = math.Trunc(f.apply(arguments{y, t.At(int(element))}))
		}
		exact = exact && holds(t.Type, y)
		return y
	})
	if !exact {
		return nil, errOverflow
	}
	return &constant{Tensor: result}, nil
}
