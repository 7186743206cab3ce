package importer

// This file is the operators on proved floats.

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/importer/exact"
	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/importer/trees"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/model/float"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
)

type floatOperator = func(im *importer, n *onnx.Node, in []value) (value, error)

// floatOperators is part of the format of a file in floats. An entry may be added, but none may change its meaning.
var floatOperators = map[string]floatOperator{
	"Add": ofTwo((*float.Builder).Add), "Sub": ofTwo((*float.Builder).Sub),
	"Mul": ofTwo((*float.Builder).Mul), "Div": ofTwo((*float.Builder).Div),
	"Max": ofTwo((*float.Builder).Max), "Min": ofTwo((*float.Builder).Min),
	"Less": ofTwo((*float.Builder).Less), "Equal": ofTwo((*float.Builder).Equal),

	"Neg": ofOne((*float.Builder).Neg), "Abs": ofOne((*float.Builder).Abs),
	"Round": ofOne((*float.Builder).Round), "Floor": ofOne((*float.Builder).Floor),
	"Exp": ofOne((*float.Builder).Exp), "Log": ofOne((*float.Builder).Log), "Sqrt": ofOne((*float.Builder).Sqrt),
	"Tanh": ofOne((*float.Builder).Tanh), "Erf": ofOne((*float.Builder).Erf),

	"Where":     eachFloat(3, whereFloats),
	"ReduceSum": reducingFloats((*float.Builder).ReduceSum),
	"ReduceMax": reducingFloats((*float.Builder).ReduceMax),

	"Gelu":                  (*importer).geluOfFloats,
	"Gemm":                  (*importer).gemmOfFloats,
	"MatMul":                func(im *importer, _ *onnx.Node, in []value) (value, error) { return im.multiplyFloats(in, nil) },
	"Gather":                (*importer).gatherFloats,
	"ArrayFeatureExtractor": (*importer).labelFloats,
	"TreeEnsembleRegressor": (*importer).forestOfFloats,
	"Cast":                  (*importer).castFloats,
	"Identity": func(im *importer, _ *onnx.Node, in []value) (value, error) {
		return im.writeFloats(in[0].(*activation)), nil
	},
}

// onceOperators is floatOperators for version 2.
var onceOperators = func() map[string]floatOperator {
	all := maps.Clone(floatOperators)
	all["Sigmoid"], all["Pow"] = ofOne((*float.Builder).Sigmoid), ofTwo((*float.Builder).Pow)
	return all
}()

// checkFloat32 also refuses an operand that is empty, or has too many dimensions.
func checkFloat32(in ...value) error {
	for _, v := range in {
		if typeOf(v) != onnx.Float {
			return errNotFloat32(typeOf(v))
		}
		if len(dimsOf(v)) > tensor.MaxRank || onnx.Count(dimsOf(v)) == 0 {
			return errTooLarge
		}
	}
	return nil
}

func whereFloats(b *float.Builder, x []float.Float) float.Float { return b.Where(x[0], x[1], x[2]) }

func ofOne(f func(*float.Builder, float.Float) float.Float) floatOperator {
	return eachFloat(1, func(b *float.Builder, x []float.Float) float.Float { return f(b, x[0]) })
}

func ofTwo(f func(*float.Builder, float.Float, float.Float) float.Float) floatOperator {
	return eachFloat(2, func(b *float.Builder, x []float.Float) float.Float { return f(b, x[0], x[1]) })
}

