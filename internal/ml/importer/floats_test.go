package importer

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/receipt"
)

// border takes a value into the proof, or out of it.
func (g *testGraph) border(x string) string {
	g.Floats = true
	return g.node("Identity", x)
}

// proved is an input of so many values, as floats in the proof.
func (g *testGraph) proved(typ onnx.Type, width int) string {
	return g.border(g.cast(g.input(typ, onnx.Symbolic, width), onnx.Float))
}

func (g *testGraph) floats(dims []int, values ...float64) string {
	return g.tensor(onnx.Float, dims, values...)
}

// floatOutcome imports a file, and returns its outputs for one request, or why there are none.
func floatOutcome(t *testing.T, file []byte, values []float64) string {
	m, err := Import(file)
	if err != nil {
		return err.Error()
	}
	CheckPromises(t, m)
	card, r := &receipt.Card{Inputs: m.Inputs, Outputs: m.Outputs}, new(receipt.Request)
	for _, p := range m.Inputs {
		r.Inputs, values = append(r.Inputs, receipt.Tensor{Name: p.Name, Datatype: p.Datatype, Shape: p.Shape, Data: values[:p.Width()]}), values[p.Width():]
	}
	claim, err := card.Quantize(r)
	if err != nil {
		return err.Error()
	}
	codes := m.Run([][]byte{claim.Codes})[0]
	text := ""
	for _, y := range card.Dequantize(codes) {
		text += strings.TrimPrefix(fmt.Sprintf("%.9g%v", y.Data, y.Text), "[]")
	}
	if len(claim.Saturated)+len(card.Saturated(codes)) > 0 {
		text += " marked"
	}
	return strings.ReplaceAll(text, "[]", "") + "."
}

