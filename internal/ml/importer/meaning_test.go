package importer

// Each of these files must give what ONNX Runtime gives, unless the file or the request is refused.

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/receipt"
)

// outcome returns the first output for one request, or says what was refused and why.
func outcome(file []byte, inputs ...[]float64) string {
	m, err := Import(file)
	if err != nil {
		return "the file is refused: " + err.Error()
	}
	card, request := &receipt.Card{Inputs: m.Inputs, Outputs: m.Outputs}, new(receipt.Request)
	for i, p := range m.Inputs {
		request.Inputs = append(request.Inputs, receipt.Tensor{Name: p.Name, Shape: p.Shape, Datatype: p.Datatype, Data: inputs[i]})
	}
	claim, err := card.Quantize(request)
	if err != nil {
		return "the request is refused: " + err.Error()
	}
	return fmt.Sprintf("%.2f", card.Dequantize(m.Run([][]byte{claim.Codes})[0])[0].Data)
}

// A meaning is a graph of one input, a request, and some words of its outcome.
type meaning struct {
	build func(g *testGraph) string
	x     []float64
	want  string
}

func checkMeanings(t *testing.T, cases map[string]meaning) {
	t.Helper()
	for name, c := range cases {
		var g testGraph
		if got := outcome(g.file(c.build(&g)), c.x); !strings.Contains(got, c.want) {
			t.Errorf("%s: got %s, want %s", name, got, c.want)
		}
	}
}

func (g *testGraph) columns(x string, from, to float64) string {
	return g.node("Slice", x, g.ints(from), g.ints(to), g.ints(1))
}

func TestAFunctionOfPaddingKeepsItsStages(t *testing.T) {
	var g testGraph
	a := g.node("Pad", g.input(onnx.Float, 1, 2), g.ints(0, 0, 0, 2))
	b := g.node("Pad", g.input(onnx.Float, 1, 2), g.ints(0, 2, 0, 0))
	b = g.node("Div", g.node("Sub", b, g.tensor(onnx.Float, []int{4}, 0, 0, 1, 2)), g.tensor(onnx.Float, []int{4}, 1, 1, 2, 4))
	y := g.fake(g.node("Add", g.node("Mul", a, g.float(0.5)), b), 0.05)
	if got := outcome(g.file(y), []float64{3, -1}, []float64{5, 8}); got != "[1.50 -0.50 2.00 1.50]" {
		t.Error(got)
	}
}

// quantize_static gives such biases to a trained ResNet-50, if each channel has a scale of its own.
func TestABiasMayFillAnInt32(t *testing.T) {
	layer := func(g *testGraph) string {
		one, zero := g.float(1), g.tensor(onnx.Int8, nil, 0)
		x, w := g.node("QuantizeLinear", g.input(onnx.Float, 1, 1), one, zero), g.tensor(onnx.Int8, []int{1, 4}, 127)
		scales := g.tensor(onnx.Float, []int{4}, 0x1p-27, 0x1p-26, 0x1p-32, 0x1p-7)
		bias := g.tensor(onnx.Int32, []int{4}, math.MinInt32+9, math.MaxInt32-9, math.MaxInt32, 128)
		return g.node("DequantizeLinear", g.node("QGemm", x, one, zero, w, scales, g.tensor(onnx.Int8, []int{4}, 0), bias, one, zero), one, zero)
	}
	checkMeanings(t, map[string]meaning{
		"below the least int32":        {layer, []float64{-100}, "[-16.00 32.00 0.00 -98.00]"},
		"rounded to a tie by float32":  {layer, []float64{1}, "[-16.00 32.00 0.00 2.00]"},
		"beyond that and the greatest": {layer, []float64{2}, "[-16.00 32.00 1.00 3.00]"},
	})
}

