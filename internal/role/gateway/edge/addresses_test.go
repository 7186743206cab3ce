package edge

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/sliceproof/sliceproof/internal/base/turns"
)

func TestAFloodSparesAnAddressThatItsTenantOnceSharedWithAnother(t *testing.T) {
	const files = 256
	shared, loud := net.IPv4(10, 0, 0, 1), net.IPv4(10, 0, 0, 2)
	for _, order := range [][]string{{"alice", "bob"}, {"bob", "alice"}} {
		withPort(t, files, func(p *port) {
			p.call(p.dialFrom(loud), "alice", 1)
			for _, tenant := range order {
				p.call(p.dialFrom(shared), tenant, 1)
			}
			flood := func() {
				for range files {
					p.dialFrom(loud)
				}
			}
			flood()
			slow := p.dialFrom(shared)
			flood()
			if p.call(slow, "bob", 1) != 2 {
				t.Errorf("his new connection was closed, after calls of %v", order)
			}
		})
	}
}

// As behind a balancer that hides addresses.
func TestAFloodAtAnAddressOfManyTenantsHasOneShare(t *testing.T) {
	var a addresses
	addr, used := &net.TCPAddr{IP: net.IPv4(10, 0, 0, 1)}, map[uint8]bool{}
	for _, tenant := range []string{"alice", "bob", "carol"} {
		a.note(hostOf(addr), tenant)
	}
	for range 100 {
		used[a.shareOf(addr)] = true
	}
	if len(used) != 1 {
		t.Errorf("it has %d", len(used))
	}
}

func TestTheAddressesOfCurrentTenantsOutlastARestart(t *testing.T) {
	path := filepath.Join(t.TempDir(), "addresses.json")
	if err := os.WriteFile(path, []byte(`{"damaged`), 0o600); err != nil {
		t.Fatal(err)
	}
	at := map[string]net.Addr{"alice": &net.TCPAddr{IP: net.IPv4(10, 0, 0, 1)}, "bob": &net.TCPAddr{IP: net.IPv4(10, 0, 0, 2)}}
	before, after := new(listener), new(listener)
	keep := Remember(before, path, func(string) bool { return true })
	for tenant, addr := range at {
		before.known.note(hostOf(addr), tenant)
	}
	stopped, stop := context.WithCancel(t.Context())
	stop()
	keep(stopped, func(err error) { t.Error(err) })

	Remember(after, path, func(tenant string) bool { return tenant == "bob" })
	for tenant, addr := range at {
		if known := after.known.shareOf(addr) >= turns.Strangers; known != (tenant == "bob") {
			t.Errorf("whether the address of %s is known is %v", tenant, known)
		}
	}
}
