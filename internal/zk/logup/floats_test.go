//go:build goexperiment.simd && amd64

package logup

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/sliceproof/sliceproof/internal/zk/cpu"
	"github.com/sliceproof/sliceproof/internal/zk/field"
)

// A planter draws integers at the bounds that the kernels in floats state, which no proof would reach.
type planter struct{ *rand.Rand }

// near returns an odd integer just within a bound, whose rest in a cut is as large as it can be. The first lanes have one sign
// throughout, so that their sums are the largest.
func (r planter) near(bound float64, lane int) float64 {
	x := float64((int64(bound)>>16-1-r.Int64N(2))<<16 + 1<<15 - 1)
	if lane == 1 || lane > 3 && r.IntN(2) == 0 {
		return -x
	}
	return x
}

func (r planter) wide(bound float64) *wide {
	w := field.NewAligned[[4][8]float64]()
	for limb := range w {
		for lane := range w[limb] {
			w[limb][lane] = r.near(bound, lane)
		}
	}
	return at[wide](w)
}

func cutOf(w *wide) *cut {
	c := field.NewAligned[cut]()
	c.set(w[0], w[1], w[2], w[3])
	return c
}

// valueOf is the element that a lane's integers are congruent to.
func valueOf(w *wide, lane int) (e field.Ext) {
	for limb := range e {
		e[limb] = field.FromInt(int64(at[[4][8]float64](w)[limb][lane]))
	}
	return e
}

func expectReduced(t *testing.T, name string, got *wide, want func(lane int) field.Ext) {
	t.Helper()
	for i, x := range at[[32]float64](got) {
		if math.Abs(x) > 0.52*field.P || x != math.Trunc(x) || valueOf(got, i%8) != want(i%8) {
			t.Fatalf("%s is wrong in lane %d", name, i%8)
		}
	}
}

func TestFloatsAreExactAtTheirBounds(t *testing.T) {
	if !cpu.AVX512 {
		t.Skip("needs AVX-512")
	}
	const p = float64(field.P)
	r, got := planter{rand.New(rand.NewPCG(1, 2))}, field.NewAligned[wide]()
	for range 200 {
		x, y, start := r.wide(3*p), r.wide(3*p), r.wide(3*p)
		b := cutOf(y)
		timesOnto(x[0], x[1], x[2], x[3], b, b, b, b, start, got)
		expectReduced(t, "timesOnto", got, func(i int) field.Ext { return valueOf(x, i).Mul(valueOf(y, i)).Add(valueOf(start, i)) })

		x, y, z, w := r.wide(p), r.wide(p), r.wide(p), r.wide(p)
		b, d := cutOf(y), cutOf(w)
		timesSum(x[0], x[1], x[2], x[3], z[0], z[1], z[2], z[3], b, b, b, b, d, d, d, d, got)
		expectReduced(t, "timesSum", got, func(i int) field.Ext {
			return valueOf(x, i).Mul(valueOf(y, i)).Add(valueOf(z, i).Mul(valueOf(w, i)))
		})

		x, y = r.wide(49*0.52*p), r.wide(49*0.52*p)
		for limb := range got {
			got[limb] = newModulus().mul(x[limb], y[limb])
		}
		expectReduced(t, "mul", got, func(i int) (e field.Ext) {
			for limb := range e {
				e[limb] = valueOf(x, i)[limb].Mul(valueOf(y, i)[limb])
			}
			return e
		})

		var want [2]field.Ext
		sums, eq := field.NewAligned[[2]cut](), field.NewAligned[[4]cut]()
		for range mostSteps {
			x, y, leaves := r.wide(0.51*p), r.wide(0.51*p), r.wide(2*p+1<<15)
			b := cutOf(y)
			sums[0].weigh(x, b, b, b, b)
			for i := range 8 {
				want[0] = want[0].Add(valueOf(x, i).Mul(valueOf(y, i)))
			}
			for j := range eq {
				y := r.wide(0.51 * p)
				eq[j] = *cutOf(y)
				for i := range 8 {
					want[1] = want[1].Add(valueOf(y, i).Scale(valueOf(leaves, i)[j]))
				}
			}
			sums[1].weighBase(leaves[0], leaves[1], leaves[2], leaves[3], eq)
		}
		for i, name := range []string{"weigh", "weighBase"} {
			var words field.Ext
			if sums[i].take(&words); words != want[i].Scale(perWord) {
				t.Fatalf("%s is wrong after %d steps", name, mostSteps)
			}
		}
	}
}
