package field

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/sliceproof/sliceproof/internal/zk/kerneltest"
)

// random has extreme limbs half of the time, or always.
func random(r *rand.Rand, extreme bool) (x Ext) {
	for i := range x {
		if x[i] = Elem(r.Uint32N(P)); extreme || r.IntN(2) == 0 {
			x[i] = []Elem{0, 1, P - 1, P - 1}[r.IntN(4)]
		}
	}
	return x
}

func randomVec(r *rand.Rand, packs int, extreme bool) Vec {
	v := make(Vec, packs)
	for i := range packs * Lanes {
		v.Set(i, random(r, extreme))
	}
	return v
}

func TestScalars(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 1))
	for n := range 20_000 {
		a, b := random(r, n%2 == 0), random(r, n%2 == 0)
		var c [11]Elem
		for i := range 36 {
			c[i/6+i%6] = c[i/6+i%6].Add(a[i/6].Mul(b[i%6]))
		}
		for i := 10; i >= 6; i-- {
			c[i-3], c[i-6] = c[i-3].Sub(c[i]), c[i-6].Sub(c[i])
		}
		if a.Mul(b) != Ext(c[:6]) || a != (Ext{}) && a.Mul(a.Inv()) != ExtOne {
			t.Fatal(a, b)
		}
	}
}

func TestKernelsAreTheirPlainTwins(t *testing.T) {
	kerneltest.EachCPU(t, func(t *testing.T) {
		r := rand.New(rand.NewPCG(2, 2))
		for n := range 300 {
			vec := func(packs int) Vec { return randomVec(r, packs, n%2 == 0) }
			a, b, c, d, long, k := vec(3), vec(3), vec(3), vec(3), vec(6), random(r, n%2 == 0)
			columns := slices.Collect(slices.Chunk(a.limbs(), 3*Lanes))
			coefs := []Ext{k, b.At(0), b.At(1), b.At(2), b.At(3), b.At(4)}
			for name, twins := range map[string][2]func(Vec){
				"AddScalar": {func(v Vec) { AddScalar(v, v, k) }, func(v Vec) { plain{}.addScalar(v, v, &k) }},
				"Mul":       {func(v Vec) { Mul(v, v, b) }, func(v Vec) { plain{}.mul(v, v, b) }},
				"MulSum":    {func(v Vec) { MulSum(v, v, b, c, d) }, func(v Vec) { plain{}.mulSum(v, v, b, c, d) }},
				"Scale":     {func(v Vec) { Scale(v, v, k) }, func(v Vec) { plain{}.scale(v, v, &k) }},
				"AddScaled": {func(v Vec) { AddScaled(v, v, b, k) }, func(v Vec) { plain{}.addScaled(v, v, b, &k) }},
				"Dot":       {func(v Vec) { v.Set(0, Dot(v, b)) }, func(v Vec) { v.Set(0, plain{}.dot(v, b)) }},
				"DotBase":   {func(v Vec) { v.Set(0, DotBase(b, columns[0])) }, func(v Vec) { v.Set(0, plain{}.dotBase(b, columns[0])) }},
				"Split":     {func(v Vec) { Split(v[:1], v[1:2], long[:2]) }, func(v Vec) { plain{}.split(v[:1], v[1:2], long[:2]) }},
				"Fold":      {func(v Vec) { Fold(v, long, k) }, func(v Vec) { plain{}.fold(v, long, &k) }},
				"in place":  {func(v Vec) { Fold(v[:1], v[:2], k) }, func(v Vec) { plain{}.fold(v[:1], v[:2], &k) }},
				"Combine":   {func(v Vec) { Combine(v, columns, 0, coefs) }, func(v Vec) { plain{}.combine(v, columns, 0, coefs) }},
			} {
				got, want := slices.Clone(a), slices.Clone(a)
				twins[0](got)
				if twins[1](want); !slices.Equal(got, want) {
					t.Fatal(name)
				}
			}
		}
	})
}
