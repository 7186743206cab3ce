package vault

import (
	"context"
	"errors"

	"github.com/sliceproof/sliceproof/internal/storage/body"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// Disclose returns a segment for an auditor. It reads the ring afresh, and last, so that it gives no key
// that has been destroyed, and knows the notice of whatever the segment has lost.
func (v *Vault) Disclose(ctx context.Context, number uint64) (*body.Disclosure, error) {
	s, err := v.Segment(ctx, number)
	if errors.Is(err, store.ErrGivenUp) {
		h, err := store.HeadingOf(ctx, v, number)
		return &body.Disclosure{Segment: h.Encode(), Lost: true, Notices: []uint64{v.known().Record().GivenUp.Notice.Number}}, err
	}
	if err != nil {
		return nil, err
	}
	ring, err := v.StoredRing(ctx)
	if err != nil {
		return nil, err
	} else if ring == nil && !s.Format1 {
		return nil, ErrKeysLost
	}
	return body.Disclose(s, ring)
}
