package importer

// This file is how an operator gets from activations to the model's tensors, and back.

import (
	"errors"
	"math"
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
)

// Codes are a quantized activation: integers, less their zero point, of which each stands for itself times one scale.
type codes struct {
	im       *importer
	dims     []int
	scale    float32
	integers *expr // as arrange takes them
}

var errNotQuantized = errors.New("its input is not quantized: " + qdqAdvice)

// codes returns a value's, if it is an activation that was quantized and then at most dequantized and rearranged.
func (im *importer) codes(v value) (*codes, error) {
	x, ok := v.(*activation)
	if !ok {
		return nil, errConstant
	}
	if x.has(ending) {
		return nil, errAfterEnding
	}
	var scales []float32
	mixed := x.contains(func(e *expr) bool {
		scales = append(scales, e.scales...)
		return e.kind != held && e.kind != joined && e.kind != literal
	})
	if mixed || len(scales) == 0 || len(compact(scales)) > 1 {
		return nil, errNotQuantized
	}
	integers, ok := x.inUnitsOf(scales[0])
	if !ok {
		return nil, errNotQuantized
	}
	return &codes{im, x.dims, scales[0], integers}, nil
}

// inUnitsOf divides the literals that e joins by a scale, and reports whether they are small multiples of it.
func (e *expr) inUnitsOf(scale float32) (_ *expr, ok bool) {
	y, ok := new(*e), true
	y.values = mapped(e.values, func(v float32) float32 {
		units := float32(math.RoundToEven(float64(v / scale)))
		ok = ok && float32(units*scale) == v && max(units, -units) <= math.MaxUint16
		return units
	})
	y.args = mapped(e.args, func(part *expr) *expr {
		part, exact := part.inUnitsOf(scale)
		ok = ok && exact
		return part
	})
	return y, ok
}

// tensor returns the integers with the given axes, in that sequence. The others must have length one.
func (c *codes) tensor(axes ...int) model.TensorID {
	return c.im.arrange(c.integers.pick(transposed(c.dims, axes)), shapeOf(c.dims, axes))
}

// view reads the integers with a variable for each axis. An axis of length one may have any, and is broadcast.
func (c *codes) view(vars ...int) tensor.View {
	if c.integers.kind == held && c.integers.offset == 0 {
		view, ok := c.integers.view(c.dims)
		for _, index := range view.Indices {
			for i, s := range index.Steps {
				index.Steps[i].Var = vars[s.Var]
			}
		}
		if ok {
			return view
		}
	}
	axes := longAxes(c.dims)
	if len(axes) == 0 {
		return tensor.At(c.tensor(), tensor.First)
	}
	return tensor.At(c.tensor(axes...), picked(vars, axes)...)
}

// longAxes lists the axes of a shape that are longer than one, leaving out those in except.
func longAxes(dims []int, except ...int) []int {
	return slices.DeleteFunc(tensor.Count(0, len(dims)), func(axis int) bool { return dims[axis] == 1 || slices.Contains(except, axis) })
}

// shapeOf is the shape of a tensor that has some of an activation's axes.
func shapeOf(dims, axes []int) tensor.Shape {
	if len(axes) == 0 {
		return tensor.Shape{1}
	}
	return picked(dims, axes)
}

// held returns a tensor's integers, in their own order, times one scale or one for each channel.
func (im *importer) held(t model.TensorID, scales ...float32) *expr {
	return &expr{kind: held, size: im.b.Shape(t).Len(), shape: im.b.Shape(t), tensor: t, scales: scales}
}

// hold returns the float activation of the shape dims that a tensor stands for. The tensor has the given axes of that
// shape, as in codes.tensor.
func (im *importer) hold(t model.TensorID, dims, axes []int, scales ...float32) *activation {
	if im.b.Shape(t).Len() != onnx.Count(dims) { // the builder has failed, and apply will say why
		return &activation{dims, onnx.Float, im.held(t, 1).pick(make(order, onnx.Count(dims)))}
	}
	return place(im.held(t, scales...), dims, axes)
}

// place returns the activation whose given axes are a leaf's.
func place(e *expr, dims, axes []int) *activation {
	return &activation{dims, onnx.Float, e.pick(transposed(dims, axes).inverse(e.size))}
}
