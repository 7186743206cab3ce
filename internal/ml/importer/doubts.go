package importer

// This file refuses the quantized files that ONNX Runtime computes as another function, with or without its optimizer.
// Giving them its meaning would change their commitments, and some have two meanings there.

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
)

// ErrUnfit is the error for a file that has a model, but would get wrong scores or show its secrets. Earlier releases took
// such files, so the model comes with it, for a caller that deals with a version which is published already.
var ErrUnfit = errors.New("it is not fit to be published")

// doubt notes why the node at hand makes the file unfit, if there is a reason.
func (im *importer) doubt(reason error) { im.doubtOf(im.b.Name, reason) }

func (im *importer) doubtOf(node string, reason error) {
	if reason != nil && im.doubted.Load() == nil {
		im.doubted.CompareAndSwap(nil, new(fmt.Errorf("%w: node %.80q: %v", ErrUnfit, node, reason)))
	}
}

// slack is how far two readings of a value may be apart: one code of a byte, or as much of a wider range.
func (q quantization) slack() float64 { return float64(q.scale) * float64(q.codes().Len()/256) }

// greatest is the magnitude of the farthest value.
func (q quantization) greatest() float64 {
	return float64(float64(q.scale) * float64(max(q.codes().Hi, -q.codes().Lo)))
}

// checkInt32 is for a QLinearAdd or a QLinearMul. Their kernels convert a result to int32 before they clamp it.
func checkInt32(n *onnx.Node, in []value) error {
	var q [3]quantization
	for i, place := range []int{1, 4, 6} {
		var err error
		if q[i], err = perTensor(in[place], in[place+1], typeOf(in[0])); err != nil {
			return err
		}
	}
	greatest := q[0].greatest() + q[1].greatest()
	if n.Op == "QLinearMul" {
		greatest = float64(q[0].greatest() * q[1].greatest())
	}
	if greatest/float64(q[2].scale) > 0.99*math.MaxInt32 {
		return fmt.Errorf("its output's scale, %v, is so small that ONNX Runtime's result would overflow int32: check the model's calibration", q[2].scale)
	}
	return nil
}

// checkRoundedTwice is for a QuantizeLinear. ONNX Runtime's optimizer merges two roundings in a row, and a coarse first one is then gone.
func (im *importer) checkRoundedTwice(n *onnx.Node, x *activation, q quantization) error {
	if x.kind != held || len(x.scales) != 1 || float64(x.scales[0])/q.slack() <= 2 {
		return nil
	}
	if values := im.writers[n.In[0]]; values != nil && values.Op == "DequantizeLinear" {
		if codes := im.writers[values.In[0]]; codes != nil && codes.Op == "QuantizeLinear" && typeOf(im.values[values.In[0]]) == q.typ {
			return errors.New("it follows a far coarser QuantizeLinear and DequantizeLinear, which ONNX Runtime's optimizer would drop: remove one of the two pairs")
		}
	}
	return nil
}

// noteWriter passes over the nodes that the optimizer removes first.
func (im *importer) noteWriter(n *onnx.Node) {
	im.writers[n.Out[0]] = n
	if slices.Contains([]string{"Identity", "Dropout", "Cast"}, n.Op) {
		im.writers[n.Out[0]] = im.writers[n.In[0]]
	}
}

var errBiasRounded = errors.New("a float is added to a product whose unit, the input's scale times the weights', is too coarse for it, or too fine " +
	"for an int32. ONNX Runtime rounds it to that unit only if it fuses the nodes: quantize the bias, or " + prepareAdvice)

// inDoubt has, for some of functions, the arguments at which its result is not ONNX Runtime's.
var inDoubt = map[string]func(x arguments) bool{
	"Sin": isHugeAngle, "Cos": isHugeAngle, "Tan": isHugeAngle,
	"ThresholdedRelu": func(x arguments) bool { return math.IsNaN(x[0]) || math.IsInf(x[0], -1) },
	"Pow": func(x arguments) bool {
		return math.IsInf(x[0], -1) && x[1] > math.Floor(x[1]) || x[0] == 1 && math.IsNaN(x[1]) || math.Abs(x[0]) == 1 && math.IsInf(x[1], 0)
	},
}

var errArguments = errors.New("it can be given NaN, an infinity or a huge angle, for which ONNX Runtime has another result: clip its input")

func isHugeAngle(x arguments) bool { return math.Abs(x[0]) > 0x1p36 && !math.IsInf(x[0], 0) }

// watchArguments has f note if any table gives it such arguments. Tables are filled on all cores.
func (im *importer) watchArguments(n *onnx.Node, f *function) {
	isInDoubt, apply := inDoubt[f.name], f.apply
	if isInDoubt == nil {
		return
	}
	f.apply = func(x arguments) float64 {
		if isInDoubt(x) {
			im.doubtOf(nameOf(n), errArguments)
		}
		return apply(x)
	}
}
