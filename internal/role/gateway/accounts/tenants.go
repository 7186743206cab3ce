package accounts

import (
	"cmp"
	"errors"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/role/gateway/call"
	"github.com/sliceproof/sliceproof/internal/role/gateway/problem"
	"github.com/sliceproof/sliceproof/internal/storage/grant"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/vault"
	"github.com/sliceproof/sliceproof/receipt"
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
	l, err := h.read(c, name)
	if err == nil {
		err = h.checkNotErased(c, name)
	}
	if err != nil {
		return err
	}
	limits, token, err := l.AddTenant(name, asked.LimitsChange, hash)
	if err != nil {
		return refusal(err)
	}
	if grant.Loosens(l.Tokens, limits) || !token.Empty() && l.Readmits(t) {
		if err := c.NeedRevision(l.State(name)); err != nil {
			return err
		}
	}
	// The limits come first, so that the token never works without them.
	if after, err := h.change(c, limits); err != nil {
		return err
	} else if !grant.Kept(after.Tokens, limits) {
		return problem.New(problem.Unavailable, "another change of the limits of %s came first; send it again", name)
	}
	if token.Empty() {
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

// checkNotErased asks the keyring, since the tokens lack an erasure that was interrupted, or made by release 0.2.0.
func (h *Handler) checkNotErased(c *call.Call, tenant string) error {
	ctx, cancel := c.StoreContext()
	defer cancel()
	erased, err := h.Vault.IsErased(ctx, tenant)
	if erased {
		return refusal(grant.Erased(tenant))
	}
	return err
}

// RevokeTenant revokes all of a tenant's tokens.
func (h *Handler) RevokeTenant(c *call.Call) error {
	return answer(c, h.revoke(c, grant.OfTenant(c.R.PathValue("name"))))
}

// EraseTenant revokes a tenant, cancels its jobs and, once all that it had open has an outcome, destroys its key.
func (h *Handler) EraseTenant(c *call.Call) error {
	name := c.R.PathValue("name")
	if c.R.URL.Query().Get("accept_loss") != "true" {
		return problem.New(problem.Invalid, "accept_loss: must be true, to confirm that nobody will be able to read the tenant's results again")
	}
	revoking := h.revoke(c, grant.OfTenant(name))
	ctx, cancel := c.StoreContext()
	defer cancel()
	if revoking != nil && problem.Explain(revoking).Kind == problem.NotFound && receipt.CheckID(name) == nil {
		if has, err := h.Vault.HasOutcomes(ctx, name); has || err != nil {
			revoking = err
		}
	}
	if revoking != nil {
		return revoking
	}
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
	return answer(c, h.makeFinal(c, store.Erasing(name))) // which also ends any token that it has been given meanwhile
}
