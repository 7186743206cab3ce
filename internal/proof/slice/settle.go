package slice

import (
	"errors"
	"slices"

	"github.com/sliceproof/sliceproof/internal/base/parallel"
	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/machine"
	"github.com/sliceproof/sliceproof/internal/zk/poly"
	"github.com/sliceproof/sliceproof/internal/zk/sumcheck"
)

// ErrClaims rejects claims on a tensor that no one tensor satisfies.
var ErrClaims = errors.New("the claims on a tensor disagree")

// A share is a claim with its coefficient in a random combination.
type share struct {
	claim
	coef wire
}

// settle reduces all the claims on some tensors to one evaluation of each (docs/reference/protocol.md, section 8.2).
// The tensors of a group get one row point, and the points of all begin alike.
func (s *session) settle(groups [][]ID) (settled []evaluation) {
	var tensors [][]*share
	var all, moving []*share
	for _, group := range groups {
		first := len(all)
		for _, id := range group {
			claims := s.claims[id]
			s.claims[id] = nil
			if e, plain := s.plain(claims[0]); plain && len(claims) == 1 && s.tensors[id].Kind == Sum {
				settled = append(settled, e)
				continue
			}
			for _, c := range claims {
				all = append(all, &share{claim: c})
			}
			tensors = append(tensors, all[len(all)-len(claims):])
		}
		if slices.ContainsFunc(all[first:], func(c *share) bool { return !slices.Equal(c.row, all[first].row) }) {
			moving = append(moving, all[first:]...)
		}
	}
	if len(all) == 0 {
		return settled
	}

	for i, coef := range s.Powers(s.Challenge(), len(all)) {
		all[i].coef = coef
	}
	sum := s.combine(all)
	if len(moving) > 0 {
		sum = s.Sub(sum, s.combine(moving))
		sum = s.Add(sum, s.toOneRow(moving))
	}
	return append(settled, s.toOneElement(tensors, sum)...)
}

func (s *session) combine(shares []*share) wire {
	sum := machine.Zero
	for _, c := range shares {
		sum = s.MulAdd(c.coef, c.value, sum)
	}
	return sum
}

// toOneRow moves claims to one row point, by a sum-check over the rows
// (protocol.md, section 8.2, step 2). It returns what they then add up to. Their own values no longer
// hold.
func (s *session) toOneRow(shares []*share) wire {
	var rows []point
	place := func(row point) int { return slices.IndexFunc(rows, func(r point) bool { return slices.Equal(r, row) }) }
	for _, c := range shares {
		if place(c.row) < 0 {
			rows = append(rows, c.row)
		}
	}
	s.prove(func(p *prover) {
		products := make([]sumcheck.Product, len(rows))
		for i, row := range rows {
			products[i] = sumcheck.Product{A: poly.EqVec(p.point(row)), B: make(field.Vec, poly.Packs(s.rowVars))}
		}
		for _, c := range shares {
			sum := products[place(c.row)].B
			field.AddScaled(sum, sum, poly.Vec(p.overRows(c.claim, nil), s.rowVars), p.Values[c.coef])
		}
		sumcheck.ProveProducts(p.t, products, s.rowVars, 0)
	})
	to, sum := sumcheck.VerifyProducts(s.Verifier, s.combine(shares), s.rowVars, 0)
	eqs := make([]wire, len(rows))
	for i, row := range rows {
		eqs[i] = s.Eq(row, to)
	}
	for _, c := range shares {
		c.coef, c.row = s.Mul(c.coef, eqs[place(c.row)]), to
	}
	return sum
}

// toOneElement reduces claims, which have one row point for each tensor and add up to sum, by a
// sum-check over the elements (protocol.md, section 8.2, step 3).
func (s *session) toOneElement(tensors [][]*share, sum wire) []evaluation {
	evaluations, rounds := make([]evaluation, len(tensors)), 0
	for i, shares := range tensors {
		evaluations[i] = evaluation{tensor: shares[0].view.Tensor, row: shares[0].row}
		rounds = max(rounds, vars(s.tensors[evaluations[i].tensor].Shape))
	}
	s.prove(func(p *prover) {
		terms := make([]sumcheck.Term, len(tensors))
		parallel.For(len(terms), func(i int) { terms[i] = p.newElements(tensors[i]) })
		sumcheck.Prove(p.t, terms, rounds, 2)
		for _, term := range terms {
			p.t.Send(term.(*elements).tensorValue())
		}
	})
	at, sum := sumcheck.Verify(s.Verifier, sum, rounds, 2)
	total := machine.Zero
	for i, value := range s.Read(len(tensors)) {
		e := &evaluations[i]
		shape := s.tensors[e.tensor].Shape
		e.at, e.value = at[:vars(shape)], value
		weight := machine.Zero
		for _, c := range tensors[i] {
			weight = s.MulAdd(c.coef, weightAt(s.Machine, c.claim, shape, at), weight)
		}
		total = s.MulAdd(s.Mul(weight, value), s.AllZero(at[vars(shape):]), total)
	}
	s.AssertEqual(total, sum, ErrClaims)
	return evaluations
}
