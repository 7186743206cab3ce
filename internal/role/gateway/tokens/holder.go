package tokens

// A holder is who a call is charged to and judged as: a tenant's name, whichever of its tokens it sends. Any other holder
// has a space, which no tenant's name has.

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/storage/grant"
)

const (
	// Admin holds the admin's token of keys.json.
	Admin = "the admin"
	// Unsure holds a token that the gateway can neither take nor refuse for good.
	Unsure = "not sure"
)

// holderOf ends with a part of the hash, since a name may be used again.
func holderOf(g grant.Grant) string {
	if g.Role == api.Tenant {
		return g.Tenant
	}
	return fmt.Sprintf("%s %s %.8s", g.Role, g.Name, g.Hash)
}

// RoleOf returns a holder's role, or "" if it has none.
func RoleOf(holder string) api.Role {
	switch role, _, named := strings.Cut(holder, " "); {
	case holder == "" || holder == Unsure:
		return ""
	case holder == Admin:
		return api.Admin
	case named:
		return api.Role(role)
	}
	return api.Tenant
}

// Bearer returns r's token, or "" if it has none.
func Bearer(r *http.Request) string {
	scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return ""
	}
	return strings.TrimSpace(token)
}

// Claims are an OIDC token's iss, its sub, and one of its aud.
type Claims struct{ Issuer, Subject, Audience string }

// A Credential is what a caller has shown.
type Credential struct {
	Hash string // of its token
	// If that is an issuer's and has been verified, it has some Claims, until it Expires.
	Claims  []Claims
	Expires time.Time
}

// Expects reports whether a token with some claims would act as one of ours.
func (t *Table) Expects(c Claims) bool {
	e := t.inForce.Load().byClaims[c]
	return e != nil && e.Ended(t.keys().AdminTokens, time.Time{}) == ""
}

// entries returns those that a credential may act as. An issuer's token has one for each audience that has been named.
func (t *Table) entries(c Credential) (found []*entry) {
	v := t.inForce.Load()
	for _, claims := range c.Claims {
		if e := v.byClaims[claims]; e != nil {
			found = append(found, e)
		}
	}
	if e := v.bySecret[c.Hash]; e != nil && c.Hash != "" {
		found = append(found, e)
	}
	return found
}

// find returns the first of those that has not ended, and its holder.
func (t *Table) find(ctx context.Context, c Credential) (*entry, string) {
	for _, e := range t.entries(c) {
		if holder := t.holderAs(ctx, c, e); holder != "" {
			return e, holder
		}
	}
	return nil, ""
}

// Holder returns who holds a credential by now, or "".
func (t *Table) Holder(ctx context.Context, c Credential) string {
	if slices.Contains(t.keys().AdminTokens, c.Hash) {
		return Admin
	}
	_, holder := t.find(ctx, c)
	return holder
}

func (t *Table) holderAs(ctx context.Context, c Credential, e *entry) string {
	keys := t.keys()
	if !keys.CanSign() || !keys.Has(e.Step) && e.Root(keys.AdminTokens) == "" {
		return Unsure
	}
	var now time.Time // a token that never expires needs no clock
	if !e.Expires.IsZero() || c.Claims != nil {
		var err error
		if now, err = t.Now(ctx); err != nil {
			return Unsure
		}
	}
	if e.Ended(keys.AdminTokens, now) != "" || c.Claims != nil && !now.Before(c.Expires) {
		return ""
	}
	return e.holder
}

// Root returns the hash of the admin's token of keys.json from which a credential has its authority, or "".
func (t *Table) Root(ctx context.Context, c Credential) string {
	roots := t.keys().AdminTokens
	if slices.Contains(roots, c.Hash) {
		return c.Hash
	} else if e, _ := t.find(ctx, c); e != nil {
		return e.Root(roots)
	}
	return ""
}
