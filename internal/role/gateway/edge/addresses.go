package edge

import (
	"cmp"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/turns"
)

const (
	// shares is how many the connections that have shown no token are divided into: first those of unknown addresses, and then the tenants'.
	shares = 256
	// addressesPerTenant bounds those that are remembered, so that no tenant can push another's out.
	addressesPerTenant = 256
	// arrivalsHalfLife is longer than a flood's connections wait.
	arrivalsHalfLife = time.Minute
)

// addresses remembers where the tenants call from. A flood from many addresses fills every share of the strangers.
// So a new connection from a tenant's address has a share of its own, even before it shows a token.
type addresses struct {
	mu       sync.Mutex
	holders  map[string][]*tenantAddresses // by host, of the tenants that have called from it
	byTenant map[string]*tenantAddresses
	halved   time.Time     // when the counts of arrivals last were
	changed  chan struct{} // has a value while the file lacks an address, and is nil if there is no file
}

type tenantAddresses struct {
	share uint8
	hosts []string // oldest first
	// arrivals counts the connections that have lately been put in this share, and from divides them by host.
	arrivals int
	from     map[string]int
}

func hostOf(addr net.Addr) string {
	host, _, _ := net.SplitHostPort(addr.String())
	return host
}

// shareOf places a new connection. If several tenants have called from its address, it goes to the one whose share has
// had fewest from other addresses. So it avoids a flood from elsewhere, and a flood does not spread by its own weight.
func (a *addresses) shareOf(addr net.Addr) uint8 {
	host := hostOf(addr)
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.holders[host]) == 0 {
		return turns.StrangerAt(addr)
	}
	a.age()
	t := slices.MinFunc(a.holders[host], func(t, u *tenantAddresses) int {
		return cmp.Compare(t.arrivals-t.from[host], u.arrivals-u.from[host])
	})
	t.arrivals++
	t.from[host]++
	return t.share
}

// age needs a.mu.
func (a *addresses) age() {
	halvings := time.Since(a.halved) / arrivalsHalfLife
	if halvings <= 0 {
		return
	}
	a.halved = time.Now()
	for _, t := range a.byTenant {
		t.arrivals >>= halvings
		for host := range t.from {
			t.from[host] >>= halvings
		}
	}
}

func (a *addresses) note(host, tenant string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.holders == nil {
		a.holders, a.byTenant = map[string][]*tenantAddresses{}, map[string]*tenantAddresses{}
	}
	t := a.byTenant[tenant]
	if t == nil {
		t = &tenantAddresses{share: uint8(turns.Strangers + len(a.byTenant)%(shares-turns.Strangers)), from: map[string]int{}}
		a.byTenant[tenant] = t
	}
	if slices.Contains(a.holders[host], t) {
		return
	}
	if len(t.hosts) == addressesPerTenant {
		oldest := t.hosts[0]
		a.holders[oldest] = slices.DeleteFunc(a.holders[oldest], func(u *tenantAddresses) bool { return u == t })
		if len(a.holders[oldest]) == 0 {
			delete(a.holders, oldest)
		}
		delete(t.from, oldest)
		t.hosts = t.hosts[1:]
	}
	a.holders[host], t.hosts = append(a.holders[host], t), append(t.hosts, host)
	select {
	case a.changed <- struct{}{}:
	default:
	}
}
