package importer

// This file refuses a jump, such as a cast to bool, that can turn the last bits of a function into a whole unit.
// For example, ONNX Runtime's Gelu of −5.5 is 0 and so false, while the true value is not.

import (
	"errors"
	"math"
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
)

// inexact lists the operators on whose last bits engines don't agree.
var inexact = []string{
	"Exp", "Log", "Pow", "Erf", "Tanh", "Sinh", "Cosh", "Atan", "Sin", "Cos", "Tan", "Sigmoid", "Softplus", "Mish",
	"Gelu", "FastGelu", "QuickGelu", "Swish", "Elu", "Celu", "Selu", "Softmax", "LogSoftmax",
}

// jumps lists those of a file in floats, other than casts, and the ArgMax that may end any classifier.
var jumps = []string{"Floor", "Round", "Less", "Greater", "Equal", "LabelEncoder", "TreeEnsembleRegressor"}

var errInexactJump = errors.New("the last bits of a function such as Gelu or Log can decide its result, and ONNX Runtime's differ: " + prepareAdvice)

// checkJumpInFloats follows inexact results through a file in floats, one node at a time. prepare has put guards in its own files.
func (im *importer) checkJumpInFloats(n *onnx.Node) {
	for _, name := range n.Out {
		y, ok := im.values[name].(*activation)
		if !ok || im.graph.Prepared {
			continue
		}
		follows := slices.ContainsFunc(n.In, func(x string) bool { return im.floats.inexact[x] })
		// Unlike a table's root, a proved one may be rounded either way.
		im.floats.inexact[name] = y.typ.IsFloat() && (follows || n.Op == "Sqrt" || slices.Contains(inexact, n.Op))
		isTestOfNaN := n.Op == "Equal" && n.In[0] == n.In[1]
		if follows && !isTestOfNaN && (slices.Contains(jumps, n.Op) || (n.Op == "Cast" || n.Op == "CastLike") && !y.typ.IsFloat() && im.floats.inexact[n.In[0]]) {
			im.doubt(errInexactJump)
		}
	}
}

// watchCastToBool has a cast of x note if any table gives it an inexact result that is almost 0. Exactly 0, as the Tanh of 0 is, passes.
// A cast to integers needs no such check, since no table may use its result.
func (im *importer) watchCastToBool(f *function, x *expr) {
	if !x.contains(func(e *expr) bool { return e.kind == call && slices.Contains(inexact, e.function.name) }) {
		return
	}
	const almostZero = 0x1p-21 // four units of the last place of 1
	node, apply := im.b.Name, f.apply
	f.apply = func(x arguments) float64 {
		if x[0] != 0 && math.Abs(x[0]) < almostZero {
			im.doubtOf(node, errInexactJump)
		}
		return apply(x)
	}
}
