package formula

import (
	"math"
	"math/rand/v2"
	"testing"
)

// Package math is another implementation, which is right to a few units of a double's last place.
func TestEachFormulaIsItsFunction(t *testing.T) {
	for name, c := range map[string]struct {
		formula Formula
		want    func(float64) float64
	}{
		"Exp": {Exp, math.Exp}, "Log": {Log, math.Log}, "Root": {Root, math.Sqrt}, "Tanh": {Tanh, math.Tanh}, "Erf": {Erf, math.Erf},
		"Sigmoid": {Sigmoid, func(x float64) float64 { return 1 / (1 + math.Exp(-x)) }},
		"Gelu":    {Gelu, func(x float64) float64 { return x / 2 * math.Erfc(-x/math.Sqrt2) }},
		"GeluTanh": {GeluTanh, func(x float64) float64 {
			return x / (1 + math.Exp(-2*math.Sqrt(2/math.Pi)*(x+0.044715*x*x*x)))
		}},
	} {
		r, xs := rand.New(rand.NewPCG(1, 2)), []float64{0, math.Copysign(0, -1), 1, -1, math.Inf(1), math.Inf(-1), 0x1p-149, math.MaxFloat32}
		for range 50_000 {
			xs = append(xs, float64(float32(16*r.Float64()-15)), float64(float32(r.NormFloat64()*math.Exp2(30*r.Float64()-22))), float64(math.Float32frombits(r.Uint32()&^(1<<23))))
		}
		ys := append([]float64(nil), xs...)
		c.formula.Apply(ys)
		for i, x := range xs {
			got, want, tolerance := ys[i], c.want(x), 0x1p-43 // The reference loses more in a Gelu's tail than the formula does.
			if math.Abs(x) < Tiny {
				tolerance = Tiny
			}
			isBeyond := float32(want) == 0 || math.IsInf(float64(float32(want)), 0)
			switch {
			case math.IsNaN(want) && math.IsNaN(got):
			case isBeyond && math.Float32bits(float32(got)) == math.Float32bits(float32(want)):
			case isBeyond && math.Abs(want) == 0x1p-150: // The reference has rounded a Gelu of the least float to a tie.
			case !isBeyond && math.Abs(got-want) <= tolerance*math.Abs(want):
			default:
				t.Fatalf("%s of %x is %x, and not %x", name, x, got, want)
			}
		}
	}
}
