package vault

// A restore or a go-on may bring an erased tenant's key back. The tokens outlast both, so each erasure has an entry there.

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// IsErased reports whether the stored ring has lost a tenant's key.
func (k *Keys) IsErased(ctx context.Context, tenant string) (bool, error) {
	ring, err := k.StoredRing(ctx)
	if ring == nil || err != nil {
		return false, err
	}
	_, gone := ring.Tenant(tenant)
	return gone != nil, nil
}

// HasOutcomes tells a tenant whose tokens stayed behind in an earlier cluster from a name that is misspelt.
func (v *Vault) HasOutcomes(ctx context.Context, tenant string) (bool, error) {
	found, err := v.Store.Positions(ctx, tenant, store.Position{}, 1)
	return len(found) > 0, err
}

// KeepErased erases again each tenant that the tokens list as erased, if the log lacks that, until ctx ends.
// It also gives the tokens each erasure that only the keyring has.
func (v *Vault) KeepErased(ctx context.Context, tokens func() *store.Tokens, log *slog.Logger) {
	var done *store.Tokens
	settled := map[string]bool{}
	for pause := time.Duration(0); process.Sleep(ctx, pause); {
		known := tokens()
		if pause = 100 * time.Millisecond; v.listErasures(ctx, known) != nil {
			pause = 2 * time.Second
		}
		if known == done {
			continue
		}
		done = known
		for _, tenant := range known.Erased() {
			if settled[tenant] {
				continue
			}
			err := v.eraseAgain(ctx, tenant)
			if settled[tenant] = err == nil; err != nil {
				if done, pause = nil, 2*time.Second; !errors.Is(err, ErrOpen) && !errors.Is(err, store.ErrUnavailable) {
					log.Warn("a tenant whose erasure was undone has yet to be erased again", "tenant", tenant, "error", err)
				}
			}
		}
	}
}

// listErasures adds the entry of an erasure that was interrupted, or made by release 0.2.0.
func (v *Vault) listErasures(ctx context.Context, known *store.Tokens) error {
	ring := v.known()
	if ring == nil {
		return nil
	}
	all := store.Tokens{Revoked: store.Erasing(ring.Record().Disposal.Erased...)}
	missing := all.Beyond(*known)
	if missing.Empty() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	_, err := v.Tokens(ctx, missing)
	return err
}

func (v *Vault) eraseAgain(ctx context.Context, tenant string) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	if logged, err := v.hasNotice(ctx, tenant); err != nil || logged {
		return err
	}
	if err := v.Drain(ctx, tenant); err != nil {
		return err
	}
	return v.Erase(ctx, tenant)
}

// hasNotice reports whether the log has the notice that the ring names for a tenant's erasure. A go-on may have given that up.
func (v *Vault) hasNotice(ctx context.Context, tenant string) (bool, error) {
	ring, err := v.StoredRing(ctx)
	if err != nil || ring == nil {
		return false, err
	}
	number := ring.Record().Notices[tenant]
	if head, err := v.Head(ctx); err != nil || number == 0 || number > head {
		return false, err
	}
	s, err := v.Segment(ctx, number)
	if errors.Is(err, store.ErrGivenUp) {
		return false, nil
	}
	return err == nil && slices.ContainsFunc(s.Notices, func(record []byte) bool { return announces(record, tenant) }), err
}
