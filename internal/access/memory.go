package access

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/deploy"
	"github.com/sliceproof/sliceproof/internal/grant"
	"github.com/sliceproof/sliceproof/internal/store"
)

// The operator's folder keeps a copy of the restrictions, for the day when the stores and the gateways have lost theirs.

// remembered returns the restrictions that a layout has.
func remembered(l *deploy.Layout) (t store.Tokens, err error) {
	t.Merge(store.Tokens{Revoked: l.Revoked})
	t.Merge(store.Tokens{Revoked: store.Erasing(l.Erased...)})
	if l.Limits != nil {
		err = json.Unmarshal(l.Limits, &t.Limits)
	}
	return t, err
}

// remember adds some to those.
func remember(l *deploy.Layout, restrictions store.Tokens) error {
	all, err := remembered(l)
	all.Merge(restrictions)
	if l.Revoked, l.Erased = all.Revoked, slices.Sorted(slices.Values(all.Erased())); err == nil && all.Limits != nil {
		l.Limits, err = json.Marshal(all.Limits)
	}
	return err
}

// Remember copies the stores' restrictions into the folder, which has had no word of those that were made through a gateway.
func Remember(ctx context.Context, dir string) error {
	known, err := tellStores(ctx, dir, store.Tokens{})
	if err != nil {
		return err
	}
	restrictions := known.Restrictions()
	if has, err := Remembered(dir); err != nil || new(restrictions.Beyond(has)).Empty() {
		return err
	}
	return deploy.Edit(dir, func(l *deploy.Layout) error { return remember(l, restrictions) })
}

// Remembered returns the restrictions that a cluster's folder has. A store's host with no cluster.json has none.
func Remembered(dir string) (store.Tokens, error) {
	l, err := deploy.Load(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return store.Tokens{}, nil
	} else if err != nil {
		return store.Tokens{}, fmt.Errorf("%w: put it back", err)
	}
	return remembered(l)
}

// RevokeAgain gives stores that have gone back the Remembered restrictions, and returns once those are in force.
func RevokeAgain(ctx context.Context, dir string) error {
	restrictions, err := Remembered(dir)
	if err != nil || restrictions.Empty() {
		return err
	}
	if _, err := tellStores(ctx, dir, restrictions); err != nil {
		return err
	}
	return waitOut(ctx, store.LeaseEnd)
}

// Working names the tokens that work in a cluster whose stores have some changes.
func Working(dir string, changes *store.Tokens) []string {
	names, first := []string{}, map[string]string{}
	if l, err := deploy.Load(dir); err != nil {
		names = append(names, "those that the cluster was laid out with")
	} else if known, err := ledger(l, changes); err == nil {
		changes = known.Tokens
	} else { // as on a store's host
		for tenant, token := range l.Tenants {
			first[tenant] = cluster.HashToken(token)
		}
	}
	for _, g := range grant.All(first, changes) {
		switch {
		case g.IsRevoked(changes) || !g.Expires.IsZero() && time.Now().After(g.Expires):
		case g.Name == g.Tenant:
			names = append(names, g.Name)
		default:
			names = append(names, fmt.Sprintf("%s (%s)", g.Name, cmp.Or(g.Tenant, string(g.Role))))
		}
	}
	return names
}
