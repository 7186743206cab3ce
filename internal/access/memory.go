package access

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/deploy"
	"github.com/sliceproof/sliceproof/internal/grant"
	"github.com/sliceproof/sliceproof/internal/store"
)

// The operator's folder keeps a copy of the restrictions, for the day when the stores and the gateways have lost theirs.

// erased returns the tenants that a layout has as erased. It leaves out any that has since been given a token, as release 0.2.0 allowed
// once a restore had undone the erasure. To erase that again would destroy its later results.
func erased(l *deploy.Layout) []string {
	return slices.DeleteFunc(slices.Clone(l.Erased), func(tenant string) bool { return l.Tenants[tenant] != "" })
}

// remembered returns a layout's copy of the stores' restrictions.
func remembered(l *deploy.Layout) (t store.Tokens, err error) {
	t.Merge(store.Tokens{Revoked: l.Revoked})
	if l.Limits != nil {
		err = json.Unmarshal(l.Limits, &t.Limits)
	}
	return t, err
}

// remember adds some to those, and drops the tokens that they revoke.
func remember(l *deploy.Layout, restrictions store.Tokens) error {
	all, err := remembered(l)
	all.Merge(restrictions)
	maps.DeleteFunc(l.Tenants, func(tenant, token string) bool {
		return grant.Grant{Token: grant.First(tenant), Hash: cluster.HashToken(token)}.IsRevoked(&all)
	})
	l.Revoked, l.Erased = all.Revoked, slices.Compact(slices.Sorted(slices.Values(append(all.Erased(), l.Erased...))))
	if err == nil && all.Limits != nil {
		l.Limits, err = json.Marshal(all.Limits)
	}
	return err
}

// Remember tells the folder what has been done through a gateway. It writes nothing unless there is news.
func Remember(ctx context.Context, dir string) error {
	l, err := deploy.Load(dir)
	if err != nil {
		return err
	}
	known, err := tellStores(ctx, dir, store.Tokens{})
	if err != nil {
		return err
	}
	all, restrictions := grant.All(nil, known), known.Restrictions()
	inUse := func(tenant string) bool {
		return slices.ContainsFunc(all, func(g grant.Grant) bool { return g.Tenant == tenant && !g.IsRevoked(known) && !l.Revoked[g.Hash] })
	}
	if has, err := remembered(l); err != nil || new(restrictions.Beyond(has)).Empty() && !slices.ContainsFunc(l.Erased, inUse) {
		return err
	}
	return deploy.Edit(dir, func(latest *deploy.Layout) error {
		l = latest
		l.Erased = slices.DeleteFunc(l.Erased, inUse)
		return remember(l, restrictions)
	})
}

// Remembered returns the restrictions that a cluster's folder has. A store's host with no cluster.json has none.
func Remembered(dir string) (store.Tokens, error) {
	l, err := deploy.Load(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return store.Tokens{}, nil
	} else if err != nil {
		return store.Tokens{}, fmt.Errorf("%w: put it back", err)
	}
	all, err := remembered(l)
	all.Merge(store.Tokens{Revoked: store.Erasing(erased(l)...)})
	return all, err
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
