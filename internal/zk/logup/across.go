package logup

// A verifier that reads four values of every tree in every layer has work in proportion to trees times layers, and a slice in
// floats has thousands of trees. So a run of many trees takes a tree's number as more variables (docs/reference/protocol.md,
// section 5, "Many lists"). One claim about the extension across the trees then stands for all of their own, and each layer
// ends with a sum-check over those variables. A tree's own values are read only at its root and at its leaves.

import (
	"slices"

	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/machine"
	"github.com/sliceproof/sliceproof/internal/zk/poly"
	"github.com/sliceproof/sliceproof/internal/zk/sumcheck"
	"github.com/sliceproof/sliceproof/internal/zk/transcript"
)

// fewLists is the most lists of a run that reads each one's values in every layer. A seal has so many.
const fewLists = 11

// areMany says whether a run goes across its lists. A hidden one never does, since package veil multiplies no sums of secrets.
func areMany(lists int, hidden bool) bool { return lists > fewLists && !hidden }

// acrossDegree is that of a gate's sum in a tree's number. A ratio is one more factor.
func acrossDegree(ratios bool) int {
	if ratios {
		return 3
	}
	return 2
}

// An across claims that p and q are the extensions, at a point of the trees' numbers, of their numerators and denominators in one
// layer. A tree that has no such layer counts as zero.
type across struct {
	*transcript.Verifier
	ratios   bool // some list has a point
	point    []machine.Wire
	p, q     machine.Wire
	children []machine.Wire // the extensions of the four tables of the layer's gates
}

// newAcross starts from the trees' roots (protocol.md, section 5, "Many lists"). It returns nil for a run of few lists.
func newAcross(t *transcript.Verifier, shapes []Shape, roots [][]machine.Wire) *across {
	if !areMany(len(shapes), t.Padded()) {
		return nil
	}
	var ps, qs []machine.Wire
	for _, root := range roots {
		ps, qs = append(ps, root[0]), append(qs, root[1])
	}
	point := t.Challenges(poly.Vars(len(shapes)))
	ratios := slices.ContainsFunc(shapes, func(s Shape) bool { return len(s.At) > 0 })
	return &across{Verifier: t, ratios: ratios, point: point, p: t.Evaluate(ps, point), q: t.Evaluate(qs, point)}
}

// descend reduces the last claim of layer k's sum-check to the children of the trees that go on (protocol.md, section 5, "Many lists").
// sums has the p and q of each tree that ends in this layer.
func (a *across) descend(shapes []Shape, weights []ratios, k int, sums []machine.Wire, lambda, claim machine.Wire) {
	ended, excess := make([]machine.Wire, len(shapes)), make([]machine.Wire, len(shapes)) // all Zero at first
	for j, s := range shapes {
		if k == s.last() {
			ended[j], sums = a.MulAdd(lambda, sums[1], sums[0]), sums[2:]
		} else if k < s.last() && s.variable(k) < len(weights[j]) {
			excess[j] = a.Sub(weights[j][s.variable(k)], machine.One)
		}
	}
	claim = a.Sub(claim, a.Evaluate(ended, a.point))
	if len(having(shapes, k+1)) == 0 {
		a.AssertEqual(claim, machine.Zero, ErrLayer)
		return
	}
	a.point, claim = sumcheck.VerifyWeighted(a.Verifier, a.point, claim, acrossDegree(a.ratios))
	c := a.Read(4)
	weighed := a.MulAdd(a.Evaluate(excess, a.point), c[p1], c[p1])
	a.AssertEqual(a.MulAdd(a.MulAdd(lambda, c[q0], c[p0]), c[q1], a.Mul(weighed, c[q0])), claim, ErrLayer)
	a.children = c
}

// fix chooses between the two children (protocol.md, section 5, "Many lists").
func (a *across) fix(mu machine.Wire) {
	if c := a.children; c != nil {
		a.p, a.q, a.children = a.Lerp(c[p0], c[p1], mu), a.Lerp(c[q0], c[q1], mu), nil
	}
}

// A branch is the children of one tree's gates at a point, and the ratio of those gates.
type branch struct {
	gate
	ratio field.Ext
}

// proveAcross is the prover's side of descend's sum-check. branches has an entry for each number below 2^len(point), and is overwritten.
func proveAcross(t *transcript.Prover, point []field.Ext, branches []branch, lambda field.Ext, degree int) []field.Ext {
	fold := func(r field.Ext) {
		for j := range len(branches) / 2 {
			even, odd := branches[2*j], branches[2*j+1]
			for i := range even.gate {
				branches[j].gate[i] = poly.Lerp(even.gate[i], odd.gate[i], r)
			}
			branches[j].ratio = poly.Lerp(even.ratio, odd.ratio, r)
		}
		branches = branches[:len(branches)/2]
	}
	// No round asks for the claim, since each computes all of its coefficients.
	next := sumcheck.ProveWeighted(t, point, field.Ext{}, func(i int, previous field.Ext, _ func(field.Ext) field.Ext) []field.Ext {
		if i > 0 {
			fold(previous)
		}
		var h [4]field.Ext
		for j, weight := range poly.Eq(point[i+1:]) {
			for d, c := range gateSum(branches[2*j], branches[2*j+1], lambda) {
				h[d] = h[d].Add(c.Mul(weight))
			}
		}
		return h[:1+degree]
	})
	fold(next[len(next)-1])
	t.Send(branches[0].gate[:]...)
	return next
}

// gateSum is the coefficients of (p0 + λ·q0)·q1 + ratio·p1·q0, on the line through two branches.
func gateSum(even, odd branch, lambda field.Ext) (h [4]field.Ext) {
	type linear [2]field.Ext
	line := func(atZero, atOne field.Ext) linear { return linear{atZero, atOne.Sub(atZero)} }
	table := func(i int) linear { return line(even.gate[i], odd.gate[i]) }
	times := func(a, b linear) [3]field.Ext {
		return [3]field.Ext{a[0].Mul(b[0]), a[0].Mul(b[1]).Add(a[1].Mul(b[0])), a[1].Mul(b[1])}
	}
	left := line(even.gate[p0].Add(lambda.Mul(even.gate[q0])), odd.gate[p0].Add(lambda.Mul(odd.gate[q0])))
	first, second, ratio := times(left, table(q1)), times(table(p1), table(q0)), line(even.ratio, odd.ratio)
	for d := range first {
		h[d], h[d+1] = h[d].Add(first[d]).Add(second[d].Mul(ratio[0])), second[d].Mul(ratio[1])
	}
	return h
}
