// Package access changes who may use a running cluster: tenants by their tokens, and nodes
// by their certificates. The stores hold the hashes, which the gateways follow.
//
// It promises that a token is durable in the stores before it is reported, and a revocation final. It may import store,
// deploy and the packages below those.
package access

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/node/pki"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/storage/grant"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/connect"
	"github.com/sliceproof/sliceproof/internal/storage/vault"
)

// patience outlasts an election.
const patience = 15 * time.Second

// briefPatience is for the commands that can do without the stores.
const briefPatience = 4 * time.Second

// AddTenant gives a tenant a token and limits, in the cluster whose folder is dir. A tenant that has a token
// already keeps it, and token is empty unless cluster.json has that. serial is the serial number of the new limits, or zero if there are none. If it fails halfway,
// it may be run again.
func AddTenant(ctx context.Context, dir, tenant string, change api.LimitsChange) (token string, serial uint64, err error) {
	if err := checkNotErased(ctx, dir, tenant); err != nil {
		return "", 0, err
	}
	return addTenant(ctx, dir, tenant, change, tellStores)
}

func addTenant(
	ctx context.Context, dir, tenant string, change api.LimitsChange, tell func(context.Context, string, store.Tokens) (*store.Tokens, error),
) (token string, serial uint64, err error) {
	err = deploy.EditInSteps(dir, func(l *deploy.Layout, save func() error) error {
		known, err := knownTokens(ctx, l)
		if err != nil {
			return err
		}
		if err := checkFolder(l, known, tenant); err != nil {
			return err
		}
		drawn := l.Unconfirmed[tenant]
		if drawn == "" || known.Revoked[cluster.HashToken(drawn)] {
			drawn = rand.Text()
		}
		changes, first, err := known.AddTenant(tenant, change, cluster.HashToken(drawn))
		if err != nil {
			return err
		}
		if serial = changes.Limits[tenant].Serial; !first.Empty() {
			changes.Issued, changes.Revoked = map[string]string{cluster.HashToken(drawn): tenant}, first.Revoked
			// The token is saved before the stores can have it, or a second run would take it for someone else's.
			if l.Unconfirmed == nil {
				l.Unconfirmed = map[string]string{}
			}
			l.Unconfirmed[tenant] = drawn
			if err := save(); err != nil {
				return err
			}
		}
		after, err := tell(ctx, dir, changes)
		if err != nil {
			return err
		}
		if !grant.Kept(after, changes) {
			return fmt.Errorf("the stores have kept other limits for %s, which were set from elsewhere: run this again", tenant)
		}
		if !first.Empty() {
			l.Tenants[tenant] = drawn
			delete(l.Unconfirmed, tenant)
		}
		err = remember(l, after)
		token = l.Tenants[tenant]
		return err
	})
	if err == nil && serial > 0 {
		err = waitOut(ctx, store.LeaseEnd)
	}
	return token, serial, err
}

// checkFolder refuses a folder that disagrees with the stores about a tenant's token. One that a folder has issued is recorded
// by the tenant's name alone.
func checkFolder(l *deploy.Layout, known *grant.Ledger, tenant string) error {
	if slices.Contains(erased(l, known.Tokens), tenant) {
		return grant.Erased(tenant)
	}
	own, unconfirmed := cluster.HashToken(l.Tenants[tenant]), cluster.HashToken(l.Unconfirmed[tenant])
	if l.Tenants[tenant] != "" && known.Issued[own] == "" && !known.Revoked[own] {
		return fmt.Errorf("the stores lack the token that cluster.json has for %s, as after a restore. "+
			"A gateway that remembers it gives it back; otherwise revoke the tenant first", tenant)
	}
	for hash, record := range known.Issued {
		if record == tenant && !known.Revoked[hash] && hash != own && hash != unconfirmed {
			return fmt.Errorf("%s has a token that cluster.json lacks. Either this folder is an old copy, or someone else issued it: "+
				"to end it, revoke the tenant first", tenant)
		}
	}
	return nil
}

// RevokeTenant revokes every token of a tenant, and returns nil once that is final: no gateway takes one again, whatever
// it is cut off from, and whichever minority of the stores come back with old disks. After an error it may be run again.
func RevokeTenant(ctx context.Context, dir, tenant string) error {
	return revokeTokens(ctx, dir, grant.OfTenant(tenant), fmt.Errorf("%s %w", tenant, errNoToken))
}

// RevokeToken is RevokeTenant for the one with a name.
func RevokeToken(ctx context.Context, dir, name string) error {
	return revokeTokens(ctx, dir, grant.OfToken(name), fmt.Errorf("there is no token named %q", name))
}

func revokeTokens(ctx context.Context, dir string, s grant.Subject, errNone error) error {
	var verdict error
	err := deploy.Edit(dir, func(l *deploy.Layout) error {
		known, err := knownTokens(ctx, l)
		if err != nil {
			return err
		}
		for _, kept := range []map[string]string{l.Tenants, l.Unconfirmed} {
			if token, has := kept[s.Name]; has { // which the stores may lack
				known.All = append(known.All, grant.Grant{Token: grant.First(s.Name), Hash: cluster.HashToken(token)})
				delete(kept, s.Name)
			}
		}
		entries := known.Revocation(s, rand.Text())
		if entries == nil {
			return errNone
		}
		if err := remember(l, known.Tokens); err != nil {
			return err
		}
		verdict = revokeFrom(ctx, l, entries)
		return unlessInForce(verdict)
	})
	if err != nil || verdict != nil {
		return cmp.Or(err, verdict)
	}
	return waitOut(ctx, store.LeaseEnd)
}

