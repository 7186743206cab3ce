package vault

import (
	"context"

	"github.com/sliceproof/sliceproof/internal/storage/body"
)

// Disclose returns a segment for an auditor. It reads the ring afresh, and last, so that it gives no key
// that has been destroyed, and knows the notice of whatever the segment has lost.
func (v *Vault) Disclose(ctx context.Context, number uint64) (*body.Disclosure, error) {
	s, err := v.Segment(ctx, number)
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
