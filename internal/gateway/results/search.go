package results

import (
	"context"

	"github.com/sliceproof/sliceproof/internal/store"
)

// MaxSearch is how many segments one call searches without waiting.
const MaxSearch = 256

// Search goes through the log until a segment decides any of a tenant's IDs, and returns how far it got.
// That can take a core many milliseconds, so a tenant has one search at a time.
func (r *Reader) Search(
	ctx context.Context, tenant string, ids []string, after, until uint64,
) (_ uint64, statuses []store.Status, err error) {
	if after >= r.head.Load() {
		return after, nil, nil
	}
	err = r.searching.Do(ctx, tenant, func() error {
		for after < min(until, r.head.Load()) && len(statuses) == 0 {
			after++
			s, err := r.segment(ctx, tenant, after)
			if err != nil {
				return err
			}
			statuses = s.decisions(tenant, ids)
		}
		return nil
	})
	return after, statuses, err
}
