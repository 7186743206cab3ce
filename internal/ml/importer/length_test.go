package importer

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/receipt"
)

// lines is an input of the shape [1, length, 3].
func (g *testGraph) lines() string {
	x := g.input(onnx.Float, 1, onnx.Symbolic, 3)
	g.Inputs[len(g.Inputs)-1].Symbols = []string{"", onnx.LengthAxis, ""}
	return x
}

// watchInput has the card quantize the first input.
func (g *testGraph) watchInput() string {
	name := g.node("QuantizeLinear", g.Inputs[0].Name, g.float(1))
	g.Watched = map[string][]int32{name: {}}
	return name
}

// With one class, no second import at another length could notice what the rules must.
func TestAGraphThatCouldTellItsClassIsRefused(t *testing.T) {
	const mixes = "every position of the varying axis alike"
	total := func(g *testGraph, x string) string { return g.node("ReduceSum", x, g.ints(1)) }
	for name, c := range map[string]struct {
		build func(g *testGraph, x string) string
		want  string
	}{
		"a sum":              {total, ""},
		"the first position": {func(g *testGraph, x string) string { return g.with("Gather", map[string]any{"axis": 1}, x, g.ints(0)) }, ""},
		"weights from a softmax": {func(g *testGraph, x string) string {
			powers := g.node("Exp", g.node("Sub", x, g.node("ReduceMax", x, g.ints(1))))
			return total(g, g.node("Mul", x, g.node("Div", powers, total(g, powers))))
		}, ""},
		"a moved axis": {func(g *testGraph, x string) string {
			return total(g, g.with("Transpose", map[string]any{"perm": []int{1, 0}}, g.node("Reshape", x, g.ints(-1, 3))))
		}, ""},
		"some values of each": {func(g *testGraph, x string) string {
			return total(g, g.node("Slice", x, g.ints(0), g.ints(2), g.ints(-1)))
		}, ""},

		"a value that the card watches": {func(g *testGraph, x string) string { g.watchInput(); return total(g, x) }, ""},

		"a watched value that is read": {func(g *testGraph, x string) string {
			return total(g, g.node("Add", x, g.border(g.cast(g.watchInput(), onnx.Float))))
		}, mixes},
		"a watched value that marks": {func(g *testGraph, x string) string {
			name := g.watchInput()
			g.Watched[name] = []int32{1}
			return total(g, x)
		}, mixes},
		"an output that varies": {func(g *testGraph, x string) string { return x }, "an output's length can't vary"},
		"the last position":     {func(g *testGraph, x string) string { return g.with("Gather", map[string]any{"axis": 1}, x, g.ints(-1)) }, mixes},
		"the second position":   {func(g *testGraph, x string) string { return g.with("Gather", map[string]any{"axis": 1}, x, g.ints(1)) }, mixes},
		"a slice of all": {func(g *testGraph, x string) string {
			return total(g, g.node("Slice", x, g.ints(0), g.ints(4), g.ints(1)))
		}, mixes},
		"a slice with no axes":   {func(g *testGraph, x string) string { return total(g, g.node("Slice", x, g.ints(0, 0), g.ints(1, 4))) }, mixes},
		"a constant by position": {func(g *testGraph, x string) string { return total(g, g.node("Add", x, g.floats([]int{4, 1}, 1, 2))) }, mixes},
		"the shape": {func(g *testGraph, x string) string {
			return g.node("Div", total(g, x), g.cast(g.node("Size", x), onnx.Float))
		}, mixes},
		"two copies": {func(g *testGraph, x string) string {
			return total(g, g.with("Concat", map[string]any{"axis": 1}, x, x))
		}, mixes},
		"positions laid together": {func(g *testGraph, x string) string { return total(g, g.node("Reshape", x, g.ints(1, -1))) }, mixes},
		"positions dealt anew":    {func(g *testGraph, x string) string { return total(g, g.node("Reshape", x, g.ints(3, -1))) }, mixes},
		"a fixed length":          {func(g *testGraph, x string) string { return total(g, g.node("Reshape", x, g.ints(1, 4, 3))) }, "must have −1"},
		"a transposed layer": {func(g *testGraph, x string) string {
			return g.with("Gemm", map[string]any{"transA": 1}, g.node("Reshape", x, g.ints(-1, 3)), g.floats([]int{4, 2}, 1), g.floats([]int{2}, 1))
		}, "neither scales nor transposes"},
		"a bias by position": {func(g *testGraph, x string) string {
			return g.node("ReduceSum", g.node("Gemm", g.node("Reshape", x, g.ints(-1, 3)), g.floats([]int{3, 2}, 1), g.floats([]int{4, 2}, 1, 2, 3)), g.ints(0))
		}, "a constant bias for each column"},
		"a product over the axis": {func(g *testGraph, x string) string {
			return g.node("MatMul", g.with("Transpose", map[string]any{"perm": []int{0, 2, 1}}, x), g.floats([]int{4, 2}, 1))
		}, mixes},
		"pairs of positions": {func(g *testGraph, x string) string {
			return g.node("ReduceSum", g.node("Mul", x, g.node("Reshape", x, g.ints(-1, 1, 3))), g.ints(0, 1))
		}, mixes},
		"a declared length": {func(g *testGraph, x string) string {
			g.Declared = []onnx.Value{{Name: x, Type: onnx.Float, Dims: []int{1, 4, 3}}}
			return total(g, x)
		}, "the file declares"},
		"no varying input": {func(g *testGraph, x string) string {
			g.Inputs[0].Dims[1], g.Inputs[0].Symbols = 4, nil
			return total(g, x)
		}, "no input varies"},
		"classes that descend": {func(g *testGraph, x string) string { g.Lengths = []int{4, 2}; return total(g, x) }, "ascend"},
		"version 1 of floats":  {func(g *testGraph, x string) string { g.Once = false; return total(g, x) }, "only a file that prepare wrote"},
	} {
		var g testGraph
		g.Once, g.Lengths = true, []int{4}
		file, err := Exact(g.file(g.border(c.build(&g, g.border(g.lines())))))
		if err == nil {
			m, refusal := Import(file)
			if err = refusal; err == nil {
				CheckPromises(t, m)
			}
		}
		if (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s: %v; want %q", name, err, c.want)
		}
	}
}