func TestWhatAFileInFloatsMeans(t *testing.T) {
	type graph = func(g *testGraph) string
	negativeZero := math.Copysign(0, -1)
	across := func() map[string]any { return map[string]any{"axis": 1} }
	lookUp := func(g *testGraph) string {
		index := g.cast(g.node("Add", g.proved(onnx.Int64, 1), g.proved(onnx.Int32, 1)), onnx.Int64)
		return g.node("Gather", g.floats([]int{3, 2}, 1, 2, 3, 4, 5, 6), index)
	}
	cast := func(to onnx.Type) graph {
		return func(g *testGraph) string { return g.cast(g.proved(onnx.Float, 2), to) }
	}
	label := func(g *testGraph) string {
		g.Initializers = append(g.Initializers, &onnx.Tensor{Name: "labels", Type: onnx.String, Dims: []int{2}, Strings: []string{"no", "yes"}})
		return g.node("ArrayFeatureExtractor", "labels", cast(onnx.Int64)(g))
	}
	guarded := func(g *testGraph) string {
		x := g.proved(onnx.Float, 2)
		g.Watched = map[string][]int32{g.cast(g.node("Less", x, g.float(0)), onnx.Float): {1}}
		return x
	}
	truncatedByTheCard := func(g *testGraph) string {
		return g.node("Less", g.border(g.cast(g.cast(g.input(onnx.Float, 1, 1), onnx.Int64), onnx.Float)), g.float(3))
	}
	for name, c := range map[string]struct {
		graph graph
		x     []float64
		want  string
	}{
		"a layer": {func(g *testGraph) string {
			h := g.node("MatMul", g.proved(onnx.Float, 3), g.floats([]int{3, 2}, 1, -1, 0.5, 0, 1e-3, 8))
			return g.node("Max", g.node("Add", h, g.floats([]int{2}, 0.25, -1)), g.float(0))
		}, []float64{1e6, 3, 0}, "[1000001.75 0]."},
		"a layer with its bias": {func(g *testGraph) string {
			return g.node("Gemm", g.proved(onnx.Float, 2), g.floats([]int{2, 2}, 1, -1, 0.5, 8), g.floats([]int{2}, 0.25, -1))
		}, []float64{1e6, 3}, "[1000001.75 -999977]."},
		"a scaled layer": {func(g *testGraph) string {
			return g.with("Gemm", map[string]any{"beta": float32(2)}, g.proved(onnx.Float, 1), g.floats([]int{1, 1}, 1), g.floats([]int{1}, 1))
		}, nil, "neither scales nor transposes"},
		"a layer with no bias": {func(g *testGraph) string {
			return g.node("Gemm", g.proved(onnx.Float, 1), g.floats([]int{1, 1}, 1))
		}, nil, "a constant bias for each column"},
		"subnormal values": {func(g *testGraph) string {
			return g.node("Log", g.node("Mul", g.proved(onnx.Float, 1), g.float(0x1p-20)))
		}, []float64{0x1.8p-129}, fmt.Sprintf("[%.9g].", float32(-148*math.Ln2))},
		"doubles in the card": {func(g *testGraph) string {
			late := g.node("Sub", g.input(onnx.Double, 1, 1), g.tensor(onnx.Double, nil, 1.7e9))
			return g.cast(g.node("Neg", g.border(g.cast(late, onnx.Float))), onnx.Double)
		}, []float64{1.7e9 + 1.5}, "[-1.5]."},
		"doubles in the proof": {func(g *testGraph) string {
			x := cast(onnx.Double)(g)
			return g.node("Add", x, x)
		}, nil, `"myAdd" (Add): it computes on float64 values`},
		"doubles at the border": {func(g *testGraph) string { return g.border(g.input(onnx.Double, 1, 1)) }, nil, `"myIdentity" (Identity): it gives float64`},
		"a double joined to a proved one": {func(g *testGraph) string {
			return g.with("Concat", across(), cast(onnx.Double)(g), g.tensor(onnx.Double, []int{1, 1}, 0.1))
		}, nil, `"myConcat" (Concat): it computes on float64 values`},
		"integers in the proof": {func(g *testGraph) string { return g.node("Add", cast(onnx.Int64)(g), g.ints(1)) }, nil, `"myAdd" (Add): it computes on int64 values`},
		"a large integer is rounded as a cast does": {func(g *testGraph) string { return g.proved(onnx.Int64, 2) },
			[]float64{1<<24 + 1, 1<<24 + 3}, "[16777216 16777220]."},
		"bytes, bools and a constant, read at once": {func(g *testGraph) string {
			a, b := g.cast(g.input(onnx.Int8, 1, 2), onnx.Float), g.cast(g.input(onnx.Bool, 1, 1), onnx.Float)
			return g.border(g.with("Concat", across(), g.node("Log", b), g.floats([]int{1, 1}, -2.5), a))
		}, []float64{-128, 7, 1}, "[0 -2.5 -128 7]."},
		"an infinity from the card": {func(g *testGraph) string {
			return g.node("Exp", g.border(g.node("Log", g.input(onnx.Float, 1, 1))))
		}, []float64{0}, "[0]."},
		"a limit of infinity in the card": {func(g *testGraph) string {
			x := g.node("Max", g.node("Log", g.input(onnx.Float, 1, 2)), g.floats([]int{2}, -infinity, -8))
			return g.node("Exp", g.node("Mul", g.border(x), g.float(0x1p-128)))
		}, []float64{0, 0}, "[0 1]."},
		"one in an ending": {func(g *testGraph) string {
			y := g.node("Min", g.node("Exp", g.border(g.proved(onnx.Float, 1))), g.float(infinity))
			return g.node("Div", g.float(0x1p127), y)
		}, []float64{100}, "[0]."},
		"both zeros in the card": {func(g *testGraph) string {
			x := g.node("Div", g.input(onnx.Float, 1, 4), g.floats([]int{4}, 0, negativeZero, 0, 0))
			return g.node("Less", g.border(x), g.float(0))
		}, []float64{1, 1, 1, 1}, "[0 1 0 0]."},
		"a greatest value of −0": {func(g *testGraph) string {
			return g.node("Less", g.node("Div", g.float(1), g.node("ReduceMax", g.node("Neg", g.proved(onnx.Float, 2)))), g.float(0))
		}, []float64{0, 1}, "[1]."},
		"a missing value": {func(g *testGraph) string {
			x := g.proved(onnx.Float, 2)
			return g.node("Where", g.node("Equal", x, x), x, g.float(7))
		}, []float64{nan, 2}, "[7 2]."},
		"NaN in an output":      {cast(onnx.Float), []float64{nan, 2}, "[NaN 2] marked."},
		"rows of a table":       {lookUp, []float64{-3, 2}, "[5 6]."},
		"an index past a table": {lookUp, []float64{1, 2}, "marked."},
		"an index before it":    {lookUp, []float64{-2, -2}, "marked."},
		"a cast to bytes":       {cast(onnx.Uint8), []float64{-0.9, 255.9}, "[0 255]."},
		"a byte too large":      {cast(onnx.Uint8), []float64{7, 256}, "[7 0] marked."},
		"a cast of NaN":         {cast(onnx.Int64), []float64{7, nan}, "[7 0] marked."},
		"the least int32":       {cast(onnx.Int32), []float64{-0x1p31, 0}, "[-2.14748365e+09 0]."},
		"the next below it":     {cast(onnx.Int32), []float64{-0x1p31 - 256, 0}, "[0 0] marked."},
		"the least int64":       {func(g *testGraph) string { return g.cast(cast(onnx.Int64)(g), onnx.Float) }, []float64{-0x1p63, 0}, "[-9.22337204e+18 0]."},
		"an integer that JSON would spell as another": {cast(onnx.Int64), []float64{0x1p62, 0x1.fffffep52}, "[0 9.00719872e+15] marked."},
		"a cast to bool":     {cast(onnx.Bool), []float64{0, 1e-44}, "[0 1]."},
		"a cast and back":    {func(g *testGraph) string { return g.cast(cast(onnx.Int32)(g), onnx.Float) }, []float64{-2.7, 1e9}, "[-2 1e+09]."},
		"a cast in the card": {truncatedByTheCard, []float64{2.9}, "[1]."},
		"one that overflows": {truncatedByTheCard, []float64{1e30}, "turns 1e+30 into NaN"},
		"labels":             {label, []float64{1, -0.5}, "[yes no]."},
		"a negative class":   {label, []float64{1, -1}, "marked."},
		"a guard that holds": {guarded, []float64{0, 1}, "[0 1]."},
		"a guard that fails": {guarded, []float64{1, -1}, "[1 -1] marked."},
		"an ending": {func(g *testGraph) string {
			p := g.node("Softmax", g.border(g.node("Neg", g.proved(onnx.Float, 3))))
			return g.node("ArrayFeatureExtractor", g.ints(7, 8, 9), g.with("ArgMax", across(), p))
		}, []float64{1, -1e30, 0}, "[8]."},
		"a constant for each of a batch": {func(g *testGraph) string {
			x := g.proved(onnx.Float, 2)
			shape := g.with("Concat", map[string]any{"axis": 0}, g.with("Shape", map[string]any{"end": 1}, x), g.ints(1))
			return g.node("ReduceSum", g.with("Concat", across(), x, g.node("Expand", g.float(1), shape)), g.ints(1))
		}, []float64{2, 4}, "[7]."},
		"no border": {func(g *testGraph) string {
			return g.node("Add", g.proved(onnx.Float, 1), g.input(onnx.Float, 1, 1))
		}, nil, "put an Identity node"},
		"two inputs in the card": {func(g *testGraph) string {
			return g.border(g.node("Add", g.input(onnx.Float, 1, 1), g.input(onnx.Float, 1, 1)))
		}, nil, "one value of one input"},
		"another operator": {func(g *testGraph) string { return g.node("Sin", g.proved(onnx.Float, 1)) }, nil, `"mySin" (Sin): it can't be proved in floats`},
		"an infinite weight": {func(g *testGraph) string {
			return g.node("MatMul", g.proved(onnx.Float, 1), g.floats([]int{1, 1}, infinity))
		}, nil, "a weight is infinite or NaN"},
	} {
		t.Run(name, func(t *testing.T) {
			var g testGraph
			if got := floatOutcome(t, g.file(c.graph(&g)), c.x); !strings.Contains(got, c.want) {
				t.Errorf("got %s\nwant %s", got, c.want)
			}
		})
	}
}

