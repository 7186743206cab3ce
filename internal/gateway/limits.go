package gateway

import (
	"context"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/internal/cluster"
)

// What callers can make a gateway hold. docs/api.md repeats these.
const (
	maxBody      = 1 << 20 // one request, after any decompression
	maxModel     = 1 << 30
	maxManifest  = 64 << 20
	freeHeaders  = 4 << 10 // larger ones are charged as bodies are
	maxHeaders   = 16 << 10
	maxBodyBytes = 128 << 20 // of all the bodies in progress
	maxCalls     = 8192      // in progress, other than waits
	maxWaits     = 65536
	maxConns     = 32768 // or fewer, if the process may not open that many files
	maxStrangers = 4096  // connections that have never shown a token
	maxUnpaid    = 1024  // HTTP/2 calls in progress that are in no tenant's shares

	cardCacheBytes    = 16 << 20
	batchCacheBytes   = 128 << 20
	segmentCacheBytes = 48 << 20
	indexCacheBytes   = 16 << 20

	headerTime = 10 * time.Second
	bodyTime   = 20 * time.Second
	writeTime  = 30 * time.Second
	idleTime   = 2 * time.Minute
	uploadTime = 30 * time.Minute
	maxWait    = 10 * time.Minute
)

// connectionLimit leaves a quarter of the process's files for the other nodes'
// connections, so that the public can't cut the scheduler off from its provers.
func connectionLimit() int { return min(cluster.MaxFiles()/4*3, maxConns) }

type limits struct {
	bodies, calls, waits, conns, unpaid *share
	parsing, loading, searching         turns     // of a body, of a batch that is not cached, and of the log
	ends                                *sync.Map // see ending
}

func newLimits(tenants int) limits {
	callers := tenants + 1 // and the admin
	return limits{
		parsing: turns{new(sync.Map)}, loading: turns{new(sync.Map)}, searching: turns{new(sync.Map)},
		ends: new(sync.Map),

		bodies: newShare(maxBodyBytes, callers),
		calls:  newShare(maxCalls, callers),
		waits:  newShare(maxWaits, callers),
		unpaid: newShare(maxUnpaid, 1),
		// The last eighth is left for connections that have yet to show a token.
		conns: newShare(connectionLimit()/8*7, callers),
	}
}

// divide makes the shares fit a new number of tenants.
func (l *limits) divide(tenants int) {
	for _, s := range []*share{l.bodies, l.calls, l.waits, l.conns} {
		s.mu.Lock()
		s.resize(2*s.common, tenants+1)
		s.mu.Unlock()
	}
}

// A share divides a resource among tenants. Half of it is reserved for them in
// equal parts, and the other half goes to whoever comes first. So one tenant can
// use much of an idle gateway, and can't shut out another.
type share struct {
	mu                       sync.Mutex
	callers, reserve, common int
	held                     map[string]int
	borrowed                 int // the sum of the holdings beyond the reserves
	total                    int
}

func newShare(capacity, callers int) *share {
	s := &share{held: map[string]int{}}
	s.resize(capacity, callers)
	return s
}

// resize needs the lock. It takes nothing away.
func (s *share) resize(capacity, callers int) {
	s.callers, s.reserve, s.common, s.borrowed = callers, capacity/2/callers, capacity/2, 0
	for _, held := range s.held {
		s.borrowed += max(held-s.reserve, 0)
	}
}

// take reports whether the tenant may have n more, which it must then give back.
func (s *share) take(tenant string, n int) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	held := s.held[tenant]
	borrowed := s.borrowed - max(held-s.reserve, 0) + max(held+n-s.reserve, 0)
	if borrowed > max(s.common, s.borrowed) { // which is greater only after resize
		return false
	}
	s.held[tenant], s.borrowed, s.total = held+n, borrowed, s.total+n
	return true
}

func (s *share) give(tenant string, n int) { s.take(tenant, -n) }

func (s *share) used() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.total
}

// turns let each tenant have one of some costly thing done at a time.
type turns struct{ byTenant *sync.Map }

// load calls get, in the tenant's turn unless it will find what it wants in a cache.
// Otherwise one tenant's old results would queue ahead of all the others' new ones.
// A load outlives a caller who hangs up, and so must the turn.
func (t turns) load(ctx context.Context, tenant string, cached bool, get func(context.Context) error) error {
	if cached {
		return get(ctx)
	}
	return t.do(ctx, tenant, func() error { return get(context.WithoutCancel(ctx)) })
}

func (t turns) do(ctx context.Context, tenant string, f func() error) error {
	held, _ := t.byTenant.LoadOrStore(tenant, make(chan struct{}, 1))
	turn := held.(chan struct{})
	select {
	case turn <- struct{}{}:
		defer func() { <-turn }()
		return f()
	case <-ctx.Done():
		return ctx.Err()
	}
}
