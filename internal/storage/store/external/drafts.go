package external

// A body is written before its segment is committed, and a failure can come between the two. No head leads to such a draft, so
// each body has a row of the table drafts until it is committed. A draft is thinned as a segment is, and never deleted: the row
// of a database that came back old may name a body that was committed after all.

import (
	"context"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/blobs"
)

const dropDraft = `DELETE FROM drafts WHERE body = $1`

func (s *outcomes) writeDraft(ctx context.Context, hash store.Digest, body []byte, p store.Period) error {
	err := s.transact(ctx, func(t *txn) { t.Queue(`INSERT INTO drafts VALUES ($1, $2) ON CONFLICT DO NOTHING`, hash[:], p.Time) })
	if err != nil {
		return err
	}
	return retry(ctx, func() error { return s.bucket.Put(ctx, blobs.BodyName(hash), body) })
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