func TestAScalerKeepsADoublesPrecision(t *testing.T) {
	scaled := func(g *testGraph, x string) string {
		return g.fake(g.with("Scaler", map[string]any{"offset": []float32{1.7e9}, "scale": []float32{0.01}}, x), 0.05)
	}
	time := []float64{1.7e9 + 60}
	checkMeanings(t, map[string]meaning{
		"a time": {func(g *testGraph) string { return scaled(g, g.input(onnx.Double, 1, 1)) }, time, "[0.60]"},
		"one that the graph rounds": {func(g *testGraph) string {
			return scaled(g, g.cast(g.input(onnx.Double, 1, 1), onnx.Float))
		}, time, "[0.00]"},
		"one beside a constant": {func(g *testGraph) string {
			return scaled(g, g.with("Concat", map[string]any{"axis": 1}, g.input(onnx.Double, 1, 1), g.tensor(onnx.Double, []int{1, 1}, time...)))
		}, time, "doubles that are constants"},
	})
}

func TestAnInputIsComputedOnInDoubles(t *testing.T) {
	double := func(g *testGraph, v ...float64) string { return g.tensor(onnx.Double, []int{len(v)}, v...) }
	with := func(typ onnx.Type, f func(g *testGraph, x string) string, want string, x ...float64) meaning {
		return meaning{func(g *testGraph) string {
			return g.fake(g.cast(f(g, g.cast(g.input(typ, 1, len(x)), onnx.Double)), onnx.Float), 1)
		}, x, want}
	}
	late := func(g *testGraph, x string) string { return g.node("Sub", x, double(g, 1700000001)) }
	checkMeanings(t, map[string]meaning{
		"floored":    with(onnx.Double, func(g *testGraph, x string) string { return g.node("Floor", x) }, "[2.00 3.00]", 3-1e-12, 3),
		"shifted":    with(onnx.Double, late, "[59.00]", 1.7e9+60),
		"an integer": with(onnx.Int64, late, "[59.00]", 1.7e9+60),
		"rounded on the way": with(onnx.Double, func(g *testGraph, x string) string {
			return late(g, g.cast(g.cast(x, onnx.Float), onnx.Double))
		}, "[-1.00]", 1.7e9+60),
		"rounded, and then squared": with(onnx.Double, func(g *testGraph, x string) string {
			return g.node("Floor", g.node("Pow", g.cast(x, onnx.Float), g.float(2)))
		}, "[16.00]", 4-1e-7),
		"a sum that is rounded on the way": with(onnx.Double, func(g *testGraph, x string) string {
			return late(g, g.cast(g.cast(g.node("Add", x, double(g, 1.7e9)), onnx.Float), onnx.Double))
		}, "[-1.00]", 60),
		"compared with constants that float32 takes for one": with(onnx.Double, func(g *testGraph, x string) string {
			return g.columns(g.node("Less", x, double(g, 0.1-1e-12, 0.1-1e-12, 0.1+1e-12)), 1, 3)
		}, "[0.00 1.00]", 0.1, 0.1, 0.1),
		"an exponential beyond float32": with(onnx.Double, func(g *testGraph, x string) string {
			return g.node("Div", g.node("Log", g.node("Exp", x)), double(g, 10))
		}, "[60.00]", 600),
		"beside a constant": with(onnx.Double, func(g *testGraph, x string) string {
			return late(g, g.with("Concat", map[string]any{"axis": 1}, x, g.tensor(onnx.Double, []int{1, 1}, 1.7e9+60)))
		}, "the file is refused", 0),
		"once it is quantized": with(onnx.Float, func(g *testGraph, x string) string {
			return g.node("Floor", g.node("Mul", g.cast(g.fake(g.cast(x, onnx.Float), 1), onnx.Double), g.cast(g.fake(g.cast(x, onnx.Float), 2), onnx.Double)))
		}, "the file is refused", 1),
	})
}

