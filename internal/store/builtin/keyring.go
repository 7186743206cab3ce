package builtin

import (
	"context"

	"github.com/sliceproof/sliceproof/internal/store"
)

// KeyringCall is store.KeyringKeeper's.
var KeyringCall = call[store.Keyring, store.Keyring]("keyring", 16<<20, 16<<20)

func (c *Client) Keyring(ctx context.Context, next store.Keyring) (store.Keyring, error) {
	return value(ask(ctx, c, KeyringCall, &next, quick))
}
