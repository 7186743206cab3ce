package logup

import (
	"errors"

	"github.com/sliceproof/sliceproof/internal/zk/sextic/field"
	"github.com/sliceproof/sliceproof/internal/zk/sextic/sumcheck"
	"github.com/sliceproof/sliceproof/internal/zk/sextic/transcript"
)

// ErrLayer rejects a layer of a tree that is not the sum of the one below.
var ErrLayer = errors.New("a sum of fractions was added wrongly")

// A Result is a list's sum, which holds provided that the multilinear extensions
// of its fingerprints and weights have the given values at Point. The caller
// must check those, and compare the sums.
type Result struct {
	Sum                 field.Ext
	Point               []field.Ext
	Fingerprint, Weight field.Ext
}

// Verify checks the run that Prove writes.
func Verify(t *transcript.Verifier, alpha field.Ext, shapes []Shape) []Result {
	results := make([]Result, len(shapes))
	// claims[j] is tree j's numerators and denominators at z.
	claims := make([][]field.Ext, len(shapes))
	for j, s := range shapes {
		claims[j] = t.Read(2)
		results[j].Sum = t.Div(claims[j][0], claims[j][1])
		if !s.Weighted {
			results[j].Sum = t.Sub(results[j].Sum, t.Int(1<<s.Depth()-s.Len))
		}
	}

	var z []field.Ext
	for active := below(shapes, 0); len(active) > 0; active = below(shapes, len(z)) {
		lambda := t.Challenge()
		var parents []field.Ext
		for _, j := range active {
			parents = append(parents, claims[j]...)
		}
		point, claim := sumcheck.VerifyWeighted(t, z, t.Horner(parents, lambda), 2)

		// p/q = p0/q0 + p1/q1
		parents = parents[:0]
		children := make([][]field.Ext, len(shapes))
		for _, j := range active {
			c := []field.Ext{field.ExtOne, field.ExtOne}
			if shapes[j].Weighted || shapes[j].Depth() > len(z)+1 {
				c = t.Read(2)
			}
			children[j] = append(c, t.Read(2)...)
			p0, p1, q0, q1 := children[j][0], children[j][1], children[j][2], children[j][3]
			parents = append(parents, t.MulAdd(p0, q1, t.Mul(p1, q0)), t.Mul(q0, q1))
		}
		t.AssertEqual(t.Horner(parents, lambda), claim, ErrLayer)

		mu := t.Challenge()
		z = append([]field.Ext{mu}, point...)
		for _, j := range active {
			c := children[j]
			claims[j] = []field.Ext{t.Lerp(c[0], c[1], mu), t.Lerp(c[2], c[3], mu)}
			results[j].Point = z
		}
	}

	for j, s := range shapes {
		r := &results[j]
		// denominator = (α if i < Len, else 1) - fingerprint
		r.Weight = claims[j][0]
		r.Fingerprint = t.Sub(t.Lerp(field.ExtOne, alpha, t.Below(s.Len, r.Point)), claims[j][1])
	}
	return results
}

// below lists the trees that go deeper than depth.
func below(shapes []Shape, depth int) (active []int) {
	for j, s := range shapes {
		if s.Depth() > depth {
			active = append(active, j)
		}
	}
	return active
}
