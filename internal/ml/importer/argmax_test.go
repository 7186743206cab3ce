package importer

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
	"github.com/sliceproof/sliceproof/internal/ml/tensor/tensortest"
)

// Every short row of three values, which covers every pattern of ties and of padding. The values lie below zero,
// around it and above it, since padding is zero, and some lie at the ends of 32 bits.
func TestBlocksFindTheFirstMaximumOfEveryShortRow(t *testing.T) {
	for n := 2; n <= 9; n++ {
		var inputs [][]byte
		tensortest.Each(slices.Repeat([]int{3}, n), func(_ int, row []int) {
			inputs = append(inputs, mapped(row, func(v int) byte { return byte(v) }))
		})
		for _, c := range [][2]int32{{-5, 1}, {-1, 1}, {0, 1}, {7, 1}, {math.MinInt32 + 1, 1 << 26}, {math.MaxInt32 - 1<<27, 1 << 26}} {
			var b model.Builder
			codes := b.Input(n)
			x := b.Table(codes, func(v int32) int32 { return c[0] + c[1]*min(v, 2) })
			m, err := b.Finish([]model.TensorID{codes}, []model.TensorID{rows{&b, x, []int{0}, 0, int64(n)}.firstGreatestByBlocks()})
			if err == nil {
				err = m.CheckRanges(inputs)
			}
			if err != nil {
				t.Fatalf("%d values from %d: %v", n, c[0], err)
			}
			for k, got := range m.Run(inputs) {
				if want := bytes.IndexByte(inputs[k], slices.Max(inputs[k])); int(got[0]) != want {
					t.Fatalf("in %v from %d: got %d, want %d", inputs[k], c[0], got[0], want)
				}
			}
		}
	}
}

// A model's author chooses what a long ArgMax reads. Each case maps a row of bytes to scores in float32, exactly.
func TestALongArgMaxOfHostileScores(t *testing.T) {
	type g = *testGraph
	const n = longRow + 3
	dequantize := func(g g, x string, zero float64) string {
		return g.node("DequantizeLinear", x, g.float(1), g.tensor(onnx.Uint8, nil, zero))
	}
	masked := func(at func(i int) bool) (func(g, string) string, func(int, float64) float64) {
		mask := mapped(tensor.Count(0, n), func(i int) float64 { return -30000 * truth(at(i)) })
		return func(g g, x string) string {
			return g.wide(g.node("Add", dequantize(g, x, 0), g.tensor(onnx.Float, []int{n}, mask...)), 1, -32767, 32767)
		}, func(i int, v float64) float64 { return v + mask[i] }
	}
	check := func(build func(g, string) string, score func(i int, v float64) float64) func(*testing.T) {
		return func(t *testing.T) {
			t.Parallel()
			random, requests := rand.New(rand.NewPCG(4, 5)), [][][]float64(nil)
			for k := range 100 {
				row := mapped(hostileRow(random, n, 128), func(v float64) float64 { return min(v+128, 255) })
				if k < 4 {
					row = slices.Repeat([]float64{float64(k % 2 * 255)}, n)
					row[n-1] = float64(k / 2 * 255)
				}
				requests = append(requests, [][]float64{row})
			}
			var g testGraph
			y := g.with("ArgMax", map[string]any{"axis": 1}, build(&g, g.input(onnx.Uint8, 1, n)))
			outputs, _ := attack(t, g.file(y), "ArgMax", requests)
			for k, request := range requests {
				scores := mapped(tensor.Count(0, n), func(i int) float64 { return score(i, request[0][i]) })
				if want := slices.Index(scores, slices.Max(scores)); int(outputs[k][0]) != want {
					t.Fatalf("request %d: got %v, want %d", k, outputs[k][0], want)
				}
			}
		}
	}
	for _, zero := range []float64{0, 128, 255} {
		t.Run(fmt.Sprint("the zero point ", zero), check(func(g g, x string) string { return dequantize(g, x, zero) },
			func(_ int, v float64) float64 { return v }))
	}
	for _, r := range [][2]float64{{100, 120}, {-120, -100}, {-7, -7}} {
		t.Run(fmt.Sprint("clipped to ", r), check(func(g g, x string) string { return g.wide(dequantize(g, x, 128), 1, r[0], r[1]) },
			func(_ int, v float64) float64 { return min(max(v-128, r[0]), r[1]) }))
	}
	t.Run("all masked", check(masked(func(int) bool { return true })))
	t.Run("all masked but the last", check(masked(func(i int) bool { return i < n-1 })))
	t.Run("the last block masked", check(masked(func(i int) bool { return i >= longRow })))

	// Each score of a product has a range of its own, and the last ones lie wholly below the others.
	weight := func(i int) float64 { return float64(i%255 - 127) }
	bias := func(i int) float64 { return -1e6 * truth(i >= longRow) }
	t.Run("a product", check(func(g g, x string) string {
		w := make([]float64, n*n)
		for i := range n {
			w[i*n+i] = weight(i)
		}
		return g.node("Gemm", dequantize(g, x, 0), g.node("DequantizeLinear", g.tensor(onnx.Int8, []int{n, n}, w...), g.float(1)),
			g.node("DequantizeLinear", g.tensor(onnx.Int32, []int{n}, mapped(tensor.Count(0, n), bias)...), g.float(1)))
	}, func(i int, v float64) float64 { return weight(i)*v + bias(i) }))
}
