package importer

// A Softmax or an ArgMax that ends a model is left to the verifier, as stages. Any other is proved.
//
// Given the same inputs, a proved softmax of n values is within one code of ONNX Runtime's with its fusions off, plus 2^-11 +
// n²/2^29 of its value. That last term is n²/2^40 in a long row, so it is always under 1%. One of bytes is as fine as a QLinearSoftmax.

import (
	"errors"
	"fmt"
	"math"
	"math/bits"
	"slices"
	"strings"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/model/portable"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
	"github.com/sliceproof/sliceproof/receipt"
)

var softmaxOperators = map[string]operator{
	"Softmax":        {1, true, (*importer).softmax},
	"LogSoftmax":     {1, true, (*importer).softmax},
	"QLinearSoftmax": {5, true, (*importer).qLinearSoftmax},
	"ArgMax":         {1, true, (*importer).argMax},
}

// afterEnding lists the operators that the verifier can apply to a last Softmax or ArgMax.
var afterEnding = strings.Fields(`QuantizeLinear DequantizeLinear Cast Identity Dropout Reshape Flatten Squeeze Unsqueeze Transpose
	Gather Slice Split ArrayFeatureExtractor ZipMap Scaler Softmax LogSoftmax QLinearSoftmax ArgMax Add Sub Mul Div Max Min Clip
	Relu Neg Round Log Sqrt QLinearAdd QLinearMul`)

// endsModel reports whether only those operators follow a node, each on its result and constants.
func (im *importer) endsModel(last *onnx.Node) bool {
	varying, following := map[string]bool{}, map[string]bool{last.Out[0]: true}
	for _, v := range im.graph.Inputs {
		varying[v.Name] = true
	}
	for _, n := range im.graph.Nodes {
		operands := slices.DeleteFunc(slices.Clone(n.In), func(name string) bool { return !varying[name] })
		if len(operands) == 0 || n.Op == "Shape" || n.Op == "Size" {
			continue
		}
		follows := slices.ContainsFunc(operands, func(name string) bool { return following[name] })
		if follows && (len(operands) > 1 || !slices.Contains(afterEnding, n.Op) || n.Op == "Gather" && !varying[n.In[0]]) {
			return false
		}
		for _, name := range n.Out {
			if _, watched := im.graph.Watched[name]; watched && follows { // Only the proof can set the flag.
				return false
			}
			varying[name], following[name] = name != "", following[name] || follows
		}
	}
	return true
}

// inCard returns the stage that applies an operator along an axis of x, if the node is one for the verifier.
func (im *importer) inCard(n *onnx.Node, op string, x *activation, axis int) (_ receipt.Stage, ok bool) {
	s := stage(op)
	if x.dims[axis] < x.size {
		s.Group = x.dims[axis]
	}
	return s, onnx.Count(x.dims[axis+1:]) == 1 && x.kind != accumulated && im.endsModel(n)
}

func (im *importer) softmax(n *onnx.Node, in []value) (value, error) {
	return im.softmaxBy(n, in[0], func(c *codes, axis int) (*expr, error) { return im.provedSoftmax(in[0], c, axis) })
}

// softmaxBy takes the function that proves a softmax which is not last.
func (im *importer) softmaxBy(n *onnx.Node, v value, prove func(c *codes, axis int) (*expr, error)) (*activation, error) {
	given, ok := v.(*activation)
	if !ok {
		return nil, errConstant
	}
	x, axis, err := im.softmaxRows(n, given)
	if err != nil {
		return nil, err
	}
	last, ok := im.inCard(n, strings.TrimPrefix(n.Op, "QLinear"), x, axis)
	switch {
	case ok:
		return im.then(x, given.dims, onnx.Float, last)
	case n.Op == "LogSoftmax":
		return nil, errors.New("it is supported only along the last axis, at the end of a model: " + prepareAdvice)
	}
	c, err := im.integers(x)
	if err != nil {
		return nil, err
	}
	if c.scale > maxScoreScale {
		return nil, ruinedByMask(c.scale)
	}
	y, err := prove(c, axis)
	return &activation{given.dims, onnx.Float, y}, err
}

