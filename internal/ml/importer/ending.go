package importer

// This file is the float arithmetic after a model's last codes. It goes into the card as stages, and not into the proof.

import (
	"errors"
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
	"github.com/sliceproof/sliceproof/receipt"
)

var errAfterEnding = errors.New("only arithmetic with constants can follow a Softmax or ArgMax: end the model there, and do the rest on the verified output")

// then returns the activation that the verifier computes from x with more stages.
func (im *importer) then(x *activation, dims []int, typ onnx.Type, more ...receipt.Stage) (*activation, error) {
	e := &expr{kind: ending, size: onnx.Count(dims), shape: tensor.Shape{onnx.Count(dims)}}
	if x.has(ending) {
		source, stages, err := chain(x.expr, false)
		if err != nil || source.kind != ending || source.size > source.shape.Len() {
			return nil, errAfterEnding
		}
		e.tensor, e.stages, e.labels = source.tensor, stages, source.labels
		e.bounds, err = endingBounds(x.expr)
		if err != nil {
			return nil, err
		}
	} else {
		t, scale, bounds, err := im.lastIntegers(x)
		if err != nil {
			return nil, err
		}
		e.tensor, e.stages = im.b.Write(t)
		e.stages = append(e.stages, stage("Mul", scale))
		e.bounds = bounds
	}
	for _, s := range more {
		e.stages, e.bounds = append(e.stages, s), e.bounds.after(s, x.size)
	}
	if e.bounds.mayBeNaN() {
		return nil, errMayBeNaN
	}
	if len(e.stages) >= maxTerms {
		return nil, errAfterEnding
	}
	return &activation{dims, typ, e}, nil
}

// lastIntegers returns the integers that stages take for x, along one axis, their scale, and an interval that holds x.
func (im *importer) lastIntegers(x *activation) (t model.TensorID, scale float32, bounds interval, err error) {
	take := im.codes
	if x.isWideSum() {
		take = func(value) (*codes, error) { return im.integers(x) }
	}
	c, err := take(x)
	if err != nil {
		return 0, 0, bounds, err
	}
	t = c.plus(0)
	bounds = interval{float32(im.b.Range(t).Lo) * c.scale, float32(im.b.Range(t).Hi) * c.scale}
	// The card shows a range's least value, and that of a sum would tell of the weights. This range holds the true one.
	round := tensor.Range{Lo: 1 - model.MaxSpread, Hi: model.MaxSpread - 1}
	if x.isWideSum() && im.b.Range(t).Within(round) {
		t = im.b.BoundedSum(round, im.b.Shape(t), tensor.Times(1, im.b.Whole(t)))
	}
	return t, c.scale, bounds, nil
}

// wideTail leaves a function of one wide tensor to the verifier, since its table would be too long for a card. It returns
// any other activation as it is.
func (im *importer) wideTail(x *activation) *activation {
	p := compile(x.expr)
	leaves := slices.DeleteFunc(slices.Clone(p.terms), func(t term) bool { return t.kind == call || t.kind == literal })
	if len(leaves) != 1 || leaves[0].kind != held && leaves[0].kind != joined && !leaves[0].isWideSum() {
		return x
	}
	last, err := im.then(&activation{x.dims, onnx.Float, leaves[0].expr}, x.dims, onnx.Float)
	if err != nil {
		return x
	}
	exprs := make([]*expr, len(p.terms))
	for i, t := range p.terms {
		exprs[i] = new(*t.expr)
		exprs[i].args = picked(exprs, t.operands)
		if t.expr == leaves[0].expr {
			exprs[i] = last.expr
		}
	}
	_, _, err = chain(exprs[len(exprs)-1], false)
	if err != nil {
		return x
	}
	return &activation{x.dims, x.typ, exprs[len(exprs)-1]}
}

// ownStages returns the stages that give a leaf's elements.
func (e *expr) ownStages() []receipt.Stage {
	if e.kind == ending && e.from != nil {
		pick := stage("Pick", mapped(e.from, func(i int32) float32 { return float32(i) })...)
		pick.Double = slices.ContainsFunc(e.stages, func(s receipt.Stage) bool { return s.Op == "Label" })
		return append(slices.Clone(e.stages), pick)
	}
	return slices.Clone(e.stages)
}

// hasLargeLabels reports whether x holds class labels that are not floats, and that float32 may round, at once or after a few sums.
func (x *activation) hasLargeLabels() bool {
	return x.typ != onnx.Float && x.contains(func(e *expr) bool {
		last := len(e.stages) - 1
		return e.kind == ending && e.stages[last].Double && max(-e.bounds.lo, e.bounds.hi) > 1<<23
	})
}

var errLargeLabels = errors.New("it computes with class labels beyond 2^23: end the model at the labels, and do the rest on the verified output")

// quantizing is QuantizeLinear as stages.
func (q quantization) quantizing() []receipt.Stage {
	r := limits[q.typ]
	return []receipt.Stage{
		stage("Div", q.scale), stage("Round"), stage("Add", float32(q.zero)), stage("Max", float32(r.Lo)), stage("Min", float32(r.Hi)),
	}
}

// dequantizing undoes quantizing.
func (q quantization) dequantizing() []receipt.Stage {
	return []receipt.Stage{stage("Sub", float32(q.zero)), stage("Mul", q.scale)}
}
