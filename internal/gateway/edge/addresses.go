package edge

import (
	"net"
	"sync"

	"github.com/sliceproof/sliceproof/internal/turns"
)

const (
	// shares is how many the connections that have shown no token are divided into: first those of unknown addresses, and then the tenants'.
	shares = 256
	// addressesPerTenant bounds those that are remembered, so that no tenant can push another's out.
	addressesPerTenant = 256
)

// addresses remembers where the tenants call from. A flood from many addresses fills every share of the strangers.
// So a new connection from a tenant's address has a share of its own, even before it shows a token.
type addresses struct {
	mu       sync.Mutex
	holders  map[string]*tenantAddresses // by host, of the first tenant that called from it
	byTenant map[string]*tenantAddresses
}

type tenantAddresses struct {
	share uint8
	hosts []string // oldest first
}

func hostOf(addr net.Addr) string {
	host, _, _ := net.SplitHostPort(addr.String())
	return host
}

func (a *addresses) shareOf(addr net.Addr) uint8 {
	host := hostOf(addr)
	a.mu.Lock()
	defer a.mu.Unlock()
	if t := a.holders[host]; t != nil {
		return t.share
	}
	return turns.StrangerAt(addr)
}

func (a *addresses) note(addr net.Addr, tenant string) {
	host := hostOf(addr)
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.holders[host] != nil {
		return
	}
	if a.holders == nil {
		a.holders, a.byTenant = map[string]*tenantAddresses{}, map[string]*tenantAddresses{}
	}
	t := a.byTenant[tenant]
	if t == nil {
		t = &tenantAddresses{share: uint8(turns.Strangers + len(a.byTenant)%(shares-turns.Strangers))}
		a.byTenant[tenant] = t
	}
	if len(t.hosts) == addressesPerTenant {
		delete(a.holders, t.hosts[0])
		t.hosts = t.hosts[1:]
	}
	a.holders[host], t.hosts = t, append(t.hosts, host)
}
