package whir

// A matrix that is known to be a codeword needs no test of its distance from the code, and so no random fold. The claims' own
// weights serve as the fold (docs/reference/protocol.md, section 6). The prover then reads the matrix once, and not three times.
//
// The claims' sum-check ends in Σ coef_j·column_j(z) = s, where the verifier knows every coef_j. So WHIR runs on
// f = Σ coef_j·column_j, with that one constraint. A query takes a gate for each column, and not one for four.

import (
	"slices"

	"github.com/sliceproof/sliceproof/internal/parallel"
	"github.com/sliceproof/sliceproof/internal/zk/arena"
	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/machine"
	"github.com/sliceproof/sliceproof/internal/zk/poly"
	"github.com/sliceproof/sliceproof/internal/zk/sumcheck"
)

func (p *Prover) openHonest(params Params) {
	products := p.products(p.t.Challenge(), params.LogRows)
	combined := make([]field.Vec, len(products)) // since the sum-check folds its own in place
	parallel.For(len(products), func(i int) {
		combined[i] = arena.Make[field.Pack](p.memory, len(products[i].B))
		copy(combined[i], products[i].B)
	})
	z := sumcheck.ProveProducts(p.t, products, params.LogRows, 0)

	f := combined[0]
	parallel.Ranges(len(f), rowsPerTask/field.Lanes, func(lo, hi int) {
		field.Scale(f[lo:hi], f[lo:hi], products[0].A.At(0))
		for i := 1; i < len(combined); i++ {
			field.AddScaled(f[lo:hi], f[lo:hi], combined[i][lo:hi], products[i].A.At(0))
		}
	})
	p.prove(params, f, nil, [][]field.Ext{z})
}

// openHonest is Open for a first oracle that is honest (protocol.md, section 6).
func (v *Verifier) openHonest(params Params) {
	t := v.t
	powers, sum := t.Powers(t.Challenge(), len(v.claims)), machine.Zero
	for j, c := range v.claims {
		sum = t.MulAdd(powers[j], c.value, sum)
	}
	z, sum := sumcheck.VerifyProducts(t, sum, params.LogRows, 0)

	var coefs []machine.Wire // all Zero at first
	starts := make([]int, len(v.commitments))
	for i, c := range v.commitments {
		starts[i], coefs = len(coefs), append(coefs, slices.Repeat([]machine.Wire{machine.Zero}, 4*c.Exts)...)
	}
	eqZ := t.EqTo(z)
	var eq machine.Wire
	for j, c := range v.claims {
		if j == 0 || !slices.Equal(c.point, v.claims[j-1].point) {
			eq = eqZ(c.point)
		}
		scale, own := t.Mul(eq, powers[j]), coefs[starts[c.matrix]+c.firstColumn:]
		for i, w := range c.weights {
			own[i] = t.MulAdd(scale, w, own[i])
		}
	}
	for j := range coefs { // a gate can pick limb k only as X^k times it
		coefs[j] = t.Mul(coefs[j], t.Const(poly.Basis(j%4).Inv()))
	}
	v.verify(params, coefs, []constraint{{point: z, value: sum}}, nil)
}

// foldRow is a row's value in the fold, which has a weight for each of its limbs if the oracle is honest (protocol.md, section 6).
func (v *Verifier) foldRow(o Oracle, row, fold []machine.Wire) machine.Wire {
	if !o.Honest {
		return v.t.Dot(row, fold)
	}
	sum := machine.Zero
	for j, weight := range fold {
		if weight != machine.Zero {
			sum = v.t.Gate(poly.Basis(j%4), row[j/4], weight, sum)
		}
	}
	return sum
}
