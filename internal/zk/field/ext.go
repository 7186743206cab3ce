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
func (a Ext) Add(b Ext) Ext {
	return Ext{a[0].Add(b[0]), a[1].Add(b[1]), a[2].Add(b[2]), a[3].Add(b[3])}
}

// Sub returns a - b.
func (a Ext) Sub(b Ext) Ext {
	return Ext{a[0].Sub(b[0]), a[1].Sub(b[1]), a[2].Sub(b[2]), a[3].Sub(b[3])}
}

// Neg returns -a.
func (a Ext) Neg() Ext { return Ext{a[0].Neg(), a[1].Neg(), a[2].Neg(), a[3].Neg()} }

// Scale returns c·a.
func (a Ext) Scale(c Elem) Ext { return Ext{a[0].Mul(c), a[1].Mul(c), a[2].Mul(c), a[3].Mul(c)} }

// Mul returns a·b. Four products fit in 64 bits, so each coefficient is
// reduced once.
func (a Ext) Mul(b Ext) Ext {
	a0, a1, a2, a3 := uint64(a[0]), uint64(a[1]), uint64(a[2]), uint64(a[3])
	b0, b1, b2, b3 := uint64(b[0]), uint64(b[1]), uint64(b[2]), uint64(b[3])
	w1, w2, w3 := uint64(b[1].triple()), uint64(b[2].triple()), uint64(b[3].triple())
	return Ext{
		reduceWide(a0*b0 + a1*w3 + a2*w2 + a3*w1),
		reduceWide(a0*b1 + a1*b0 + a2*w3 + a3*w2),
		reduceWide(a0*b2 + a1*b1 + a2*b0 + a3*w3),
		reduceWide(a0*b3 + a1*b2 + a2*b1 + a3*b0),
	}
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

// triple returns 3a, which is a·X^4.
func (a Elem) triple() Elem { return a.Add(a).Add(a) }
