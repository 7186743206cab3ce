// Package transcript is Fiat-Shamir for sextic words, and a verifier's arithmetic on them.
//
// Limbs are packed four to a word of zk/transcript, so a pair of sextic words is three
// of those. The verifier computes natively, and counts what a circuit would need.
package transcript

import (
	"slices"

	quartic "github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/machine"
	"github.com/sliceproof/sliceproof/internal/zk/sextic/field"
	"github.com/sliceproof/sliceproof/internal/zk/transcript"
)

// A Prover writes a proof.
type Prover struct {
	Proof []field.Ext

	inner *transcript.Prover
	limbs []field.Elem // sent since the last challenge
}

// NewProver starts a transcript.
func NewProver() *Prover { return &Prover{inner: transcript.NewProver()} }

// Send adds words to the proof, and makes every later challenge depend on them.
func (t *Prover) Send(words ...field.Ext) {
	t.Proof = append(t.Proof, words...)
	for _, w := range words {
		t.limbs = append(t.limbs, w[:]...)
	}
}

// Challenge draws a word: six of a state's eight elements.
func (t *Prover) Challenge() field.Ext {
	for limbs := range slices.Chunk(t.limbs, 4) {
		var w quartic.Ext
		copy(w[:], limbs)
		t.inner.Send(w)
	}
	t.limbs = t.limbs[:0]
	a, b := t.inner.Challenge(), t.inner.Challenge()
	return field.Ext{a[0], a[1], a[2], a[3], b[0], b[1]}
}

// A Verifier reads a proof. Its arithmetic has the names of zk/machine's.
type Verifier struct {
	// Err is the first failure.
	Err error
	// Gates and Hashes count the rows that a circuit of sextic words would have.
	Gates, Hashes int

	echo *Prover
	rest []field.Ext
}

// NewVerifier starts on a proof, and panics if that is too short.
func NewVerifier(proof []field.Ext) *Verifier { return &Verifier{echo: NewProver(), rest: proof} }

// Read takes n words.
func (t *Verifier) Read(n int) []field.Ext {
	words := slices.Clone(t.rest[:n])
	t.rest = t.rest[n:]
	t.echo.Send(words...)
	return words
}

// Challenge draws a word.
func (t *Verifier) Challenge() field.Ext {
	t.Hashes += max(1, (len(t.echo.limbs)+7)/8)
	return t.echo.Challenge()
}

// AssertEqual fails unless a = b.
func (t *Verifier) AssertEqual(a, b field.Ext, reason error) {
	if a != b && t.Err == nil {
		t.Err = reason
	}
}

// MulAdd is a·b + c.
func (t *Verifier) MulAdd(a, b, c field.Ext) field.Ext {
	t.Gates++
	return a.Mul(b).Add(c)
}

// SubMul is c - a·b.
func (t *Verifier) SubMul(c, a, b field.Ext) field.Ext { return t.MulAdd(a.Neg(), b, c) }

// Mul is a·b.
func (t *Verifier) Mul(a, b field.Ext) field.Ext { return t.MulAdd(a, b, field.Ext{}) }

// Sub is a - b.
func (t *Verifier) Sub(a, b field.Ext) field.Ext { return t.SubMul(a, b, field.ExtOne) }

// Lerp is a + r·(b - a).
func (t *Verifier) Lerp(a, b, r field.Ext) field.Ext { return t.MulAdd(t.Sub(b, a), r, a) }

// Int is n.
func (t *Verifier) Int(n int) field.Ext {
	t.Gates++
	return field.Lift(field.New(uint32(n)))
}

// Div is a/b, and fails if b is zero.
func (t *Verifier) Div(a, b field.Ext) field.Ext {
	inverse := b.Inv()
	t.AssertEqual(t.Mul(b, inverse), field.ExtOne, machine.ErrDivision)
	return t.Mul(a, inverse)
}

// Horner is Σ coefs[i]·x^i.
func (t *Verifier) Horner(coefs []field.Ext, x field.Ext) field.Ext {
	sum := coefs[len(coefs)-1]
	for i := len(coefs) - 2; i >= 0; i-- {
		sum = t.MulAdd(sum, x, coefs[i])
	}
	return sum
}

// Below is the multilinear extension of "i < n" at point.
func (t *Verifier) Below(n int, point []field.Ext) (below field.Ext) {
	if n >= 1<<len(point) {
		return field.ExtOne
	}
	for i, r := range point {
		if n>>i&1 == 1 {
			below = t.Lerp(field.ExtOne, below, r)
		} else {
			below = t.SubMul(below, below, r)
		}
	}
	return below
}