// softmaxRows returns a softmax's operand with its rows along one axis. Before opset 13 it runs over the later axes too.
func (im *importer) softmaxRows(n *onnx.Node, x *activation) (*activation, int, error) {
	old, axis := n.Domain == "" && n.Version < 13 || onnx.Attribute(n, "opset", 13) < 13, -1
	if old && n.Domain == "" {
		axis = 1
	}
	axis, err := im.axis(x, onnx.Attribute(n, "axis", axis))
	if err == nil && old {
		x = &activation{append(slices.Clone(x.dims[:axis]), onnx.Count(x.dims[axis:])), x.typ, x.expr}
	}
	return x, axis, err
}

const (
	// stepsPerNat is how finely a softmax holds logarithms.
	stepsPerNat = 1 << 12
	// maxScoreScale is a step of a score that changes a probability sevenfold. Only a mask stretches a scale so far.
	maxScoreScale = 2
	// In a longer row, the powers that are rounded to 0 could add up to 1% of the sum, so they get twelve more bits.
	longestPlainRow = 1 << 11
	longestRow      = 1 << 16
)

// provedSoftmax needs no division. With the scale s, A = ⌈4096·s⌉, u = s/A, and E a power of two:
//
//	d = max − x
//	e = round12(E·exp(−u·A·d))
//	l = round(round(4096·ln(Σe / E)) / (4096·u))      one for each row
//	y = exp(−u·(A·d + l))
//
// It returns the last line as an expression, which becomes a step function where the graph quantizes it. For bytes,
// fineExponent stands for A·d + l.
func (im *importer) provedSoftmax(x value, c *codes, axis int) (*expr, error) {
	b, r := &im.b, c.rows(axis)
	a := math.Ceil(stepsPerNat * float64(c.scale))
	u := c.scale / float32(a)
	one := float64(int64(model.MaxSpread) >> bits.Len64(uint64(r.n-1)))
	if portable.Log(float64(r.n))/float64(u) > model.MaxSpread {
		return nil, fmt.Errorf("its input has the scale %v, which is too small", c.scale)
	}
	d := r.belowMax()
	var z model.TensorID
	if im.provesFinely(r, x) && r.n <= longestFineRow {
		z, u = fineExponent(r, d, float64(c.scale))
		im.version = laterVersion
	} else {
		l := monotone(b, im.sumOfPowers(r, d, float64(u)*a, one), func(sum int64) int64 {
			steps := math.RoundToEven(stepsPerNat * portable.Log(max(float64(sum), one)/one))
			return int64(math.RoundToEven(steps / (stepsPerNat * float64(u))))
		})
		z = b.Sum(b.Shape(d), tensor.Times(int64(a), b.Whole(d)), tensor.Times(1, r.across(l)))
	}
	f := unary(func(z float64) float64 { return portable.Exp(-z) })
	f.name = "Softmax"
	f.distribution = &distribution{r.axis, 1 + float64(r.n)/(2*one)}
	return newCall(&f, im.hold(z, c.dims, r.axes, u).expr)
}

// sumOfPowers returns provedSoftmax's Σe, where s is u·A.
func (im *importer) sumOfPowers(r rows, d model.TensorID, s, one float64) model.TensorID {
	// fineSum has a table of d, and its powers are 0 from 21 nats on.
	const mostRows = 1 << 17
	b, farthest := r.b, int64(min(21/s, model.MaxSpread))+1
	isTooLong := r.n > longestRow || r.n > longestPlainRow && min(b.Range(d).Hi, farthest) > mostRows
	if isTooLong {
		im.doubt(fmt.Errorf("it is not last, and has too many values in a row to be accurate: %s, with no bits=", prepareAdvice))
	}
	if r.n <= longestPlainRow || isTooLong || im.graph.Earlier {
		return b.Sum(r.shape(), r.total(1, monotone(b, d, func(d int64) int64 { return round12(one * portable.Exp(-s*float64(d))) })))
	}
	if b.Range(d).Hi > mostRows {
		d = monotone(b, d, func(d int64) int64 { return min(d, farthest) })
	}
	sum, _ := fineSum(r, d, s)
	im.version = laterVersion
	return sum
}

// A distribution is a tensor of values that are not negative, and whose sum along an axis is at most total.
type distribution struct {
	axis  int
	total float64
}

