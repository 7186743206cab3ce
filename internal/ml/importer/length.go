package importer

// This file is the files in floats whose requests vary in length, as a claim does in its lines (docs/guides/lengths.md).
//
// The graph is imported once for each class, at the class's length. ONNX Runtime runs it at the request's own. All those runs must
// agree, though the file's author may be hostile. So the importer follows the varying axis through the graph, and takes only:
//
//   - nodes that do the same at each position. No constant differs along the axis, and nothing reads its size;
//   - a QuantizeLinear that the card only has to compute (watch.go), and that nothing reads;
//   - ReduceMax along the axis, and Gather of its first position;
//   - ReduceSum along the axis, in which the importer itself puts zeros for the padding. Its window is that of the greatest length.
//
// The padding holds copies of the first position (model/length.go). By induction over the nodes, every varying value then has
// ONNX Runtime's at the request's positions and the first position's at the others, and every other value is ONNX Runtime's.
//
// The card computes one position at a time. So a value has the size 1 along the axis until an Identity takes it into the proof.

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/model/float"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
	"github.com/sliceproof/sliceproof/receipt"
)

// varying is what an import keeps for a file whose requests vary in length.
type varying struct {
	class, longest int
	axes           map[string]int          // of the values that have the axis
	keys           map[model.TensorID]bool // that inputEach has made
}

const (
	noAxis = -1
	// unreadable stands for the axis of a value that the card computes for each position, and that no node may read.
	unreadable = -2
)

// anyLength is the axis's size for an Inference. No shape that a file declares has it, so a declaration must leave the axis open.
const anyLength = math.MaxInt

var (
	errNotInFloats    = fmt.Errorf("it has %s, which only a file that prepare wrote with max_length may have", onnx.LengthsKey)
	errVaryingOutput  = errors.New("it would take a value whose length varies out of the proof, and an output's length can't vary: end the model in a sum, a mean or a maximum over the positions")
	errMixesPositions = errors.New("it doesn't treat every position of the varying axis alike: along that axis only ReduceSum, ReduceMax and a Gather of the index 0 are supported")
)

func (s *source) importVarying() (*model.Model, error) {
	if !s.graph.Once {
		return nil, errNotInFloats
	}
	return model.OfLengths(s.graph.Lengths, func(length int) (*model.Model, error) {
		im := s.newImporter(1)
		im.vary(length)
		return im.run()
	})
}

// vary has the importer make the program for a class of length.
func (im *importer) vary(class int) {
	im.varying = &varying{class, slices.Max(im.graph.Lengths), map[string]int{}, map[model.TensorID]bool{}}
	im.b.Vary(class)
}

// axisOf returns a value's varying axis, or noAxis.
func (v *varying) axisOf(name string) int {
	if v != nil {
		if axis, ok := v.axes[name]; ok {
			return axis
		}
	}
	return noAxis
}

// declared returns a value's shape as an Inference is to know it. It changes dims.
func (v *varying) declared(name string, dims []int) []int {
	if axis := v.axisOf(name); axis >= 0 && axis < len(dims) {
		dims[axis] = anyLength
	}
	return dims
}

// declareAxis notes an input's varying axis, if it has one, and gives that the size 1 in dims.
func (im *importer) declareAxis(v onnx.Value, dims []int) {
	if axis := slices.Index(v.Symbols, onnx.LengthAxis); axis >= 0 && im.varying != nil {
		dims[axis], im.varying.axes[v.Name] = 1, axis
	}
}

// varyPort gives an input's port its varying axis, if it has one.
func (im *importer) varyPort(p *receipt.Port) {
	if axis := im.varying.axisOf(p.Name); axis != noAxis {
		p.Shape[axis], p.Lengths = receipt.Varying, im.graph.Lengths
	}
}

// followAxis notes the varying axis of a node's outputs, or refuses the node.
func (im *importer) followAxis(n *onnx.Node, in []value) error {
	axes := mapped(n.In, im.varying.axisOf)
	if !slices.ContainsFunc(axes, func(axis int) bool { return axis != noAxis }) {
		return nil
	}
	if slices.Contains(axes, unreadable) {
		return errMixesPositions
	}
	axis, err := im.axisAfter(n, in, axes)
	for _, name := range n.Out {
		if err == nil && axis != noAxis {
			im.varying.axes[name] = axis
		}
	}
	return err
}

