package models

import (
	"context"
	"slices"
	"strings"

	"github.com/sliceproof/sliceproof/internal/role/gateway/call"
	"github.com/sliceproof/sliceproof/internal/role/gateway/problem"
	"github.com/sliceproof/sliceproof/internal/storage/grant"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// askedTenants returns those that a publication keeps its name to. They are nil if that is to stay as it is, and empty for all.
func (h *Handler) askedTenants(c *call.Call) ([]string, error) {
	q := c.Query()
	list, private := q.Text("tenants")
	all := q.Flag("all_tenants")
	if all && private {
		q.Refuse("tenants", "does not go with all_tenants")
	}
	switch err := q.Err(); {
	case err != nil || !all && !private:
		return nil, err
	case all:
		return []string{}, nil
	}
	return h.checkTenants(strings.Split(list, ","))
}

// checkTenants returns a list in order, with no repeats. It refuses a name that may be misspelt.
func (h *Handler) checkTenants(tenants []string) ([]string, error) {
	if len(tenants) == 0 || len(tenants) > store.MaxTenants {
		return nil, problem.New(problem.Invalid, "tenants: must have 1 to %d names, or be left out", store.MaxTenants)
	}
	for _, tenant := range tenants {
		if !h.Lease.Tokens.IsTenant(tenant) {
			return nil, problem.New(problem.Invalid, "tenants: there is none named %.130q", tenant)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(tenants))), nil
}

// makePrivate returns once every gateway keeps a name to some tenants. Only then may the catalog list it.
func (h *Handler) makePrivate(ctx context.Context, seen *store.Tokens, name string, tenants []string) error {
	if known, err := h.Lease.Change(ctx, grant.MakePrivate(seen, name, tenants)); err != nil {
		return err
	} else if !slices.Equal(grant.Private(known)[name], tenants) {
		return problem.New(problem.Unavailable, "another change of the tenants of %q came first; send it again", name)
	}
	return h.Lease.Spread(ctx)
}
