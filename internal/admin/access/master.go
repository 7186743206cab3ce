package access

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/node/pki"
	"github.com/sliceproof/sliceproof/internal/storage/keyring"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/vault"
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

// A folder may be an old copy, so it never decides alone which master key is the cluster's.

// KeepRetiredMasterKeys adds a folder's to the user's copy, for the day when the folder goes back together with the nodes' disks.
func KeepRetiredMasterKeys(dir string) error {
	l, unread := deploy.Load(dir)
	own, err := deploy.LoadAdmin(dir)
	if err := cmp.Or(unread, err); err != nil {
		return err
	}
	news := store.Tokens{Revoked: map[string]bool{}}
	for _, fingerprint := range l.RetiredMasterKeys {
		news.Revoked[store.MasterKeyEntry(fingerprint)] = true
	}
	return keep(own.Cluster, news)
}

// RetiredMasterKeys returns the fingerprints of those that a backup knows of, or any copy of its cluster's restrictions that is left.
func RetiredMasterKeys(ctx context.Context, l *deploy.Layout, backup *store.Contents) []string {
	users, _ := readKept(backup.Cluster) // Remembered reports a damaged one
	retired := slices.Concat(backup.Tokens.RetiredMasterKeys(), users.RetiredMasterKeys())
	if own := folderOf(backup.Cluster, l); own != nil && own.Dir != "" {
		copies, _ := copiesOf(ctx, own, false)
		retired = slices.Concat(retired, own.RetiredMasterKeys, copies.RetiredMasterKeys())
	}
	return retired
}

// FitKeyring replaces the stored keyring by what fit makes of it, and reports whether that is another. fit is given the
// fingerprints of the master keys that the storage, the folder or the user knows to be retired.
func FitKeyring(ctx context.Context, dir string, fit func(_ store.Keyring, retired []string) (store.Keyring, error)) (changed bool, _ error) {
	l, err := loadIfAny(dir)
	if err != nil {
		return false, err
	}
	own, err := deploy.LoadAdmin(dir)
	if err != nil {
		return false, err
	}
	users, _ := readKept(own.Cluster) // RevokeAgain reports a damaged one
	err = withStores(ctx, dir, func(ctx context.Context, stores *vault.Vault) error {
		for next := store.LatestKeyring; ; changed = true {
			stored, noRing := stores.Keyring(ctx, next)
			known, err := stores.Tokens(ctx, store.Tokens{})
			if err := cmp.Or(noRing, err); err != nil {
				return err
			}
			if next, err = fit(stored, slices.Concat(known.RetiredMasterKeys(), l.RetiredMasterKeys, users.RetiredMasterKeys())); err != nil || bytes.Equal(next.Wrapped, stored.Wrapped) {
				return err
			}
		}
	})
	return changed, err
}
