package vault

import (
	"cmp"
	"context"
	"slices"

	"github.com/sliceproof/sliceproof/internal/storage/body"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// FailStranded fails the open requests of release 0.1.0 if anything has been encrypted beside them, and returns how many there were.
// Only that release could prove them, and it is then shut out.
func (v *Vault) FailStranded(ctx context.Context) (int, error) {
	if held, err := v.survey(ctx); err != nil || !held.open || !held.encrypted {
		return 0, err
	}
	open, noListing := store.Listing(ctx, v.Store)
	now, err := store.LogTime(ctx, v)
	if err := cmp.Or(noListing, err); err != nil {
		return 0, err
	}
	var failures []body.Failure
	for _, r := range open.Accepted {
		if r.Ciphertext == nil {
			v.unhashed.Store(r.Header.Key, true)
			failures = append(failures, body.Failure{Request: &r, Reason: "only release 0.1.0 could prove it, and the cluster has been upgraded"})
		}
	}
	for some := range slices.Chunk(failures, 8192) {
		if _, err := v.Decide(ctx, body.Draft{Failures: some}, nil, now); err != nil {
			return 0, err
		}
	}
	return len(failures), nil
}
