package external

// A body is written before its segment is committed, and a failure can come between the two. No head leads to such a draft, so
// each body has a row of the table drafts until it is committed. A draft is thinned as a segment is, and never deleted: the row
// of a database that came back old may name a body that was committed after all. Each row has an object in the bucket too,
// from which a repair makes the row again.

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/blobs"
)

const dropDraft = `DELETE FROM drafts WHERE body = $1`

func (s *outcomes) writeDraft(ctx context.Context, hash store.Digest, body []byte, p store.Period) error {
	draft := blobs.Draft{Body: hash, Period: p.Time}
	if err := s.transact(ctx, func(t *txn) { t.putDraft(draft) }); err != nil {
		return err
	}
	var writing errgroup.Group
	for name, data := range map[string][]byte{draft.In(blobs.NewDrafts): nil, blobs.BodyName(hash): body} {
		writing.Go(func() error { return retry(ctx, func() error { return s.bucket.Put(ctx, name, data) }) })
	}
	return writing.Wait()
}

func (t *txn) putDraft(d blobs.Draft) {
	t.Queue(`INSERT INTO drafts VALUES ($1, $2) ON CONFLICT DO NOTHING`, d.Body[:], d.Period)
}

// recoverDrafts gives the database the rows that it has lost.
func (r *repair) recoverDrafts(ctx context.Context) error {
	drafts, unlisted := r.bucket.ListDrafts(ctx, blobs.NewDrafts) // first, since an object may be moving to the other folder
	abandoned, err := r.bucket.ListDrafts(ctx, blobs.AbandonedDrafts)
	if err := cmp.Or(unlisted, err); err != nil {
		return err
	}
	return r.stepWithin(ctx, scanTime, func(t *txn) error {
		for _, d := range append(drafts, abandoned...) {
			t.putDraft(d)
		}
		return nil
	})
}

// sweepDrafts deletes the new drafts' objects whose rows are gone. It lists the objects first, since a row is written before its object.
// It returns the other drafts, and takes those for abandoned that the pass before had returned too.
func (s *ledger) sweepDrafts(ctx context.Context, before []blobs.Draft) (uncommitted []blobs.Draft, _ error) {
	drafts, err := s.bucket.ListDrafts(ctx, blobs.NewDrafts)
	if err != nil || len(drafts) == 0 {
		return nil, err
	}
	var bodies [][]byte
	if _, err := s.markedSnapshot(ctx, readValue(&bodies, `SELECT ARRAY(SELECT body FROM drafts ORDER BY 1)`)); err != nil {
		return nil, err
	}
	var ended []string
	for _, d := range drafts {
		_, hasRow := slices.BinarySearchFunc(bodies, d.Body[:], bytes.Compare)
		if hasRow && !slices.Contains(before, d) {
			uncommitted = append(uncommitted, d)
			continue
		}
		if hasRow {
			if err := s.bucket.Put(ctx, d.In(blobs.AbandonedDrafts), nil); err != nil {
				return nil, err
			}
		}
		ended = append(ended, d.In(blobs.NewDrafts))
	}
	return uncommitted, s.deleteAll(ctx, ended)
}

// thinDraft takes one that has lost keys, and reports whether there was any.
func (s *outcomes) thinDraft(ctx context.Context, hint store.Disposal) (busy bool, _ error) {
	var hash []byte
	var period store.Period
	_, err := s.snapshot(ctx, func(b batch) {
		each(b, `SELECT body, period FROM drafts WHERE period < $1 OR erased < $2 LIMIT 1`,
			[]any{hint.Before, len(hint.Erased)}, []any{&hash, &period.Time}, func() error { return nil })
	})
	if err != nil || hash == nil {
		return false, nil // as in thinSome
	}
	ring, err := s.Keyring(ctx, store.Keyring{})
	if err != nil {
		return false, err
	}
	if err := s.bucket.ThinBody(ctx, ring.Disposal, store.Digest(hash), period); err != nil {
		return false, err
	}
	return true, s.transact(ctx, func(t *txn) {
		if period.Time < ring.Disposal.Before {
			t.Queue(dropDraft, hash)
		} else {
			t.Queue(`UPDATE drafts SET erased = $2 WHERE body = $1`, hash, len(ring.Disposal.Erased))
		}
	})
}
