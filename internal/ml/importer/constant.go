package importer

import (
	"errors"
	"math"
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
)

var constantOperators = map[string]operator{
	"ConstantOfShape": {1, true, (*importer).constantOfShape},
	"Shape":           {1, true, (*importer).shape},
	"Size":            {1, true, (*importer).size},
	"Range":           {3, true, (*importer).arange},
	"Trilu":           {2, true, (*importer).trilu},
	"Mod":             {2, true, (*importer).mod},
}

// A constant is a value that doesn't depend on the request.
type constant struct {
	*onnx.Tensor

	// If set, the constant is the floats that the Tensor's integers stand for. Weights stay like this, so that the
	// product gets the integers themselves.
	grid *grid
}

// A grid is the scales and zero points of a quantized constant: one of each, or one of each for every index along an
// axis.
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

func (c *constant) check() error {
	switch {
	case c.Type == onnx.Float16 || c.Type == onnx.BFloat16:
		return errors.New("is a float of 16 bits, which is not supported: use float32")
	case len(c.Dims) > tensor.MaxRank:
		return errors.New("has too many dimensions")
	case c.Type.IsFloat():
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
		return float64(float32(c.Int(i)-c.grid.zeros[index(i)]) * c.grid.scales[index(i)])
	})
}

// literal returns the constant as an expression. It must not be empty, nor of strings.
func (c *constant) literal() *expr {
	t := c.plain()
	e := newLiteral(mapped(tensor.Count(0, t.Len()), func(i int) float32 { return float32(t.At(i)) }))
	e.onGrid = c.grid != nil
	if t.Type == onnx.Double {
		e.doubles = compact(mapped(tensor.Count(0, t.Len()), t.At))
		e.values = mapped(e.doubles, func(v float64) float32 { return float32(v) })
	}
	return e
}

// rearranged returns some of a constant's elements in another shape, still quantized if their scales follow an axis.
func (c *constant) rearranged(dims []int, o order) *constant {
	y := &constant{&onnx.Tensor{Type: c.Type, Dims: dims}, c.grid}
	if c.grid != nil && len(c.grid.scales) > 1 {
		y.grid = c.grid.following(c.Dims, dims, o)
		if y.grid == nil {
			return (&constant{Tensor: c.plain()}).rearranged(dims, o)
		}
	}
	size := c.Type.Size()
	switch {
	case o.isIdentity(c.Len()):
		y.Data, y.Strings = c.Data, c.Strings
	case c.Type == onnx.String:
		y.Strings = picked(c.Strings, o)
	default:
		y.Data = make([]byte, 0, len(o)*size)
		for _, i := range o {
			y.Data = append(y.Data, c.Data[int(i)*size:][:size]...)
		}
	}
	return y
}

// following returns the grid of a rearranged constant, or nil if its scales no longer follow one axis.
func (g *grid) following(from, to []int, o order) *grid {
	index := g.index(from)
	for axis, stride := range stridesOf(to) {
		follows := len(o) > 0
		for i := 0; i < len(o) && follows; i++ {
			follows = index(int(o[i])) == index(int(o[i/stride%to[axis]*stride]))
		}
		if follows {
			indices := mapped(tensor.Count(0, to[axis]), func(i int) int { return index(int(o[i*stride])) })
			return &grid{picked(g.scales, indices), picked(g.zeros, indices), axis}
		}
	}
	return nil
}

// limits holds the values of each integer type, as far as float64 holds them exactly.
var limits = [...]tensor.Range{
	onnx.Bool: {Hi: 1}, onnx.Uint2: {Hi: 3}, onnx.Int2: {Lo: -2, Hi: 1}, onnx.Uint4: {Hi: 15}, onnx.Int4: {Lo: -8, Hi: 7},
	onnx.Uint8: tensor.Byte, onnx.Int8: {Lo: math.MinInt8, Hi: math.MaxInt8},
	onnx.Uint16: {Hi: math.MaxUint16}, onnx.Int16: tensor.Int16,
	onnx.Uint32: {Hi: math.MaxUint32}, onnx.Int32: tensor.Int32,
	onnx.Uint64: {Hi: 1 << 53}, onnx.Int64: {Lo: -1 << 53, Hi: 1 << 53},
}

// saturate rounds v to the nearest value of an integer type. NaN becomes the least, as in ONNX Runtime on x86-64.
func saturate(v float64, typ onnx.Type) float64 {
	r := limits[typ]
	if math.IsNaN(v) {
		return float64(r.Lo)
	}
	return min(max(math.RoundToEven(v), float64(r.Lo)), float64(r.Hi))
}

// holds reports whether v is a value of a type, and for an integer small enough that no rounding can have made it.
func holds(typ onnx.Type, v float64) bool {
	return typ.IsFloat() || math.Abs(v) < 1<<53 && saturate(v, typ) == v
}

var errOverflow = errors.New("it overflows, or computes on integers beyond 2^53: export the model with constant folding")

// constantInts reads indices, sizes or axes, which saturate at 32 bits.
func constantInts(v value) ([]int, error) {
	c, ok := v.(*constant)
	if !ok || !isIndex(typeOf(c)) {
		return nil, errors.New("its indices, sizes or axes depend on the request's values, which is not supported")
	}
	return mapped(tensor.Count(0, c.Len()), func(i int) int { return int(max(-math.MaxInt32, min(c.Int(i), math.MaxInt32))) }), nil
}

