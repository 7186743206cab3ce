package external

// This file is a store.Converter.

import (
	"context"
	"fmt"
	"slices"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/blobs"
)

// PutTwin changes the index first, since only the old segment has the IDs that must leave it.
func (s *outcomes) PutTwin(ctx context.Context, data []byte) error {
	twin, err := store.ParseSegment(data)
	if err != nil {
		return err
	}
	old, err := s.Segment(ctx, twin.Number)
	if err != nil || !old.Format1 {
		return err
	}
	_, head := old.Encode()
	if head.Hash != store.SegmentHash(data) {
		return fmt.Errorf("%w: that is not the twin of segment %d", store.ErrInvalid, head.Number)
	}
	err = s.transact(ctx, func(t *txn) {
		t.unindex(old)
		t.indexAgain(head.Number, store.Keys(twin.Outcomes))
		t.Queue(`UPDATE recent_segments SET keys = $2 WHERE segment = $1`, head.Number, codec.Marshal(store.Keys(twin.Outcomes)))
	})
	if err != nil {
		return err
	}
	return retry(ctx, func() error { return s.bucket.WriteSegment(ctx, head, data) })
}

func (s *outcomes) Purge(ctx context.Context) ([]string, error) {
	if err := s.dropPlainRivals(ctx); err != nil {
		return nil, err
	}
	return nil, s.rewriteTables(ctx)
}

// dropPlainRivals deletes the segments that release 0.1.0 wrote and never committed. If the keys may not delete, it empties them.
func (s *outcomes) dropPlainRivals(ctx context.Context) error {
	last, err := s.Head(ctx)
	if err != nil {
		return err
	}
	var doubtful []store.Head
	var previous store.Head
	for name, err := range s.bucket.List(ctx, blobs.SegmentFolder, "") {
		head, ok := blobs.SegmentOf(name)
		switch {
		case err != nil:
			return err
		case !ok:
			continue
		case head.Number > last:
			doubtful = append(doubtful, head)
		case head.Number == previous.Number:
			doubtful = append(doubtful, previous, head)
		}
		previous = head
	}
	for _, head := range slices.Compact(doubtful) {
		if err := s.dropIfPlainRival(ctx, head, last); err != nil {
			return fmt.Errorf("%s: %w", blobs.SegmentName(head), err)
		}
	}
	return nil
}

func (s *outcomes) dropIfPlainRival(ctx context.Context, head store.Head, last uint64) error {
	if head.Number <= last {
		if marked, err := s.marked(ctx, head.Number); err != nil || marked == head {
			return err
		}
	}
	name := blobs.SegmentName(head)
	data, err := s.bucket.Get(ctx, name)
	if h, _ := store.ParseHeading(data); err != nil || !h.Format1 || s.bucket.Delete(ctx, name) == nil {
		return err
	}
	return s.bucket.Put(ctx, name, nil)
}

// rewriteTables has those written afresh that held anything in the clear, since a deleted row stays in its file.
func (s *ledger) rewriteTables(ctx context.Context) error {
	_, err := s.db.Pool.Exec(ctx, `VACUUM (FULL, ANALYZE) sliceproof.outcomes, sliceproof.open_requests, sliceproof.recent_segments, sliceproof.batches`)
	return err
}
