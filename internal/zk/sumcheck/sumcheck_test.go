package sumcheck

import (
	"errors"
	"slices"
	"testing"

	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/machine"
	"github.com/sliceproof/sliceproof/internal/zk/poly"
	"github.com/sliceproof/sliceproof/internal/zk/transcript"
	"github.com/sliceproof/sliceproof/internal/zk/zktest"
)

// errLeft is the check that a sum-check leaves to its caller.
var errLeft = errors.New("the last claim is false")

// tryLies runs a verifier on a true claim, on a false one, and on each changed extension element.
func tryLies(t *testing.T, claim field.Ext, proof []field.Ext, verify func(v *transcript.Verifier, claim machine.Wire)) {
	t.Helper()
	on := func(claim field.Ext) func(*machine.Machine) {
		return func(m *machine.Machine) { verify(transcript.NewVerifier(m), m.Const(claim)) }
	}
	zktest.Verdict(t, nil, proof, on(claim))
	zktest.Verdict(t, errLeft, proof, on(claim.Add(field.ExtOne)))
	for i := range proof {
		if machine.Check(zktest.Bump(proof, i), on(claim)) == nil {
			t.Errorf("element %d of %d can be changed", i, len(proof))
		}
	}
}

func TestProducts(t *testing.T) {
	for vars := range 11 {
		var factors [][]field.Ext
		var products []Product
		var sum field.Ext
		for j := range 1 + vars%3 {
			a, b := zktest.Exts(2*j, 1<<vars), zktest.Exts(2*j+1, 1<<vars)
			factors, products = append(factors, a, b), append(products, Product{poly.Vec(a, vars), poly.Vec(b, vars)})
			for i := range a {
				sum = sum.Add(a[i].Mul(b[i]))
			}
		}
		grind := 10 * (vars % 2)
		p := transcript.NewProver()
		ProveProducts(p, products, vars, grind)
		tryLies(t, sum, p.Proof, func(v *transcript.Verifier, claim machine.Wire) {
			point, claim := VerifyProducts(v, claim, vars, grind)
			for pair := range slices.Chunk(factors, 2) {
				a, b := zktest.Consts(v.Machine, pair[0]...), zktest.Consts(v.Machine, pair[1]...)
				claim = v.SubMul(claim, v.Evaluate(a, point), v.Evaluate(b, point))
			}
			v.AssertEqual(claim, machine.Zero, errLeft)
		})
	}
}

// The summand is the square of a multilinear polynomial.
func TestWeighted(t *testing.T) {
	for vars := range 7 {
		z, values := zktest.Exts(1, vars), zktest.Exts(2, 1<<vars)
		sum := zktest.Extension(z, func(i int) field.Ext { return values[i].Square() })
		p, f := transcript.NewProver(), poly.Vec(values, vars)
		ProveWeighted(p, z, sum, func(i int, previous field.Ext, atOne func(field.Ext) field.Ext) []field.Ext {
			if i > 0 {
				f = poly.Fold(f, previous)
			}
			c0 := zktest.Extension(z[i+1:], func(x int) field.Ext { return f.At(2 * x).Square() })
			c2 := zktest.Extension(z[i+1:], func(x int) field.Ext { return f.At(2*x + 1).Sub(f.At(2 * x)).Square() })
			return []field.Ext{c0, atOne(c0).Sub(c0).Sub(c2), c2}
		})
		tryLies(t, sum, p.Proof, func(v *transcript.Verifier, claim machine.Wire) {
			point, claim := VerifyWeighted(v, zktest.Consts(v.Machine, z...), claim, 2)
			value := v.Evaluate(zktest.Consts(v.Machine, values...), point)
			v.AssertEqual(claim, v.Mul(value, value), errLeft)
		})
	}
}
