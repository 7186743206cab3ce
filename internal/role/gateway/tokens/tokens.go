// Package tokens tells a gateway who holds a bearer token, what that tenant's limits are, and which
// provers have been revoked.
//
// It promises that it forgets no change that it has been given. It is only as fresh as the last lease, which is
// for package lease to check.
package tokens

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/pki"
	"github.com/sliceproof/sliceproof/internal/storage/grant"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// A Table has the tokens of the configuration, with the changes that the stores hold. It is safe for concurrent use.
type Table struct {
	// Now, which tells when tokens expire, may be replaced before any call. It fails if the clock can't be trusted.
	Now func(context.Context) (time.Time, error)

	config  *cluster.Config
	keys    func() *pki.Keys // which name the admin's tokens
	inForce atomic.Pointer[view]

	mu                 sync.Mutex
	committed, pending store.Tokens
}

// A view never changes.
type view struct {
	// bySecret is by a token's hash. Looking one up takes a time that says nothing useful about any token.
	bySecret map[string]*entry
	byClaims map[Claims]*entry
	byHolder map[string]*entry // who have a token that is not revoked
	tenants  map[string]bool   // who have ever had one
	private  map[string][]string
	// committed is the table's, and all has its pending changes too.
	committed, all store.Tokens
}

type entry struct {
	grant.Grant
	holder string
}

// New returns a table with no changes.
func New(config *cluster.Config, keys func() *pki.Keys) *Table {
	t := &Table{config: config, keys: keys, Now: func(context.Context) (time.Time, error) { return time.Now(), nil }}
	t.apply()
	return t
}

// Merge puts changes into force, as in a store.Lease, and reports whether any was news. The keys that keys.json lists as
// retired count as committed.
func (t *Table) Merge(committed, pending store.Tokens) bool {
	retired := store.Tokens{Revoked: store.Retiring(t.keys().Retired)}
	t.mu.Lock()
	defer t.mu.Unlock()
	news := slices.Contains([]bool{t.committed.Merge(committed), t.committed.Merge(retired), t.pending.Merge(pending)}, true)
	if news {
		t.apply()
	}
	return news
}

func (t *Table) apply() {
	v := &view{bySecret: map[string]*entry{}, byClaims: map[Claims]*entry{}, byHolder: map[string]*entry{}, tenants: map[string]bool{}}
	v.committed.Merge(t.committed)
	v.all.Merge(t.committed)
	v.all.Merge(t.pending)
	v.private = grant.Private(&v.all)
	for _, g := range grant.All(t.config.Tenants, &v.all) {
		e := &entry{g, holderOf(g)}
		v.tenants[g.Tenant] = g.Role == api.Tenant
		switch {
		case g.IsRevoked(&v.committed):
			continue
		case g.IsRevoked(&v.all): // which another majority may not know of
			e.holder = Unsure
		default:
			v.byHolder[e.holder] = e
		}
		if g.Issuer == "" {
			v.bySecret[g.Hash] = e
		} else {
			v.byClaims[Claims{g.Issuer, g.Subject, g.Audience}] = e
		}
	}
	t.inForce.Store(v)
}

// Committed returns the changes that are known to have been committed, which the caller must not change. The pointer is
// the same until there is news.
func (t *Table) Committed() *store.Tokens { return &t.inForce.Load().committed }

// All is Committed, with the pending changes.
func (t *Table) All() *store.Tokens { return &t.inForce.Load().all }

// Holders counts those who have a token that is not revoked, but for the Admin.
func (t *Table) Holders() int { return len(t.inForce.Load().byHolder) }

// Has reports whether a holder is the Admin, or has such a token.
func (t *Table) Has(holder string) bool {
	return holder == Admin || t.inForce.Load().byHolder[holder] != nil
}

// IsTenant reports whether a tenant has ever had a token.
func (t *Table) IsTenant(name string) bool { return t.inForce.Load().tenants[name] }
