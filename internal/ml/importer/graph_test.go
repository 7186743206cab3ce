package importer

import (
	"fmt"
	"math"
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
)

// A testGraph builds ONNX files. Its methods return the name of what they add.
type testGraph struct{ onnx.Graph }

func (g *testGraph) input(typ onnx.Type, dims ...int) string {
	name := fmt.Sprint("x", len(g.Inputs))
	g.Inputs = append(g.Inputs, onnx.Value{Name: name, Type: typ, Dims: dims})
	return name
}

// tensor repeats its elements to fill the shape.
func (g *testGraph) tensor(typ onnx.Type, dims []int, elements ...float64) string {
	t := onnx.NewTensor(typ, dims, func(i int) float64 { return elements[i%len(elements)] })
	t.Name = fmt.Sprint("c", len(g.Initializers))
	g.Initializers = append(g.Initializers, t)
	return t.Name
}

func (g *testGraph) float(v float64) string { return g.tensor(onnx.Float, nil, v) }

func (g *testGraph) ints(v ...float64) string { return g.tensor(onnx.Int64, []int{len(v)}, v...) }

func (g *testGraph) node(op string, in ...string) string {
	return g.with(op, map[string]any{}, in...)
}

var domains = map[string]string{
	"QGemm": onnx.Microsoft, "QLinearAdd": onnx.Microsoft, "QLinearMul": onnx.Microsoft, "QLinearConcat": onnx.Microsoft,
	"QLinearSigmoid": onnx.Microsoft, "QLinearSoftmax": onnx.Microsoft, "QLinearLeakyRelu": onnx.Microsoft,
	"Scaler": onnx.ML, "ArrayFeatureExtractor": onnx.ML, "ZipMap": onnx.ML,
}

func (g *testGraph) with(op string, attributes map[string]any, in ...string) string {
	out := fmt.Sprint("t", len(g.Nodes))
	n := &onnx.Node{Name: "my" + op, Op: op, Domain: domains[op], In: in, Out: []string{out}, Attributes: attributes}
	if slices.ContainsFunc(g.Nodes, func(other *onnx.Node) bool { return other.Op == op }) {
		n.Name += out
	}
	g.Nodes = append(g.Nodes, n)
	return out
}

// fake quantizes and dequantizes.
func (g *testGraph) fake(x string, scale float64) string {
	s, z := g.float(scale), g.tensor(onnx.Uint8, nil, 100)
	return g.node("DequantizeLinear", g.node("QuantizeLinear", x, s, z), s, z)
}

// x is a quantized float input of width 3.
func (g *testGraph) x() string { return g.fake(g.input(onnx.Float, onnx.Symbolic, 3), 0.1) }

func (g *testGraph) weights(fanIn, width int) string {
	return g.node("DequantizeLinear", g.tensor(onnx.Int8, []int{fanIn, width}, 3, -70, 127, 12, -128, 41, 0), g.float(0.01))
}

// product is not quantized.
func (g *testGraph) product(x string) string { return g.node("MatMul", x, g.weights(3, 3)) }

func (g *testGraph) file(outputs ...string) []byte {
	g.Opset, g.Outputs = 21, nil
	for _, name := range outputs {
		g.Outputs = append(g.Outputs, onnx.Value{Name: name})
	}
	return g.Encode()
}

