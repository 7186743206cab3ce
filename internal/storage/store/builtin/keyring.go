package builtin

import (
	"context"

	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// KeyringCall is store.KeyringKeeper's. Given the zero value, a store that has no quorum answers with its archive's copy.
var KeyringCall = call[store.Keyring, store.Keyring]("keyring", 16<<20, 16<<20)

func (c *Client) Keyring(ctx context.Context, next store.Keyring) (store.Keyring, error) {
	if !next.IsNone() {
		return value(ask(ctx, c, KeyringCall, &next, quick))
	}
	return orCopy(ctx, func(ctx context.Context) (store.Keyring, error) { return c.Keyring(ctx, store.LatestKeyring) }, c.copiedKeyring)
}

// copiedKeyring returns the latest copy among the stores that answer soon, since any one of them may have an old disk.
func (c *Client) copiedKeyring(ctx context.Context) (latest store.Keyring, found bool) {
	for copied := range askAll(ctx, c, KeyringCall, new(store.Keyring)) {
		if copied.Serial > latest.Serial {
			latest = copied
		}
	}
	return latest, !latest.IsNone()
}
