package whir

import (
	"errors"

	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/hash"
	"github.com/sliceproof/sliceproof/internal/zk/machine"
	"github.com/sliceproof/sliceproof/internal/zk/merkle"
	"github.com/sliceproof/sliceproof/internal/zk/sumcheck"
)

var (
	// ErrCap and ErrPath reject rows that are not under the committed root.
	ErrCap  = errors.New("the top of a Merkle tree does not match its root")
	ErrPath = errors.New("a Merkle path does not lead to its root")
	// ErrFinal rejects an oracle that is far from a polynomial with the claimed
	// values. Every round's checks end up in this one.
	ErrFinal = errors.New("the final polynomial does not meet its constraints")
)

// A constraint gives a value of f: that of its multilinear extension at point, or
// else that of Σ f[i]·x^i.
type constraint struct {
	point []machine.Wire
	x     machine.Wire
	value machine.Wire
}

// A group is the constraints that one round added, with the challenge whose
// powers weigh them, when the first `bound` variables had been fixed.
type group struct {
	constraints []constraint
	batch       machine.Wire
	bound       int
}

// verify checks what prove wrote. fold is the weight of each word of a row of the
// current oracle.
func (v *Verifier) verify(params Params, fold []machine.Wire, constraints []constraint) {
	t := v.t
	oracle, sum := v.commitments, machine.Zero
	var groups []group
	var point, final []machine.Wire
	for i, o := range params.Oracles {
		vars := params.LogRows - len(point)
		next := params.after(i, vars)
		var bound commitment
		if i+1 < len(params.Oracles) {
			bound = commitment{t.ReadDigest(), 1 << next.Fold}
			outside := t.Challenges(vars)
			constraints = append(constraints, constraint{point: outside, value: t.Read(1)[0]})
		} else {
			final = t.Read(1 << vars) // which is all the degree that it can have
		}

		constraints = append(constraints, v.query(o, oracle, vars+o.LogRate, fold)...)

		g := group{constraints, t.Challenge(), len(point)}
		sum = v.weigh(g, sum, func(c constraint) machine.Wire { return c.value })
		var r []machine.Wire
		r, sum = sumcheck.VerifyProducts(t, sum, next.Fold, next.FoldGrind)
		groups, point, fold = append(groups, g), append(point, r...), t.EqTable(r, 1<<len(r))
		oracle, constraints = []commitment{bound}, nil
	}

	weight := machine.Zero
	for _, g := range groups {
		r := point[g.bound:]
		notR := make([]machine.Wire, len(r))
		for i := range r {
			notR[i] = t.Sub(machine.One, r[i])
		}
		weight = v.weigh(g, weight, func(c constraint) machine.Wire {
			if c.point != nil {
				return t.Eq(c.point, r)
			}
			// The extension of x^i is Π (1 - r[j] + r[j]·x^(2^j)).
			product, x := t.MulAdd(r[0], c.x, notR[0]), c.x
			for j := 1; j < len(r); j++ {
				x = t.Mul(x, x)
				product = t.Mul(product, t.MulAdd(r[j], x, notR[j]))
			}
			return product
		})
	}
	t.AssertEqual(t.Mul(t.Dot(final, fold), weight), sum, ErrFinal)
}

// weigh is sum + Σ batch^(j+1)·term(constraint j).
func (v *Verifier) weigh(g group, sum machine.Wire, term func(constraint) machine.Wire) machine.Wire {
	terms := []machine.Wire{sum}
	for _, c := range g.constraints {
		terms = append(terms, term(c))
	}
	return v.t.Horner(terms, g.batch)
}

// query reads rows of an oracle, and returns what they say of its fold.
//
// The queries are stratified: the q-th is drawn from subtree q mod 2^Strata, so
// its path can stop at a node that the verifier knows in advance. By the
// inequality of the means, this catches a cheat at least as often as uniform
// queries do.
func (v *Verifier) query(o Oracle, commitments []commitment, height int, fold []machine.Wire) []constraint {
	t := v.t
	t.Grind(o.QueryGrind)
	low := height - o.Strata
	rows := t.Indices(o.Queries, low)
	caps := make([][]machine.Digest, len(commitments))
	for i, c := range commitments {
		for range 1 << o.Strata {
			caps[i] = append(caps[i], machine.Digest(t.Opened(2)))
		}
		t.AssertDigests(merkle.Root(t.Machine, caps[i]), c.Root, ErrCap)
	}

	steps := make([]field.Ext, low) // x·ω if the bit is set is (ω - 1)·bit·x + x
	for j := range steps {
		step := domainPoint(1 << j).Sub(field.One)
		steps[j] = field.Ext{step, step, step, step}
	}
	constraints := make([]constraint, len(rows))
	for q, bits := range rows {
		stratum := q % (1 << o.Strata)
		x := t.Const(field.Lift(domainPoint(stratum << low)))
		for j, bit := range bits {
			x = t.Gate(steps[j], bit, x, x)
		}
		var words []machine.Wire
		for i, c := range commitments {
			row := t.Opened(c.Words)
			node := t.Sum(hash.IV(hash.MatrixRow, c.Words), row...)
			for _, bit := range bits {
				node = t.Compress(node, machine.Digest(t.Opened(2)), bit)
			}
			t.AssertDigests(node, caps[i][stratum], ErrPath)
			words = append(words, row...)
		}
		constraints[q] = constraint{x: x, value: t.Dot(words, fold)}
	}
	return constraints
}