// eachAlike lists the operators that compute each element from the same elements of their broadcast operands.
var eachAlike = []string{
	"Add", "Sub", "Mul", "Div", "Max", "Min", "Less", "Greater", "Equal", "Where", "Pow", "Neg", "Abs", "Round", "Floor",
	"Exp", "Log", "Sqrt", "Tanh", "Erf", "Gelu", "Sigmoid", "Not", "IsNaN", "Cast", "LabelEncoder",
}

// axisAfter takes the varying axis of each operand, of which some have one.
func (im *importer) axisAfter(n *onnx.Node, in []value, axes []int) (int, error) {
	x, axis := in[0], axes[0]
	rank, isProved := len(dimsOf(x)), im.floats.proved[n.In[0]]
	onlyFirst := !slices.ContainsFunc(axes[1:], func(axis int) bool { return axis != noAxis })
	along := func(attribute int) int { resolved, _ := onnx.Resolve(attribute, rank); return resolved }
	switch {
	case slices.Contains(eachAlike, n.Op):
		return broadcastAxis(mapped(in[:len(axes)], dimsOf), axes)
	case n.Op == "Identity" && isProved:
		return 0, errVaryingOutput
	case n.Op == "Identity":
		return axis, nil
	case n.Op == "Concat":
		return axis, alike(len(slices.Compact(slices.Clone(axes))) == 1 && along(onnx.Attribute(n, "axis", 0)) != axis)
	case n.Op == "Gather" && !isActivation(x): // the rows of a table
		return axes[1], alike(im.floats.proved[n.In[1]] && along(onnx.Attribute(n, "axis", 0)) == 0)
	case !onlyFirst || slices.ContainsFunc(in[1:], isActivation):
		return 0, errMixesPositions
	}
	switch n.Op {
	case "QuantizeLinear":
		ends, isWatched := im.graph.Watched[n.Out[0]]
		isOutput := slices.ContainsFunc(im.graph.Outputs, func(v onnx.Value) bool { return v.Name == n.Out[0] })
		return unreadable, alike(isWatched && len(ends) == 0 && !isOutput)
	case "MatMul", "Gemm":
		return axis, alike(isProved && axis < rank-1 && len(dimsOf(in[1])) == 2)
	case "Split":
		return axis, alike(along(onnx.Attribute(n, "axis", 0)) != axis)
	case "Slice":
		sliced, err := listOf(n, "axes", in[3]) // One that leaves a short class whole could cut a longer request.
		return axis, cmp.Or(err, alike(len(sliced) > 0 && !slices.Contains(mapped(sliced, along), axis)))
	case "Transpose":
		order := onnx.Attribute(n, "perm", []int(nil))
		return slices.Index(order, axis), alike(slices.Contains(order, axis))
	case "Expand":
		dims, err := constantInts(in[1])
		if err != nil {
			return 0, err
		}
		return broadcastAxis([][]int{dimsOf(x), dims}, axes)
	case "Reshape":
		return reshapedAxis(dimsOf(x), axis, in[1])
	case "Gather":
		return gatheredAxis(axis, along(onnx.Attribute(n, "axis", 0)), in[1].(*constant), isProved)
	case "ReduceSum", "ReduceMax":
		reduced, err := listOf(n, "axes", in[1])
		if err != nil || !isProved || len(reduced) == 0 || onnx.Attribute(n, "keepdims", 1) == 0 {
			return 0, cmp.Or(err, errors.New("it must be proved, list its axes, and keep them"))
		}
		if slices.Contains(mapped(reduced, along), axis) {
			return noAxis, nil
		}
		return axis, nil
	}
	return 0, errMixesPositions
}

func alike(ok bool) error {
	if !ok {
		return errMixesPositions
	}
	return nil
}

// broadcastAxis requires the varying axes of some shapes to meet, and every other shape to be broadcast there.
func broadcastAxis(shapes [][]int, axes []int) (int, error) {
	first := slices.IndexFunc(axes, func(axis int) bool { return axis != noAxis })
	fromEnd, rank := len(shapes[first])-axes[first], 0
	for i, dims := range shapes {
		own := len(dims) - fromEnd
		if axes[i] != noAxis && axes[i] != own || axes[i] == noAxis && own >= 0 && dims[own] != 1 {
			return 0, errMixesPositions
		}
		rank = max(rank, len(dims))
	}
	return rank - fromEnd, nil
}