func TestLargeClassLabelsAreNotRounded(t *testing.T) {
	with := func(label float64, then func(g *testGraph, labels string) string, want string) meaning {
		return meaning{func(g *testGraph) string {
			class := g.with("ArgMax", map[string]any{"axis": 2, "keepdims": 0}, g.fake(g.input(onnx.Float, 1, 2, 2), 0.05))
			return then(g, g.node("ArrayFeatureExtractor", g.ints(label-1, label), class))
		}, []float64{2, 1, 1, 2}, want}
	}
	plusTwo := func(g *testGraph, x string) string { return g.node("Add", x, g.ints(2)) }
	narrowed := func(g *testGraph, x string) string { return g.cast(x, onnx.Int32) }
	checkMeanings(t, map[string]meaning{
		"picked":      with(20240103, func(g *testGraph, x string) string { return g.columns(x, 1, 2) }, "[20240103.00]"),
		"added to":    with(20240103, plusTwo, "labels beyond 2^23"),
		"a small one": with(103, plusTwo, "[104.00 105.00]"),
		"compared": with(20240101, func(g *testGraph, x string) string {
			return g.with("ArgMax", map[string]any{"axis": 1}, x)
		}, "labels beyond 2^23"),
		"too few of them": {func(g *testGraph) string {
			return g.node("ArrayFeatureExtractor", g.ints(7, 8), g.with("ArgMax", map[string]any{"axis": 1}, g.x()))
		}, []float64{0, 0, 1}, "no label for some classes"},
		"cast to int32":   with(20240103, narrowed, "[20240102.00 20240103.00]"),
		"beyond an int32": with(1<<32+5, narrowed, "may overflow"),
		"rounded by a cast": with(20240103, func(g *testGraph, x string) string {
			return g.cast(g.cast(x, onnx.Float), onnx.Double)
		}, "[20240102.00 20240104.00]"),
	})
}

func TestAnIntegerOutputOfConstantsIsRefused(t *testing.T) {
	checkMeanings(t, map[string]meaning{"padding": {func(g *testGraph) string {
		q := g.node("QuantizeLinear", g.input(onnx.Float, 1, 1), g.float(0.05), g.tensor(onnx.Int8, nil, 0))
		return g.columns(g.node("Pad", q, g.ints(0, 0, 0, 1), g.tensor(onnx.Int8, nil, 20)), 1, 2)
	}, []float64{1}, "not computed from the inputs"}})
}

// ONNX Runtime's result depends on the processor.
func TestARequestThatNoInt64HoldsIsRefused(t *testing.T) {
	integer := func(g *testGraph) string { return g.cast(g.input(onnx.Float, 1, 1), onnx.Int64) }
	negative := func(g *testGraph) string {
		return g.fake(g.cast(g.node("Less", integer(g), g.ints(0)), onnx.Float), 0.05)
	}
	clipped := func(g *testGraph) string {
		return g.node("Gather", g.weights(3, 1), g.node("Max", g.node("Min", integer(g), g.ints(2)), g.ints(0)))
	}
	before := func(op string, operands ...float64) func(g *testGraph) string {
		return func(g *testGraph) string {
			in := []string{integer(g)}
			for _, v := range operands {
				in = append(in, g.ints(v))
			}
			return g.isPositive(g.node(op, in...))
		}
	}
	const refused = "the request is refused"
	checkMeanings(t, map[string]meaning{
		"a number, compared":        {negative, []float64{-3}, "[1.00]"},
		"a missing one, compared":   {negative, []float64{nan}, "it is missing"},
		"the greatest, clipped":     {clipped, []float64{0x1.fffffep62}, "[1.27]"},
		"2^63, clipped":             {clipped, []float64{0x1p63}, refused},
		"2^63, as a float again":    {func(g *testGraph) string { return g.fake(g.cast(integer(g), onnx.Float), 1) }, []float64{0x1p63}, refused},
		"a number's size, to trees": {before("Abs"), []float64{-3}, "[1.00]"},
		"a missing one's size":      {before("Abs"), []float64{nan}, refused},
		"a missing one, negated":    {before("Neg"), []float64{nan}, refused},
		"a missing one, over -1":    {before("Div", -1), []float64{nan}, refused},
	})
}

