package access

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/storage/grant"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/vault"
)

var errNoToken = errors.New("has no token")

// EraseTenant revokes a tenant, cancels its jobs, waits until all that it had open has an outcome, and destroys its key.
// It may be interrupted and run again.
func EraseTenant(ctx context.Context, dir, tenant string) error {
	before, err := deploy.Load(dir)
	if err != nil {
		return err
	}
	revoking := RevokeTenant(ctx, dir, tenant)
	if errors.Is(revoking, errNoToken) { // as after a restore
		revoking = withStores(ctx, dir, func(ctx context.Context, stores *vault.Vault) error {
			if has, err := stores.HasOutcomes(ctx, tenant); has || err != nil || slices.Contains(before.Erased, tenant) {
				return err
			}
			return revoking
		})
	}
	if revoking != nil {
		return revoking
	}
	if err := destroyKey(ctx, dir, tenant); err != nil {
		return err
	}
	entry := &store.Tokens{Revoked: store.Erasing(tenant)}
	if err := deploy.Edit(dir, func(l *deploy.Layout) error { return remember(l, entry) }); err != nil {
		return err
	}
	if err := revoke(ctx, dir, entry.Revoked); err != nil { // which also ends any token that it has been given meanwhile
		return err
	}
	return waitOut(ctx, store.LeaseEnd)
}

// destroyKey holds the folder's lock, which keeps the tenant from being given a new token there.
func destroyKey(ctx context.Context, dir, tenant string) error {
	return deploy.EditInSteps(dir, func(l *deploy.Layout, save func() error) error {
		if l.Tenants[tenant] != "" {
			return fmt.Errorf("%s has just been given a new token, and was not erased", tenant)
		}
		for giveUp := time.Now().Add(2 * l.Deadline.Duration); ; {
			err := withStores(ctx, dir, func(ctx context.Context, stores *vault.Vault) error {
				if err := stores.Drain(ctx, tenant); err != nil {
					return err
				}
				if !slices.Contains(l.Erased, tenant) {
					l.Erased = append(l.Erased, tenant)
				}
				if err := save(); err != nil {
					return err
				}
				return stores.Erase(ctx, tenant)
			})
			if !errors.Is(err, vault.ErrOpen) {
				return err
			}
			if time.Now().After(giveUp) || !process.Sleep(ctx, time.Second) {
				return fmt.Errorf("%s is revoked, but %w, so nothing was erased: run this again once they have finished", tenant, err)
			}
		}
	})
}

// checkNotErased refuses a name whose key is gone.
func checkNotErased(ctx context.Context, dir, tenant string) error {
	return withStores(ctx, dir, func(ctx context.Context, stores *vault.Vault) error {
		erased, err := stores.IsErased(ctx, tenant)
		if erased {
			return grant.Erased(tenant)
		}
		return err
	})
}
