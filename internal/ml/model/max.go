package model

import (
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/tensor"
)

// Max is the greatest value along an axis, which has length one in the result.
type Max struct {
	In   TensorID
	Axis int
}

// Max adds a Max. The values of x must be at most MaxSpread apart.
func (b *Builder) Max(x TensorID, axis int) TensorID {
	x = b.activation(x)
	shape, r := slices.Clone(b.Shape(x)), b.Range(x)
	if axis < 0 || axis >= len(shape) || len(shape) == tensor.MaxRank || r.Len()-1 > MaxSpread {
		return b.fail(shape, "values from %d to %d, of shape %v, have no maximum along axis %d that can be proved", r.Lo, r.Hi, shape, axis)
	}
	if shape[axis] == 1 {
		return x
	}
	shape[axis] = 1
	return b.emit(&Max{x, axis}, shape, r)
}

func (f *Max) inputs() []*TensorID { return []*TensorID{&f.In} }

func (f *Max) run(out *tensor.Array, array func(TensorID) *tensor.Array) {
	x := array(f.In)
	n, inner := x.Shape[f.Axis], x.Shape[f.Axis+1:].Len()*x.Rows
	tensor.Lines(out.Len(), x.Shape[:f.Axis].Len(), func() func(tensor.Line) {
		greatest, buffer := make([]int32, tensor.LineLen), make([]int32, tensor.LineLen)
		return func(l tensor.Line) {
			first := l.Channel*n*inner + l.Offset%inner
			x.Read(greatest[:l.Len], first)
			for k := 1; k < n; k++ {
				for i, v := range x.Line(buffer[:l.Len], first+k*inner) {
					greatest[i] = max(greatest[i], v)
				}
			}
			out.Write(greatest[:l.Len], l.Offset)
		}
	})
}

func (f *Max) code(c *coder) {
	number(c, &f.In)
	number(c, &f.Axis)
}

func (f *Max) cost(m *Model, _ *Tensor) Cost {
	x := &m.Tensors[f.In]
	return Cost{PerRequest: (costLookup + costProduct) * int64(x.Shape.Len()), PerBatch: costCountedRow * min(x.Range().Len(), MaxDivisor)}
}