func TestArgMaxOfOneTreesResultsPassesOverNaN(t *testing.T) {
	roots := func(g *testGraph) string {
		y := g.node("Mul", g.isPositive(g.input(onnx.Float, 1, 1)), g.tensor(onnx.Double, []int{2}, 4, -1))
		return g.with("ArgMax", map[string]any{"axis": 1}, g.node("Sqrt", y))
	}
	checkMeanings(t, map[string]meaning{"2 and NaN": {roots, []float64{1}, "[0.00]"}})
}

func TestAnOutputThatCanBeNaNIsRefused(t *testing.T) {
	wide := func(g *testGraph) string {
		s, z := g.float(0.01), g.tensor(onnx.Int16, nil, 0)
		return g.node("DequantizeLinear", g.node("QuantizeLinear", g.input(onnx.Float, 1, 1), s, z), s, z)
	}
	ofWide := func(f func(g *testGraph, x string) string, want string) meaning {
		return meaning{func(g *testGraph) string { return f(g, wide(g)) }, []float64{-3}, want}
	}
	ofSoftmax := func(f func(g *testGraph, p string) string, want string) meaning {
		return meaning{func(g *testGraph) string { return f(g, g.node("Softmax", g.x())) }, []float64{0, 0, 0}, want}
	}
	root := func(g *testGraph, p string) string { return g.node("Sqrt", g.node("Sub", p, g.float(0.5))) }
	const refused = "can be NaN"
	checkMeanings(t, map[string]meaning{
		"a logarithm":        ofWide(func(g *testGraph, x string) string { return g.node("Log", x) }, refused),
		"zero over zero":     ofWide(func(g *testGraph, x string) string { return g.node("Div", x, x) }, refused),
		"a size's root":      ofWide(func(g *testGraph, x string) string { return g.node("Sqrt", g.node("Abs", x)) }, "[1.73]"),
		"a softmax's root":   ofSoftmax(root, refused),
		"the same, in bytes": ofSoftmax(func(g *testGraph, p string) string { return g.fake(root(g, p), 0.1) }, refused),
		"the greatest of it": ofSoftmax(func(g *testGraph, p string) string {
			return g.with("ArgMax", map[string]any{"axis": 1}, root(g, p))
		}, refused),
		"a softmax's logarithm": ofSoftmax(func(g *testGraph, p string) string { return g.node("Log", p) }, "[-1.10 -1.10 -1.10]"),
		"a guarded logarithm": ofWide(func(g *testGraph, x string) string {
			return g.node("Where", g.node("Greater", x, g.float(0)), g.node("Log", x), x)
		}, "[-3.00]"),
		"percentages": ofSoftmax(func(g *testGraph, p string) string { return g.cast(g.node("Mul", p, g.float(100)), onnx.Int32) }, "[33.00 33.00 33.00]"),
		"more than an int32 holds": ofSoftmax(func(g *testGraph, p string) string {
			return g.cast(g.node("Mul", p, g.float(1e10)), onnx.Int32)
		}, "may overflow"),
	})
}

// ONNX Runtime gives 3 for each of these if it fuses the product, and otherwise what the scale and the zero point say.
func TestAnIntegerBiasMustBeInItsProductsUnits(t *testing.T) {
	with := func(op string, scale, zero float64, want string) meaning {
		return meaning{func(g *testGraph) string {
			x := g.fake(g.input(onnx.Float, 1, 1), 0.1)
			w := g.node("DequantizeLinear", g.tensor(onnx.Int8, []int{1, 1}, 10), g.float(0.1))
			bias := g.node("DequantizeLinear", g.tensor(onnx.Int32, []int{1}, 200), g.float(scale), g.tensor(onnx.Int32, nil, zero))
			if op == "Gemm" {
				return g.fake(g.node(op, x, w, bias), 0.1)
			}
			return g.fake(g.node(op, g.node("MatMul", x, w), bias), 0.1)
		}, []float64{1}, want}
	}
	const refused = "its int32 bias"
	checkMeanings(t, map[string]meaning{
		"in its units":         with("Gemm", 0.01, 0, "[3.00]"),
		"another scale":        with("Gemm", 0.05, 0, refused),
		"a zero point":         with("Gemm", 0.01, 50, refused),
		"in a node of its own": with("Add", 0.05, 0, refused),
	})
}

