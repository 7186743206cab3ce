package importer

import (
	"errors"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
)

func TestAFileInFloatsMayNotCastAnInexactResult(t *testing.T) {
	ways := map[onnx.Type]func(g *testGraph, y string) string{
		onnx.Bool:  func(_ *testGraph, y string) string { return y },
		onnx.Int64: func(g *testGraph, y string) string { return g.cast(g.node("Floor", y), onnx.Double) },
		onnx.Uint8: func(g *testGraph, y string) string { return g.node("MatMul", y, g.floats([]int{2, 2}, 0.3)) },
	}
	for op, want := range map[string]error{"Gelu": ErrUnfit, "Tanh": ErrUnfit, "Erf": ErrUnfit, "Exp": ErrUnfit, "Log": ErrUnfit, "Sqrt": ErrUnfit, "Abs": nil} {
		for to, way := range ways {
			var g testGraph
			y := g.cast(way(&g, g.node(op, g.proved(onnx.Float, 2))), to)
			if m, err := Import(g.file(g.cast(y, onnx.Float))); m == nil || !errors.Is(err, want) {
				t.Errorf("%s, cast to %v: %v", op, to, err)
			}
		}
	}
}

func TestATableMayNotCastWhatLastBitsDecide(t *testing.T) {
	truthOfGelu := func(scale float64) func(*testGraph) string {
		return func(g *testGraph) string {
			y := g.node("Gelu", g.fake(g.input(onnx.Float, 1, 1), scale))
			return g.fake(g.cast(g.cast(y, onnx.Bool), onnx.Float), 1)
		}
	}
	whole := func(g *testGraph) string { return g.cast(g.node("Tanh", g.count()), onnx.Int64) }
	x := []float64{1}
	checkMeanings(t, map[string]meaning{
		"a Gelu's tail": {truthOfGelu(0.1), x, "last bits"}, "its middle": {truthOfGelu(0.02), x, "[1.00]"},
		"an index":     {func(g *testGraph) string { return g.fake(g.node("Gather", g.floats([]int{2}, 5, 6), whole(g)), 1) }, x, "refused"},
		"a number":     {func(g *testGraph) string { return g.fake(g.cast(whole(g), onnx.Float), 1) }, x, "refused"},
		"a comparison": {func(g *testGraph) string { return g.fake(g.cast(g.node("Equal", whole(g), g.ints(1)), onnx.Float), 1) }, x, "refused"},
	})
}