func TestOnlyAFileThatSaysSoIsProvedInFloats(t *testing.T) {
	var g testGraph
	y := g.node("Neg", g.proved(onnx.Float, 1))
	later := strings.Replace(string(g.file(y)), onnx.FloatsKey+"\x12\x011", onnx.FloatsKey+"\x12\x013", 1)
	if _, err := Import([]byte(later)); err == nil || !strings.Contains(err.Error(), `version "3" of the format`) {
		t.Error(err)
	}
	g.Floats = false
	if _, err := Import(g.file(y)); !errors.Is(err, ErrFloatModel) {
		t.Error(err)
	}
}

// Values are spread out with zeros, as in a transposed convolution, or repeated, as in upsampling. Then each row is cropped.
func TestACropOfValuesThatAreSpreadOutNeedsNoMatrix(t *testing.T) {
	const rows, width = 40, 400
	for _, zeros := range []int{0, 1, 2} {
		var g testGraph
		x := g.node("Reshape", g.proved(onnx.Float, rows*width), g.ints(rows, width, 1))
		spread, step := g.node("Expand", x, g.ints(1, 1, 2)), 2
		if zeros > 0 {
			spread, step = g.with("Concat", map[string]any{"axis": 2}, x, g.floats([]int{rows, width, zeros}, 0)), 1+zeros
		}
		cropped := g.node("Slice", g.node("Reshape", spread, g.ints(rows, -1)), g.ints(1), g.ints(-4), g.ints(1))
		var values, want []float64
		for i := range rows * width * step {
			if i%step == 0 {
				values = append(values, float64(1+i/step))
			}
			if column := i % (width * step); 1 <= column && column < width*step-4 {
				want = append(want, 0)
				if zeros == 0 || i%step == 0 {
					want[len(want)-1] = values[i/step]
				}
			}
		}
		if got := floatOutcome(t, g.file(g.node("Reshape", cropped, g.ints(1, -1))), values); got != fmt.Sprintf("%.9g.", want) {
			t.Errorf("with %d zeros: %.300s", zeros, got)
		}
	}
}

