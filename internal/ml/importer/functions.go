package importer

import (
	"math"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/model/portable"
	"github.com/sliceproof/sliceproof/receipt"
)

const maxArity = 5

// arguments are float32 values, widened.
type arguments [maxArity]float64

// A function is one elementwise node. It is computed in float64, and the caller
// rounds the result to float32 once. For + − × ÷ and √ that is float32's own result.
type function struct {
	name    string // of its operator
	apply   func(x arguments) float64
	integer bool // whether the graph computes it on indices
	double  bool // whether it computes it in doubles, so that nothing is rounded: see doubles.go

	stages       []receipt.Stage // of a LabelEncoder, which has no apply
	distribution *distribution   // that a Softmax's results are

	// turns are the points between which the function is monotone in each argument. There it can be NaN only if it
	// is NaN at an end. wild reports that, given the arguments before it, an argument has turns that are not
	// listed.
	turns []float64
	wild  func(x arguments, argument int) bool
}

// A family is an elementwise operator: it makes a function from a node's attributes.
type family struct {
	arity int
	make  func(n *onnx.Node) function
}

func unary(f func(x float64) float64, turns ...float64) function {
	return function{apply: func(x arguments) float64 { return f(x[0]) }, turns: turns}
}

func fixed(f function) family {
	return family{1, func(*onnx.Node) function { return f }}
}

func dyadic(f func(a, b float64) float64, turns ...float64) family {
	return family{2, func(*onnx.Node) function {
		return function{apply: func(x arguments) float64 { return f(x[0], x[1]) }, turns: turns}
	}}
}

// withAlpha is an operator of one value and the attribute alpha.
func withAlpha(fallback float32, f func(x, alpha float64) float64) family {
	return family{1, func(n *onnx.Node) function {
		alpha := attribute(n, "alpha", fallback)
		return unary(func(x float64) float64 { return f(x, alpha) }, 0)
	}}
}

func attribute(n *onnx.Node, name string, fallback float32) float64 {
	return float64(onnx.Attribute(n, name, fallback))
}

func periodic(f func(x float64) float64) family {
	wave := unary(f)
	wave.wild = func(arguments, int) bool { return true }
	return fixed(wave)
}

// power is Pow. A negative base's powers change sign with each whole exponent, and are
// NaN in between.
func power(*onnx.Node) function {
	return function{
		apply: func(x arguments) float64 { return portable.Pow(x[0], x[1]) },
		turns: poles,
		wild:  func(x arguments, argument int) bool { return argument == 1 && math.Signbit(x[0]) },
	}
}

func truth(b bool) float64 {
	if b {
		return 1
	}
	return 0
}

// equality is the function that gives result where its arguments are equal, and the opposite elsewhere. Where that
// is depends on the other argument, so it has no fixed turns.
func equality(result float64) family {
	return family{2, func(*onnx.Node) function {
		return function{
			apply: func(x arguments) float64 { return truth(truth(x[0] == x[1]) == result) },
			wild:  func(arguments, int) bool { return true },
		}
	}}
}

func where(*onnx.Node) function {
	return function{apply: func(x arguments) float64 {
		if x[0] != 0 {
			return x[1]
		}
		return x[2]
	}, turns: []float64{0}}
}

// Both sides of zero, where a quotient or a power jumps.
var poles = []float64{math.Copysign(0, -1), 0}

// Where the activation functions that dip have their least value.
const geluTurn, geluTanhTurn, swishTurn, mishTurn = -0.7517915246935645, -0.7524614220710163, -1.2784645427610738, -1.1924312145154952

