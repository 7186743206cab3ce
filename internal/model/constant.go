package model

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/sliceproof/sliceproof/internal/importer/onnx"
)

// A constant is a value that doesn't depend on the request.
type constant struct {
	*onnx.Tensor

	// If set, the constant is the floats that the Tensor's integers stand for.
	// Weights stay like this, so that the product gets the integers themselves.
	grid *grid
}

// A grid is the scales and zero points of a quantized constant: one of each, or
// one of each for every index along an axis.
type grid struct {
	scales []float32
	zeros  []int64
	axis   int
}

// index returns the function from an element of a tensor to its scale's index.
func (g *grid) index(dims []int) func(i int) int {
	if len(g.scales) == 1 {
		return func(int) int { return 0 }
	}
	stride := onnx.Count(dims[g.axis+1:])
	return func(i int) int { return i / stride % len(g.scales) }
}

// isComputable reports whether the importer computes on constants of a type.
func isComputable(typ onnx.Type) bool {
	return isByte(typ) || isIndex(typ) || typ == onnx.Float || typ == onnx.Double
}

// holds reports whether v is a value of an integer type, and small enough that no rounding can have made it.
func holds(typ onnx.Type, v float64) bool { return math.Abs(v) < 1<<53 && saturate(v, typ) == v }

var errOverflow = errors.New("it overflows, or computes on integers beyond 2^53: export the model with constant folding")

func (c *constant) check() error {
	switch {
	case !isComputable(c.Type):
		return fmt.Errorf("is %v, which is not supported: use float32, with int8 or uint8 for what is quantized", c.Type)
	case len(c.Dims) > maxRank:
		return errors.New("has too many dimensions")
	case c.Type == onnx.Float || c.Type == onnx.Double:
		for i := range c.Len() {
			if math.IsNaN(c.At(i)) {
				return errors.New("holds NaN: check the model's training and calibration")
			}
		}
	}
	return nil
}

// plain returns the constant's elements, dequantized if they have a grid.
func (c *constant) plain() *onnx.Tensor {
	if c.grid == nil {
		return c.Tensor
	}
	index := c.grid.index(c.Dims)
	return onnx.NewTensor(onnx.Float, c.Dims, func(i int) float64 {
		return float64(float32(int64(c.At(i))-c.grid.zeros[index(i)]) * c.grid.scales[index(i)])
	})
}

// saturate rounds v to the nearest value of a type. NaN becomes an integer
// type's least value, as it does in ONNX Runtime on x86-64.
func saturate(v float64, typ onnx.Type) float64 {
	lo, hi := -float64(1<<53), float64(1<<53)
	switch typ {
	case onnx.Float, onnx.Double:
		return v
	case onnx.Uint8:
		lo, hi = 0, math.MaxUint8
	case onnx.Int8:
		lo, hi = math.MinInt8, math.MaxInt8
	case onnx.Int32:
		lo, hi = math.MinInt32, math.MaxInt32
	}
	if math.IsNaN(v) {
		return lo
	}
	return min(max(math.RoundToEven(v), lo), hi)
}

// constantInts reads a shape or axes.
func constantInts(v value) ([]int, error) {
	ints, err := constantIndices(v)
	if err != nil || len(ints) > maxRank {
		return nil, errors.New("its shape or axes are not a short constant list: export the model with constant folding")
	}
	return ints, nil
}

func constantIndices(v value) ([]int, error) {
	c, ok := v.(*constant)
	if !ok || !isIndex(c.Type) || c.Len() > maxWidth {
		return nil, errors.New("its indices, sizes or axes are not constant integers: export the model with constant folding")
	}
	ints := make([]int, c.Len())
	for i := range ints {
		ints[i] = int(saturate(c.At(i), onnx.Int32))
	}
	return ints, nil
}

func constantOf[T int | float32](typ onnx.Type, dims []int, elements ...T) *constant {
	return &constant{Tensor: onnx.NewTensor(typ, dims, func(i int) float64 { return float64(elements[i]) })}
}

func (im *importer) constantOfShape(n *onnx.Node, in []value) (value, error) {
	dims, err := constantInts(in[0])
	if err != nil {
		return nil, err
	}
	fill := onnx.Attribute(n, "value", constantOf(onnx.Float, []int{1}, 0).Tensor)
	if onnx.Count(dims) > maxWidth || !isComputable(fill.Type) || !slices.Equal(fill.Dims, []int{1}) {
		return nil, errors.New("its shape or value is not supported: export the model with constant folding")
	}
	return &constant{Tensor: &onnx.Tensor{Type: fill.Type, Dims: dims, Data: slices.Repeat(fill.Data, onnx.Count(dims))}}, nil
}

// shape gives a symbolic batch as 1, since the model is what the graph computes
// for one request.
func (im *importer) shape(n *onnx.Node, in []value) (value, error) {
	dims := dimsOf(in[0])
	bound := func(name string, fallback int) int {
		i := onnx.Attribute(n, name, fallback)
		if i < 0 {
			i += len(dims)
		}
		return min(max(i, 0), len(dims))
	}
	start := bound("start", 0)
	dims = dims[start:max(start, bound("end", len(dims)))]
	return constantOf(onnx.Int64, []int{len(dims)}, dims...), nil
}

// transpose turns an activation, or a constant matrix, as some exporters do before a MatMul.
func (im *importer) transpose(n *onnx.Node, in []value) (value, error) {
	if x, ok := in[0].(*activation); ok {
		return im.permute(x, onnx.Attribute(n, "perm", []int(nil)))
	}
	c := in[0].(*constant)
	if len(c.Dims) != 2 {
		return nil, unknownOperator(n.Op)
	}
	order := onnx.Attribute(n, "perm", []int{1, 0})
	if slices.Equal(order, []int{0, 1}) {
		return c, nil
	}
	if !slices.Equal(order, []int{1, 0}) {
		return nil, errAxis
	}
	rows, columns := c.Dims[0], c.Dims[1]
	y, err := im.rearrange(&constant{Tensor: c.Tensor}, []int{columns, rows}, func(i int) int { return i%rows*columns + i/rows })
	if err != nil {
		return nil, err
	}
	turned := y.(*constant)
	if c.grid != nil {
		turned.grid = &grid{c.grid.scales, c.grid.zeros, 1 - c.grid.axis}
	}
	return turned, nil
}

// fold applies a function to constants. The result is no larger than the
// largest of them.
func fold(f *function, in []value) (value, error) {
	dims, err := broadcastDims(in)
	if err != nil {
		return nil, err
	}
	operands, indexes := make([]*onnx.Tensor, len(in)), make([]func(int) int, len(in))
	largest := 0
	for i, v := range in {
		operands[i], indexes[i] = v.(*constant).plain(), broadcast(dimsOf(v), dims)
		largest = max(largest, operands[i].Len())
	}
	if onnx.Count(dims) > largest {
		return nil, errors.New("it expands constants: export the model with constant folding")
	}
	typ := operands[0].Type
	if !typ.IsFloat() && f.name == "Pow" {
		return nil, errors.New("it raises integers to a power: export the model with constant folding")
	}
	exact := true
	result := onnx.NewTensor(typ, dims, func(i int) float64 {
		var x arguments
		for j, t := range operands {
			x[j] = t.At(indexes[j](i))
			exact = exact && (t.Type.IsFloat() || holds(t.Type, x[j]))
		}
		y := f.apply(x)
		if !typ.IsFloat() {
			y = math.Trunc(y)
			exact = exact && holds(typ, y)
		}
		return y
	})
	if !exact {
		return nil, errOverflow
	}
	return &constant{Tensor: result}, nil
}