// revoke is store.Store.Revoke, with the operator's certificate.
func revoke(ctx context.Context, dir string, entries map[string]bool) error {
	return withStores(ctx, dir, func(ctx context.Context, stores *vault.Vault) error { return stores.Revoke(ctx, entries) })
}

// revokeFrom is revoke for entries that the layout is to remember, in case the stores lose them.
func revokeFrom(ctx context.Context, l *deploy.Layout, entries map[string]bool) error {
	if err := remember(l, &store.Tokens{Revoked: entries}); err != nil {
		return err
	}
	return revoke(ctx, l.Dir, entries)
}

// unlessInForce returns nil if a majority have the revocation, since cluster.json must then say so too.
func unlessInForce(verdict error) error {
	if _, ok := errors.AsType[*store.NotFinal](verdict); ok {
		return nil
	}
	return verdict
}

// waitOut waits for the end of the leases that were granted before a revocation.
func waitOut(ctx context.Context, leases time.Duration) error {
	if !process.Sleep(ctx, leases) {
		return store.Unavailable(context.Cause(ctx))
	}
	return nil
}

// RevokeRetiredKeys makes the retirements that the operator's folder knows of final, as RevokeTenant does a revocation.
// A gateway that starts from an old folder then learns of them with its first lease.
func RevokeRetiredKeys(ctx context.Context, dir string) error {
	notices, err := deploy.RetiredNotices(dir)
	if err != nil || len(notices) == 0 {
		return err
	}
	return revoke(ctx, dir, store.Retiring(notices))
}

// Strays returns the tenants that have a token which works, and which cluster.json does not list as theirs.
func Strays(ctx context.Context, dir string) ([]string, error) {
	l, err := deploy.Load(dir)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, briefPatience)
	defer cancel()
	known, err := knownTokens(ctx, l)
	if err != nil {
		return nil, err
	}
	strays := []string{}
	for _, g := range known.All {
		if !g.IsRevoked(known.Tokens) && g.Role == api.Tenant && g.Hash != cluster.HashToken(l.Tenants[g.Tenant]) {
			strays = append(strays, g.Tenant)
		}
	}
	slices.Sort(strays)
	return slices.Compact(strays), nil
}

// knownTokens returns what the stores know, with the tokens that the cluster was laid out with. cluster.json is not
// enough, since a token may have been deleted from it, or issued from another copy of the folder.
func knownTokens(ctx context.Context, l *deploy.Layout) (*grant.Ledger, error) {
	known, err := tellStores(ctx, l.Dir, store.Tokens{})
	if err != nil {
		return nil, err
	}
	return ledger(l, known)
}

// ledger reads some changes as the folder's gateways would. Any one of their folders will do.
func ledger(l *deploy.Layout, changes *store.Tokens) (*grant.Ledger, error) {
	failure := errors.New("no gateway's folder says which tokens the cluster was laid out with")
	for _, n := range l.Nodes {
		if n.Role != cluster.Gateway {
			continue
		}
		var keys pki.Secrets
		gateway, err := cluster.LoadConfig(n.Config)
		if err == nil {
			err = cluster.ReadJSON(gateway.Keys, &keys)
		}
		if failure = errors.Join(failure, err); err != nil {
			continue
		}
		all := &store.Tokens{Issued: map[string]string{}}
		for tenant, hash := range gateway.Tenants {
			all.Issued[hash] = tenant
		}
		all.Merge(*changes)
		return grant.Read(nil, all, keys.AdminTokens, time.Now()), nil
	}
	return nil, failure
}

// Tenants lists those that have a token which works and never expires. cluster.json has only their first tokens, and misses what was
// done through a gateway. The other tenants get their new tokens from Carry, since a token that a cluster is laid out with can't expire.
func Tenants(ctx context.Context, l *deploy.Layout) (names []string, _ error) {
	known, err := knownTokens(ctx, l)
	if err != nil {
		return nil, err
	}
	for _, g := range known.All {
		if g.Role == api.Tenant && !g.IsRevoked(known.Tokens) && !l.Revoked[g.Hash] && g.Expires.IsZero() {
			names = append(names, g.Tenant)
		}
	}
	slices.Sort(names)
	return slices.Compact(names), nil
}

// tellStores is store.Store.Tokens, with the operator's certificate.
func tellStores(ctx context.Context, dir string, changes store.Tokens) (all *store.Tokens, err error) {
	err = withStores(ctx, dir, func(ctx context.Context, stores *vault.Vault) error {
		all, err = stores.Tokens(ctx, changes)
		return err
	})
	return all, err
}

// withStores gives f a client with the operator's certificate, and a deadline.
func withStores(ctx context.Context, dir string, f func(context.Context, *vault.Vault) error) error {
	admin, err := deploy.LoadAdmin(dir)
	if err != nil {
		return err
	}
	credentials, err := rpc.LoadCredentials(admin)
	if err != nil {
		return err
	}
	defer credentials.Close()
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	stores, closeStores, err := connect.Store(admin, credentials)
	if err != nil {
		return err
	}
	defer closeStores()
	return f(ctx, vault.New(stores, vault.MastersOf(credentials)))
}
