package access

import (
	"cmp"
	"context"

	"github.com/sliceproof/sliceproof/internal/deploy"
	"github.com/sliceproof/sliceproof/internal/keyring"
	"github.com/sliceproof/sliceproof/internal/pki"
	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/vault"
)

// RetireMasterKeys puts the stored keys under the newest master key, and takes the others from the nodes. One that doesn't answer
// hears of that with its next lease.
func RetireMasterKeys(ctx context.Context, dir string, force bool) (deploy.Untold, error) {
	return deploy.RetireMasterKeys(ctx, dir, force, func(newest pki.MasterKey) error {
		return withStores(ctx, dir, func(ctx context.Context, stores *vault.Vault) error {
			if err := stores.Rewrap(ctx, keyring.Key(newest)); err != nil {
				return err
			}
			return cmp.Or(stores.AnnounceRetired(ctx, keyring.Key(newest)), waitOut(ctx, store.LeaseEnd))
		})
	})
}
