package external

// A commit marker is an object that gives the hash of the segment with a given number. Markers make the bucket a whole
// copy of the log, which outlives any restore of the database:
//
//  1. A marker is written only for a head whose commit is durable, and is never replaced.
//  2. A head is marked before any answer shows it, or an outcome in it.
//  3. A head is marked before its child is committed. So the markers have no gap, and only the last head may lack one.

import (
	"context"
	"errors"
	"fmt"

	"github.com/sliceproof/sliceproof/internal/store"
)

var errForked = errors.New("the bucket has marked another segment with that number")

func markerName(number uint64) string { return fmt.Sprintf("heads/%012d", number) }

func segmentName(h store.Head) string { return fmt.Sprintf("segments/%012d-%x", h.Number, h.Hash) }

// readMarker returns the marked head that has a number, or store.ErrNotFound.
func (s *Store) readMarker(ctx context.Context, number uint64) (store.Head, error) {
	hash, err := s.bucket.Get(ctx, markerName(number))
	if err != nil {
		return store.Head{}, err
	}
	if len(hash) != len(store.Digest{}) {
		return store.Head{}, fmt.Errorf("the object %s is no marker", markerName(number))
	}
	head := store.Head{Number: number, Hash: store.Digest(hash)}
	s.rememberHead(head)
	return head, nil
}

func (s *Store) rememberHead(head store.Head) {
	s.seen.learn(func(k *knowledge) {
		if head.Number > k.head.Number {
			k.head = head
		}
	})
}

// ensureMarker makes sure that a head which a durable transaction saw is marked.
func (s *Store) ensureMarker(ctx context.Context, head store.Head) error {
	if head.Number == 0 || head == s.seen.knowledge().head {
		return nil
	}
	marked := head
	err := retry(ctx, func() (err error) {
		marked, err = s.readMarker(ctx, head.Number)
		if !errors.Is(err, store.ErrNotFound) {
			return err
		}
		marked = head
		return s.bucket.Create(ctx, markerName(head.Number), head.Hash[:])
	})
	if err != nil {
		return err
	}
	if marked != head {
		return fmt.Errorf("%w: %w", store.ErrUnavailable, errForked) // and the next transaction finds the database old
	}
	s.rememberHead(head)
	return nil
}
