package field

// Ext is an element of F[X]/(X^4 - 3), as its coefficients of 1, X, X², X³.
type Ext [4]Elem

// ExtOne is the multiplicative identity.
var ExtOne = Ext{One}

// Lift embeds a in the extension.
func Lift(a Elem) Ext { return Ext{a} }

// IsZero reports whether a is 0.
func (a Ext) IsZero() bool { return a == Ext{} }

// Add returns a + b.
func (a Ext) Add(b Ext) Ext { return quadOf(&a).add(quadOf(&b)).ext() }

// Sub returns a - b.
func (a Ext) Sub(b Ext) Ext { return quadOf(&a).sub(quadOf(&b)).ext() }

// Neg returns -a.
func (a Ext) Neg() Ext { return Ext{a[0].Neg(), a[1].Neg(), a[2].Neg(), a[3].Neg()} }

// Scale returns c·a.
func (a Ext) Scale(c Elem) Ext { return quadOf(&a).scale(c).ext() }

// Mul returns a·b.
func (a Ext) Mul(b Ext) Ext { return quadOf(&a).mul(quadOf(&b)).ext() }

// SetMulAdd sets a = x·y + z. Any of them may be the same. A chain of these is faster than one of Mul and Add, whose
// results are written by limbs and then copied whole, which makes the processor wait.
func (a *Ext) SetMulAdd(x, y, z *Ext) { a.set(quadOf(x).mul(quadOf(y)).add(quadOf(z))) }

// SetSum sets a = x + y.
func (a *Ext) SetSum(x, y *Ext) { a.set(quadOf(x).add(quadOf(y))) }

// SetLimbwise sets each limb of a to the product of x's and y's.
func (a *Ext) SetLimbwise(x, y *Ext) {
	a.set(quad{x[0].Mul(y[0]), x[1].Mul(y[1]), x[2].Mul(y[2]), x[3].Mul(y[3])})
}

// Square returns a².
func (a Ext) Square() Ext { return a.Mul(a) }

// Exp returns a^n, with 0^0 = 1.
func (a Ext) Exp(n uint64) Ext {
	power := ExtOne
	for ; n > 0; n >>= 1 {
		if n&1 == 1 {
			power = power.Mul(a)
		}
		a = a.Square()
	}
	return power
}

// Inv returns 1/a, or 0 if a is 0.
func (a Ext) Inv() Ext {
	// Multiplying by conjugates descends to F[X²] and then to F.
	conjugate := Ext{a[0], a[1].Neg(), a[2], a[3].Neg()}
	b := a.Mul(conjugate)
	bConjugate := Ext{b[0], 0, b[2].Neg(), 0}
	norm := b.Mul(bConjugate)[0]
	return conjugate.Mul(bConjugate).Scale(norm.Inv())
}

// frobeniusX is X^(P-1) = 3^((P-1)/4), a square root of -1.
var frobeniusX = RootOfUnity(2)

// Frobenius returns a^P.
func (a Ext) Frobenius() Ext {
	return Ext{a[0], a[1].Mul(frobeniusX), a[2].Neg(), a[3].Mul(frobeniusX).Neg()}
}

// quad is an Ext that the compiler can keep in registers, as it cannot an array.
type quad struct{ l0, l1, l2, l3 Elem }

func quadOf(a *Ext) quad { return quad{a[0], a[1], a[2], a[3]} }
func (a quad) ext() Ext  { return Ext{a.l0, a.l1, a.l2, a.l3} }

func (a *Ext) set(q quad) { a[0], a[1], a[2], a[3] = q.l0, q.l1, q.l2, q.l3 }

func (a quad) add(b quad) quad {
	return quad{a.l0.Add(b.l0), a.l1.Add(b.l1), a.l2.Add(b.l2), a.l3.Add(b.l3)}
}

func (a quad) sub(b quad) quad {
	return quad{a.l0.Sub(b.l0), a.l1.Sub(b.l1), a.l2.Sub(b.l2), a.l3.Sub(b.l3)}
}

func (a quad) scale(c Elem) quad { return quad{a.l0.Mul(c), a.l1.Mul(c), a.l2.Mul(c), a.l3.Mul(c)} }

// mul reduces each limb once: four products fit in 64 bits.
func (a quad) mul(b quad) quad {
	a0, a1, a2, a3 := uint64(a.l0), uint64(a.l1), uint64(a.l2), uint64(a.l3)
	b0, b1, b2, b3 := uint64(b.l0), uint64(b.l1), uint64(b.l2), uint64(b.l3)
	w1, w2, w3 := uint64(b.l1.triple()), uint64(b.l2.triple()), uint64(b.l3.triple())
	return quad{
		reduceWide(a0*b0 + a1*w3 + a2*w2 + a3*w1),
		reduceWide(a0*b1 + a1*b0 + a2*w3 + a3*w2),
		reduceWide(a0*b2 + a1*b1 + a2*b0 + a3*w3),
		reduceWide(a0*b3 + a1*b2 + a2*b1 + a3*b0),
	}
}

// triple returns 3a, which is a·X^4.
func (a Elem) triple() Elem { return a.Add(a).Add(a) }