// A value may be the same at every position, so that the importer knows it beforehand. Its sum must still count only the request's.
func TestASumOfConstantsCountsOnlyThePositionsThatArePresent(t *testing.T) {
	yes := func(g *testGraph) string { return g.tensor(onnx.Bool, nil, 1) }
	for name, ones := range map[string]func(g *testGraph, x string) string{
		"a choice in the proof": func(g *testGraph, x string) string { return g.node("Where", yes(g), g.float(1), g.border(x)) },
		"a choice in the card":  func(g *testGraph, x string) string { return g.border(g.node("Where", yes(g), g.float(1), x)) },
		"two equal branches": func(g *testGraph, x string) string {
			return g.node("Where", g.node("Less", g.border(x), g.float(2)), g.float(1), g.float(1))
		},
		"a maximum": func(g *testGraph, x string) string {
			return g.node("Min", g.node("Max", g.border(x), g.float(math.Inf(1))), g.float(1))
		},
		"a power": func(g *testGraph, x string) string { return g.node("Pow", g.border(x), g.float(0)) },
	} {
		var g testGraph
		g.Once, g.Lengths = true, []int{1, 4}
		file, err := Exact(g.file(g.border(g.node("ReduceSum", ones(&g, g.lines()), g.ints(1, 2)))))
		if err != nil {
			t.Fatal(name, err)
		}
		m, err := Import(file)
		if err != nil {
			t.Fatal(name, err)
		}
		card := receipt.PortsCard(m.Inputs, m.Outputs)
		for _, c := range [][2]int{{1, 1}, {1, 4}, {3, 4}, {4, 4}} {
			x := receipt.Tensor{Name: "x0", Datatype: "FP32", Shape: []int{1, c[0], 3}, Data: make([]float64, 3*c[0])}
			claim, err := card.Quantize(&receipt.Request{Inputs: []receipt.Tensor{x}, LeastLength: c[1]})
			if err != nil {
				t.Fatal(name, err)
			}
			if got := fmt.Sprint(card.Dequantize(m.Run([][]byte{claim.Codes})[0])[0].Data); got != fmt.Sprint([]int{3 * c[0]}) {
				t.Errorf("%s: %d positions in the class %d give %s", name, c[0], c[1], got)
			}
		}
	}
}