// listOf returns what was an attribute in early opsets, and an input since.
func listOf(n *onnx.Node, attribute string, input value) ([]int, error) {
	if input == nil {
		return slices.Clone(onnx.Attribute(n, attribute, []int(nil))), nil
	}
	return constantInts(input)
}

func constantOf[T int | float32](typ onnx.Type, dims []int, elements ...T) *constant {
	return &constant{Tensor: onnx.NewTensor(typ, dims, func(i int) float64 { return float64(elements[i]) })}
}

func scalar(v float32) *constant { return constantOf(onnx.Float, nil, v) }

func (im *importer) constantOfShape(n *onnx.Node, in []value) (value, error) {
	dims, err := constantInts(in[0])
	if err != nil {
		return nil, err
	}
	fill := onnx.Attribute(n, "value", constantOf(onnx.Float, []int{1}, 0).Tensor)
	if onnx.Count(dims) > maxElements || !slices.Equal(fill.Dims, []int{1}) || fill.Type == onnx.String {
		return nil, errors.New("its shape is too large, or its value is not one number")
	}
	return &constant{Tensor: &onnx.Tensor{Type: fill.Type, Dims: dims, Data: slices.Repeat(fill.Data, onnx.Count(dims))}}, nil
}

// shape gives an open batch as 1, since the model is what the graph computes for one request.
func (im *importer) shape(n *onnx.Node, in []value) (value, error) {
	dims := im.graphDims(in[0])
	bound := func(name string, fallback int) int {
		i, _ := onnx.Resolve(onnx.Attribute(n, name, fallback), len(dims))
		return min(max(i, 0), len(dims))
	}
	start := bound("start", 0)
	dims = dims[start:max(start, bound("end", len(dims)))]
	return constantOf(onnx.Int64, []int{len(dims)}, dims...), nil
}

func (im *importer) size(_ *onnx.Node, in []value) (value, error) {
	return constantOf(onnx.Int64, nil, onnx.Count(im.graphDims(in[0]))), nil
}

// arange is Range, of whole numbers that float32 holds: with others, ONNX Runtime's result depends on its roundings.
func (im *importer) arange(n *onnx.Node, in []value) (value, error) {
	var bounds [3]float64
	for i, v := range in {
		c, ok := v.(*constant)
		if !ok || c.Len() != 1 || math.Abs(c.plain().At(0)) > 1<<23 || !holds(onnx.Int32, c.plain().At(0)) {
			return nil, errors.New("it is supported only with constants that are whole numbers")
		}
		bounds[i] = c.plain().At(0)
	}
	n.Ignore("stash_type")
	start, limit, step := bounds[0], bounds[1], bounds[2]
	if step == 0 {
		return nil, errTooLarge
	}
	length := int(max(0, math.Ceil((limit-start)/step)))
	return &constant{Tensor: onnx.NewTensor(typeOf(in[0]), []int{length}, func(i int) float64 { return start + float64(float64(i)*step) })}, nil
}

// trilu keeps a triangle of a constant, as a causal mask does.
func (im *importer) trilu(n *onnx.Node, in []value) (value, error) {
	c, ok := in[0].(*constant)
	diagonal, err := listOf(n, "", in[1])
	if !ok || err != nil || len(diagonal) > 1 || len(c.Dims) < 2 || c.Type == onnx.String {
		return nil, errors.New("it is supported only on constant matrices")
	}
	t, k, upper := c.plain(), append(diagonal, 0)[0], onnx.Attribute(n, "upper", 1) != 0
	y, size := &onnx.Tensor{Type: t.Type, Dims: t.Dims, Data: slices.Clone(t.Data)}, t.Type.Size()
	rows, columns := t.Dims[len(t.Dims)-2], t.Dims[len(t.Dims)-1]
	for i := range t.Len() {
		above := i%columns - i/columns%rows
		if upper && above < k || !upper && above > k {
			clear(y.Data[i*size:][:size])
		}
	}
	return &constant{Tensor: y}, nil
}

func (im *importer) mod(n *onnx.Node, in []value) (value, error) {
	if slices.ContainsFunc(in, isActivation) || typeOf(in[0]).IsFloat() {
		return nil, errors.New("it is supported only on constant integers")
	}
	truncates := onnx.Attribute(n, "fmod", 0) != 0
	return fold(&function{apply: func(x arguments) float64 {
		r := math.Mod(x[0], x[1])
		if !truncates && r != 0 && (r < 0) != (x[1] < 0) {
			return r + x[1]
		}
		return r
	}}, typeOf(in[0]), in)
}

// fold applies a function to constants.
func fold(f *function, typ onnx.Type, in []value) (value, error) {
	dims, err := broadcastDims(mapped(in, dimsOf)...)
	if err != nil {
		return nil, err
	}
	if !typ.IsFloat() && f.name == "Pow" {
		return nil, errors.New("it raises integers to a power: export the model with constant folding")
	}
	operands := mapped(in, func(v value) *onnx.Tensor { return v.(*constant).plain() })
	orders := mapped(in, func(v value) order { return broadcast(dimsOf(v), dims) })
	exact := true
	result := onnx.NewTensor(typ, dims, func(i int) float64 {
		var x arguments
		for j, t := range operands {
			x[j] = t.At(int(orders[j][i]))
			exact = exact && (t.Type.IsFloat() || math.Abs(x[j]) < 1<<53)
		}
		y := f.apply(x)
		if !typ.IsFloat() {
			y = math.Trunc(y)
		}
		exact = exact && holds(typ, y)
		return y
	})
	if !exact {
		return nil, errOverflow
	}
	return &constant{Tensor: result}, nil
}
