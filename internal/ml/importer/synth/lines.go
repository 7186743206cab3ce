package synth

import (
	"fmt"
	"math/rand/v2"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
)

// The model of Lines knows so many kinds of line. Each line has so many amounts, and a claim has so many values besides its lines.
const LineKinds, LineAmounts, ClaimValues = 50, 2, 3

// A floatGraph is a file in floats whose requests vary in length. It has yet to be given its calls, by importer.Exact.
type floatGraph struct {
	onnx.Graph
	random *rand.Rand
}

func newFloatGraph(seed uint64, lengths []int, inputs ...onnx.Value) *floatGraph {
	return &floatGraph{onnx.Graph{Opset: onnx.CallOpset, Floats: true, Once: true, Lengths: lengths, Inputs: inputs}, rand.New(rand.NewPCG(seed, 4))}
}

func varyingInput(name string, typ onnx.Type, dims ...int) onnx.Value {
	return onnx.Value{Name: name, Type: typ, Dims: append([]int{1, onnx.Symbolic}, dims...), Symbols: []string{"", onnx.LengthAxis, ""}}
}

func (g *floatGraph) constant(typ onnx.Type, dims []int, at func(int) float64) string {
	t := onnx.NewTensor(typ, dims, at)
	t.Name, g.Initializers = fmt.Sprint("constant", len(g.Initializers)), append(g.Initializers, t)
	return t.Name
}

func (g *floatGraph) weights(dims ...int) string {
	return g.constant(onnx.Float, dims, func(int) float64 { return float64(g.random.IntN(2001)-1000) / 2000 })
}

func (g *floatGraph) list(values ...int) string {
	return g.constant(onnx.Int64, []int{len(values)}, func(i int) float64 { return float64(values[i]) })
}

func (g *floatGraph) with(op string, attributes map[string]any, in ...string) string {
	out := fmt.Sprint(op, len(g.Nodes))
	g.Nodes = append(g.Nodes, &onnx.Node{Name: out, Op: op, In: in, Out: []string{out}, Attributes: attributes})
	return out
}

func (g *floatGraph) do(op string, in ...string) string { return g.with(op, nil, in...) }

func (g *floatGraph) cast(x string, to onnx.Type) string {
	return g.with("Cast", map[string]any{"to": int(to)}, x)
}

// scores ends the graph in a layer from so many values to so many scores, and returns the file.
func (g *floatGraph) scores(x string, values, scores int) []byte {
	g.do("Identity", g.do("Gemm", x, g.weights(values, scores), g.weights(scores)))
	g.Nodes[len(g.Nodes)-1].Out[0] = OutputName
	g.Outputs = []onnx.Value{{Name: OutputName, Type: onnx.Float, Dims: []int{1, scores}}}
	return g.Encode()
}

// Lines returns a file that scores a claim with a varying number of lines, in some classes of length. Its inputs are "kind",
// "amounts" and "claim". It does the same for each line, and then takes their mean and their maximum.
func Lines(seed uint64, width int, lengths ...int) []byte {
	g := newFloatGraph(seed, lengths,
		varyingInput("kind", onnx.Int64), varyingInput("amounts", onnx.Float, LineAmounts), onnx.Value{Name: "claim", Type: onnx.Float, Dims: []int{1, ClaimValues}})
	kinds := g.do("Reshape", g.do("Identity", g.cast("kind", onnx.Float)), g.list(-1))
	amounts := g.do("Reshape", g.do("Identity", "amounts"), g.list(-1, LineAmounts))
	lines := g.do("Add", g.do("Gather", g.weights(LineKinds, width), g.cast(kinds, onnx.Int64)), g.do("Gemm", amounts, g.weights(LineAmounts, width), g.weights(width)))
	lines = g.do("Max", lines, g.constant(onnx.Float, []int{}, func(int) float64 { return 0 }))
	count := g.do("ReduceSum", g.cast(g.do("Equal", kinds, kinds), onnx.Float), g.list(0))
	mean, greatest := g.do("Div", g.do("ReduceSum", lines, g.list(0)), count), g.do("ReduceMax", lines, g.list(0))
	return g.scores(g.with("Concat", map[string]any{"axis": 1}, mean, greatest, g.do("Identity", "claim")), 2*width+ClaimValues, 2)
}

// Total returns a file that scores the sum of a varying number of values. Its input is named as a network's is.
func Total(seed uint64, scores int, lengths ...int) []byte {
	g := newFloatGraph(seed, lengths, varyingInput(InputName, onnx.Float))
	return g.scores(g.do("ReduceSum", g.do("Identity", InputName), g.list(1)), 1, scores)
}
