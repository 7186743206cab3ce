// Package access changes who may use a running cluster: tenants by their tokens, and provers
// by their certificates. The stores hold the hashes, which the gateways follow.
//
// It promises that a token or a revocation is durable in the stores before it is reported. It may import store,
// deploy and the packages below those.
package access

import (
	"context"
	"crypto/rand"
	"fmt"
	"path/filepath"
	"time"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/deploy"
	"github.com/sliceproof/sliceproof/internal/rpc"
	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/store/connect"
)

// patience outlasts an election.
const patience = 15 * time.Second

// A Change to a tenant's limits keeps whichever is nil.
type Change struct {
	Rate   *int
	Models *[]string
}

// AddTenant gives a tenant a token and limits, in the cluster whose folder is dir. A tenant that has a token
// already keeps it. serial is the serial number of the new limits, or zero if there are none. A failure halfway
// leaves the stores with a token that nobody has, which is harmless.
func AddTenant(ctx context.Context, dir, tenant string, change Change) (token string, serial uint64, err error) {
	err = deploy.Edit(dir, func(l *deploy.Layout) error {
		var changes store.Tokens
		if change != (Change{}) {
			limits, err := change.apply(ctx, dir, tenant)
			if err != nil {
				return err
			}
			changes.Limits, serial = map[string]store.Limits{tenant: limits}, limits.Serial
		}
		token = l.Tenants[tenant]
		if token == "" {
			token = rand.Text()
			l.Tenants[tenant], changes.Issued = token, map[string]string{cluster.HashToken(token): tenant}
		} else if serial == 0 {
			return fmt.Errorf("%s has a token, in cluster.json; to replace it, revoke it first", tenant)
		}
		_, err := tellStores(ctx, dir, changes)
		return err
	})
	return token, serial, err
}

func (c Change) apply(ctx context.Context, dir, tenant string) (store.Limits, error) {
	known, err := tellStores(ctx, dir, store.Tokens{})
	if err != nil {
		return store.Limits{}, err
	}
	limits := known.Limits[tenant]
	// After a restore the gateways may remember a higher serial number than the stores do. Using the time keeps
	// the new one above it.
	limits.Serial = max(limits.Serial+1, uint64(time.Now().UnixMicro()))
	if c.Rate != nil {
		limits.Rate = *c.Rate
	}
	if c.Models != nil {
		limits.Models = *c.Models
	}
	return limits, nil
}

// RevokeTenant revokes every token of a tenant. It returns the one that was in cluster.json, if any.
func RevokeTenant(ctx context.Context, dir, tenant string) (token string, err error) {
	err = deploy.Edit(dir, func(l *deploy.Layout) error {
		hashes, err := live(ctx, dir, tenant)
		if err != nil {
			return err
		}
		if token = l.Tenants[tenant]; token != "" {
			hashes[cluster.HashToken(token)] = true
		}
		if len(hashes) == 0 {
			return fmt.Errorf("%s has no token", tenant)
		}
		delete(l.Tenants, tenant)
		_, err = tellStores(ctx, dir, store.Tokens{Revoked: hashes})
		return err
	})
	return token, err
}

// RevokeProver revokes every certificate that a prover has had, and takes it out of the layout.
func RevokeProver(ctx context.Context, dir, name string) error {
	return deploy.RemoveProver(dir, name, func() error {
		_, err := tellStores(ctx, dir, store.Tokens{Revoked: map[string]bool{store.RevokedProver(name): true}})
		return err
	})
}

// live returns the hashes of the tenant's tokens that the gateways accept. cluster.json is not enough, since a
// token may have been deleted from it, or issued from another copy of the folder.
func live(ctx context.Context, dir, tenant string) (map[string]bool, error) {
	known, err := tellStores(ctx, dir, store.Tokens{})
	if err != nil {
		return nil, err
	}
	gateway, err := cluster.LoadConfig(filepath.Join(dir, "gateway-1", cluster.ConfigFile))
	if err != nil {
		return nil, err
	}
	if hash, ok := gateway.Tenants[tenant]; ok {
		known.Merge(store.Tokens{Issued: map[string]string{hash: tenant}})
	}
	hashes := map[string]bool{}
	for hash, owner := range known.Issued {
		if owner == tenant && !known.Revoked[hash] {
			hashes[hash] = true
		}
	}
	return hashes, nil
}

// tellStores is store.Store.Tokens, with the operator's certificate.
func tellStores(ctx context.Context, dir string, changes store.Tokens) (*store.Tokens, error) {
	admin, err := deploy.LoadAdmin(dir)
	if err != nil {
		return nil, err
	}
	credentials, err := rpc.LoadCredentials(admin)
	if err != nil {
		return nil, err
	}
	defer credentials.Close()
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	stores, closeStores, err := connect.Store(admin, credentials)
	if err != nil {
		return nil, err
	}
	defer closeStores()
	return stores.Tokens(ctx, changes)
}
