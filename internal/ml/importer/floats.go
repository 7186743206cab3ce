package importer

// This file imports the part of a graph that is proved in float32 (docs/reference/floats.md). An Identity node is the
// border: it takes a value from the card into the proof, or a proved value back out to the card.
//
// Such a file is ONNX whose metadata has sliceproof.floats = 2, the version of this format. A request is the whole
// tensors, with 1 for an open batch dimension. Every input passes an Identity, as float32. Before that a graph may have what may
// be done to a quantized file's input, in doubles too, if each value depends on one value of one input. After a second Identity
// it may have what may end a quantized file. Between the two it may have these:
//
//   - Add, Sub, Mul, Div, Max, Min, Less, Equal, Where, Neg, Abs, Round, Floor, Exp, Log, Sqrt, Tanh, Erf, Gelu, Sigmoid, Pow,
//     ReduceSum and ReduceMax, on float32. Max and Min take two inputs, and a reduction lists its axes and keeps them.
//   - MatMul by a finite constant matrix, or of two stacks of as many matrices.
//   - Gemm with constant weights, a finite constant bias for each column or two rows of those, and no attributes.
//   - Gather with constant indices, or of the rows of a constant float32 table.
//   - TreeEnsembleRegressor of one row. Each tree has a target of its own, only BRANCH_LT with a threshold from 1 to 2^21 − 1,
//     and in each leaf one weight from 0 to 2^24, all of them integers. A NaN marks the result.
//   - Cast between float32, float64, bool, int8, uint8, int32 and int64. Arithmetic in another type than float32 is refused.
//   - ArrayFeatureExtractor, also with a proved index into labels that the card holds.
//   - Reshape, Flatten, Squeeze, Unsqueeze, Transpose, Slice, Split, Expand, Tile, Concat, ZipMap, Shape and Size.
//
// Wherever runtimes differ on an operator, the node calls a local function that has the proof's or the card's own arithmetic
// (floatcalls.go). The card may have only the operators that have such a function, or need none.
//
// Version 1 is frozen. It has no calls, no Sigmoid, no Pow and one row of biases, and its sums and functions are less exact.
//
// Under sliceproof.watch, {"name": [1]} marks a result if any element of that proved value is 1.

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/importer/exact"
	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/model/float"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
	"github.com/sliceproof/sliceproof/receipt"
)

// floats is what an import keeps for a file in floats.
type floats struct {
	*float.Builder
	// proved has the names of the proved activations. Their expressions only join and rearrange floats and literals. One of
	// an integer type is held as the float that was cast, and is truncated when it is used.
	proved  map[string]bool
	inexact map[string]bool // the floats that follow a function whose last bits may differ
	weights map[layer]*float.Weights
	joined  map[*activation]*activation // the same values, as one float

	// longSum has the window of the node that is being computed, if that is a long sum.
	longSum   exact.Call
	functions map[exact.Call]*onnx.Function
}

// A layer is some weights, and in version 2 their biases if they have any.
type layer struct{ weights, biases *constant }

func (im *importer) newFloats() *floats {
	afford := func(bytes, work int) error {
		im.budget.workLeft -= work
		return im.afford(bytes)
	}
	f := &floats{
		Builder: float.NewBuilder(&im.b, afford), proved: map[string]bool{}, inexact: map[string]bool{},
		weights: map[layer]*float.Weights{}, joined: map[*activation]*activation{}, functions: map[exact.Call]*onnx.Function{},
	}
	f.Once = im.graph.Once
	return f
}

// movesOnly lists the operators that treat a proved float as they do any activation, since they only read its shape or move its elements.
var movesOnly = []string{"Shape", "Size", "Reshape", "Flatten", "Squeeze", "Unsqueeze", "Transpose", "Slice", "Split", "Expand", "Tile", "Concat", "ZipMap"}

var errAcrossBorder = errors.New("it combines a proved float with a value of the card: put an Identity node after the latter")

// applyInFloats is the end of apply, for a file in floats.
func (im *importer) applyInFloats(n *onnx.Node, op operator, in []value) error {
	im.floats.longSum = exact.Call{}
	op, err := im.floatOperator(n, op, in)
	if err == nil {
		err = im.followAxis(n, in)
	}
	if err == nil {
		err = im.compute(n, op, slices.Clone(in))
	}
	if err != nil {
		return err
	}
	fromProof := slices.ContainsFunc(n.In, func(name string) bool { return im.floats.proved[name] })
	for _, name := range n.Out {
		if x, ok := im.values[name].(*activation); ok && name != "" && !x.has(ending) {
			im.floats.proved[name] = fromProof || x.has(floating)
		}
	}
	if !im.floats.Once {
		im.checkJumpInFloats(n)
	} else if err := im.checkCall(n, in); err != nil {
		return err
	}
	if numbers, watched := im.graph.Watched[n.Out[0]]; watched && im.floats.proved[n.Out[0]] {
		im.watched++
		return im.watchFloats(im.values[n.Out[0]].(*activation), numbers)
	}
	return im.watch(n)
}

