package gateway

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/receipt"
)

// partCard is stored beside the parts that the scheduler needs.
const partCard = "card"

// Why a whole batch is withheld, and why one of its results is.
var (
	errUnsound   = errors.New("does not verify")
	errMisplaced = errors.New("is not the request that it is said to decide")
)

// card returns the card whose hash is commitment.
func (g *gateway) card(ctx context.Context, commitment receipt.Digest) (*receipt.Card, error) {
	return g.cards.Get(ctx, commitment, func(ctx context.Context) (*receipt.Card, int, error) {
		data, err := g.stores.Part(ctx, commitment, partCard)
		if err != nil {
			return nil, 0, err
		}
		card, err := receipt.ParseCard(data)
		if err != nil || card.Commitment() != commitment {
			return nil, 0, fmt.Errorf("the stored card of %v %w", commitment, errUnsound)
		}
		return card, 4 * len(data), nil
	})
}

// A batch is a segment's payload whose seal this process has verified.
// Every result that a gateway releases comes from one.
type batch struct {
	*receipt.Batch
	card      *receipt.Card
	tree      *receipt.Tree
	proofHash receipt.Digest
}

// head is a row's receipt without the seal that ends it.
func (b *batch) head(row int) []byte {
	r := b.tree.Receipt(row)
	r.Proof = nil
	return r.Bytes()
}

// batch returns the batch that holds a request's result at status.Row.
//
// The scheduler verified the proof before it stored it. Verifying it again costs
// little for a whole batch, and takes the scheduler, the stores and their disks
// out of what the first promise rests on.
func (g *gateway) batch(ctx context.Context, status store.Status) (*batch, error) {
	h := status.Header
	card, err := g.card(ctx, h.Model)
	if err != nil {
		return nil, err
	}
	var b *batch
	load := func(ctx context.Context) (*batch, int, error) { return g.loadBatch(ctx, status.Segment, card) }
	err = g.limits.loading.Load(ctx, h.Key.Tenant, g.batches.Has(status.Segment), func(ctx context.Context) (err error) {
		b, err = g.batches.Get(ctx, status.Segment, load)
		return err
	})
	if err != nil {
		return nil, err
	}
	if status.Row >= 0 && status.Row < len(b.Entries) && b.card.Commitment() == h.Model {
		if e := b.Entries[status.Row]; e.Tenant == h.Key.Tenant && e.ID == h.Key.ID && e.InputCommitment == h.InputCommitment {
			g.released.note(status)
			return b, nil
		}
	}
	g.metrics.withheld.Inc()
	return nil, fmt.Errorf("row %d of segment %d %w", status.Row, status.Segment, errMisplaced)
}

func (g *gateway) loadBatch(ctx context.Context, number uint64, card *receipt.Card) (*batch, int, error) {
	payload, err := g.payload(ctx, number)
	if err != nil {
		return nil, 0, err
	}
	b := &batch{card: card}
	if b.Batch, err = receipt.ParseBatch(payload); err == nil {
		b.tree = b.Tree(card)
		err = g.verifySeal(card, b.Rows, b.Slices, b.tree.Root(), b.Proof)
	}
	if err != nil {
		g.metrics.withheld.Inc()
		return nil, 0, fmt.Errorf("segment %d %w: %w", number, errUnsound, err)
	}
	// A copy, so that one who reads the proof slowly doesn't hold the whole payload.
	b.Proof, b.proofHash = bytes.Clone(b.Proof), sha256.Sum256(b.Proof)
	const perRow = 256 // an entry, and two digests of the tree
	return b, 2*len(payload) + perRow*b.Rows, nil
}

// outcome describes an accepted request. For a decided one it depends on nothing
// but the committed log, so every gateway gives the same bytes for good.
func (g *gateway) outcome(c *call, status store.Status) (api.Outcome, error) {
	h := status.Header
	o := api.Outcome{ID: h.Key.ID, ModelCommitment: h.Model, InputCommitment: h.InputCommitment}
	switch {
	case status.State == store.Open:
		o.Status = api.Pending
	case status.Failure != "":
		o.Status, o.Error = api.Failed, status.Failure
	default:
		ctx, cancel := c.storeContext()
		defer cancel()
		b, err := g.batch(ctx, status)
		if err != nil {
			return api.Outcome{}, err
		}
		o.Status, o.Outputs = api.Done, b.card.Dequantize(b.Entries[status.Row].Output)
	}
	return o, nil
}