func TestANormalizationThatCanDivideByZeroIsRefused(t *testing.T) {
	with := func(epsilon float32, want string) meaning {
		return meaning{func(g *testGraph) string {
			return g.fake(g.with("LayerNormalization", map[string]any{"epsilon": epsilon}, g.x(), g.tensor(onnx.Float, []int{3}, 1)), 0.1)
		}, []float64{1, 1, 1}, want}
	}
	checkMeanings(t, map[string]meaning{"no epsilon": with(0, "epsilon"), "a small one": with(1e-12, "[0.00 0.00 0.00]")})
}

// ONNX Runtime's kernel multiplies by the whole part of the output scale's reciprocal, which is 254 here.
func TestQLinearSoftmaxRoundsItsScaleAsONNXRuntimeDoes(t *testing.T) {
	certain := func(g *testGraph) string {
		s, z := g.float(0.1), g.tensor(onnx.Uint8, nil, 0)
		x := g.node("QuantizeLinear", g.input(onnx.Float, 1, 2), s, z)
		return g.with("QLinearSoftmax", map[string]any{"opset": 13}, x, s, z, g.float(1.0/255), z)
	}
	checkMeanings(t, map[string]meaning{"1/255": {certain, []float64{0, 12}, "[0.00 254.00]"}})
}

// twoTrees gives -1, 0 or 1, as the sum of two trees.
func (g *testGraph) twoTrees() string {
	x := g.input(onnx.Float, 1, 2)
	return g.node("Sub", g.isPositive(g.columns(x, 0, 1)), g.isPositive(g.columns(x, 1, 2)))
}

func TestWhatFollowsTreesIsComputedOrRefused(t *testing.T) {
	with := func(f func(g *testGraph, sum string) string, want string) meaning {
		return meaning{func(g *testGraph) string { return f(g, g.twoTrees()) }, []float64{0, 1}, want}
	}
	double := func(g *testGraph, v float64) string { return g.tensor(onnx.Double, nil, v) }
	squared := func(factor float64) func(g *testGraph, sum string) string {
		return func(g *testGraph, sum string) string {
			x := g.cast(g.node("Mul", sum, double(g, factor)), onnx.Int64)
			return g.node("Mul", x, x)
		}
	}
	checkMeanings(t, map[string]meaning{
		"a root":      with(func(g *testGraph, x string) string { return g.node("Sqrt", x) }, "[NaN]"),
		"a logarithm": with(func(g *testGraph, x string) string { return g.node("Log", x) }, "[NaN]"),
		"a power":     with(func(g *testGraph, x string) string { return g.node("Pow", x, double(g, 1.5)) }, "[NaN]"),
		"a guarded root": with(func(g *testGraph, x string) string {
			return g.node("Where", g.node("Less", x, double(g, 0)), x, g.node("Sqrt", x))
		}, "[-1.00]"),
		"a power of what is positive": with(func(g *testGraph, x string) string {
			return g.node("Pow", g.node("Add", x, double(g, 5)), double(g, 1.5))
		}, "[8.00]"),
		"a square's root":       with(func(g *testGraph, x string) string { return g.node("Sqrt", g.node("Mul", x, x)) }, "[1.00]"),
		"a sigmoid's logarithm": with(func(g *testGraph, x string) string { return g.node("Log", g.node("Sigmoid", x)) }, "[-1.31]"),
		"an int64":              with(squared(3), "[9.00]"),
		"an int64 that wraps":   with(squared(3<<30), "beyond its type"),
	})
}