// eachFloat is an elementwise operator. Of three operands, the first is a condition.
func eachFloat(arity int, f func(*float.Builder, []float.Float) float.Float) floatOperator {
	return func(im *importer, n *onnx.Node, in []value) (value, error) {
		if len(n.In) != arity {
			return nil, fmt.Errorf("in floats it must have %d inputs", arity)
		}
		in = in[:arity]
		err := checkFloat32(in[max(0, arity-2):]...)
		switch {
		case err != nil:
			return nil, err
		case arity == 3 && typeOf(in[0]) != onnx.Bool:
			return nil, errors.New("its condition must be bool")
		}
		dims, err := broadcastDims(mapped(in, dimsOf)...)
		switch {
		case err != nil:
			return nil, err
		case !fits(dims) || len(longAxes(dims)) == tensor.MaxRank: // a lookup takes one more
			return nil, errTooLarge
		}
		typ := onnx.Float
		if isTest(n.Op) {
			typ = onnx.Bool
		}
		shape := sharedShape(in, onnx.Count(dims))
		y := f(im.floats.Builder, mapped(in, func(v value) float.Float {
			if shape != nil && onnx.Count(dimsOf(v)) == 1 {
				return im.floatOf(v, slices.Repeat([]int{1}, len(shape)))
			} else if shape != nil {
				return im.floatOf(v, shape)
			}
			own := slices.Concat(slices.Repeat([]int{1}, len(dims)-len(dimsOf(v))), dimsOf(v))
			return im.floatOf(v, shapeOf(own, longAxes(dims)))
		}))
		return holdFloat(y, dims, typ), nil
	}
}

// sharedShape returns the shape in which some operand is held, if each operand has one element or so many. Taking that
// spares a rearrangement.
func sharedShape(in []value, elements int) (shape tensor.Shape) {
	for _, v := range in {
		if n := onnx.Count(dimsOf(v)); n != 1 && n != elements {
			return nil
		}
		if x, ok := v.(*activation); ok && shape == nil && x.size == elements && len(x.ownShape()) < tensor.MaxRank {
			shape = x.ownShape()
		}
	}
	return shape
}

func reducingFloats(ofRows func(*float.Builder, float.Float) float.Float) floatOperator {
	return func(im *importer, n *onnx.Node, in []value) (value, error) {
		x, ok := in[0].(*activation)
		if !ok {
			return nil, errConstant
		}
		err := checkFloat32(x)
		if err != nil {
			return nil, err
		}
		return im.reduceBy(n, in, func(axes []int) (value, error) {
			if axis := im.varying.axisOf(n.In[0]); n.Op == "ReduceSum" && slices.Contains(axes, axis) {
				y, err := im.sumOfPresent(x, axis, axes)
				return holdFloat(y, reducedDims(x.dims, axes), onnx.Float), err
			}
			if n.Op == "ReduceSum" {
				im.floats.longSum.Window = im.floats.SumWindow(onnx.Count(picked(x.dims, axes)))
			}
			return holdFloat(ofRows(im.floats.Builder, im.rowsOf(x, axes)), reducedDims(x.dims, axes), onnx.Float), nil
		})
	}
}

// rowsOf returns a proved value as a matrix, with some of its axes along each row.
func (im *importer) rowsOf(x *activation, axes []int) float.Float {
	length := onnx.Count(picked(x.dims, axes))
	rows := &activation{x.dims, x.typ, x.pick(transposed(x.dims, append(otherAxes(len(x.dims), axes), axes...)))}
	return im.floatOf(rows, tensor.Shape{x.size / length, length})
}

func (im *importer) geluOfFloats(n *onnx.Node, in []value) (value, error) {
	kind := onnx.Attribute(n, "approximate", "none")
	f := map[string]func(float64) float64{"none": gelu, "tanh": geluTanh}[kind]
	if f == nil {
		return nil, fmt.Errorf("it has no approximation %q", kind)
	}
	if im.floats.Once {
		return ofOne(map[string]func(*float.Builder, float.Float) float.Float{"none": (*float.Builder).Gelu, "tanh": (*float.Builder).GeluTanh}[kind])(im, n, in)
	}
	return ofOne(func(b *float.Builder, x float.Float) float.Float { return b.Gated(kind, x, f) })(im, n, in)
}

// gemmOfFloats takes a bias into the sums of a product, which costs far less than adding it.
func (im *importer) gemmOfFloats(n *onnx.Node, in []value) (value, error) {
	weights, hasWeights := in[1].(*constant)
	bias, hasBias := in[2].(*constant)
	isPlain := onnx.Attribute(n, "alpha", float32(1)) == 1 && onnx.Attribute(n, "beta", float32(1)) == 1 &&
		onnx.Attribute(n, "transA", 0) == 0 && onnx.Attribute(n, "transB", 0) == 0
	if !isPlain || !hasWeights || !hasBias || len(dimsOf(in[0])) != 2 || len(weights.Dims) != 2 || !im.isBias(bias, weights.Dims[1]) {
		return nil, errors.New("in floats it takes a matrix, constant weights and a constant bias for each column, and neither scales nor transposes them")
	}
	if err := checkFloat32(bias); err != nil {
		return nil, err
	}
	return im.multiplyFloats(in, bias)
}