// floatOperator returns what a node of a file in floats does. That is op, unless the node meets the proof.
func (im *importer) floatOperator(n *onnx.Node, op operator, in []value) (operator, error) {
	proved, plain := false, false
	for i, name := range n.In {
		proved, plain = proved || im.floats.proved[name], plain || isActivation(in[i]) && !im.floats.proved[name]
	}
	known := floatOperators
	if im.floats.Once {
		known = onceOperators
	}
	apply, computes := known[n.Op]
	switch {
	case proved && plain:
		return op, errAcrossBorder
	case n.Op == "Identity" && plain && !in[0].(*activation).has(ending):
		op.apply = (*importer).readFloats
	case !proved:
		return op, nil
	case computes:
		op.apply = apply
	case !slices.Contains(movesOnly, n.Op):
		return op, fmt.Errorf("it can't be proved in floats, which take only rearrangements and %v: %s", slices.Sorted(maps.Keys(known)), prepareAdvice)
	case n.Op == "Concat" && typeOf(in[0]) == onnx.Double:
		return op, errNotFloat32(onnx.Double)
	case n.Op == "Slice" && isActivation(in[0]):
		slice := op.apply
		op.apply = func(im *importer, n *onnx.Node, in []value) (value, error) {
			return slice(im, n, append([]value{im.joinFloats(in[0].(*activation))}, in[1:]...))
		}
	}
	return op, nil
}

// joinFloats makes one float of a large value that has parts, such as a padded picture. Each of a convolution's windows
// is then one view of that, and not a piece of every row of every part.
func (im *importer) joinFloats(x *activation) *activation {
	const large = 1 << 12
	if x.kind != joined || x.size < large {
		return x
	}
	if im.floats.joined[x] == nil {
		im.floats.joined[x] = holdFloat(im.floatOf(x, x.ownShape()), x.dims, x.typ)
	}
	return im.floats.joined[x]
}

func errNotFloat32(typ onnx.Type) error {
	return fmt.Errorf("it computes on %v values, and the proof has only float32: compute those from one input, before its Identity node", typ)
}

// mapLeaves returns an expression that joins and rearranges as e does, with other leaves.
func (e *expr) mapLeaves(f func(leaf *expr) *expr) *expr {
	if e.kind != joined {
		return f(e)
	}
	y := *e
	y.args = mapped(e.args, func(part *expr) *expr { return part.mapLeaves(f) })
	return &y
}

// readFloats makes a reading of each part of a value that the card computes from the inputs, and decodes them all at once.
func (im *importer) readFloats(n *onnx.Node, in []value) (value, error) {
	x := in[0].(*activation)
	if x.typ != onnx.Float {
		return nil, fmt.Errorf("it gives %v values to the proof, which has only float32: cast them first", x.typ)
	}
	keys, err := x.byParts(im.readKeys)
	dims := x.dims
	if axis := im.varying.axisOf(n.In[0]); err == nil && axis != noAxis {
		keys, dims, err = im.atEachPosition(keys, dims, axis)
	}
	if err != nil {
		return nil, err
	}
	shape := shapeOf(dims, longAxes(dims))
	var key [4]model.TensorID
	for place := range key {
		key[place] = im.arrange(keys.mapLeaves(func(leaf *expr) *expr {
			if leaf.kind == literal {
				return newLiteral(mapped(tensor.Count(0, leaf.size), func(i int) float32 {
					return float32(byte(receipt.OrderKey(float64(leaf.parameter(i)), len(key)) >> (8 * place)))
				}))
			}
			return leaf.taking(mapped(leaf.elements(), func(first int32) int32 { return first + int32(place) }))
		}), shape)
	}
	return holdFloat(im.floats.Read(shape, key), dims, onnx.Float), nil
}

