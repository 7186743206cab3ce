package importer

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
)

// unsigned quantizes and dequantizes, with no zero point.
func (g *testGraph) unsigned(x string, scale float64) string {
	s, z := g.float(scale), g.tensor(onnx.Uint8, nil, 0)
	return g.node("DequantizeLinear", g.node("QuantizeLinear", x, s, z), s, z)
}

func (g *testGraph) count() string { return g.unsigned(g.input(onnx.Float, 1, 1), 1) }

func TestALongInnerSoftmaxCountsItsTail(t *testing.T) {
	for _, n := range []int{2048, 4096, 16384, 50257, 250_000} {
		var g testGraph
		weights := g.unsigned(g.node("Softmax", g.unsigned(g.input(onnx.Float, 1, n), 0.1)), 1.0/255)
		file := g.file(g.unsigned(g.node("ReduceMax", weights, g.ints(1)), 1.0/255))
		for _, high := range []float64{9, 12} {
			text, got := outcome(file, append(slices.Repeat([]float64{0}, n-1), high)), math.NaN()
			fmt.Sscanf(text, "[%f]", &got)
			want := 1 / (1 + float64(n-1)*math.Exp(-high))
			if isRefused := strings.Contains(text, "values in a row"); isRefused != (n > 1<<16) || !isRefused && !(math.Abs(got-want) < 0.012) {
				t.Errorf("%d values, one of them %v: got %s, want %.3f", n, high, text, want)
			}
		}
	}
}

func TestAFileWithAnotherMeaningInONNXRuntimeIsRefused(t *testing.T) {
	integers := func(op string, scale float64) func(*testGraph) string {
		return func(g *testGraph) string {
			s, z := g.float(1), g.tensor(onnx.Uint8, nil, 0)
			x := g.node("QuantizeLinear", g.input(onnx.Float, 1, 1), s, z)
			return g.node(op, x, s, z, x, s, z, g.float(scale), z)
		}
	}
	twice := func(scale float64) func(*testGraph) string {
		return func(g *testGraph) string {
			return g.unsigned(g.node("Identity", g.unsigned(g.input(onnx.Float, 1, 1), scale)), 1)
		}
	}
	biased := func(unit float64) func(*testGraph) string {
		return func(g *testGraph) string {
			weight := g.node("DequantizeLinear", g.tensor(onnx.Int8, []int{1, 1}, 1), g.float(unit))
			return g.unsigned(g.node("Add", g.node("MatMul", g.count(), weight), g.float(0.24)), 0.006)
		}
	}
	ofLog := func(op string, shift float64, more ...float64) func(*testGraph) string {
		return func(g *testGraph) string {
			return g.fake(g.node(op, append([]string{g.node("Log", g.node("Add", g.count(), g.float(shift)))}, mapped(more, g.float)...)...), 0.05)
		}
	}
	sine := func(gain float64) func(*testGraph) string {
		return func(g *testGraph) string { return g.fake(g.node("Sin", g.node("Mul", g.count(), g.float(gain))), 0.05) }
	}
	x := []float64{4}
	checkMeanings(t, map[string]meaning{
		"a sum past int32": {integers("QLinearAdd", 1e-7), x, "overflow int32"}, "a sum": {integers("QLinearAdd", 1), x, "[8.00]"},
		"a product past int32": {integers("QLinearMul", 1e-5), x, "overflow int32"}, "a product": {integers("QLinearMul", 1), x, "[16.00]"},
		"a coarse rounding first": {twice(600), x, "two pairs"}, "two like roundings": {twice(2), x, "[4.00]"},
		"a bias that would be lost": {biased(0.5), x, "quantize the bias"}, "a bias past int32": {biased(1e-12), x, "quantize the bias"},
		"a bias":            {biased(0.003), x, "[0.25]"},
		"a threshold of -∞": {ofLog("ThresholdedRelu", 0), x, "clip its input"}, "a threshold": {ofLog("ThresholdedRelu", 1), x, "[1.60]"},
		"a root of -∞": {ofLog("Pow", 0, 0.5), x, "clip its input"}, "a root": {ofLog("Pow", 1, 0.5), x, "[1.25]"},
		"a huge angle": {sine(1e19), x, "clip its input"}, "a large angle": {sine(1000), x, "[-0.70]"},
	})
}

func TestAnUnfitFileStillHasItsModel(t *testing.T) {
	var g testGraph
	m, err := Import(g.file(g.unsigned(g.unsigned(g.input(onnx.Float, 4, 1), 600), 1)))
	if !errors.Is(err, ErrUnfit) || m == nil || m.Importer != Version || m.Inputs[0].Width() != 1 {
		t.Errorf("got %+v and %v", m, err)
	}
}
