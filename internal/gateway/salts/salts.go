// Package salts gives a salt to each request that comes without one, so that its receipt confirms no guess of its claim.
//
// It promises that every gateway derives the same salt for a tenant's ID, for as long as the tenant exists. It may import vault and rpc.
package salts

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/process"
	"github.com/sliceproof/sliceproof/internal/rpc"
	"github.com/sliceproof/sliceproof/internal/vault"
)

// A Salter is one gateway's. It is safe for concurrent use.
type Salter struct {
	vault *vault.Vault
	// early says that another gateway adds no salts. It would take a salted request that is sent again for a conflict.
	early atomic.Bool
}

// New returns a Salter, which needs Watch.
func New(v *vault.Vault) *Salter { return &Salter{vault: v} }

// Key is vault.Vault.SaltKey.
func (s *Salter) Key(ctx context.Context, tenant string) ([32]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, limit.StoreTime)
	defer cancel()
	return s.vault.SaltKey(ctx, tenant)
}

// Salt returns that of a tenant's ID, and whether a new request is to have it.
func (s *Salter) Salt(ctx context.Context, tenant, id string) (salt []byte, add bool, _ error) {
	key, err := s.Key(ctx, tenant)
	if err != nil || key == [32]byte{} {
		return nil, false, err
	}
	return api.Salt(key, tenant, id), !s.early.Load(), nil
}

// saltless is the only release that adds no salts, and may run beside this one.
const saltless = "0.2.0"

// Watch follows the other gateways' releases until ctx ends. One that does not answer is taken to have the release that it last named.
// It calls asked after each round.
func (s *Salter) Watch(ctx context.Context, self string, gateways func() []cluster.Peer, dialer rpc.Dialer, asked func()) {
	const period = 2 * time.Second
	var releases sync.Map
	for more := true; more; more = process.Sleep(ctx, period) {
		soon, cancel := context.WithTimeout(ctx, period/2)
		var asking sync.WaitGroup
		var early atomic.Bool
		for _, peer := range gateways() {
			if peer.Name == self {
				continue
			}
			asking.Go(func() {
				if d, err := rpc.DescribeCall.Call(soon, dialer, peer, &struct{}{}); err == nil {
					releases.Store(peer.Name, d.Release)
				}
				if release, _ := releases.Load(peer.Name); release == saltless {
					early.Store(true)
				}
			})
		}
		asking.Wait()
		cancel()
		s.early.Store(early.Load())
		asked()
	}
}
