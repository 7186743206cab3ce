package importer

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
)

func TestMaxPoolOfAFunctionOfPaddingIsRefused(t *testing.T) {
	var g testGraph
	padded := g.node("Pad", g.fake(g.input(onnx.Float, 1, 1, 2), 0.05), g.ints(0, 0, 0, 0, 0, 2))
	padding := g.node("Slice", padded, g.ints(2), g.ints(4), g.ints(2))
	_, err := Import(g.file(g.fake(g.with("MaxPool", map[string]any{"kernel_shape": []int{2}}, g.node("Tanh", padding)), 0.05)))
	if err == nil || !strings.Contains(err.Error(), "not quantized") {
		t.Error(err)
	}
}

// turned moves each value of a row of four by one place, so many times. Each turn reads the last one twice.
func (g *testGraph) turned(x string, turns int) string {
	for range turns {
		x = g.columns(g.with("Concat", map[string]any{"axis": 1}, x, x), 1, 5)
	}
	return x
}

func TestWhatIsSharedIsNotWalkedForEver(t *testing.T) {
	turns := func(n int) func(g *testGraph) string {
		return func(g *testGraph) string {
			return g.fake(g.node("Relu", g.turned(g.fake(g.input(onnx.Float, 1, 4), 0.05), n)), 0.05)
		}
	}
	doubled := func(g *testGraph) string {
		x := g.cast(g.node("Less", g.input(onnx.Float, 1, 4), g.float(2)), onnx.Float)
		for range 60 {
			x = g.node("Max", x, x)
		}
		index := g.node("Add", g.cast(x, onnx.Int64), g.ints(1))
		return g.node("Gather", g.weights(3, 1), index)
	}
	x := []float64{1, 2, 3, 4}
	checkMeanings(t, map[string]meaning{
		"a few turns":     {turns(9), x, "[2.00 3.00 4.00 1.00]"},
		"sixty turns":     {turns(60), x, "joins the same values"},
		"sixty doublings": {doubled, x, "[1.27 -0.70 -0.70 -0.70]"},
	})
}

func TestAWindowsTapsAreCountedWithoutVisitingThem(t *testing.T) {
	for seed := range uint64(5000) {
		r := rand.New(rand.NewPCG(seed, 0))
		w := window{kernel: 1 + r.IntN(6), stride: 1 + r.IntN(3), dilation: 1 + r.IntN(4), before: r.IntN(8)}
		output, lo, hi, want := r.IntN(8), r.IntN(12)-6, r.IntN(20), 0
		for k := range w.kernel {
			if place := output*w.stride + k*w.dilation - w.before; lo <= place && place < hi {
				want++
			}
		}
		if got := w.taps(output, lo, hi); got != want {
			t.Fatalf("%+v has %d taps of output %d from %d to %d, and not %d", w, want, output, lo, hi, got)
		}
	}
}

// Without a bound, each of these files of a few kilobytes would take over 2 GiB.
func TestASmallFileCannotAskForMuchMemory(t *testing.T) {
	const side = 4096
	square := func(g *testGraph) string {
		return g.node("Expand", g.fake(g.input(onnx.Float, 1, 1, 1), 0.05), g.ints(1, side, side))
	}
	transposed := func(g *testGraph, x string) string {
		return g.with("Transpose", map[string]any{"perm": []int{0, 2, 1}}, x)
	}
	corner := func(g *testGraph, x string) string {
		return g.node("Slice", x, g.ints(0, 0), g.ints(1, 1), g.ints(1, 2))
	}
	for name, build := range map[string]func(g *testGraph) string{
		"many orders": func(g *testGraph) string {
			x := square(g)
			for range 40 {
				x = transposed(g, x)
			}
			return corner(g, x)
		},
		"many orders in one node": func(g *testGraph) string {
			x := g.input(onnx.Float, 1, 1, 2)
			for i := range 40 {
				x = g.node("Add", x, g.tensor(onnx.Float, []int{2}, 0, float64(i+1)))
			}
			return g.fake(corner(g, transposed(g, g.node("Expand", x, g.ints(1, side*side/2, 2)))), 1)
		},
		"many operands of one node": func(g *testGraph) string {
			row := g.node("Range", g.float(0), g.float(side), g.float(1))
			operands := []string{g.fake(g.input(onnx.Float, 1, 1, 1), 0.05), g.node("Reshape", row, g.ints(1, side, 1))}
			for range 60 {
				operands = append(operands, row)
			}
			return g.fake(corner(g, g.node("Max", operands...)), 0.05)
		},
		"a table for each of many channels": func(g *testGraph) string {
			x := g.node("Expand", g.fake(g.input(onnx.Float, 1, 1), 0.05), g.ints(1, 1<<23))
			x = g.node("Add", x, g.node("Range", g.float(0), g.float(1<<23), g.float(1)))
			return g.with("Concat", map[string]any{"axis": 1}, g.columns(g.fake(x, 0.1), 0, 1), g.columns(g.fake(x, 0.2), 0, 1))
		},
		"many constants": func(g *testGraph) string {
			x := g.fake(g.input(onnx.Float, 1, 1, 1), 0.05)
			for range 40 {
				x = g.fake(g.node("Add", x, corner(g, g.node("ConstantOfShape", g.ints(1, side, side)))), 0.05)
			}
			return x
		},
		"a wide window": func(g *testGraph) string {
			x := g.node("Expand", g.fake(g.input(onnx.Float, 1, 1, 1), 0.05), g.ints(1, 1, 1<<14))
			return g.with("MaxPool", map[string]any{"kernel_shape": []int{1 << 14}}, x)
		},
		"long stages": func(g *testGraph) string {
			x, counts := g.input(onnx.Float, 1, 1, 1), g.node("Range", g.float(0), g.float(1<<23), g.float(1))
			for range 7 {
				x = g.node("Add", x, counts)
			}
			return g.fake(x, 0.05)
		},
		"many matrices in floats": func(g *testGraph) string {
			x := g.proved(onnx.Float, side)
			for i := range 80 {
				x = g.node("MatMul", x, g.node("Expand", g.float(float64(i+1)), g.ints(side, side)))
			}
			return x
		},
		"many constants in floats": func(g *testGraph) string {
			x, counts := g.proved(onnx.Float, 1), g.node("Range", g.float(0), g.float(1<<23), g.float(1))
			for range 80 {
				x = g.node("Mul", x, counts)
			}
			return g.columns(x, 0, 1)
		},
		"many matrices": func(g *testGraph) string {
			w := g.node("DequantizeLinear", g.node("Expand", g.tensor(onnx.Int8, nil, 1), g.ints(side, side)), g.float(0.01))
			x := g.fake(g.input(onnx.Float, 1, side), 0.05)
			for range 80 {
				x = g.fake(g.node("MatMul", x, w), 0.05)
			}
			return x
		},
	} {
		var g testGraph
		var before, after runtime.MemStats
		file := g.file(build(&g))
		runtime.ReadMemStats(&before)
		_, err := Import(file)
		runtime.ReadMemStats(&after)
		// This counts garbage too.
		if allocated := (after.TotalAlloc - before.TotalAlloc) >> 20; err == nil || !strings.Contains(err.Error(), "memory") || allocated > 2<<10 {
			t.Errorf("%s: %d bytes took %d MiB, and gave %v", name, len(file), allocated, err)
		}
	}
}