// readKeys returns a literal as it is, and otherwise the first code of each element's key.
func (im *importer) readKeys(part *expr) (*expr, error) {
	p := compile(part)
	switch {
	case len(p.sources) == 0 && im.floats.Once && part.contains(func(e *expr) bool { return e.kind == call }):
		return nil, errors.New("it computes on a constant that was joined to an input: join the result instead")
	case len(p.sources) == 0 && !part.hasDoubles():
		if err := im.affordRuns(p, part.size); err != nil {
			return nil, err
		}
		return newLiteral(mapped(tensor.Count(0, part.size), func(i int) float32 { return p.run(i, [2]int32{}) })), nil
	case len(p.sources) != 1 || p.sources[0].kind != rawInput:
		return nil, errors.New("each of its values must be computed from one value of one input: put an Identity node after each input, and compute the rest in float32")
	}
	if part.contains(func(e *expr) bool { return e.kind == call && e.function.name == "Trunc" }) {
		// A cast that overflows gives NaN in the card (requireInt64), and a key would take that. This reading refuses it.
		same, err := newCall(&function{name: "Equal"}, part, part)
		if err == nil {
			_, _, err = im.read(same, receipt.Reading{Zero: -1, Max: 1})
		}
		if err != nil {
			return nil, err
		}
	}
	codes, from, err := im.read(part, receipt.Reading{Key: 4})
	if err != nil {
		return nil, err
	}
	firsts := strided([]int{part.size}, []int{4}, 0)
	if from != nil {
		firsts = picked(firsts, from)
	}
	return im.held(codes, 1).pick(firsts), nil
}

// writeFloats leaves a proved value to the card.
func (im *importer) writeFloats(x *activation) *activation {
	y := im.floatOf(x, tensor.Shape{x.size})
	if isInteger(x.typ) {
		y = im.floats.Trunc(y)
	}
	if x.typ == onnx.Int64 { // Outputs are float64, and JSON spells a larger one with too few digits for an integer.
		y = im.floats.Between(y, -0x1p53, 0x1p53)
	}
	// Any value outside the bounds raises the flag.
	e := &expr{kind: ending, size: x.size, shape: y.Shape, bounds: interval{-math.MaxFloat32, math.MaxFloat32}}
	e.tensor, e.stages = im.floats.Write(y)
	return &activation{x.dims, x.typ, e}
}

func isInteger(typ onnx.Type) bool { return isIndex(typ) || isByte(typ) }

// holdFloat returns the activation that has a Float's elements in their own order.
func holdFloat(x float.Float, dims []int, typ onnx.Type) *activation {
	return &activation{dims, typ, &expr{kind: floating, size: onnx.Count(dims), shape: x.Shape, float: &x}}
}

// floatOf returns a constant's or a proved activation's elements, in row-major order, with a given shape.
func (im *importer) floatOf(v value, shape tensor.Shape) float.Float {
	if c, ok := v.(*constant); ok {
		return im.floats.Constant(shape, im.floatsIn(c))
	}
	e := v.(*activation).expr
	if e.kind == floating && e.from == nil && slices.Equal(e.shape, shape) {
		return *e.float
	}
	var sources []float.Float
	places := map[*expr]int{}
	e.mapLeaves(func(leaf *expr) *expr {
		if _, known := places[leaf]; known {
			return leaf
		}
		places[leaf] = len(sources)
		if leaf.kind == literal {
			sources = append(sources, im.floats.Constant(tensor.Shape{leaf.size}, mapped(tensor.Count(0, leaf.size), leaf.parameter)))
		} else {
			sources = append(sources, *leaf.float)
		}
		return leaf
	})
	im.budget.handle(v, v, v)
	return im.floats.Move(shape, sources, func(fields []model.TensorID) model.TensorID {
		return im.arrange(e.mapLeaves(func(leaf *expr) *expr {
			y := &expr{kind: held, size: leaf.size, shape: sources[places[leaf]].Shape, tensor: fields[places[leaf]]}
			if leaf.kind == floating {
				y.from = leaf.from
			}
			return y
		}), shape)
	})
}

// floatsIn returns a constant's elements, and counts them among the parameters.
func (im *importer) floatsIn(c *constant) []float32 {
	im.count(c)
	t := c.plain()
	values := make([]float32, t.Len())
	for i := range values {
		values[i] = float32(t.At(i))
	}
	return values
}

// watchFloats raises the flag if any element of a proved value equals one of some numbers.
func (im *importer) watchFloats(x *activation, numbers []int32) error {
	if x.typ != onnx.Float && x.typ != onnx.Bool {
		return fmt.Errorf("%s lists it, and it is neither float32 nor bool", onnx.WatchKey)
	}
	for _, number := range numbers {
		y := im.floatOf(x, x.ownShape())
		im.floats.Mark(im.floats.Equal(y, im.floats.Like(y, float32(number))))
	}
	return im.b.Err()
}

// ownShape is the shape in which an activation's floats need no rearranging, if there is one.
func (x *activation) ownShape() tensor.Shape {
	if x.kind == floating && x.from == nil {
		return x.shape
	}
	return shapeOf(x.dims, longAxes(x.dims))
}
