package external

// Every later root of the transparency log needs a segment's leaf. So the transaction that commits a segment also
// keeps its hash and its leaf, and the bucket's loss of a segment then costs only that segment's results.

import (
	"context"
	"time"

	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// leafTime bounds the wait for a model's card, since every other batch waits too.
const leafTime = 2 * time.Second

// KeepLeaves has the store keep the leaf of each segment that it adds to the log. Call it before any such method.
func (s *outcomes) KeepLeaves(leaf func(context.Context, *store.Segment) (store.Digest, error)) {
	s.leaf = leaf
}

// KeepSubtrees has GoOn and Load cache the log's hashes as they index its segments. Each calls begin once.
func (s *outcomes) KeepSubtrees(begin func() func(store.Head, store.Digest) map[string][]byte) {
	s.subtrees = begin
}

// leafOf returns no bytes if the leaf can't be had. The log will then compute it from the segment.
func (s *outcomes) leafOf(ctx context.Context, segment *store.Segment) []byte {
	ctx, cancel := context.WithTimeout(ctx, leafTime)
	defer cancel()
	if s.leaf != nil {
		if leaf, err := s.leaf(ctx, segment); err == nil {
			return leaf[:]
		}
	}
	return []byte{}
}

// Summaries returns those that the database has of the segments from first to last.
func (s *ledger) Summaries(ctx context.Context, first, last uint64) (found map[uint64]store.Summary, _ error) {
	if err := s.look(ctx, onlyRead, readSummaries(&found, first, last)); err != nil {
		return nil, err
	}
	return found, nil
}

func readSummaries(into *map[uint64]store.Summary, first, last uint64) read {
	return func(b batch) {
		found := map[uint64]store.Summary{}
		*into = found
		var number uint64
		var hash, leaf []byte
		each(b, `SELECT number, hash, leaf FROM segments WHERE number BETWEEN $1 AND $2`,
			[]any{first, last}, []any{&number, &hash, &leaf}, func() error {
				var summary store.Summary
				copy(summary.Hash[:], hash)
				copy(summary.Leaf[:], leaf)
				found[number] = summary
				return nil
			})
	}
}
