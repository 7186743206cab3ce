package sumcheck

import (
	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/machine"
	"github.com/sliceproof/sliceproof/internal/zk/poly"
	"github.com/sliceproof/sliceproof/internal/zk/transcript"
)

// The weighted form proves claim = Σ eq(z, x)·f(x). The factor eq is kept out of
// the round polynomials (Gruen, ePrint 2024/108): round i's is
//
//	h(X) = Σ eq(z[i+1:], x)·f(r[:i], X, x),   with   claim = (1 - z[i])·h(0) + z[i]·h(1).

// A Round computes round i's polynomial, after fixing the variable before it to
// previous (in every round but the first). atOne gives h(1) from h(0). It
// returns the coefficients, lowest first.
type Round func(i int, previous field.Ext, atOne func(atZero field.Ext) field.Ext) []field.Ext

// ProveWeighted runs the protocol and returns its challenges. The caller is left
// to fix the last variable.
func ProveWeighted(t *transcript.Prover, z []field.Ext, claim field.Ext, round Round) []field.Ext {
	point := make([]field.Ext, len(z))
	var r field.Ext
	for i := range z {
		h := round(i, r, func(atZero field.Ext) field.Ext {
			return claim.Sub(atZero).Mul(z[i].Inv()).Add(atZero)
		})
		t.Send(h[1:]...)
		r = t.Challenge()
		point[i], claim = r, poly.Horner(h, r)
	}
	return point
}

// VerifyWeighted reduces the claim to the value of f, which has the given degree in each variable, at
// the returned point (protocol.md, section 5, "Weighted").
func VerifyWeighted(t *transcript.Verifier, z []machine.Wire, claim machine.Wire, degree int) ([]machine.Wire, machine.Wire) {
	point := make([]machine.Wire, len(z))
	for i := range z {
		c := t.Read(degree)
		// claim = c0 + z[i]·(c1 + … + cd)
		c0 := t.SubMul(claim, z[i], t.Horner(c, machine.One))
		point[i] = t.Challenge()
		claim = t.MulAdd(t.Horner(c, point[i]), point[i], c0)
	}
	return point, claim
}

// Weights is eq(z, x) as a product of two small tables: that of x's block, and
// that of its place in the block.
type Weights struct {
	Within field.Vec
	Blocks []field.Ext
}

// NewWeights splits eq(z, ·) into blocks of so many packs, a power of two.
func NewWeights(z []field.Ext, packs int) Weights {
	low := min(len(z), poly.Vars(packs*field.Lanes))
	w := Weights{Within: make(field.Vec, packs), Blocks: poly.Eq(z[low:])}
	poly.EqInto(w.Within, z[:low], field.ExtOne)
	return w
}