// sampleGraphs are small, and between them use every kind of operator.
var sampleGraphs = []func(g *testGraph) []string{
	func(g *testGraph) []string {
		x := g.x()
		bias := g.node("DequantizeLinear", g.tensor(onnx.Int32, []int{3}, 5, -900), g.float(0.001))
		scales := g.tensor(onnx.Float, []int{3}, 0.01, 0.02)
		w := g.with("QuantizeLinear", map[string]any{"axis": 0}, g.tensor(onnx.Float, []int{3, 3}, 0.5, -0.3, 1.1, 0), scales)
		w = g.node("Transpose", g.with("DequantizeLinear", map[string]any{"axis": 0}, w, scales))
		h := g.fake(g.node("Clip", g.node("Gemm", x, g.weights(3, 3), bias), g.float(0), g.float(6)), 0.05)
		h = g.fake(g.node("Gelu", g.node("Add", g.node("MatMul", h, w), g.tensor(onnx.Float, []int{3}, 1, 2))), 0.2)
		return []string{g.node("Sigmoid", g.fake(g.node("Add", h, x), 0.3)), g.fake(g.node("Mul", h, g.node("Tanh", h)), 0.1)}
	},
	func(g *testGraph) []string {
		s, z := g.float(0.1), g.tensor(onnx.Int8, nil, -3)
		x := g.node("Flatten", g.input(onnx.Int8, 2, 2, 2))
		w := g.tensor(onnx.Int8, []int{4, 4}, 9, -8, 1)
		a := g.with("QGemm", map[string]any{"transB": 1, "alpha": float32(-0.5)}, x, s, z, w, s, z, g.tensor(onnx.Int32, []int{4}, 7, 1), s, z)
		b := g.node("QLinearMatMul", a, s, z, w, g.tensor(onnx.Float, []int{4}, 0.1, 0.2), z, s, z)
		b = g.node("QLinearAdd", g.tensor(onnx.Int8, []int{4}, 1, 2), s, z, b, s, z, s, z)
		c := g.node("QLinearSigmoid", g.node("QLinearMul", a, s, z, b, s, z, s, z), s, z, s, z)
		return []string{g.with("QLinearConcat", map[string]any{"axis": 1}, s, z, c, s, z, x, s, z, c, s, z), g.node("Relu", x)}
	},
	func(g *testGraph) []string {
		x := g.with("Cast", map[string]any{"to": int(onnx.Float)}, g.input(onnx.Uint8, onnx.Symbolic, 3, 1))
		zero := g.with("Constant", map[string]any{"value_ints": []int{0}})
		shape := g.with("Concat", map[string]any{"axis": 0}, g.node("Gather", g.node("Shape", x), zero), g.ints(-1))
		x = g.node("Squeeze", g.node("Unsqueeze", g.node("Reshape", x, shape), g.ints(2)), g.ints(-1))
		x = g.node("Sum", x, g.node("ConstantOfShape", g.ints(3)), g.node("Neg", g.float(2)))
		both := g.with("Concat", map[string]any{"axis": 1}, g.fake(x, 2), g.fake(g.input(onnx.Float, onnx.Symbolic, 2), 2))
		y := g.fake(g.node("MatMul", g.node("Identity", both), g.weights(5, 5)), 1)
		return []string{g.fake(g.node("Max", y, both), 1.5)}
	},
	func(g *testGraph) []string {
		across := func() map[string]any { return map[string]any{"axis": 1} }
		x, numbers := g.input(onnx.Int64, onnx.Symbolic, 2), g.input(onnx.Float, onnx.Symbolic, 4)
		a := g.node("Gather", g.weights(5, 2), g.node("Max", g.node("Add", x, g.ints(0, 2)), g.ints(1)))
		a = g.fake(g.node("ReduceMean", g.with("Transpose", map[string]any{"perm": []int{0, 2, 1}}, a), g.ints(2)), 0.1)
		b := g.node("Gather", g.tensor(onnx.Float, []int{130, 1}, 1, -2, 0.5), g.with("Gather", across(), x, g.ints(-1)))
		c := g.with("Scaler", map[string]any{"offset": []float32{1, 2}, "scale": []float32{1, 0.5}}, g.node("Slice", numbers, g.ints(1), g.ints(9), g.ints(1), g.ints(2)))
		all := g.with("Concat", across(), g.node("Flatten", a), g.node("Flatten", b), c, g.with("Split", across(), numbers, g.ints(4)))
		y := g.fake(g.node("Softmax", g.fake(g.node("MatMul", g.fake(all, 0.2), g.weights(9, 3)), 0.3)), 0.01)
		return []string{g.with("Gather", across(), y, g.ints(1)), g.node("ArrayFeatureExtractor", g.ints(4, 5, 6), g.with("ArgMax", across(), y))}
	},
	func(g *testGraph) []string {
		x := g.proved(onnx.Float, 3)
		h := g.node("Max", g.node("MatMul", x, g.floats([]int{3, 3}, 1, -0.3, 0, 2)), g.float(0))
		e := g.node("Gather", g.floats([]int{4}, 1, 0.5, -7), g.cast(g.node("Div", h, g.node("ReduceSum", x, g.ints(1))), onnx.Int64))
		e = g.with("Concat", map[string]any{"axis": 0}, g.node("Where", g.node("Less", e, x), h, g.float(2)), g.floats([]int{1, 3}, 4))
		y := g.node("ReduceMax", g.node("MatMul", g.node("Exp", e), g.node("Transpose", e)), g.ints(0))
		return []string{g.node("Softmax", g.border(y)), g.node("ArrayFeatureExtractor", g.ints(4, 5, 6), g.cast(h, onnx.Int64))}
	},
}

var nan, infinity = math.NaN(), math.Inf(1)
