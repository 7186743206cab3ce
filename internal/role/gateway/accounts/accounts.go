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
	"time"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/role/gateway/call"
	"github.com/sliceproof/sliceproof/internal/role/gateway/caller"
	"github.com/sliceproof/sliceproof/internal/role/gateway/lease"
	"github.com/sliceproof/sliceproof/internal/role/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/role/gateway/problem"
	"github.com/sliceproof/sliceproof/internal/storage/grant"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/vault"
	"github.com/sliceproof/sliceproof/receipt"
)

// A Handler keeps nothing itself.
type Handler struct {
	Lease *lease.Holder
	Vault *vault.Vault
}

// change makes some changes, or none, if the caller's token is still valid.
func (h *Handler) change(c *call.Call, changes store.Tokens) (*grant.Ledger, error) {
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
	return grant.Read(h.Lease.Node.Tenants, known, h.Lease.Credentials.Keys().AdminTokens, now), nil
}

// read returns the ledger, unless the call has been overtaken by a change of what it names.
func (h *Handler) read(c *call.Call, name string) (*grant.Ledger, error) {
	l, err := h.change(c, store.Tokens{})
	if err != nil {
		return nil, err
	}
	return l, c.CheckRevision(l.State(name))
}

// refusal is the problem for a change that package grant has refused.
func refusal(err error) error {
	if _, ok := errors.AsType[grant.Conflict](err); ok {
		return problem.New(problem.Conflict, "%v", err)
	}
	return problem.Malformed(err)
}

// Revision sends that of a tenant, a token or the witnesses.
func (h *Handler) Revision(c *call.Call) error {
	l, err := h.change(c, store.Tokens{})
	if err != nil {
		return err
	}
	name, _ := c.Query().Text("name")
	return c.SendRevision(l.State(name))
}

// List sends the tokens that have not been revoked, without their secrets or hashes.
func (h *Handler) List(c *call.Call) error {
	l, err := h.change(c, store.Tokens{})
	if err != nil {
		return err
	}
	listed := []api.ListedToken{}
	for _, g := range l.All {
		if !g.IsRevoked(l.Tokens) {
			listed = append(listed, api.ListedToken{Token: g.Token, Ended: g.Ended(l.Roots, l.Now)})
		}
	}
	return c.SendJSON(http.StatusOK, map[string]any{"tokens": listed})
}

// Restrictions sends them, for an operator to keep outside the cluster.
func (h *Handler) Restrictions(c *call.Call) error {
	known, err := h.Lease.Change(c.Context(), store.Tokens{})
	if err != nil {
		return err
	}
	return c.SendJSON(http.StatusOK, api.Restrictions{Cluster: h.Lease.Node.Cluster, Record: call.Encode(known.Restrictions())})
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
	l, err := h.read(c, cmp.Or(t.Tenant, name))
	if err == nil && t.Role == api.Tenant {
		err = h.checkNotErased(c, t.Tenant)
	}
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

// issue adds a token, unless an earlier attempt has.
func (h *Handler) issue(c *call.Call, l *grant.Ledger, t api.Token, hash string) error {
	root := h.Lease.Tokens.Root(c.Context(), c.Credential)
	if root == "" {
		return caller.ErrNoToken
	}
	l.Step = h.Lease.Credentials.Keys().Last()
	change, err := l.Add(t, hash, root)
	if err != nil {
		return refusal(err)
	}
	if l.Readmits(t) {
		if err := c.NeedRevision(l.State(cmp.Or(t.Tenant, t.Name))); err != nil {
			return err
		}
	}
	after, err := h.change(c, change)
	if err != nil {
		return err
	}
	// Of two changes that race, at least the later sees the other.
	lost := after.CheckRivals(t, hash)
	if grant.Missed([]grant.Grant{{Token: t, Hash: hash}}, after.Beyond(*l.Tokens).Revoked)[hash] {
		lost = grant.Conflict("that token or its tenant was revoked meanwhile")
	}
	if lost == nil {
		return nil
	}
	_, err = h.change(c, store.Tokens{Revoked: map[string]bool{hash: true}})
	return cmp.Or(err, refusal(lost))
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
	return answer(c, h.revoke(c, grant.OfToken(c.R.PathValue("name"))))
}

// answer repeats the name in the call's path, unless the change failed.
func answer(c *call.Call, err error) error {
	if err != nil {
		return err
	}
	return c.SendJSON(http.StatusOK, map[string]string{"name": c.R.PathValue("name")})
}

func (h *Handler) revoke(c *call.Call, s grant.Subject) error {
	l, err := h.change(c, store.Tokens{})
	if err != nil {
		return err
	}
	id := c.ChangeID()
	entries := l.Revocation(s, id)
	if entries == nil {
		return problem.New(problem.NotFound, "there is no %s named %.130q", s.Kind, s.Name)
	}
	// An attempt that adds nothing only makes an earlier one final.
	if news := (&store.Tokens{Revoked: entries}).Beyond(*l.Tokens); !news.Empty() {
		if err := c.CheckRevision(l.State(s.Name)); err != nil {
			return err
		}
	}
	return h.makeFinal(c, entries)
}

// makeFinal returns once no gateway can answer without some entries of store.Tokens.Revoked.
func (h *Handler) makeFinal(c *call.Call, entries map[string]bool) error {
	ctx, cancel := context.WithTimeout(c.Context(), 2*limit.StoreTime)
	defer cancel()
	err := h.Lease.Stores.Revoke(ctx, entries)
	if _, inForce := errors.AsType[*store.NotFinal](err); inForce {
		return problem.New(problem.Unavailable, "%v; start or replace each such store, and send it again", err).WithCode("not_final")
	} else if err != nil || !process.Sleep(c.Context(), store.LeaseEnd) {
		return cmp.Or(err, c.Context().Err())
	}
	return nil
}