// isBias reports whether a constant has a bias for each of so many columns. In version 2 it may have a few rows of them.
func (im *importer) isBias(c *constant, columns int) bool {
	dims := c.Dims
	if im.floats.Once && len(dims) == 2 && dims[0] <= float.MostBiases {
		dims = dims[1:]
	}
	return slices.Equal(dims, []int{columns})
}

// multiplyFloats may have a bias only if its second operand is a constant matrix.
func (im *importer) multiplyFloats(in []value, bias *constant) (value, error) {
	err := checkFloat32(in[0], in[1])
	if err != nil {
		return nil, err
	}
	left, right := dimsOf(in[0]), dimsOf(in[1])
	weights, isConstant := in[1].(*constant)
	isConstant = isConstant && len(right) == 2
	stack := right[:max(0, len(right)-2)]
	if len(left) == 0 || len(right) < 2 || left[len(left)-1] != right[len(right)-2] ||
		!isConstant && (len(left) != len(right) || !slices.Equal(left[:len(stack)], stack)) {
		return nil, errors.New("in floats it takes a constant matrix on the right, or two stacks of as many matrices")
	}
	n, k := right[len(right)-2], right[len(right)-1]
	dims := append(slices.Clone(left[:len(left)-1]), k)
	if !fits(dims) {
		return nil, errTooLarge
	}
	rows, matrices := onnx.Count(left)/n, onnx.Count(stack)
	if !isConstant {
		x, y := im.floatOf(in[0], tensor.Shape{matrices, rows / matrices, n}), im.floatOf(in[1], tensor.Shape{matrices, n, k})
		im.floats.longSum.Window = float.ProductWindow(n)
		return holdFloat(im.floats.Product(x, y), dims, onnx.Float), nil
	}
	if !im.floats.Once {
		w := im.weightsOf(layer{weights, nil})
		if w == nil {
			return nil, im.b.Err()
		}
		return holdFloat(im.floats.MatMul(im.floatOf(in[0], tensor.Shape{rows, n}), w, im.biasesIn(bias)), dims, onnx.Float), nil
	}
	w := im.weightsOf(layer{weights, bias})
	if w == nil {
		return nil, im.b.Err()
	}
	im.floats.longSum = exact.Call{Window: w.Window(), TwoWindows: w.HasTwoWindows()}
	return holdFloat(im.floats.Affine(im.floatOf(in[0], tensor.Shape{rows, n}), w), dims, onnx.Float), nil
}

// weightsOf cuts a layer into limbs, once. It returns nil if that fails.
func (im *importer) weightsOf(l layer) *float.Weights {
	if im.floats.weights[l] == nil {
		im.floats.weights[l] = im.floats.NewLayer(im.floatsIn(l.weights), im.biasesIn(l.biases), l.weights.Dims[0])
	}
	return im.floats.weights[l]
}

func (im *importer) biasesIn(c *constant) []float32 {
	if c == nil {
		return nil
	}
	return im.floatsIn(c)
}

// forestOperators are reached only in a file in floats, and only by trees that read a value of the card. Package trees takes any other file that has some.
var forestOperators = map[string]operator{"TreeEnsembleRegressor": {1, false, func(*importer, *onnx.Node, []value) (value, error) {
	return nil, errors.New("its input is not proved: put an Identity node before it")
}}}

// treeNodeBytes is about what a split or a leaf takes while it is read.
const treeNodeBytes = 256