func TestTheWindowsOfAPaddedPictureTakeFewOps(t *testing.T) {
	const side = 70
	g, along := new(testGraph), func(axis int) map[string]any { return map[string]any{"axis": axis} }
	zeros := g.floats([]int{1, side, 1, 1}, make([]float64, side)...)
	padded := g.with("Concat", along(2), zeros, g.node("Reshape", g.proved(onnx.Float, side*side), g.ints(1, side, side, 1)), zeros)
	var windows []string
	for _, first := range []float64{0, 1, 2} {
		windows = append(windows, g.node("Slice", padded, g.ints(first), g.ints(first+side), g.ints(2)))
	}
	patches := g.node("Reshape", g.with("Concat", along(3), windows...), g.ints(1, side*side, 3))
	file := g.file(g.node("MatMul", patches, g.floats([]int{3, 1}, 100, 10, 1)))
	if m, err := Import(file); err != nil || len(m.Ops) > 200 {
		t.Fatal(err, len(m.Ops))
	}
	x := make([]float64, side*side)
	x[0], x[len(x)-1] = 1, 2
	if got := floatOutcome(t, file, x); !strings.HasPrefix(got, "[10 100 0 ") || !strings.HasSuffix(got, " 0 2 20].") {
		t.Errorf("got %.20s to %s", got, got[len(got)-20:])
	}
}
