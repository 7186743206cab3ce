// Package grant is how named tokens, tenants' limits and private models are written in store.Tokens. So they reach the gateways
// under the lease, and outlast a restore, as any token does (docs/design/lease.md).
//
// It promises that nobody can give a token any role but a tenant's by writing to the stores. It does no I/O, and may import api and store.
package grant

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/receipt"
)

// A Grant is one entry of store.Tokens.Issued.
type Grant struct {
	api.Token
	// Hash is that of its secret. An issuer's has none, and the hash only names it.
	Hash string `json:"-"`
	// MAC is under the hash of an admin's token of keys.json, which no store has. So the grant ends when that token is retired, along
	// with whatever its thief has added. A tenant's has none, since replacing the admin's token must not stop the tenants.
	MAC []byte `json:"mac,omitempty"`
	// Step goes with a MAC, and is the last of its time in the pki.History. A gateway that lacks it may also lack that admin's token.
	Step string `json:"step,omitempty"`
}

// First describes the token that a tenant is added with.
func First(tenant string) api.Token { return api.Token{Name: tenant, Role: api.Tenant, Tenant: tenant} }

// Issue returns the change that adds a token, on the authority of the admin's token with the hash root.
func Issue(t api.Token, hash, root string) store.Tokens { return issueAt(t, hash, root, "") }

func issueAt(t api.Token, hash, root, step string) store.Tokens {
	g := Grant{Token: t, Hash: hash}
	if t.Role != api.Tenant {
		g.MAC, g.Step = g.mac(root), step
	}
	record, _ := json.Marshal(g) // which Check has made sure of
	return store.Tokens{Issued: map[string]string{hash: string(record)}}
}

func (g Grant) mac(root string) []byte { return mac("named token", root, g.Hash, g.Token) }

// mac shows that an entry of some kind was written on the authority of the admin's token whose hash is root.
func mac(kind, root string, fields ...any) []byte {
	h := hmac.New(sha256.New, []byte("sliceproof "+kind+" "+root))
	json.NewEncoder(h).Encode(fields)
	return h.Sum(nil)
}

// Root returns the one of some admin's tokens' hashes on whose authority the token was added, or "".
func (g Grant) Root(roots []string) string {
	for _, root := range roots {
		if hmac.Equal(g.MAC, g.mac(root)) {
			return root
		}
	}
	return ""
}

// Ended says why a token no longer works, though it has not been revoked, or returns "".
func (g Grant) Ended(roots []string, now time.Time) string {
	switch {
	case g.Role != api.Tenant && g.Root(roots) == "":
		return "the admin's token has been replaced"
	case !g.Expires.IsZero() && !now.Before(g.Expires):
		return "it has expired"
	}
	return ""
}

// All returns every token that there has been, revoked or not, in the order of their names. first has the hashes that the cluster
// was laid out with, by tenant. Those, and any entry that is only a tenant's name, are their tenants' First.
func All(first map[string]string, changes *store.Tokens) (all []Grant) {
	issued := map[string]string{}
	maps.Copy(issued, changes.Issued)
	for tenant, hash := range first {
		issued[hash] = tenant
	}
	for hash, record := range issued {
		g := Grant{Hash: hash}
		if receipt.CheckID(record) == nil {
			g.Token = First(record)
		} else if json.Unmarshal([]byte(record), &g) != nil || Check(g.Token) != nil {
			continue // as a node's entry
		}
		all = append(all, g)
	}
	slices.SortFunc(all, func(a, b Grant) int { return cmp.Or(strings.Compare(a.Name, b.Name), strings.Compare(a.Hash, b.Hash)) })
	return all
}

// Hashes returns the entries of store.Tokens.Revoked for the chosen tokens.
func Hashes(all []Grant, chosen func(Grant) bool) map[string]bool {
	hashes := map[string]bool{}
	for _, g := range all {
		if chosen(g) {
			hashes[g.Hash] = true
		}
	}
	return hashes
}
