package gateway

import (
	"context"
	"encoding/json"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/durable"
	"github.com/sliceproof/sliceproof/internal/pki"
	"github.com/sliceproof/sliceproof/internal/process"
	"github.com/sliceproof/sliceproof/internal/rpc"
	"github.com/sliceproof/sliceproof/internal/store"
)

// adminName stands for the admin where a tenant's name would. No tenant's name
// has a space.
const adminName = "the admin"

// tokens are those of the configuration, with the changes that the stores hold.
//
// A gateway that can't reach a quorum goes on with the last changes that it saw,
// since it must still serve outcomes. It keeps them on disk, so that a restart in
// such an outage does not bring a revoked token back.
type tokens struct {
	config  *cluster.Config
	changes store.Tokens
	unsaved bool // whether changes has more than the file
	// holders is by a token's hash. Looking one up takes a time that says nothing
	// useful about any token.
	holders atomic.Pointer[map[string]string]
	revoked atomic.Pointer[map[string]bool]
}

func newTokens(config *cluster.Config) *tokens {
	t := &tokens{config: config}
	var saved store.Tokens
	if data, err := os.ReadFile(t.path()); err == nil && json.Unmarshal(data, &saved) == nil {
		t.changes.Merge(saved)
	}
	return t
}

// path is this cluster's own, or a new one laid out in the same place would take over
// the old one's tokens.
func (t *tokens) path() string {
	return filepath.Join(t.config.Data, "tokens-"+cluster.HashToken(t.config.AdminToken)[:16]+".json")
}

// apply puts the changes into force, and returns the number of tenants.
func (t *tokens) apply() int {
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
	holders[t.config.AdminToken] = adminName
	t.holders.Store(&holders)
	t.revoked.Store(new(maps.Clone(t.changes.Revoked)))
	return len(tenants)
}

// caller returns the holder of r's token, or "".
func (t *tokens) caller(r *http.Request) string {
	scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if token = strings.TrimSpace(token); token == "" || !strings.EqualFold(scheme, "Bearer") {
		return ""
	}
	return (*t.holders.Load())[cluster.HashToken(token)]
}

// unlessRevoked keeps revoked provers from h. They need nothing else taken away: the
// stores refuse every prover, and a boundary is served only to one that knows its hash.
func (t *tokens) unlessRevoked(h http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if rpc.Caller(r).Role == cluster.Prover && (*t.revoked.Load())[pki.HashCertificate(r.TLS.PeerCertificates[0])] {
			w.WriteHeader(http.StatusForbidden)
			return
		}
		h.ServeHTTP(w, r)
	})
}

// save writes the changes to disk, unless they are there already.
func (t *tokens) save() error {
	if !t.unsaved {
		return nil
	}
	err := durable.WriteFile(t.path(), encode(t.changes))
	t.unsaved = err != nil
	return err
}

// readTokens learns of new changes, if the stores answer soon, and saves what has yet to be saved.
func (g *gateway) readTokens(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	changes, readErr := g.stores.Tokens(ctx, store.Tokens{})
	if readErr == nil && g.tokens.changes.Merge(*changes) {
		tenants := g.tokens.apply()
		g.limits.divide(tenants)
		g.log.Info("the tokens have changed", "tenants", tenants)
		g.tokens.unsaved = true
	}
	saveErr := g.tokens.save()
	if saveErr != nil {
		g.metrics.complaints.Do(func() { g.log.Warn("the changes to the tokens could not be saved", "error", saveErr) })
	}
}

func (g *gateway) followTokens(ctx context.Context) {
	for process.Sleep(ctx, 300*time.Millisecond) {
		g.readTokens(ctx)
	}
}
