package importer

// These files once meant one thing to the importer and another to ONNX Runtime, at values that the random files don't reach.

import (
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/receipt"
)

func (g *testGraph) cast(x string, to onnx.Type) string {
	return g.with("Cast", map[string]any{"to": int(to)}, x)
}

// isPositive adds a tree that gives 1 if a feature is above zero, and otherwise 0.
func (g *testGraph) isPositive(feature string) string {
	list := func(typ onnx.Type, v ...float64) *onnx.Tensor {
		return onnx.NewTensor(typ, []int{len(v)}, func(i int) float64 { return v[i] })
	}
	const greater = 3
	y := g.with("TreeEnsemble", map[string]any{
		"n_targets": 1, "tree_roots": []int{0}, "nodes_featureids": []int{0},
		"nodes_modes": list(onnx.Uint8, greater), "nodes_splits": list(onnx.Double, 0),
		"nodes_truenodeids": []int{0}, "nodes_trueleafs": []int{1}, "nodes_falsenodeids": []int{1}, "nodes_falseleafs": []int{1},
		"leaf_targetids": []int{0, 0}, "leaf_weights": list(onnx.Double, 1, 0),
	}, g.cast(feature, onnx.Double))
	g.Nodes[len(g.Nodes)-1].Domain = onnx.ML
	return y
}

func TestExtremesBeforeTrees(t *testing.T) {
	const fileRefused, requestRefused = -1, -2
	with := func(op string, typ onnx.Type, v float64) func(*testGraph, string) string {
		return func(g *testGraph, x string) string { return g.node(op, x, g.tensor(typ, nil, v)) }
	}
	along := func(op string) func(*testGraph, string) string {
		return func(g *testGraph, x string) string { return g.node(op, x, g.ints(1)) }
	}
	squared := func(g *testGraph, x string) string { return g.node("Mul", x, x) }
	for name, c := range map[string]struct {
		typ     onnx.Type
		feature func(g *testGraph, x string) string
		x       []float64
		want    float64
	}{
		"an int32 that wraps":          {onnx.Int32, squared, []float64{46341}, 0},
		"an int32 product past 2^53":   {onnx.Int32, squared, []float64{1<<31 - 1}, requestRefused},
		"an int64 product past 2^53":   {onnx.Int64, squared, []float64{3 << 30}, requestRefused},
		"an int64 product":             {onnx.Int64, squared, []float64{3 << 20}, 1},
		"a constant past 2^53":         {onnx.Int64, with("Min", onnx.Int64, 1<<53), []float64{1}, fileRefused},
		"a root of an integer":         {onnx.Int64, with("Pow", onnx.Float, 0.5), []float64{3}, fileRefused},
		"a power past int32":           {onnx.Int32, with("Pow", onnx.Int32, 2), []float64{1 << 16}, requestRefused},
		"a sum past int32":             {onnx.Int32, along("ReduceSum"), []float64{1<<31 - 1, 1}, requestRefused},
		"the greatest with a NaN":      {onnx.Float, along("ReduceMax"), []float64{1, nan}, requestRefused},
		"the least with a NaN":         {onnx.Double, along("ReduceMin"), []float64{1, nan}, requestRefused},
		"the root of a double zero":    {onnx.Double, with("Pow", onnx.Double, 0.5), []float64{0}, 0},
		"an exponential to a double 0": {onnx.Double, func(g *testGraph, x string) string { return g.node("Exp", x) }, []float64{-800}, 0},
		"constants that overflow": {onnx.Int64, func(g *testGraph, x string) string {
			return g.node("Add", x, squared(g, g.ints(3<<30)))
		}, []float64{1}, fileRefused},
		"the least int64 as a category": {onnx.Float, func(g *testGraph, x string) string {
			y := g.with("OneHotEncoder", map[string]any{"cats_int64s": []int64{-1 << 63}}, x)
			g.Nodes[len(g.Nodes)-1].Domain = onnx.ML
			return g.node("Flatten", y)
		}, []float64{nan}, fileRefused},
		"a label past 2^53": {onnx.Int64, func(g *testGraph, x string) string {
			y := g.with("LabelEncoder", map[string]any{"keys_int64s": []int64{1}, "values_int64s": []int64{1<<53 + 1}}, x)
			g.Nodes[len(g.Nodes)-1].Domain = onnx.ML
			return y
		}, []float64{1}, fileRefused},
	} {
		var g testGraph
		m, err := Import(g.file(g.isPositive(c.feature(&g, g.input(c.typ, 1, len(c.x))))))
		got := float64(fileRefused)
		if err == nil {
			card, in := &receipt.Card{Inputs: m.Inputs, Outputs: m.Outputs}, m.Inputs[0]
			var claim receipt.Claim
			claim, err = card.Quantize(&receipt.Request{Inputs: []receipt.Tensor{{Name: in.Name, Shape: in.Shape, Datatype: in.Datatype, Data: c.x}}})
			if got = requestRefused; err == nil {
				got = card.Dequantize(m.Run([][]byte{claim.Codes})[0])[0].Data[0]
			}
		}
		if got != c.want {
			t.Errorf("%s: got %v (%v), want %v", name, got, err, c.want)
		}
	}
}

// In float32, 2^24 + 1 is 2^24.
func TestTwoIntegersOfARequestAreNotCombinedInFloat32(t *testing.T) {
	for _, op := range []string{"Sub", "Equal"} {
		var g testGraph
		x := g.input(onnx.Int64, 1, 1)
		index := g.cast(g.node(op, g.node("Add", x, g.ints(1)), x), onnx.Int64)
		_, err := Import(g.file(g.fake(g.node("Gather", g.weights(5, 2), index), 0.1)))
		if err == nil || !strings.Contains(err.Error(), "adding a small constant") {
			t.Errorf("%s: %v", op, err)
		}
	}
}

// ONNX Runtime would give zeros for the first, and infinities for the second.
func TestANormalizationsSquaresMustFitFloat32(t *testing.T) {
	for scale, epsilon := range map[float64]float32{1e18: 1e-5, 1e-30: 0} {
		var g testGraph
		x := g.fake(g.input(onnx.Float, 1, 3), scale)
		y := g.with("LayerNormalization", map[string]any{"epsilon": epsilon}, x, g.tensor(onnx.Float, []int{3}, 1))
		if _, err := Import(g.file(g.fake(y, 0.1))); err == nil || !strings.Contains(err.Error(), "squares") {
			t.Errorf("with the scale %v: %v", scale, err)
		}
	}
}
