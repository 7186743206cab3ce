package models

import (
	"github.com/sliceproof/sliceproof/internal/role/gateway/call"
	"github.com/sliceproof/sliceproof/internal/role/gateway/problem"
	"github.com/sliceproof/sliceproof/internal/storage/grant"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/receipt"
)

// A start is what a call found when it arrived. Its changes follow that, however long its upload and its trial take.
type start struct {
	tokens  *store.Tokens
	catalog *store.Catalog
	state   string // of the call's name
}

// begin refuses a call that has been overtaken by a change of the name.
func (h *Handler) begin(c *call.Call, name string) (s start, err error) {
	ctx, cancel := c.StoreContext()
	defer cancel()
	if s.catalog, err = h.Catalog.Fresh(ctx); err != nil {
		return s, err
	}
	if s.tokens, err = h.Lease.Change(ctx, store.Tokens{}); err != nil {
		return s, err
	}
	s.state = grant.ModelState(s.tokens, s.catalog, name)
	return s, c.CheckRevision(s.state)
}

// Revision sends that of a name, for a publication or a retirement.
func (h *Handler) Revision(c *call.Call) error {
	name, _ := c.Query().Text("name")
	if receipt.CheckID(name) != nil {
		return errBadName
	} else if !h.Lease.Tokens.Limits(c.Tenant).Allow(name) {
		return ErrNotOwner
	}
	s, err := h.begin(c, name)
	if err != nil {
		return err
	}
	return c.SendRevision(s.state)
}

// ErrNotOwner refuses an owner's call about another's model.
var ErrNotOwner = problem.New(problem.Forbidden, "this token does not own that model")
