// Package salts gives a salt to each request that comes without one, so that its receipt confirms no guess of its claim.
//
// It promises that every gateway derives the same salt for a tenant's ID, for as long as the tenant exists. It may import vault.
package salts

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/role/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/vault"
)

// A Salter is one gateway's. It is safe for concurrent use.
type Salter struct {
	vault *vault.Vault
	// A gateway of the saltless release would take a salted request that is sent again for a conflict. These say
	// that one has been heard lately, and that there is known to be none that is only silent.
	mixed, upgraded atomic.Bool
}

// New returns a Salter, which needs Watch.
func New(v *vault.Vault) *Salter { return &Salter{vault: v} }

// Key is vault.Vault.SaltKey.
func (s *Salter) Key(ctx context.Context, tenant string) ([32]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, limit.StoreTime)
	defer cancel()
	return s.vault.SaltKey(ctx, tenant)
}

// Adds reports whether new requests are to get salts. The answer may change during a job's upload.
func (s *Salter) Adds(ctx context.Context) (bool, error) {
	if s.mixed.Load() || s.upgraded.Load() {
		return !s.mixed.Load(), nil
	}
	ctx, cancel := context.WithTimeout(ctx, limit.StoreTime)
	defer cancel()
	if _, err := s.vault.Cached(ctx, store.Digest{}, marker); !errors.Is(err, store.ErrNotFound) {
		s.upgraded.CompareAndSwap(false, err == nil)
		return err == nil, err
	}
	return false, nil
}

const (
	// saltless is the only release that adds no salts, and may run beside this one.
	saltless = "0.2.0"
	// patience is how long a gateway that may have that release must be silent, to count as gone.
	patience = 45 * time.Second
	// marker names the cached value which says that the cluster has been found to have no such gateway.
	marker = "salts"
)

// Watch follows the other gateways' releases until ctx ends. It calls asked after each round.
func (s *Salter) Watch(ctx context.Context, others func() []cluster.Peer, releaseOf func(context.Context, cluster.Peer) string, asked func()) {
	const period = 2 * time.Second
	var heard time.Time
	for began, marked, more := time.Now(), false, true; more; more = process.Sleep(ctx, period) {
		soon, cancel := context.WithTimeout(ctx, period/2)
		var asking sync.WaitGroup
		peers := others()
		releases := make([]string, len(peers))
		for i, peer := range peers {
			asking.Go(func() { releases[i] = releaseOf(soon, peer) })
		}
		asking.Wait()
		if cancel(); slices.Contains(releases, saltless) {
			heard = time.Now()
		}
		silent := slices.Contains(releases, "")
		s.mixed.Store(slices.Contains(releases, saltless) || silent && time.Since(heard) < patience)
		if !s.mixed.Load() && (!silent || time.Since(began) >= patience) {
			s.upgraded.Store(true)
		}
		if asked(); !marked && !s.mixed.Load() {
			marked = s.mark(ctx)
		}
	}
}

// mark stores the marker if the cluster has been upgraded, or is new.
func (s *Salter) mark(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, limit.StoreTime)
	defer cancel()
	if !s.upgraded.Load() {
		if catalog, err := s.vault.Catalog(ctx); err != nil || len(catalog.Published) > 0 {
			return false
		}
		s.upgraded.Store(true)
	}
	return s.vault.PutCached(ctx, store.Digest{}, marker, []byte{1}) == nil
}
