package accounts

import (
	"cmp"
	"errors"
	"slices"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/gateway/call"
	"github.com/sliceproof/sliceproof/internal/gateway/problem"
	"github.com/sliceproof/sliceproof/internal/grant"
	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/vault"
)

// AddTenant changes a tenant's limits, and gives it a token under its own name unless it has one.
func (h *Handler) AddTenant(c *call.Call) error {
	var asked api.NewTenant
	if err := c.ReadJSON(&asked); err != nil {
		return err
	}
	name := c.R.PathValue("name")
	t := grant.First(name)
	secret, hash, err := draw(asked.SHA256)
	if err := cmp.Or(grant.Check(t), grant.CheckLimits(asked.LimitsChange), err); err != nil {
		return problem.Malformed(err)
	}
	l, err := h.change(c, store.Tokens{})
	if err != nil {
		return err
	}
	limits := grant.ChangeLimits(l.Tokens, name, asked.LimitsChange)
	_, has := l.working(func(g grant.Grant) bool { return g.Tenant == name && g.Hash != hash })
	if rival, taken := l.working(func(g grant.Grant) bool { return g.Name == name && g.Tenant != name }); taken && !has {
		return errTaken(rival)
	} else if has && limits.Empty() {
		return problem.New(problem.Conflict, "%s has a token; to give it another, add one by name", name)
	} else if err := h.checkTenant(c, l, t); err != nil {
		return err
	}
	// The limits come first, so that the token never works without them.
	if l, err = h.change(c, limits); err != nil {
		return err
	} else if !grant.Kept(l.Tokens, limits) {
		return problem.New(problem.Unavailable, "another change of the limits of %s came first; send it again", name)
	}
	if has {
		return h.confirm(c, api.AddedTenant{Name: name})
	}
	if !limits.Empty() {
		if err := h.Lease.Spread(c.Context()); err != nil {
			return err
		}
	}
	if err := h.issue(c, l, t, hash); err != nil {
		return err
	}
	return h.confirm(c, api.AddedTenant{Name: name, Issued: true, Secret: secret})
}

// checkTenant refuses a token of a tenant that has been erased, or whose name may be misspelt. A tenant's first token has its name.
func (h *Handler) checkTenant(c *call.Call, l *ledger, t api.Token) error {
	if t.Role != api.Tenant {
		return nil
	}
	if t.Name != t.Tenant && !slices.ContainsFunc(l.all, func(g grant.Grant) bool { return g.Tenant == t.Tenant }) {
		return problem.New(problem.Invalid, "tenant: there is none named %q; add it first", t.Tenant)
	}
	ctx, cancel := c.StoreContext()
	defer cancel()
	ring, err := h.Vault.StoredRing(ctx)
	if ring == nil || err != nil {
		return err
	}
	if _, err := ring.Tenant(t.Tenant); err != nil {
		return problem.New(problem.Conflict, "%s has been erased, and its name can't be used again", t.Tenant)
	}
	return nil
}

// RevokeTenant revokes all of a tenant's tokens.
func (h *Handler) RevokeTenant(c *call.Call) error {
	return answer(c, h.revokeTenant(c))
}

func (h *Handler) revokeTenant(c *call.Call) error {
	return h.revoke(c, "tenant", func(g grant.Grant) string { return g.Tenant })
}

// EraseTenant revokes a tenant, cancels its jobs and, once all that it had open has an outcome, destroys its key.
func (h *Handler) EraseTenant(c *call.Call) error {
	name := c.R.PathValue("name")
	if c.R.URL.Query().Get("accept_loss") != "true" {
		return problem.New(problem.Invalid, "accept_loss: must be true, to confirm that nobody will be able to read the tenant's results again")
	}
	if err := h.revokeTenant(c); err != nil {
		return err
	}
	ctx, cancel := c.StoreContext()
	defer cancel()
	switch err := h.Vault.Drain(ctx, name); {
	case errors.Is(err, vault.ErrOpen):
		return problem.New(problem.Unavailable, "%s is revoked, but %v, so nothing was erased yet", name, err).WithCode("still_pending")
	case errors.Is(err, vault.ErrPlain):
		return problem.New(problem.Conflict, "%v", err)
	case err != nil:
		return err
	}
	if err := h.Vault.Erase(ctx, name); err != nil {
		return err
	}
	return answer(c, h.revokeTenant(c)) // until now it could have been given a new token
}
