package synth

import (
	"fmt"
	"math/rand/v2"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
)

// The model of Lines knows so many kinds of line. Each line has so many amounts, and a claim has so many values besides its lines.
const LineKinds, LineAmounts, ClaimValues = 50, 2, 3

// Lines returns a file in floats that scores a claim with a varying number of lines, in some classes of length. Its inputs are "kind",
// "amounts" and "claim". It does the same for each line, and then takes their mean and their maximum. The file has yet to be
// given its calls, by importer.Exact.
func Lines(seed uint64, width int, lengths ...int) []byte {
	random := rand.New(rand.NewPCG(seed, 4))
	varying := func(name string, typ onnx.Type, dims ...int) onnx.Value {
		return onnx.Value{Name: name, Type: typ, Dims: append([]int{1, onnx.Symbolic}, dims...), Symbols: []string{"", onnx.LengthAxis, ""}}
	}
	g := &onnx.Graph{Opset: onnx.CallOpset, Floats: true, Once: true, Lengths: lengths, Inputs: []onnx.Value{
		varying("kind", onnx.Int64), varying("amounts", onnx.Float, LineAmounts), {Name: "claim", Type: onnx.Float, Dims: []int{1, ClaimValues}},
	}}
	constant := func(t *onnx.Tensor) string {
		t.Name, g.Initializers = fmt.Sprint("constant", len(g.Initializers)), append(g.Initializers, t)
		return t.Name
	}
	weights := func(dims ...int) string {
		return constant(onnx.NewTensor(onnx.Float, dims, func(int) float64 { return float64(random.IntN(2001)-1000) / 2000 }))
	}
	list := func(values ...int) string {
		return constant(onnx.NewTensor(onnx.Int64, []int{len(values)}, func(i int) float64 { return float64(values[i]) }))
	}
	with := func(op string, attributes map[string]any, in ...string) string {
		out := fmt.Sprint(op, len(g.Nodes))
		g.Nodes = append(g.Nodes, &onnx.Node{Name: out, Op: op, In: in, Out: []string{out}, Attributes: attributes})
		return out
	}
	do := func(op string, in ...string) string { return with(op, nil, in...) }
	cast := func(x string, to onnx.Type) string { return with("Cast", map[string]any{"to": int(to)}, x) }

	kinds := do("Reshape", do("Identity", cast("kind", onnx.Float)), list(-1))
	amounts := do("Reshape", do("Identity", "amounts"), list(-1, LineAmounts))
	lines := do("Add", do("Gather", weights(LineKinds, width), cast(kinds, onnx.Int64)), do("Gemm", amounts, weights(LineAmounts, width), weights(width)))
	lines = do("Max", lines, constant(onnx.NewTensor(onnx.Float, []int{}, func(int) float64 { return 0 })))
	count := do("ReduceSum", cast(do("Equal", kinds, kinds), onnx.Float), list(0))
	mean, greatest := do("Div", do("ReduceSum", lines, list(0)), count), do("ReduceMax", lines, list(0))
	pooled := with("Concat", map[string]any{"axis": 1}, mean, greatest, do("Identity", "claim"))
	do("Identity", do("Gemm", pooled, weights(2*width+ClaimValues, 2), weights(2)))
	g.Nodes[len(g.Nodes)-1].Out[0] = OutputName
	g.Outputs = []onnx.Value{{Name: OutputName, Type: onnx.Float, Dims: []int{1, 2}}}
	return g.Encode()
}