// functions holds the elementwise operators. To support another, add it here.
//
// A product that meets a sum is wrapped in a conversion, which forbids the
// compiler to fuse the two. Tables would otherwise differ between processors.
var functions = map[string]family{
	"Add":   dyadic(func(a, b float64) float64 { return a + b }),
	"Sub":   dyadic(func(a, b float64) float64 { return a - b }),
	"Mul":   dyadic(func(a, b float64) float64 { return a * b }, 0), // where an infinity makes NaN
	"Div":   dyadic(func(a, b float64) float64 { return a / b }, poles...),
	"Max":   dyadic(func(a, b float64) float64 { return max(a, b) }),
	"Min":   dyadic(func(a, b float64) float64 { return min(a, b) }),
	"Pow":   {2, power},
	"PRelu": dyadic(leakyRelu, 0),

	"Less":           dyadic(func(a, b float64) float64 { return truth(a < b) }),
	"LessOrEqual":    dyadic(func(a, b float64) float64 { return truth(a <= b) }),
	"Greater":        dyadic(func(a, b float64) float64 { return truth(a > b) }),
	"GreaterOrEqual": dyadic(func(a, b float64) float64 { return truth(a >= b) }),
	"Equal":          equality(1),
	"And":            dyadic(func(a, b float64) float64 { return min(a, b) }),
	"Or":             dyadic(func(a, b float64) float64 { return max(a, b) }),
	"Xor":            equality(0),
	"Not":            fixed(unary(func(x float64) float64 { return 1 - x })),
	"IsNaN":          fixed(unary(func(x float64) float64 { return truth(math.IsNaN(x)) })),
	"Where":          {3, where},

	"Abs":        fixed(unary(math.Abs, 0)),
	"Neg":        fixed(unary(func(x float64) float64 { return -x })),
	"Sign":       fixed(unary(sign)),
	"Floor":      fixed(unary(math.Floor)),
	"Ceil":       fixed(unary(math.Ceil)),
	"Round":      fixed(unary(math.RoundToEven)),
	"Reciprocal": fixed(unary(func(x float64) float64 { return 1 / x }, poles...)),
	"Sqrt":       fixed(unary(math.Sqrt)),
	"Exp":        fixed(unary(portable.Exp)),
	"Log":        fixed(unary(portable.Log)),
	"Erf":        fixed(unary(portable.Erf)),
	"Tanh":       fixed(unary(portable.Tanh)),
	"Sinh":       fixed(unary(func(x float64) float64 { return (portable.Expm1(x) - portable.Expm1(-x)) / 2 })),
	"Cosh":       fixed(unary(func(x float64) float64 { return (portable.Exp(x) + portable.Exp(-x)) / 2 }, 0)),
	"Atan":       fixed(unary(portable.Atan)),
	"Sin":        periodic(func(x float64) float64 { return portable.Sine(x, 0) }),
	"Cos":        periodic(func(x float64) float64 { return portable.Sine(x, 1) }),
	"Tan":        periodic(func(x float64) float64 { return portable.Sine(x, 0) / portable.Sine(x, 1) }),

	"Relu":      fixed(unary(func(x float64) float64 { return max(x, 0) })),
	"Sigmoid":   fixed(unary(sigmoid)),
	"Softplus":  fixed(unary(softplus)),
	"Softsign":  fixed(unary(func(x float64) float64 { return x / (1 + math.Abs(x)) })),
	"Mish":      fixed(unary(func(x float64) float64 { return x * portable.Tanh(softplus(x)) }, mishTurn)),
	"HardSwish": fixed(unary(func(x float64) float64 { return x * min(max(x/6+0.5, 0), 1) }, -1.5)),
	"FastGelu":  fixed(unary(geluTanh, geluTanhTurn)),
	"LeakyRelu": withAlpha(0.01, leakyRelu),
	"Elu":       withAlpha(1, elu),
	"Celu":      withAlpha(1, func(x, alpha float64) float64 { return max(x, 0) + min(float64(alpha*portable.Expm1(x/alpha)), 0) }),
	"Swish":     swish(1),
	"QuickGelu": swish(1.702),
	"ThresholdedRelu": {1, func(n *onnx.Node) function {
		alpha := onnx.Attribute(n, "alpha", float32(1))
		above := math.Nextafter32(alpha, math.MaxFloat32)
		return unary(func(x float64) float64 { return x * max(sign(x-float64(alpha)), 0) }, float64(alpha), float64(above))
	}},
	"Gelu": {1, func(n *onnx.Node) function {
		if onnx.Attribute(n, "approximate", "none") == "tanh" {
			return unary(geluTanh, geluTanhTurn)
		}
		return unary(gelu, geluTurn)
	}},
	"Selu": {1, func(n *onnx.Node) function {
		alpha, gamma := attribute(n, "alpha", 1.6732632), attribute(n, "gamma", 1.050701)
		return unary(func(x float64) float64 { return gamma * elu(x, alpha) }, 0)
	}},
	"HardSigmoid": {1, func(n *onnx.Node) function {
		alpha, beta := attribute(n, "alpha", 0.2), attribute(n, "beta", 0.5)
		return unary(func(x float64) float64 { return min(max(float64(alpha*x)+beta, 0), 1) })
	}},
	"BatchNormalization": {5, func(n *onnx.Node) function {
		epsilon := attribute(n, "epsilon", 1e-5)
		return function{apply: func(in arguments) float64 {
			x, scale, bias, mean, variance := in[0], in[1], in[2], in[3], in[4]
			return float64((x-mean)/math.Sqrt(variance+epsilon)*scale) + bias
		}}
	}},
}

func swish(fallback float32) family {
	return family{1, func(n *onnx.Node) function {
		alpha := attribute(n, "alpha", fallback)
		return unary(func(x float64) float64 { return x * sigmoid(float64(alpha*x)) }, swishTurn/alpha)
	}}
}

func sign(x float64) float64 {
	if x == 0 || math.IsNaN(x) {
		return x
	}
	return math.Copysign(1, x)
}

func leakyRelu(x, alpha float64) float64 {
	if x < 0 {
		return alpha * x
	}
	return x
}

func elu(x, alpha float64) float64 {
	if x < 0 {
		return alpha * portable.Expm1(x)
	}
	return x
}

func sigmoid(x float64) float64 { return 1 / (1 + portable.Exp(-x)) }

func softplus(x float64) float64 { return max(x, 0) + portable.Log1p(portable.Exp(-math.Abs(x))) }

func gelu(x float64) float64 { return x / 2 * (1 + portable.Erf(x/math.Sqrt2)) }

func geluTanh(x float64) float64 {
	const sqrt2OverPi = math.Sqrt2 / math.SqrtPi
	return x / 2 * (1 + portable.Tanh(float64(sqrt2OverPi*(x+float64(0.044715*x*x*x)))))
}
