package external

// A commit marker is an object that gives the hash of the segment with a given number. Markers make the bucket a whole
// copy of the log, which outlives any restore of the database:
//
//  1. A marker is written only for a head whose commit is durable, and is replaced only if it is damaged.
//  2. A head is marked before any answer shows it, or an outcome in it.
//  3. A head is marked before its child is committed. So the markers have no gap, and only the last head may lack one.
//
// A bucket's replica may still have gaps, since it need not get the objects in order. So only a listing shows where the log ends.

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/store/external/bucket"
)

var (
	errForked = errors.New("the bucket has marked another segment with that number")
	errBehind = errors.New("the bucket lacks segment")
)

const markerFolder, segmentFolder = "heads/", "segments/"

func markerName(number uint64) string { return fmt.Sprintf("%s%012d", markerFolder, number) }

// segmentPrefix begins the names of all the segments with a number, of which the log has one at most.
func segmentPrefix(number uint64) string { return fmt.Sprintf("%s%012d", segmentFolder, number) }

func segmentName(h store.Head) string { return fmt.Sprintf("%s-%x", segmentPrefix(h.Number), h.Hash) }

// readListedMarker reads a marker that a listing has named.
func (s *Store) readListedMarker(ctx context.Context, name string) (store.Head, error) {
	var number uint64
	if _, err := fmt.Sscanf(name, markerFolder+"%d", &number); err != nil {
		return store.Head{}, fmt.Errorf("the object %s is no marker", name)
	}
	head, err := s.readMarker(ctx, number)
	if errors.Is(err, store.ErrNotFound) {
		err = fmt.Errorf("the bucket lists %s, and does not have it, or it is damaged", name)
	}
	return head, err
}

// checkSegment returns errBehind if the bucket lacks a head's segment.
func (s *Store) checkSegment(ctx context.Context, head store.Head) error {
	if head.Number == 0 {
		return nil
	}
	name, err := s.bucket.Next(ctx, segmentName(head), "")
	if err == nil && name == "" {
		err = fmt.Errorf("%w %d, which the database has; if it won't come back, run sliceproof store go-on", errBehind, head.Number)
	}
	return err
}

// readMarker returns the marked head that has a number, or store.ErrNotFound. A marker that is damaged says no more than
// one that is lost, so its error matches both that and bucket.ErrDamaged.
func (s *Store) readMarker(ctx context.Context, number uint64) (store.Head, error) {
	hash, err := s.bucket.Get(ctx, markerName(number))
	if errors.Is(err, bucket.ErrDamaged) {
		err = fmt.Errorf("%w, so the marker is %w", err, store.ErrNotFound)
	}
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

// writeMarker writes a marker whose read has failed with store.ErrNotFound.
func (s *Store) writeMarker(ctx context.Context, head store.Head, reading error) error {
	if errors.Is(reading, bucket.ErrDamaged) {
		return s.bucket.Put(ctx, markerName(head.Number), head.Hash[:])
	}
	return s.bucket.Create(ctx, markerName(head.Number), head.Hash[:])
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
	return s.mark(ctx, head, s.checkSegment)
}

// justWritten is the check for a segment that the caller has put in the bucket.
func justWritten(context.Context, store.Head) error { return nil }

// mark writes a head's marker if that is missing, and if its segment passes a check.
func (s *Store) mark(ctx context.Context, head store.Head, check func(context.Context, store.Head) error) error {
	if head.Number == 0 || head == s.seen.knowledge().head {
		return nil
	}
	marked := head
	err := retry(ctx, func() (err error) {
		marked, err = s.readMarker(ctx, head.Number)
		if !errors.Is(err, store.ErrNotFound) {
			return err
		}
		if err := check(ctx, head); err != nil {
			return err
		}
		marked = head
		return s.writeMarker(ctx, head, err)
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

// markAgain makes a lost marker from the database's summary. It returns store.ErrNotFound if there is none.
func (s *Store) markAgain(ctx context.Context, number uint64) (store.Head, error) {
	summaries, err := s.Summaries(ctx, number, number)
	summary, ok := summaries[number]
	if !ok {
		return store.Head{}, cmp.Or(err, error(store.ErrNotFound))
	}
	head := store.Head{Number: number, Hash: summary.Hash}
	return head, s.ensureMarker(ctx, head)
}
