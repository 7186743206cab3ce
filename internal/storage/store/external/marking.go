package external

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/blobs"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/bucket"
)

// This file keeps the bucket's markers, which package blobs describes, in step with the database's head.

func (s *ledger) rememberHead(head store.Head) {
	s.seen.learn(func(k *knowledge) {
		if head.Number > k.head.Number {
			k.head = head
		}
	})
}

// markNew is ensureMarker for a segment that the caller has just put in the bucket, which saves two round trips.
func (s *ledger) markNew(ctx context.Context, head store.Head) error {
	if head.Number > 0 && s.bucket.WriteMarker(ctx, head, nil) == nil {
		s.rememberHead(head)
		return nil
	}
	return s.ensureMarker(ctx, head)
}

// ensureMarker makes sure that a head which a durable transaction saw is marked, if the bucket has its segment.
func (s *ledger) ensureMarker(ctx context.Context, head store.Head) error {
	s.noted.write()
	if head.Number == 0 || head == s.seen.knowledge().head {
		return nil
	}
	marked := head
	err := retry(ctx, func() (err error) {
		marked, err = s.bucket.ReadMarker(ctx, head.Number)
		if !errors.Is(err, store.ErrNotFound) {
			return err
		}
		if err := s.bucket.CheckSegment(ctx, head); err != nil {
			return err
		}
		marked = head
		return s.bucket.WriteMarker(ctx, head, err)
	})
	if err != nil {
		return err
	}
	if marked != head {
		return fmt.Errorf("%w: %w", store.ErrUnavailable, blobs.ErrForked) // and the next transaction finds the database old
	}
	s.rememberHead(head)
	return nil
}

// marked reads a marker, and makes a lost one again from the database's summary. It returns store.ErrNotFound if there is neither.
func (s *ledger) marked(ctx context.Context, number uint64) (store.Head, error) {
	marked, unread := s.bucket.ReadMarker(ctx, number)
	if !errors.Is(unread, store.ErrNotFound) {
		return marked, unread
	}
	summaries, err := s.Summaries(ctx, number, number+1)
	summary, ok := summaries[number]
	if !ok {
		return store.Head{}, cmp.Or(err, error(store.ErrNotFound))
	}
	head := store.Head{Number: number, Hash: summary.Hash}
	if _, isBelowHead := summaries[number+1]; !isBelowHead {
		return head, s.ensureMarker(ctx, head)
	}
	// A child is committed only after its parent is marked. So this marker was there once, and its segment may be lost with it.
	if err := s.bucket.WriteMarker(ctx, head, unread); !errors.Is(err, bucket.ErrExists) {
		return head, err
	}
	return head, s.ensureMarker(ctx, head)
}