func (im *importer) forestOfFloats(n *onnx.Node, in []value) (value, error) {
	dims, nodes := dimsOf(in[0]), len(onnx.Attribute(n, "nodes_modes", []string(nil)))
	if err := cmp.Or(checkFloat32(in[0]), im.afford(treeNodeBytes*nodes)); err != nil {
		return nil, err
	}
	if len(dims) != 2 || dims[0] != 1 {
		return nil, errors.New("its input must be one row")
	}
	list, greatest, err := trees.Numbered(n)
	if err != nil {
		return nil, err
	}
	y := im.floats.Forest(im.floatOf(in[0], dims[1:]), list, greatest)
	return holdFloat(y, []int{1, len(list)}, onnx.Float), nil
}

// indexed returns the table and the index of a lookup by a proved index.
func indexed(in []value) (table *constant, index *activation, err error) {
	table, ok := in[0].(*constant)
	index = in[1].(*activation)
	if !ok || !isIndex(index.typ) || len(table.Dims) == 0 || table.Len() == 0 || table.Dims[0] > model.MaxTableRows {
		return nil, nil, fmt.Errorf("with indices that depend on the request, it must have a constant table of at most %d rows", model.MaxTableRows)
	}
	return table, index, nil
}

func (im *importer) gatherFloats(n *onnx.Node, in []value) (value, error) {
	if !isActivation(in[1]) {
		return im.gather(n, in)
	}
	table, index, err := indexed(in)
	if err != nil {
		return nil, err
	}
	dims := slices.Concat(index.dims, table.Dims[1:])
	switch axis := onnx.Attribute(n, "axis", 0); {
	case axis != 0 && axis != -len(table.Dims):
		return nil, errors.New("with indices that depend on the request, it is supported only for the rows of a table")
	case typeOf(table) != onnx.Float:
		return nil, errNotFloat32(typeOf(table))
	case !fits(dims):
		return nil, errTooLarge
	}
	y := holdFloat(im.floats.Gather(im.floatsIn(table), table.Dims[0], im.floatOf(index, tensor.Shape{index.size})), dims, onnx.Float)
	y.expr = y.pick(transposed(y.shape, []int{1, 0}))
	return y, nil
}

// labelFloats has the card name the class that a proved index stands for. Unlike a Gather's, that can't be negative.
func (im *importer) labelFloats(n *onnx.Node, in []value) (value, error) {
	if !isActivation(in[1]) {
		return im.extractFeatures(n, in)
	}
	labels, index, err := indexed(in)
	if err != nil {
		return nil, err
	}
	x := im.floatOf(index, tensor.Shape{index.size})
	im.floats.Mark(im.floats.Less(im.floats.Trunc(x), im.floats.Like(x, 0)))
	return im.extractFeatures(n, []value{labels, &activation{index.dims, index.typ, im.held(im.floats.Index(x, labels.Dims[0]), 1)}})
}

// castFloats gives 0 for a value that its new type doesn't hold, and raises the flag, since ONNX Runtime's result then depends on the processor.
func (im *importer) castFloats(n *onnx.Node, in []value) (value, error) {
	n.Ignore("saturate", "round_mode") // they are for floats of 8 bits
	x, to, b := in[0].(*activation), onnx.Type(onnx.Attribute(n, "to", 0)), im.floats
	switch {
	case x.typ == onnx.Maps || datatypes[to] == "" || to == onnx.String:
		return nil, fmt.Errorf("a cast from %v to %v can't be proved in floats", x.typ, to)
	case x.typ == to || x.typ == onnx.Bool || !isInteger(x.typ) && to.IsFloat():
		return &activation{x.dims, to, x.expr}, nil
	}
	y := im.floatOf(x, x.ownShape())
	if isInteger(x.typ) && !isInteger(to) {
		y = b.Trunc(y)
	}
	switch r := limits[to]; {
	case to == onnx.Bool:
		y = b.Truth(y)
	case to == onnx.Int64:
		y = b.Between(y, -0x1.000002p63, 0x1p63) // The first is the float32 just below the least integer.
	case to == onnx.Int32:
		y = b.Between(y, -0x1.000002p31, 0x1p31)
	case isByte(to):
		y = b.Between(y, float32(r.Lo-1), float32(r.Hi+1))
	}
	return holdFloat(y, x.dims, to), nil
}
