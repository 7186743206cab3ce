package importer

import (
	"slices"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/receipt"
)

// result imports a file, and returns what it makes of the three values of its input.
func result(t *testing.T, file []byte, x ...float64) ([]receipt.Tensor, receipt.Saturations) {
	t.Helper()
	m, err := Import(file)
	if err != nil {
		t.Fatal(err)
	}
	CheckPromises(t, m)
	card := &receipt.Card{Inputs: m.Inputs, Outputs: m.Outputs}
	claim, err := card.Quantize(&receipt.Request{Inputs: []receipt.Tensor{{Name: "x0", Datatype: "FP32", Shape: []int{1, 3}, Data: x}}})
	if err != nil {
		t.Fatal(err)
	}
	codes := m.Run([][]byte{claim.Codes})[0]
	return card.Dequantize(codes), card.Saturated(codes)
}

func TestAWatchedActivationSetsTheFlagAtItsEnds(t *testing.T) {
	g := new(testGraph)
	x, s, z := g.x(), g.float(0.01), g.tensor(onnx.Uint8, nil, 100)
	first := g.node("QuantizeLinear", g.node("Slice", x, g.ints(0), g.ints(1), g.ints(1)), s, z)
	second := g.node("QuantizeLinear", g.node("Slice", x, g.ints(1), g.ints(2), g.ints(1)), s, z)
	y := g.node("DequantizeLinear", g.with("Concat", map[string]any{"axis": 1}, first, second), s, z)
	plain := g.file(y)
	g.Watched = map[string][]int32{first: {0, 255}, second: {255}}
	for _, c := range []struct {
		x         []float64
		saturates bool
	}{
		{[]float64{1.5, -0.9, 9}, false}, {[]float64{0, -2, 0}, false},
		{[]float64{-2, 0, 0}, true}, {[]float64{2, 0, 0}, true}, {[]float64{0, 2, 0}, true}, {[]float64{2, 2, 0}, true},
	} {
		want, _ := result(t, plain, c.x...)
		got, saturated := result(t, g.file(y), c.x...)
		if !slices.Equal(got[0].Data, want[0].Data) || slices.Contains(saturated, receipt.Activation) != c.saturates {
			t.Errorf("%v gave %v for %v, and saturates at: %v", c.x, got, want, saturated)
		}
	}
	for _, name := range []string{y, "x0", s, "nothing"} {
		g.Watched = map[string][]int32{name: {0}}
		if _, err := Import(g.file(y)); err == nil || !strings.Contains(err.Error(), onnx.WatchKey) && name != "nothing" {
			t.Errorf("watching %s gave %v", name, err)
		}
	}
}

func TestAWideSumIsAnOutputAndItsCardHidesItsRange(t *testing.T) {
	var stages [][]receipt.Stage
	for _, w := range []float64{30000, 7} {
		g := new(testGraph)
		s, z := g.float(0.5), g.tensor(onnx.Int16, nil, 0)
		x := g.node("Clip", g.input(onnx.Float, onnx.Symbolic, 3), g.float(-500), g.float(500))
		x = g.node("DequantizeLinear", g.node("QuantizeLinear", x, s, z), s, z)
		file := g.file(g.node("MatMul", x, g.node("DequantizeLinear", g.tensor(onnx.Int16, []int{3, 1}, w, 1, -1), s)))
		if y, _ := result(t, file, 100, 1.5, 0.5); y[0].Data[0] != 50*w+0.5 {
			t.Errorf("with the weight %v it gave %v", w, y)
		}
		m, _ := Import(file)
		stages = append(stages, m.Outputs[0].Stages)
	}
	if !slices.EqualFunc(stages[0], stages[1], func(a, b receipt.Stage) bool { return slices.Equal(a.Values, b.Values) }) {
		t.Errorf("the cards tell the weights apart: %v", stages)
	}
}

func TestANormalizationThatAnOldFileWatchesChangesNothing(t *testing.T) {
	g := new(testGraph)
	normalized := g.node("LayerNormalization", g.x(), g.tensor(onnx.Float, []int{3}, 1))
	y := g.fake(normalized, 0.1)
	want := mustImport(t, g.file(y)).Digest()
	g.Watched = map[string][]int32{normalized: {6}}
	if mustImport(t, g.file(y)).Digest() != want {
		t.Error("it is another model")
	}
}
