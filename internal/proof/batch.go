package proof

import (
	"context"
	"errors"
	"fmt"

	"github.com/sliceproof/sliceproof/internal/model"
	"github.com/sliceproof/sliceproof/receipt"
)

// ProveBatch proves a whole batch on this machine, in a stack of its own. It is ProveMember and then SealBatches.
func (p *Prover) ProveBatch(ctx context.Context, b *receipt.Batch, claims []receipt.Claim, progress func(done, total int)) error {
	member, err := p.ProveMember(ctx, b, claims, progress)
	if err != nil {
		return err
	}
	return SealBatches(ctx, []Member{member}, []*receipt.Batch{b})
}

// ProveMember proves all of a batch but its last join, on this machine. b has its class, its seed, and each entry's
// tenant and ID; claims has each entry's claim. ProveMember fills in the entries. progress may be nil.
func (p *Prover) ProveMember(ctx context.Context, b *receipt.Batch, claims []receipt.Claim, progress func(done, total int)) (Member, error) {
	c, err := p.manifest.class(b.Rows, b.Slices)
	if err != nil {
		return Member{}, err
	}
	if len(claims) != len(b.Entries) || len(claims) > b.Rows {
		return Member{}, fmt.Errorf("%d claims for %d entries in %d rows", len(claims), len(b.Entries), b.Rows)
	}
	tensors, rows := p.fill(b, claims)
	root := b.Tree(p.manifest.card).Root()

	proofs := make([][]byte, c.last())
	jobs := make([]job, c.last())
	for node, n := range c.Tree[:c.last()] {
		t := Task{b.Rows, b.Slices, root, node}
		jobs[node] = job{after: n.Children, memory: c.taskCost(node).Memory, run: func(ctx context.Context) (err error) {
			proofs[node], err = p.prove(ctx, t, tensors, rows, proofs)
			return err
		}}
	}
	return Member{p.manifest, b.Rows, b.Slices, root, proofs[c.Tree[c.last()].Children[0]:]}, runJobs(ctx, jobs, progress)
}

// SealBatches proves some members in one stack on this machine, and gives each one's batch its place and the seal, which
// it verifies. They must fit the largest size.
func SealBatches(ctx context.Context, members []Member, batches []*receipt.Batch) error {
	stack, failed, err := ProveStack(ctx, members)
	if err := errors.Join(append(failed, err)...); err != nil {
		return err
	}
	sealed, err := (&SealTask{Stack: stack, Seed: batches[0].Seed}).Seal(ctx)
	if err != nil {
		return err
	}
	var verified receipt.Statement
	for i, b := range batches {
		b.Place, b.Proof = sealed.Places[i], sealed.Seal
		statement, err := b.Tree(members[i].Manifest.card).Statement()
		if err == nil && statement != verified {
			verified, err = statement, statement.Verify(b.Proof)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// prove proves any task, from the forward pass and the proofs so far.
func (p *Prover) prove(ctx context.Context, t Task, tensors map[model.TensorID]*model.Matrix, rows []Row, proofs [][]byte) ([]byte, error) {
	switch n := p.manifest.Tree(t.Slices)[t.Node]; n.Kind {
	case Slice:
		return p.ProveSlice(ctx, t, tensors)
	case Ends:
		return p.ProveEnds(ctx, t, rows)
	default:
		return p.ProveJoin(ctx, t, proofs[n.Children[0]:][:len(n.Children)])
	}
}

// fill pads and shuffles the claims, runs the model, and completes the batch's entries.
func (p *Prover) fill(b *receipt.Batch, claims []receipt.Claim) (map[model.TensorID]*model.Matrix, []Row) {
	rows, inputs := make([]Row, b.Rows), make([][]byte, b.Rows)
	padding := receipt.Claim{Codes: make([]byte, receipt.Width(p.manifest.card.Inputs))}
	order := b.Order()
	for k, slot := range order {
		rows[k].Claim = padding
		if slot < len(claims) {
			rows[k].Claim = claims[slot]
		}
		inputs[k] = rows[k].Claim.Codes
	}
	tensors, outputs := p.Run(b.Slices, inputs)
	for k, slot := range order {
		rows[k].Header, rows[k].Output = b.Header(slot), outputs[k]
		if slot < len(claims) {
			b.Entries[slot].InputCommitment, b.Entries[slot].Output = claims[slot].Commitment(), outputs[k]
		} else {
			b.PaddingOutput = outputs[k]
		}
	}
	return tensors, rows
}
