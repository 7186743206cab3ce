package field_test

import (
	"math"
	"math/big"
	"testing"

	"github.com/consensys/gnark-crypto/field/koalabear"
	"github.com/consensys/gnark-crypto/field/koalabear/extensions"

	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/kerneltest"
)

// fuzzScalars calls check many times for each seed.
func fuzzScalars(f *testing.F, check func(t *testing.T, src *kerneltest.Source)) {
	fuzz(f, []uint16{200}, func(t *testing.T, src *kerneltest.Source, n int) {
		for range n {
			check(t, src)
		}
	})
}

func FuzzElemMatchesBigInt(f *testing.F) {
	p := big.NewInt(field.P)
	fuzzScalars(f, func(t *testing.T, src *kerneltest.Source) {
		a, b, n := src.Elem(), src.Elem(), src.Uint64()
		x, y := big.NewInt(int64(a.Uint32())), big.NewInt(int64(b.Uint32()))
		expect := func(name string, got elem, want *big.Int) {
			if got >= field.P || int64(got.Uint32()) != want.Mod(want, p).Int64() {
				t.Fatalf("%s with %v, %v, %d: got %v (word %d), want %v", name, a, b, n, got, uint32(got), want)
			}
		}
		expect("Add", a.Add(b), new(big.Int).Add(x, y))
		expect("Sub", a.Sub(b), new(big.Int).Sub(x, y))
		expect("Neg", a.Neg(), new(big.Int).Neg(x))
		expect("Mul", a.Mul(b), new(big.Int).Mul(x, y))
		expect("Square", a.Square(), new(big.Int).Mul(x, x))
		expect("Exp", a.Exp(n), new(big.Int).Exp(x, new(big.Int).SetUint64(n), p))
		inverse := new(big.Int) // stays 0 if x is
		inverse.ModInverse(x, p)
		expect("Inv", a.Inv(), inverse)
		expect("One", field.One, big.NewInt(1))
		for _, n := range []int64{int64(n), 0, -1, field.P, -field.P, 2 * field.P, math.MaxInt64, math.MinInt64} {
			expect("FromInt", field.FromInt(n), big.NewInt(n))
			expect("New", field.New(uint32(n)), big.NewInt(int64(uint32(n))))
		}
	})
}

func TestRootsOfUnity(t *testing.T) {
	root := field.New(3).Exp(127)
	for logN := field.TwoAdicity; logN >= 0; logN-- {
		if field.RootOfUnity(logN) != root || (root == field.One) != (logN == 0) {
			t.Fatalf("RootOfUnity(%d) = %v, want %v of that order", logN, field.RootOfUnity(logN), root)
		}
		root = root.Square()
	}
}

// X^4 - w is irreducible if w is not a square and 4 divides P - 1.
func TestExtensionIsAField(t *testing.T) {
	if x := (ext{0, field.One}); x.Exp(4) != field.Lift(field.New(3)) || field.New(3).Exp(field.P/2) != field.One.Neg() {
		t.Fatal("X^4 is not 3, or 3 is a square")
	}
}

// toGnark maps to the tower v² = u, u² = 3, by X = v.
func toGnark(a ext) *extensions.E4 {
	limb := func(i int) koalabear.Element { return koalabear.NewElement(uint64(a[i].Uint32())) }
	return &extensions.E4{B0: extensions.E2{A0: limb(0), A1: limb(2)}, B1: extensions.E2{A0: limb(1), A1: limb(3)}}
}

func FuzzExtMatchesGnark(f *testing.F) {
	fuzzScalars(f, func(t *testing.T, src *kerneltest.Source) {
		a, b, c, n := src.Ext(), src.Ext(), src.Elem(), src.Uint64()
		x, y, z := toGnark(a), toGnark(b), new(extensions.E4)
		expect := func(name string, got ext, want *extensions.E4) {
			if max(got[0], got[1], got[2], got[3]) >= field.P || !toGnark(got).Equal(want) || got.IsZero() != want.IsZero() {
				t.Fatalf("%s with %v, %v: got %v, want %v", name, a, b, got, want)
			}
		}
		expect("Add", a.Add(b), z.Add(x, y))
		expect("Sub", a.Sub(b), z.Sub(x, y))
		expect("Sub", a.Sub(a), z.Sub(x, x))
		expect("Neg", a.Neg(), z.Neg(x))
		expect("Mul", a.Mul(b), z.Mul(x, y))
		expect("Square", a.Square(), z.Square(x))
		inPlace := a
		inPlace.SetMulAdd(&inPlace, &b, &inPlace)
		expect("SetMulAdd", inPlace, z.Add(z.Mul(x, y), x))
		inPlace.SetSum(&a, &b)
		expect("SetSum", inPlace, z.Add(x, y))
		inPlace.SetLimbwise(&a, &ext{c, c, c, c})
		expect("SetLimbwise", inPlace, z.Mul(x, toGnark(field.Lift(c))))
		expect("Scale", a.Scale(c), z.Mul(x, toGnark(field.Lift(c))))
		expect("Inv", a.Inv(), z.Inverse(x))
		expect("Inv", ext{}.Inv(), new(extensions.E4))
		expect("Exp", a.Exp(n), z.Exp(*x, new(big.Int).SetUint64(n)))
		expect("Frobenius", a.Frobenius(), z.Exp(*x, big.NewInt(field.P)))
	})
}