// reshapedAxis requires a Reshape's −1 to stand for just the varying axis, at every length.
func reshapedAxis(dims []int, axis int, shape value) (int, error) {
	to, err := constantInts(shape)
	if err != nil {
		return 0, err
	}
	open := slices.Index(to, -1)
	if open < 0 || slices.Min(append(slices.Delete(slices.Clone(to), open, open+1), 1)) < 1 {
		return 0, errors.New("its shape must have −1 for the varying axis, and a size for each other")
	}
	return open, alike(onnx.Count(to[:open]) == onnx.Count(dims[:axis]) && onnx.Count(to[open+1:]) == onnx.Count(dims[axis+1:]))
}

// gatheredAxis is for constant indices along some axis. Every request has the position 0.
func gatheredAxis(axis, along int, indices *constant, isProved bool) (int, error) {
	switch {
	case along == axis:
		return noAxis, alike(isProved && isAbout(indices, 0))
	case along < axis:
		return axis + len(indices.Dims) - 1, nil
	}
	return axis, nil
}

// inputEach is the Builder's Input or Read for an input that varies. The numbers, or a Key's codes, go position after position.
func (im *importer) inputEach(r receipt.Reading, size int) (codes, numbers model.TensorID) {
	if r.Key > 0 {
		codes, numbers = im.b.InputEach(r.Key * size)
	} else {
		codes, numbers = im.b.ReadEach(r, size)
	}
	numbers = im.b.Reshape(numbers, im.b.Shape(numbers).Len())
	im.varying.keys[numbers] = true
	return codes, numbers
}

// atEachPosition takes the first code of each key of one position's value, and returns those of the class's positions, with their shape.
func (im *importer) atEachPosition(keys *expr, dims []int, axis int) (*expr, []int, error) {
	class := im.varying.class
	byPosition := []int{class, onnx.Count(dims[:axis]), onnx.Count(dims[axis:])}
	dims = slices.Clone(dims)
	if dims[axis] = class; !fits(dims) {
		return nil, nil, errTooLarge
	}
	if keys.contains(func(e *expr) bool { return e.kind == held && !im.varying.keys[e.tensor] }) {
		return nil, nil, errMixesPositions
	}
	return im.positionAfterPosition(keys).pick(transposed(byPosition, []int{1, 0, 2})), dims, nil
}

// positionAfterPosition repeats some keys for each position, with that position's codes.
func (im *importer) positionAfterPosition(e *expr) *expr {
	class := im.varying.class
	each := func(at func(position, i int) int) order {
		return mapped(tensor.Count(0, class*e.size), func(k int) int32 { return int32(at(k/e.size, k%e.size)) })
	}
	switch e.kind {
	case held:
		return im.held(e.tensor, 1).pick(each(func(position, i int) int { return position*e.shape.Len()/class + e.element(i) }))
	case joined:
		starts, parts := []int{0}, e.parts()
		for k, part := range e.args {
			starts = append(starts, starts[k]+part.size)
		}
		return newJoined(mapped(e.args, im.positionAfterPosition), each(func(position, i int) int {
			k := parts[i]
			return class*starts[k] + position*e.args[k].size + e.element(i) - starts[k]
		}))
	}
	return e.pick(each(func(_, i int) int { return i }))
}

// sumOfPresent is ReduceSum along some axes, of which one varies.
func (im *importer) sumOfPresent(x *activation, axis int, axes []int) (float.Float, error) {
	dims := slices.Repeat([]int{1}, len(x.dims))
	dims[axis] = im.varying.class
	present := holdFloat(im.floats.OfBits(im.b.Present()), dims, onnx.Bool)
	masked, err := eachFloat(3, whereFloats)(im, &onnx.Node{Op: "Where", In: make([]string, 3)}, []value{present, x, scalar(0)})
	if err != nil {
		return float.Float{}, err
	}
	most := onnx.Count(picked(x.dims, axes)) / im.varying.class * im.varying.longest
	im.floats.longSum.Window = im.floats.SumWindow(most)
	return im.floats.ReduceSumOfUpTo(im.rowsOf(masked.(*activation), axes), most), nil
}
