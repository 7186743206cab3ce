package slice

import (
	"errors"
	"slices"

	"github.com/sliceproof/sliceproof/internal/zk/logup"
	"github.com/sliceproof/sliceproof/internal/zk/machine"
	"github.com/sliceproof/sliceproof/internal/zk/poly"
	"github.com/sliceproof/sliceproof/internal/zk/sumcheck"
	"github.com/sliceproof/sliceproof/internal/zk/transcript"
	"github.com/sliceproof/sliceproof/internal/zk/whir"
)

var (
	// ErrLookup rejects a tuple that is not in its table: a wrong activation.
	ErrLookup = errors.New("an activation is not the one in the model's table")
	// ErrTable and ErrTuples reject a lookup made with other data than was committed.
	ErrTable  = errors.New("a lookup did not use the committed table and counts")
	ErrTuples = errors.New("a lookup was not of the committed activations")
	// ErrProduct rejects accumulators that are not the weights times the input.
	ErrProduct = errors.New("a matrix product is wrong")
)

// Verify checks a proof for the given statement. links is the commitments to the
// key's Links.
func (k Key) Verify(m *machine.Machine, statement machine.Digest, links []machine.Digest) {
	l := k.layout(k.Rows, k.Opening.LogRows)
	t := transcript.NewVerifier(m, slices.Concat([]machine.Digest{m.ConstDigest(k.digest()), statement}, links)...)
	roots := append([]machine.Digest{keyMatrix: m.ConstDigest(k.Weights), witnessMatrix: t.ReadDigest()}, links...)
	opening := whir.NewVerifier(t, roots, l.matrices)

	t.Grind(k.lookupGrind())
	alpha := t.Challenge()
	// A tuple of the base field fits in one word, so fingerprints can't collide.
	coefs := []machine.Wire{t.Basis(3), t.Basis(2), t.Basis(1), machine.One}
	fingerprint := func(tuple ...machine.Wire) machine.Wire { return t.Dot(tuple, coefs[len(coefs)-len(tuple):]) }
	results := logup.Verify(t, alpha, k.Lists(k.Rows))

	rowVars := poly.Vars(k.Rows)
	for i, op := range k.Ops {
		// The op's lists of tuples are equally long, so they end at one point.
		o, lists := l.ops[i], results[:op.lists()]
		row, channel := lists[0].Point[:rowVars], lists[0].Point[rowVars:]
		for j, columns := range o.tables {
			tuples, table := lists[2*j], lists[2*j+1]
			if j == 1 {
				tuples.Sum = t.Add(tuples.Sum, lists[4].Sum)
			}
			t.AssertEqual(tuples.Sum, table.Sum, ErrLookup)
			var values []machine.Wire
			for _, ref := range columns {
				values = append(values, opening.Evaluate(ref, table.Point, nil))
			}
			t.AssertEqual(fingerprint(values...), table.Fingerprint, ErrTable)
			t.AssertEqual(opening.Evaluate(o.counts[j], table.Point, nil), table.Weight, ErrTable)
		}
		results = results[len(lists):]

		y := opening.Evaluate(l.tensors[op.Out.ID], row, channel)
		if op.Kind != Dense {
			var tuple []machine.Wire
			if op.Kind == PerChannel {
				tuple = append(tuple, t.IndexBelow(op.Out.Width, channel))
			}
			for _, in := range op.In {
				tuple = append(tuple, opening.Evaluate(l.tensors[in.ID], row, channel))
			}
			t.AssertEqual(fingerprint(append(tuple, y)...), lists[0].Fingerprint, ErrTuples)
			continue
		}
		offset, rest := opening.Evaluate(o.offsets, row, channel), opening.Evaluate(o.rests, row, channel)
		t.AssertEqual(rest, lists[4].Fingerprint, ErrTuples)
		t.AssertEqual(offset, lists[2].Fingerprint, ErrTuples)
		// acc(row, channel) = bias(channel) + Σ weights(k, channel)·x(row, k)
		acc := opening.Evaluate(o.bias, channel, nil)
		for j, in := range op.In {
			share := t.Read(1)[0]
			inner, product := sumcheck.VerifyProducts(t, share, poly.Vars(in.Width), 0)
			weight, x := opening.Evaluate(o.weights[j], inner, channel), opening.Evaluate(l.tensors[in.ID], row, inner)
			t.AssertEqual(t.Mul(weight, x), product, ErrProduct)
			acc = t.Add(acc, share)
		}
		t.AssertEqual(fingerprint(t.IndexBelow(op.Out.Width, channel), y, t.Sub(acc, offset), t.Add(acc, rest)), lists[0].Fingerprint, ErrTuples)
	}

	opening.Open(k.Opening)
}
