// Package accounts answers the admin's calls about tokens and tenants.
//
// It promises that no gateway calls a token invalid once it has been added, that a revocation is final before it is
// confirmed, and that every call may be repeated. It may import call, lease, grant and vault, but no other handlers.
package accounts

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/gateway/call"
	"github.com/sliceproof/sliceproof/internal/gateway/caller"
	"github.com/sliceproof/sliceproof/internal/gateway/lease"
	"github.com/sliceproof/sliceproof/internal/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/gateway/problem"
	"github.com/sliceproof/sliceproof/internal/grant"
	"github.com/sliceproof/sliceproof/internal/process"
	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/vault"
	"github.com/sliceproof/sliceproof/receipt"
)

// A Handler keeps nothing itself.
type Handler struct {
	Lease *lease.Holder
	Vault *vault.Vault
}

// A ledger is the tokens as a quorum had them, during one call.
type ledger struct {
	*store.Tokens
	all   []grant.Grant
	roots []string
	now   time.Time
}

// change makes some changes, or none, if the caller's token is still valid.
func (h *Handler) change(c *call.Call, changes store.Tokens) (*ledger, error) {
	if err := c.CheckToken(); err != nil {
		return nil, err
	}
	known, err := h.Lease.Change(c.Context(), changes)
	if err != nil {
		return nil, err
	}
	now, err := h.Lease.Tokens.Now(c.Context())
	if err != nil {
		now = time.Time{} // so none counts as expired, and a wrong clock holds up no revocation
	}
	return &ledger{known, grant.All(h.Lease.Node.Tenants, known), h.Lease.Credentials.Keys().AdminTokens, now}, nil
}

// working returns one of the chosen tokens that has neither ended nor been revoked.
func (l *ledger) working(chosen func(grant.Grant) bool) (grant.Grant, bool) {
	for _, g := range l.all {
		if chosen(g) && !l.Revoked[g.Hash] && g.Ended(l.roots, l.now) == "" {
			return g, true
		}
	}
	return grant.Grant{}, false
}

// List sends the tokens that have not been revoked, without their secrets or hashes.
func (h *Handler) List(c *call.Call) error {
	l, err := h.change(c, store.Tokens{})
	if err != nil {
		return err
	}
	listed := []api.ListedToken{}
	for _, g := range l.all {
		if !l.Revoked[g.Hash] {
			listed = append(listed, api.ListedToken{Token: g.Token, Ended: g.Ended(l.roots, l.now)})
		}
	}
	return c.SendJSON(http.StatusOK, map[string]any{"tokens": listed})
}

// Add issues a named token.
func (h *Handler) Add(c *call.Call) error {
	var asked api.NewToken
	if err := c.ReadJSON(&asked); err != nil {
		return err
	}
	t, name := asked.Token, c.R.PathValue("name")
	if t.Name, t.Expires = cmp.Or(t.Name, name), t.Expires.UTC(); t.Name != name {
		return problem.New(problem.Invalid, "name: must be that in the path, or be left out")
	}
	secret, hash, err := draw(asked.SHA256)
	if err := cmp.Or(grant.Check(t), err); err != nil {
		return problem.Malformed(err)
	}
	l, err := h.change(c, store.Tokens{})
	if err != nil {
		return err
	}
	if err := h.issue(c, l, t, hash); err != nil {
		return err
	}
	if t.Issuer != "" {
		secret = ""
	}
	return h.confirm(c, api.ListedToken{Token: t, Secret: secret})
}

// draw returns a new secret and its hash, unless the caller has given a hash.
func draw(given string) (secret, hash string, _ error) {
	if given == "" {
		secret = rand.Text()
		return secret, cluster.HashToken(secret), nil
	}
	digest, err := receipt.ParseDigest(given)
	if err != nil {
		return "", "", errors.New("sha256: must be 64 digits of lower-case hex")
	}
	return "", digest.String(), nil
}

// issue adds a token, unless an earlier attempt has. It revokes any that has ended, and whose name or claims it takes.
func (h *Handler) issue(c *call.Call, l *ledger, t api.Token, hash string) error {
	root := h.Lease.Tokens.Root(c.Credential)
	if root == "" {
		return caller.ErrNoToken
	}
	change := grant.Issue(t, hash, root)
	isRival := func(g grant.Grant) bool {
		return g.Hash != hash && (g.Name == t.Name || t.Issuer != "" && g.Issuer == t.Issuer && g.Subject == t.Subject && g.Audience == t.Audience)
	}
	rival, taken := l.working(isRival)
	switch {
	case l.Issued[hash] == change.Issued[hash] && !l.Revoked[hash]:
	case taken:
		return errTaken(rival)
	case l.Revoked[hash] || slices.Contains(l.roots, hash) || slices.ContainsFunc(l.all, func(g grant.Grant) bool { return g.Hash == hash }):
		return problem.New(problem.Conflict, "sha256: that secret has been used before")
	case !t.Expires.IsZero() && t.Expires.Before(l.now.Add(-time.Minute)): // a short life may end on the way here
		return problem.New(problem.Invalid, "expires: it has passed")
	default:
		err := h.checkTenant(c, l, t)
		if err != nil {
			return err
		}
		change.Revoked = grant.Hashes(l.all, isRival)
		if l, err = h.change(c, change); err != nil {
			return err
		}
		rival, taken = l.working(isRival)
	}
	if taken { // Of two that race, at least the later sees the other.
		_, err := h.change(c, store.Tokens{Revoked: map[string]bool{hash: true}})
		return cmp.Or(err, errTaken(rival))
	}
	return nil
}

func errTaken(by grant.Grant) error {
	return problem.New(problem.Conflict, "the token %q has that name, or that issuer, subject and audience; revoke it first, or choose another", by.Name)
}

// confirm answers a change once the other gateways have it.
func (h *Handler) confirm(c *call.Call, answer any) error {
	if err := h.Lease.Spread(c.Context()); err != nil {
		return err
	}
	return c.SendJSON(http.StatusOK, answer)
}

// Revoke revokes the tokens with a name.
func (h *Handler) Revoke(c *call.Call) error {
	return answer(c, h.revoke(c, "token", func(g grant.Grant) string { return g.Name }))
}

// answer repeats the name in the call's path, unless the change failed.
func answer(c *call.Call, err error) error {
	if err != nil {
		return err
	}
	return c.SendJSON(http.StatusOK, map[string]string{"name": c.R.PathValue("name")})
}

// revoke includes the tokens that are revoked already, since an earlier call may not have made that final.
func (h *Handler) revoke(c *call.Call, kind string, nameOf func(grant.Grant) string) error {
	l, err := h.change(c, store.Tokens{})
	if err != nil {
		return err
	}
	name := c.R.PathValue("name")
	hashes := grant.Hashes(l.all, func(g grant.Grant) bool { return nameOf(g) == name })
	if len(hashes) == 0 {
		return problem.New(problem.NotFound, "there is no %s named %.130q", kind, name)
	}
	ctx, cancel := context.WithTimeout(c.Context(), 2*limit.StoreTime)
	defer cancel()
	err = h.Lease.Stores.Revoke(ctx, hashes)
	if _, inForce := errors.AsType[*store.NotFinal](err); inForce {
		return problem.New(problem.Unavailable, "%v; start or replace each such store, and send it again", err).WithCode("not_final")
	} else if err != nil || !process.Sleep(c.Context(), store.LeaseEnd) {
		return cmp.Or(err, c.Context().Err())
	}
	return nil
}
