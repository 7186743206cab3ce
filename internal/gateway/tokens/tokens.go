// Package tokens tells a gateway who holds a bearer token, and which provers have been revoked.
package tokens

import (
	"encoding/json"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/durable"
	"github.com/sliceproof/sliceproof/internal/pki"
	"github.com/sliceproof/sliceproof/internal/rpc"
	"github.com/sliceproof/sliceproof/internal/store"
)

// Admin stands for the admin where a tenant's name would. No tenant's name
// has a space.
const Admin = "the admin"

// A Table has the tokens of the configuration, with the changes that the stores hold.
//
// A gateway that can't reach a quorum goes on with the last changes that it saw,
// since it must still serve outcomes. It keeps them on disk, so that a restart in
// such an outage does not bring a revoked token back.
//
// Caller and UnlessRevoked are safe for concurrent use. The other methods are for one goroutine.
type Table struct {
	config  *cluster.Config
	changes store.Tokens
	tenants int
	unsaved bool // whether changes has more than the file
	// holders is by a token's hash. Looking one up takes a time that says nothing
	// useful about any token.
	holders atomic.Pointer[map[string]string]
	revoked atomic.Pointer[map[string]bool]
}

// Load reads the changes that were last saved, and puts them into force.
func Load(config *cluster.Config) *Table {
	t := &Table{config: config}
	var saved store.Tokens
	data, err := os.ReadFile(t.Path())
	if err == nil && json.Unmarshal(data, &saved) == nil {
		t.changes.Merge(saved)
	}
	t.apply()
	return t
}

// Path is the file of saved changes. It is this cluster's own, or a new one laid out in the same
// place would take over the old one's tokens.
func (t *Table) Path() string {
	return filepath.Join(t.config.Data, "tokens-"+cluster.HashToken(t.config.AdminToken)[:16]+".json")
}

// apply puts the changes into force.
func (t *Table) apply() {
	holders, tenants := map[string]string{}, map[string]bool{}
	add := func(hash, tenant string) {
		if !t.changes.Revoked[hash] {
			holders[hash], tenants[tenant] = tenant, true
		}
	}
	for tenant, hash := range t.config.Tenants {
		add(hash, tenant)
	}
	for hash, tenant := range t.changes.Issued {
		add(hash, tenant)
	}
	holders[t.config.AdminToken] = Admin
	t.holders.Store(&holders)
	t.revoked.Store(new(maps.Clone(t.changes.Revoked)))
	t.tenants = len(tenants)
}

// Tenants counts those who have a valid token.
func (t *Table) Tenants() int { return t.tenants }

// Merge puts changes into force, and reports whether any were new. Save them afterwards.
func (t *Table) Merge(changes store.Tokens) bool {
	if !t.changes.Merge(changes) {
		return false
	}
	t.apply()
	t.unsaved = true
	return true
}

// Caller returns the holder of r's token, or "".
func (t *Table) Caller(r *http.Request) string {
	scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if token = strings.TrimSpace(token); token == "" || !strings.EqualFold(scheme, "Bearer") {
		return ""
	}
	return (*t.holders.Load())[cluster.HashToken(token)]
}

// UnlessRevoked keeps revoked provers from h. They need nothing else taken away: the
// stores refuse every prover, and a boundary is served only to one that knows its hash.
func (t *Table) UnlessRevoked(h http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if rpc.Caller(r).Role == cluster.Prover && (*t.revoked.Load())[pki.HashCertificate(r.TLS.PeerCertificates[0])] {
			w.WriteHeader(http.StatusForbidden)
			return
		}
		h.ServeHTTP(w, r)
	})
}

// Save writes the changes to disk, unless they are there already.
func (t *Table) Save() error {
	if !t.unsaved {
		return nil
	}
	data, err := json.Marshal(t.changes)
	if err == nil {
		err = durable.WriteFile(t.Path(), data)
	}
	t.unsaved = err != nil
	return err
}
