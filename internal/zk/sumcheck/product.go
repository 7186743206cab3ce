// Package sumcheck is the sum-check protocol (Thaler, Proofs, Arguments, and
// Zero-Knowledge, 4.1) in the three forms that the system needs. Variables are
// bound from the first to the last.
//
// In each, the prover leaves one coefficient of each round's polynomial out, and the verifier solves
// the round's equation for it. So a round can't fail. The package promises only that a false claim
// becomes another false claim, which the caller must check.
//
// It imports the packages of zk up to transcript.
package sumcheck

import (
	"github.com/sliceproof/sliceproof/internal/base/parallel"
	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/machine"
	"github.com/sliceproof/sliceproof/internal/zk/transcript"
)

// A Product is two multilinear polynomials in the same variables.
type Product struct{ A, B field.Vec }

const packsPerTask = 1 << 10

// ProveProducts runs so many rounds on the sum over the hypercube of Σ A·B,
// grinding before each challenge. It folds the products in place, and returns
// the challenges.
func ProveProducts(t *transcript.Prover, products []Product, rounds, grind int) []field.Ext {
	point := make([]field.Ext, rounds)
	parts := make([][2]field.Ext, len(products))
	each := func(body func(j int)) {
		parallel.Ranges(len(products), max(1, packsPerTask/len(products[0].A)), func(lo, hi int) {
			for j := lo; j < hi; j++ {
				body(j)
			}
		})
	}
	for i := range point {
		each(func(j int) { parts[j][0], parts[j][1] = products[j].round() })
		var c0, c2 field.Ext
		for _, part := range parts {
			c0, c2 = c0.Add(part[0]), c2.Add(part[1])
		}
		t.Send(c0, c2)
		t.Grind(grind)
		point[i] = t.Challenge()
		each(func(j int) {
			both := NewFactors(rounds-i, products[j].A, products[j].B)
			both.Fold(point[i])
			products[j] = Product{both.Tables[0], both.Tables[1]}
		})
	}
	return point
}

// round returns the constant and leading coefficients of Σ A(X, x)·B(X, x).
func (p Product) round() (c0, c2 field.Ext) {
	if len(p.A) > packsPerTask {
		var parts [2][2]field.Ext
		half := len(p.A) / 2
		parallel.For(2, func(i int) { parts[i][0], parts[i][1] = Product{p.A[i*half:][:half], p.B[i*half:][:half]}.round() })
		return parts[0][0].Add(parts[1][0]), parts[0][1].Add(parts[1][1])
	}
	const block = 16
	var buf [4][block]field.Pack
	for at := 0; at < len(p.A); at += 2 * block {
		n := min(block, (len(p.A)-at)/2)
		a0, a1, b0, b1 := buf[0][:n], buf[1][:n], buf[2][:n], buf[3][:n]
		field.Split(a0, a1, p.A[at:at+2*n])
		field.Split(b0, b1, p.B[at:at+2*n])
		field.Sub(a1, a1, a0)
		field.Sub(b1, b1, b0)
		c0, c2 = c0.Add(field.Dot(a0, b0)), c2.Add(field.Dot(a1, b1))
	}
	return c0, c2
}

// VerifyProducts reduces a claim about the sum to one about the sum that is left when the first
// variables are fixed to the returned point (protocol.md, section 5, "Products").
func VerifyProducts(t *transcript.Verifier, claim machine.Wire, rounds, grind int) ([]machine.Wire, machine.Wire) {
	point := make([]machine.Wire, rounds)
	for i := range point {
		c := t.Read(2)
		// claim = h(0) + h(1) = 2·c0 + c1 + c2
		c1 := t.ScaleAdd(field.FromInt(-2), c[0], t.Sub(claim, c[1]))
		t.Grind(grind)
		point[i] = t.Challenge()
		claim = t.Horner([]machine.Wire{c[0], c1, c[1]}, point[i])
	}
	return point, claim
}