// noteDistribution records that y is one, if e is a softmax and y the codes of all of it.
//
// Lemma. For any input, the codes of a row of n add up to at most 1.01·(1 + n/2E)/scale + n/2.
//
// Proof. Let p = exp(−u·A·d), and S = Σe. The greatest score has d = 0, so S ≥ E. Rounding gives E·p ≤ (e + 1/2)/(1 − 2^-12),
// and so Σp ≤ (S/E)·(1 + n/2E)/(1 − 2^-12). Since u ≤ 2^-12, u·l is within 2^-12 of ln(S/E), and exp(−u·l) ≤ (E/S)·exp(2^-12).
// So Σy ≤ 1.001·(1 + n/2E). Float32's roundings move an exponent under 104 by less than 2^-15, and any greater one gives 0.
// A code is at most 1/2 above y/scale, and a clamp whose lower end is 0 only lowers it.
func (im *importer) noteDistribution(e *expr, x, y model.TensorID, q quantization) {
	e, codes := splitClamps(e, q)
	if e.kind != call || e.function.distribution == nil || e.args[0].tensor != x || codes.Lo > 0 || im.b.Range(y).Lo < 0 {
		return
	}
	d := e.function.distribution
	im.distributions[y] = distribution{d.axis, 1.01*d.total/float64(q.scale) + float64((im.b.Shape(y)[d.axis]+1)/2)}
}

// weightedMean returns a term that equals the given product of two activations. If one factor is a distribution along
// the summed axis, the new term has a range that doesn't grow with that axis, and so attention can afford more bits.
func (im *importer) weightedMean(shape tensor.Shape, t tensor.Term) tensor.Term {
	for i, weights := range t.Factors {
		d, ok := im.distributions[weights.Tensor]
		if !ok || len(t.Summed) != 1 || !sumsAlong(weights, d.axis, len(shape)) || d.total >= float64(t.Summed[0])*float64(im.b.Range(weights.Tensor).Hi) {
			continue
		}
		// The summed variable has a stride that is not zero, and moves along that axis alone. So each element of the result
		// takes distinct weights of one row, or zeros, and they add up to at most the total.
		values, total := im.b.Range(t.Factors[1-i].Tensor).Hull(tensor.Range{}), int64(math.Ceil(d.total))
		if total > math.MaxInt32 {
			continue
		}
		sum := im.b.BoundedSum(tensor.Range{Lo: total * values.Lo, Hi: total * values.Hi}, shape, tensor.Term{Coef: 1, Summed: t.Summed, Factors: t.Factors})
		return tensor.Times(t.Coef, im.b.Whole(sum))
	}
	return t
}

// sumsAlong reports whether a view has an index for one axis alone, and a variable moves that index.
func sumsAlong(v tensor.View, axis, variable int) bool {
	for _, index := range v.Indices {
		if axis == 0 {
			return index.Axes == 1 && slices.ContainsFunc(index.Steps, func(s tensor.Step) bool { return s.Var == variable })
		}
		axis -= index.Axes
	}
	return false
}

func ruinedByMask(scale float32) error {
	return fmt.Errorf("its input has the scale %.3g, which leaves nothing of the scores. That happens when quantize_static "+
		"calibrates on the huge constant of an attention mask: %s", scale, prepareAdvice)
}

// maskedCalibration finds the inner softmaxes whose scales a mask has ruined. Such a file often has other faults, such as
// an infinite scale, that come first and would hide the cause.
func (im *importer) maskedCalibration() (unsupported []UnsupportedNode) {
	scales := map[string]string{} // the name of each dequantized value's scale
	for _, n := range im.graph.Nodes {
		switch {
		case n.Err != nil:
		case n.Op == "DequantizeLinear":
			scales[n.Out[0]] = n.In[1]
		case n.Op == "Softmax" || n.Op == "QLinearSoftmax":
			name := scales[n.In[0]]
			if n.Op == "QLinearSoftmax" {
				name = n.In[1]
			}
			scale, ok := im.values[name].(*constant)
			if ok && scale.Type == onnx.Float && scale.Len() == 1 && !(scale.At(0) <= maxScoreScale) && !im.endsModel(n) {
				unsupported = append(unsupported, UnsupportedNode{nameOf(n), n.Op, ruinedByMask(float32(scale.At(0))).Error()})
			}
		}
	}
	return unsupported
}
