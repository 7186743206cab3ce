package blobs

// A commit marker is an object that gives the hash of the segment with a given number. Markers make the bucket a whole
// copy of the log, which outlives any restore of the database:
//
//  1. A marker is written only for a head whose commit is durable, and is replaced only if it is damaged.
//  2. A head is marked before any answer shows it, or an outcome in it.
//  3. A head is marked before its child is committed. So the markers have no gap, and only the last head may lack one.
//
// A bucket's replica may still have gaps, since it need not get the objects in order. So only a listing shows where the log ends.

import (
	"context"
	"errors"
	"fmt"
	"sort"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/bucket"
)

var (
	ErrForked = errors.New("the bucket has marked another segment with that number")
	ErrBehind = errors.New("the bucket lacks segment")
)

// These begin the names of the markers and of the segments.
const MarkerFolder, SegmentFolder = "heads/", "segments/"

// MarkerName sorts as the numbers do.
func MarkerName(number uint64) string { return fmt.Sprintf("%s%012d", MarkerFolder, number) }

// ReadListedMarker reads a marker that a listing has named.
func (b *Bucket) ReadListedMarker(ctx context.Context, name string) (store.Head, error) {
	var number uint64
	if _, err := fmt.Sscanf(name, MarkerFolder+"%d", &number); err != nil {
		return store.Head{}, fmt.Errorf("the object %s is no marker", name)
	}
	head, err := b.ReadMarker(ctx, number)
	if errors.Is(err, store.ErrNotFound) {
		err = fmt.Errorf("the bucket lists %s, and does not have it, or it is damaged", name)
	}
	return head, err
}

// ReadMarker returns the marked head that has a number, or store.ErrNotFound. A marker that is damaged says no more than
// one that is lost, so its error matches both that and bucket.ErrDamaged.
func (b *Bucket) ReadMarker(ctx context.Context, number uint64) (store.Head, error) {
	hash, err := b.Get(ctx, MarkerName(number))
	if errors.Is(err, bucket.ErrDamaged) {
		err = fmt.Errorf("%w, so the marker is %w", err, store.ErrNotFound)
	}
	if err != nil {
		return store.Head{}, err
	}
	if len(hash) != len(store.Digest{}) {
		return store.Head{}, fmt.Errorf("the object %s is no marker", MarkerName(number))
	}
	head := store.Head{Number: number, Hash: store.Digest(hash)}
	b.sawHead(head)
	return head, nil
}

// WriteMarker writes a marker that is new, or whose read has failed with store.ErrNotFound.
func (b *Bucket) WriteMarker(ctx context.Context, head store.Head, reading error) error {
	if errors.Is(reading, bucket.ErrDamaged) {
		return b.Put(ctx, MarkerName(head.Number), head.Hash[:])
	}
	return b.Create(ctx, MarkerName(head.Number), head.Hash[:])
}

// CheckMarker makes a head's marker again if it is lost.
func (b *Bucket) CheckMarker(ctx context.Context, want store.Head) error {
	marked, err := b.ReadMarker(ctx, want.Number)
	switch {
	case errors.Is(err, store.ErrNotFound):
		if err := b.CheckSegment(ctx, want); err != nil {
			return err
		}
		return b.WriteMarker(ctx, want, err)
	case err == nil && marked != want:
		return ErrForked
	}
	return err
}

// LastMarked returns the highest number that has a marker, or 0.
func (b *Bucket) LastMarked(ctx context.Context) (_ uint64, failure error) {
	const beyond = 1e12 // no name has more digits
	last := sort.Search(beyond, func(number int) bool {
		var later string
		if failure == nil {
			later, failure = b.Next(ctx, MarkerFolder, MarkerName(uint64(number)))
		}
		return later == ""
	})
	return uint64(last), failure
}
