// Package field is KoalaBear's sextic extension F[X]/(X^6 + X^3 + 1), with the names and
// the promises of zk/field's quartic one, so that the same protocol code runs on either.
package field

import (
	base "github.com/sliceproof/sliceproof/internal/zk/field"
)

// The base field is zk/field's.
type Elem = base.Elem

const (
	P     = base.P
	Lanes = base.Lanes
	One   = base.One
	// Degree is the number of limbs.
	Degree = 6

	pInverse = 1<<31 + 1<<24 + 1
)

// New returns n mod P.
func New(n uint32) Elem { return base.New(n) }

// The base kernels that the protocols use.
var (
	SubBase    = base.SubBase
	SplitBase  = base.SplitBase
	FromBytes  = base.FromBytes
	FromInt32s = base.FromInt32s
)

// Ext is an element, as its coefficients of 1, X, …, X^5.
type Ext [Degree]Elem

// ExtOne is the multiplicative identity.
var ExtOne = Ext{One}

// Lift embeds a in the extension.
func Lift(a Elem) Ext { return Ext{a} }

// Add returns a + b.
func (a Ext) Add(b Ext) Ext {
	return Ext{a[0].Add(b[0]), a[1].Add(b[1]), a[2].Add(b[2]), a[3].Add(b[3]), a[4].Add(b[4]), a[5].Add(b[5])}
}

// Sub returns a - b.
func (a Ext) Sub(b Ext) Ext {
	return Ext{a[0].Sub(b[0]), a[1].Sub(b[1]), a[2].Sub(b[2]), a[3].Sub(b[3]), a[4].Sub(b[4]), a[5].Sub(b[5])}
}

// Neg returns -a.
func (a Ext) Neg() Ext { return Ext{}.Sub(a) }

// Scale returns c·a.
func (a Ext) Scale(c Elem) Ext {
	return Ext{a[0].Mul(c), a[1].Mul(c), a[2].Mul(c), a[3].Mul(c), a[4].Mul(c), a[5].Mul(c)}
}

// Mul returns a·b, in 27 products and 6 reductions.
//
// With w = X³, an element is a quadratic in X over F[w], where w² + w + 1 = 0. There
//
//	(u0 + u1·w)(v0 + v1·w) = (u0·f + u1·g) + (u0·f + (u0 - u1)·h)·w,   (f, g, h) = (v0, -v1, v1 - v0),
//
// and multiplying v by w only rotates (f, g, h).
func (a Ext) Mul(b Ext) Ext {
	u0, u1, u2, u3, u4, u5 := uint64(a[0]), uint64(a[1]), uint64(a[2]), uint64(a[3]), uint64(a[4]), uint64(a[5])
	d0, d1, d2 := uint64(a[0].Sub(a[3])), uint64(a[1].Sub(a[4])), uint64(a[2].Sub(a[5]))
	f0, f1, f2, g0, g1, g2 := uint64(b[0]), uint64(b[1]), uint64(b[2]), uint64(P-b[3]), uint64(P-b[4]), uint64(P-b[5])
	h0, h1, h2 := uint64(b[3].Sub(b[0])), uint64(b[4].Sub(b[1])), uint64(b[5].Sub(b[2]))
	m0, m1, m2 := trim(u0*f0+u1*g2+u2*g1), trim(u0*f1+u1*f0+u2*g2), trim(u0*f2+u1*f1+u2*f0)
	return Ext{
		reduceWide(m0 + trim(u3*g0+u4*h2+u5*h1)), reduceWide(m1 + trim(u3*g1+u4*g0+u5*h2)), reduceWide(m2 + trim(u3*g2+u4*g1+u5*g0)),
		reduceWide(m0 + trim(d0*h0+d1*f2+d2*f1)), reduceWide(m1 + trim(d0*h1+d1*h0+d2*f2)), reduceWide(m2 + trim(d0*h2+d1*h1+d2*h0)),
	}
}

// trim takes a number below 2P·2^32 to a congruent one below P·2^32.
func trim(x uint64) uint64 { return min(x, x-P<<32) }

// reduceWide is x/2^32 mod P, for x below 2P·2^32.
func reduceWide(x uint64) Elem {
	x = trim(x)
	y := uint32((x - uint64(uint32(x)*pInverse)*P) >> 32)
	return Elem(y + uint32(int32(y)>>31)&P)
}

// Square returns a².
func (a Ext) Square() Ext { return a.Mul(a) }

// Frobenius returns a^P. X is a ninth root of unity.
func (a Ext) Frobenius() Ext {
	var c [9]Elem
	for i, e := range a {
		c[i*(P%9)%9] = e
	}
	return Ext{c[0].Sub(c[6]), c[1].Sub(c[7]), c[2].Sub(c[8]), c[3].Sub(c[6]), c[4].Sub(c[7]), c[5].Sub(c[8])}
}

// Inv returns 1/a, or 0 if a is 0. The product of all conjugates is in F.
func (a Ext) Inv() Ext {
	others, conjugate := ExtOne, a
	for range Degree - 1 {
		conjugate = conjugate.Frobenius()
		others = others.Mul(conjugate)
	}
	return others.Scale(a.Mul(others)[0].Inv())
}