// Each value that a file with trees computes takes some hundreds of bytes, and three million would take about a gigabyte.
func TestASmallFileWithTreesCannotComputeMillionsOfValues(t *testing.T) {
	var g testGraph
	x := g.input(onnx.Float, 1, 1<<19)
	for range 5 {
		x = g.node("Exp", x)
	}
	if _, err := Import(g.file(g.isPositive(g.columns(x, 0, 1)))); err == nil || !strings.Contains(err.Error(), "too large") {
		t.Error(err)
	}
}

func TestASmallFileCannotAskForMuchTime(t *testing.T) {
	t.Parallel()
	var g testGraph
	x, counts := g.fake(g.input(onnx.Float, 1, 1), 0.05), g.node("Range", g.float(0), g.float(1<<22), g.float(1))
	for range 2000 { // each costs time for the whole constant, and keeps nothing
		x = g.fake(g.node("Min", x, g.node("ReduceMax", counts)), 0.05)
	}
	_, err := Import(g.file(x))
	refusal, _ := errors.AsType[*UnsupportedError](err)
	if refusal == nil || len(refusal.Nodes) > 100 || refusal.Nodes[len(refusal.Nodes)-1].Reason != errOverworked.Error() {
		t.Error(err)
	}
}

// Each node of a few bytes becomes some hundreds of ops.
func TestASmallFileInFloatsCannotAskForManyOps(t *testing.T) {
	t.Parallel()
	var g testGraph
	x := g.proved(onnx.Float, 1)
	for i := range 60_000 {
		g.Nodes, x = append(g.Nodes, &onnx.Node{Op: "Log", In: []string{x}, Out: []string{fmt.Sprint("y", i)}}), fmt.Sprint("y", i)
	}
	_, err := Import(g.file(x))
	refusal, _ := errors.AsType[*UnsupportedError](err)
	if refusal == nil || len(refusal.Nodes) > 1 || !strings.Contains(refusal.Error(), "the model would take too") {
		t.Error(err)
	}
}

func TestEveryTableIsChargedForItsFunctions(t *testing.T) {
	t.Parallel()
	dear := func(g *testGraph, x, op string) string {
		for range 50 {
			x = g.node(op, x)
		}
		return x
	}
	shifted := func(g *testGraph, x string, columns int) string {
		return g.node("Add", x, g.node("Range", g.float(0), g.float(float64(columns)), g.float(1)))
	}
	for name, build := range map[string]func(g *testGraph, x string) string{
		"a table for each column": func(g *testGraph, x string) string { return g.fake(dear(g, shifted(g, x, 64), "Tan"), 0.05) },
		"an output in floats":     func(g *testGraph, x string) string { return dear(g, shifted(g, x, 64), "Erf") },
		"two tables of one value": func(g *testGraph, x string) string {
			sign := g.fake(g.node("Sign", g.node("Sin", shifted(g, x, 64))), 1)
			return g.fake(dear(g, g.node("Max", sign, x), "Erf"), 0.05)
		},
	} {
		var g testGraph
		file := g.file(build(&g, g.fake(g.input(onnx.Float, 1, 64), 0.05)))
		source, err := readSource(onnx.FileOf(file), Options{})
		if err != nil {
			t.Fatal(err)
		}
		im := source.newImporter(1)
		im.budget.workLeft = 8 * 64 * 256 * 50 // which is ample for as many additions
		if _, err := im.run(); err == nil || !strings.Contains(err.Error(), errOverworked.Error()) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}
