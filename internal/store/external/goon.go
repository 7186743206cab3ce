package external

import (
	"context"
	"errors"
	"fmt"

	"github.com/sliceproof/sliceproof/internal/store"
)

// GoOn begins a new incarnation on a database that was restored, or is empty. It indexes the segments that
// the bucket has and the database lacks, so no outcome that was shown is lost. All else that the database
// lost stays lost: open requests, switches and changes to tokens. It returns the head.
func (s *Store) GoOn(ctx context.Context) (store.Head, error) {
	// In a wrong or emptied bucket the log would seem to end where the database says.
	if err := s.checkBucket(ctx); err != nil {
		return store.Head{}, err
	}
	if _, err := s.Migrate(ctx); err != nil {
		return store.Head{}, err
	}
	r := &repair{Store: s, unfinished: "a go-on has not finished"}
	err := r.step(ctx, func(t *txn) error {
		if t.Old == loading {
			return errors.New(loading)
		}
		return nil
	})
	if err != nil {
		return store.Head{}, err
	}
	if err := r.markOrRewind(ctx); err != nil {
		return store.Head{}, err
	}
	if err := r.catchUp(ctx); err != nil {
		return store.Head{}, err
	}
	return r.now.Head, r.finish(ctx, 0)
}

// markOrRewind undoes the last segment if another has its marker. Such a segment was never shown. Its
// requests' inputs are gone, so they are forgotten.
func (r *repair) markOrRewind(ctx context.Context) error {
	err := patiently(ctx, func(ctx context.Context) error { return r.ensureMarker(ctx, r.now.Head) })
	if !errors.Is(err, errForked) {
		return err
	}
	segment, err := r.readSegment(ctx, r.now.Head)
	if err != nil {
		return err
	}
	// No transaction of a gateway's needs an index by segment, so these are found by their keys.
	tenants, ids := columns(store.Keys(segment.Outcomes))
	return r.step(ctx, func(t *txn) error {
		t.queue(`DELETE FROM outcomes WHERE (tenant, id) IN (SELECT * FROM unnest($1::bytea[], $2::bytea[]))`, tenants, ids)
		t.queue(`DELETE FROM recent_segments WHERE segment = $1`, segment.Number)
		t.Head = store.Head{Number: segment.Number - 1, Hash: segment.Parent}
		return nil
	})
}

// catchUp indexes the marked segments after the database's head.
func (r *repair) catchUp(ctx context.Context) error {
	for {
		head, err := r.readMarker(ctx, r.now.Head.Number+1)
		if errors.Is(err, store.ErrNotFound) {
			return nil
		}
		if err != nil {
			return err
		}
		segment, err := r.readSegment(ctx, head)
		if err != nil {
			return fmt.Errorf("segment %d: %w", head.Number, err)
		}
		if err := r.extend(ctx, segment, head); err != nil {
			return err
		}
	}
}
