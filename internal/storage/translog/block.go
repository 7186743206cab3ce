// Package translog makes the transparency log of docs/design/log.md out of the segments of outcomes.
//
// It promises that every hash is a function of the committed segments alone, so that any gateway signs the same
// root for a size, and an audit can compute it again. It may import body, store, receipt and logproof.
package translog

import (
	"context"
	"errors"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/sliceproof/sliceproof/internal/base/cache"
	"github.com/sliceproof/sliceproof/internal/base/sparse"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/receipt"
	"github.com/sliceproof/sliceproof/receipt/logproof"
)

// Cards returns the card whose hash is a model commitment.
type Cards func(ctx context.Context, model receipt.Digest) (*receipt.Card, error)

// Files is where cards are stored.
type Files interface {
	File(ctx context.Context, model store.Digest, name string) ([]byte, error)
}

// StoredCards reads each card once, and checks it against its commitment.
func StoredCards(files Files) Cards {
	cards := cache.New[receipt.Digest, *receipt.Card](64<<20, blockTime)
	return func(ctx context.Context, model receipt.Digest) (*receipt.Card, error) {
		return cards.Get(ctx, model, func(ctx context.Context) (*receipt.Card, int, error) {
			data, err := files.File(ctx, model, store.CardFile)
			if err != nil {
				return nil, 0, err
			}
			card, err := receipt.ParseCard(data)
			if err == nil && card.Commitment() != model {
				return nil, 0, errors.New("it is another model's")
			}
			return card, len(data), err
		})
	}
}

// A Block is a segment as the log has it.
type Block struct {
	Entry logproof.Entry

	// Only a segment of format 1 has these. A later one has its entry in its header, and its leaves in its body.
	records   [][]byte
	tree      sparse.Dense
	positions map[store.Key]uint32
}

// NewBlock fails only if a card can't be had, for a segment of format 1.
func NewBlock(ctx context.Context, s *store.Segment, cards Cards) (*Block, error) {
	if s.Format1 {
		return newBlock1(ctx, s, cards)
	}
	return blockOf(store.SegmentHeader{Time: s.Time, Incarnation: s.Incarnation, Seal: s.Seal, Root: s.Root, Leaves: s.LeafCount()}), nil
}

func blockOf(h store.SegmentHeader) *Block {
	return &Block{Entry: logproof.Entry{Time: h.Time, Incarnation: h.Incarnation.Counter, Seal: h.Seal, Leaves: h.Leaves, Root: h.Root}}
}

// Hash is that of the block's entry, as a leaf of the log.
func (b *Block) Hash() tlog.Hash { return tlog.RecordHash(b.Entry.Record()) }

// Leaves returns a function that gives a segment's leaf, for its store.Summary.
func Leaves(cards Cards) func(context.Context, *store.Segment) (store.Digest, error) {
	return func(ctx context.Context, s *store.Segment) (store.Digest, error) {
		b, err := NewBlock(ctx, s, cards)
		if err != nil {
			return store.Digest{}, err
		}
		return store.Digest(b.Hash()), nil
	}
}

// size estimates the block's bytes.
func (b *Block) size() int {
	const perLeaf = 320 // a record, two hashes and a key
	return 512 + perLeaf*len(b.records)
}
