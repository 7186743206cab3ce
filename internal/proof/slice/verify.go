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
	k.VerifyAs(m, k.Identity(m), statement, links)
}

// VerifyAs is Verify for another key of the same shape and opening. The caller vouches
// for its identity.
func (k Key) VerifyAs(m *machine.Machine, id Identity, statement machine.Digest, links []machine.Digest) {
	l := k.layout(k.Rows, k.Opening.LogRows)
	t := transcript.NewVerifier(m, slices.Concat([]machine.Digest{id.Digest, statement}, links)...)
	roots := append([]machine.Digest{keyMatrix: id.Weights, witnessMatrix: t.ReadDigest()}, links...)
	opening := whir.NewVerifier(t, roots, l.matrices)

	t.Grind(k.lookupGrind())
	alpha := t.Challenge()
	// A tuple of the base field fits in one word, so fingerprints can't collide.
	coefs := []machine.Wire{t.Basis(2), t.Basis(1), machine.One}
	fingerprint := func(tuple ...machine.Wire) machine.Wire { return t.Dot(tuple, coefs[len(coefs)-len(tuple):]) }
	results := logup.Verify(t, alpha, k.Lists(k.Rows))

	rowVars := poly.Vars(k.Rows)
	for i, op := range k.Ops {
		// The op's lists of tuples are equally long, so they end at one point.
		o, lists := l.ops[i], results[:2*len(op.Tables)]
		row, channel := lists[0].Point[:rowVars], lists[0].Point[rowVars:]
		live, channels := below(m, id.Sizes[0], channel)
		for j, columns := range o.tables {
			// The sums were checked as if the lists filled the shape, and more is padding.
			tuples, table := &lists[2*j], &lists[2*j+1]
			liveRows, _ := below(m, id.Sizes[1+j], table.Point)
			tuples.Sum = t.SubMul(tuples.Sum, t.Sub(t.Int(op.Out.Width), id.Sizes[0]), t.Int(k.Rows))
			tuples.Fingerprint = t.MulAdd(t.Sub(alpha, machine.One), t.Sub(live, t.Below(op.Out.Width, channel)), tuples.Fingerprint)
			table.Fingerprint = t.MulAdd(t.Sub(alpha, machine.One), t.Sub(liveRows, t.Below(op.Tables[j], table.Point)), table.Fingerprint)
			t.AssertEqual(tuples.Sum, table.Sum, ErrLookup)
			var values []machine.Wire
			for _, ref := range columns {
				values = append(values, opening.Evaluate(ref, table.Point, nil))
			}
			t.AssertEqual(fingerprint(values...), table.Fingerprint, ErrTable)
			t.AssertEqual(opening.Evaluate(o.counts[j], table.Point, nil), table.Weight, ErrTable)
		}
		results, id.Sizes = results[len(lists):], id.Sizes[1+len(op.Tables):]

		y := opening.Evaluate(l.tensors[op.Out.ID], row, channel)
		if op.Kind != Dense {
			var tuple []machine.Wire
			if op.Kind == PerChannel {
				tuple = append(tuple, channels)
			}
			for _, in := range op.In {
				tuple = append(tuple, opening.Evaluate(l.tensors[in.ID], row, channel))
			}
			t.AssertEqual(fingerprint(append(tuple, y)...), lists[0].Fingerprint, ErrTuples)
			continue
		}
		offset := opening.Evaluate(o.offsets, row, channel)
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
		t.AssertEqual(fingerprint(channels, y, t.Sub(acc, offset)), lists[0].Fingerprint, ErrTuples)
	}

	opening.Open(k.Opening)
}
