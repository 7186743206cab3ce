package access

import (
	"context"

	"github.com/sliceproof/sliceproof/internal/storage/vault"
)

// ForgetUndoneLosses is that of a vault.
func ForgetUndoneLosses(ctx context.Context, dir string) (undone bool, _ error) {
	err := withStores(ctx, dir, func(ctx context.Context, stores *vault.Vault) (err error) {
		undone, err = stores.ForgetUndoneLosses(ctx)
		return err
	})
	return undone, err
}