func TestZeroOverZeroAfterTreesIsNotANumber(t *testing.T) {
	checkMeanings(t, map[string]meaning{"a sum over itself": {func(g *testGraph) string {
		sum := g.twoTrees()
		return g.node("Div", sum, sum)
	}, []float64{0, 0}, "[NaN]"}})
}

// No request can be refused after the trees, so the file is, if ONNX Runtime could refuse one there or has no one answer.
func TestWhatWouldRefuseARequestAfterTreesRefusesTheFile(t *testing.T) {
	with := func(f func(g *testGraph, sum string) string, want string) meaning {
		return meaning{func(g *testGraph) string { return f(g, g.twoTrees()) }, []float64{0, 1}, want}
	}
	greatest := func(f func(g *testGraph, x string) string, want string) meaning {
		return with(func(g *testGraph, x string) string {
			return g.node("ReduceMax", g.with("Concat", map[string]any{"axis": 1}, x, f(g, x)))
		}, want)
	}
	picked := func(table ...float64) func(g *testGraph, x string) string {
		return func(g *testGraph, x string) string {
			return g.node("Gather", g.tensor(onnx.Float, []int{len(table)}, table...), g.cast(x, onnx.Int64))
		}
	}
	const refused = "after the trees"
	checkMeanings(t, map[string]meaning{
		"the greatest of numbers":    greatest(func(g *testGraph, x string) string { return g.node("Neg", x) }, "[1.00]"),
		"of a root":                  greatest(func(g *testGraph, x string) string { return g.node("Sqrt", x) }, refused),
		"of zero over zero":          greatest(func(g *testGraph, x string) string { return g.node("Div", x, x) }, refused),
		"an index in its table":      with(picked(5, 6), "[6.00]"),
		"an index that can leave it": with(picked(5), refused),
		"a class that has no label": with(func(g *testGraph, x string) string {
			class := g.with("ArgMax", map[string]any{"axis": 1}, g.with("Concat", map[string]any{"axis": 1}, x, g.node("Neg", x)))
			return g.node("Gather", g.ints(7), class)
		}, refused),
		"an index from a quotient by minus zero": with(func(g *testGraph, x string) string {
			divisor := g.node("Neg", g.node("Min", g.cast(x, onnx.Float), g.float(0)))
			return picked(5, 6)(g, g.node("Min", g.node("Div", g.float(1), divisor), g.float(1)))
		}, refused),
		"an int32 over zero": with(func(g *testGraph, x string) string {
			return g.node("Div", g.tensor(onnx.Int32, nil, 6), g.cast(x, onnx.Int32))
		}, "the file is refused"),
	})
}

func TestAnyPowerOfOneIsOne(t *testing.T) {
	checkMeanings(t, map[string]meaning{"a missing one": {func(g *testGraph) string {
		return g.isPositive(g.node("Pow", g.float(1), g.input(onnx.Float, 1, 1)))
	}, []float64{nan}, "[1.00]"}})
}

func TestAnInfinityIsNotGivenAsANumberInSilence(t *testing.T) {
	var g testGraph
	m, err := Import(g.file(g.node("Log", g.twoTrees())))
	if err != nil {
		return
	}
	card := &receipt.Card{Inputs: m.Inputs, Outputs: m.Outputs}
	claim, err := card.Quantize(&receipt.Request{Inputs: []receipt.Tensor{{Name: m.Inputs[0].Name, Shape: []int{1, 2}, Datatype: "FP32", Data: []float64{0, 0}}}})
	if err != nil {
		t.Fatal(err)
	}
	codes := m.Run([][]byte{claim.Codes})[0]
	if y := card.Dequantize(codes)[0].Data[0]; math.Abs(y) <= math.MaxFloat32 && len(card.Saturated(codes)) == 0 {
		t.Errorf("the logarithm of 0 is %v, and is not marked as saturated", y)
	}
}
