package access

import (
	"bytes"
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

// RetiredMasterKeys returns the fingerprints of those that a backup knows of, or the folder that a new cluster was laid out from.
func RetiredMasterKeys(l *deploy.Layout, backup *store.Contents) []string {
	retired := backup.Tokens.RetiredMasterKeys()
	if own := folderOf(backup.Cluster, l); own != nil {
		retired = append(retired, own.RetiredMasterKeys...)
	}
	return retired
}

// FitKeyring replaces the stored keyring by what fit makes of it, and reports whether that is another.
func FitKeyring(ctx context.Context, dir string, fit func(store.Keyring) (store.Keyring, error)) (changed bool, err error) {
	err = withStores(ctx, dir, func(ctx context.Context, stores *vault.Vault) error {
		for next := store.LatestKeyring; ; changed = true {
			stored, err := stores.Keyring(ctx, next)
			if err != nil {
				return err
			}
			if next, err = fit(stored); err != nil || bytes.Equal(next.Wrapped, stored.Wrapped) {
				return err
			}
		}
	})
	return changed, err
}
