package float

import (
	"math"
	"math/rand/v2"
	"os"
	"testing"
)

func differs(got float32, want float64) bool {
	return got != float32(want) && !(got != got && want != want)
}

// Each function is held to the float32 that is nearest to package math's result. The log also has version 1's count.
func TestFunctionsRoundOnce(t *testing.T) {
	const n = 1 << 10
	gelu := func(x float64) float64 { return x / 2 * math.Erfc(-x/math.Sqrt2) }
	r, requests := rand.New(rand.NewPCG(5, 6)), make([][]float32, 1<<10)
	for i := range requests {
		requests[i] = make([]float32, 2*n)
		for j := range n {
			requests[i][j] = []float32{float32(4 * r.NormFloat64()), float32(r.NormFloat64() * math.Exp2(12*r.Float64()-6)), float32(r.IntN(100_000)), awkward(r)}[j%4]
		}
	}
	if os.Getenv("SWEEP") != "" { // every float from 1/2 to 2
		requests = make([][]float32, 1<<24/n)
		for i := range requests {
			requests[i] = make([]float32, 2*n)
			for j := range n {
				requests[i][j] = math.Float32frombits(uint32(126<<23 + i*n + j))
			}
		}
	}
	for name, c := range map[string]struct {
		got  func(*Builder, Float) Float
		want func(float64) float64
	}{
		"Exp": {(*Builder).Exp, math.Exp}, "Log": {(*Builder).Log, math.Log}, "Sqrt": {(*Builder).Sqrt, math.Sqrt},
		"Tanh": {(*Builder).Tanh, math.Tanh}, "Erf": {(*Builder).Erf, math.Erf},
		"Gelu": {func(b *Builder, x Float) Float { return b.Gated("none", x, gelu) }, gelu},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, once := range []bool{false, true}[bit(os.Getenv("SWEEP") != ""):] {
				results, _ := build(t, n, func(b *Builder, x, _ Float) Float { b.Once = once; return c.got(b, x) }).run(t, requests)
				wrong := 0
				for i, row := range results {
					for j, got := range row {
						if x := requests[i][j]; differs(got, c.want(float64(x))) {
							if wrong++; once && wrong < 4 {
								t.Errorf("%x gives %x for %x", x, got, c.want(float64(x)))
							}
						}
					}
				}
				t.Logf("once=%v: %d of %d are not the nearest float", once, wrong, n*len(requests))
			}
		})
	}
}

func TestSumsRoundOnce(t *testing.T) {
	const k = 64
	for name, draw := range map[string]func(r *rand.Rand, i int) float32{
		"normal": func(r *rand.Rand, _ int) float32 { return float32(r.NormFloat64()) },
		"months": func(r *rand.Rand, i int) float32 { return float32(r.IntN(10) + 202401*bit(i == 0)) },
	} {
		for _, sum := range sums {
			for _, n := range []int{3, 20, 300} {
				r := rand.New(rand.NewPCG(3, 4))
				weights, requests := make([]float32, n*k), make([][]float32, 4096)
				for i := range weights {
					weights[i] = float32(r.NormFloat64())
				}
				for i := range requests {
					for j := range 2 * n {
						requests[i] = append(requests[i], []float32{draw(r, j), float32(r.NormFloat64())}[j/n])
					}
				}
				var wrong [2]int
				all := 0
				for once := range 2 {
					results, _ := build(t, n, func(b *Builder, x, y Float) Float { b.Once = once == 1; return sum.got(b, x, y, weights) }).run(t, requests)
					for row, in := range requests {
						for j, got := range results[row] {
							want := 0.0
							for i := range n {
								want += float64(in[i]) * float64(sum.weight(in[n:], weights, i, j))
							}
							wrong[once], all = wrong[once]+bit(differs(got, want)), all+once
						}
					}
				}
				t.Logf("%s, %s, %d terms: of %d results, version 1 misses %d, and version 2 %d", name, sum.name, n, all, wrong[0], wrong[1])
				if wrong[1] > 0 {
					t.Fail()
				}
			}
		}
	}
}
