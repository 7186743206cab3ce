package tokens

import (
	"maps"
	"slices"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// Limits are one holder's, as of one instant. An owner's Models are its own.
type Limits struct {
	store.Limits
	tenant  string
	private map[string][]string // nil unless it is a tenant
}

// Limits returns a holder's limits.
func (t *Table) Limits(holder string) Limits {
	switch v := t.inForce.Load(); RoleOf(holder) {
	case api.Tenant:
		return Limits{v.all.Limits[holder], holder, v.private}
	case api.Admin, api.Auditor:
		return Limits{}
	default:
		if e := v.byHolder[holder]; e != nil {
			return Limits{Limits: store.Limits{Models: e.Models}}
		}
		return Limits{Limits: store.Limits{Models: []string{""}}} // it has just been revoked, and no model has that name
	}
}

// Allow reports whether the holder may use, or know of, the named model.
func (l Limits) Allow(model string) bool {
	tenants, private := l.private[model]
	_, among := slices.BinarySearch(tenants, l.tenant)
	return (len(l.Models) == 0 || slices.Contains(l.Models, model)) && (among || !private)
}

// Named returns the names that the holder is known to be allowed, without a catalog, and whether it is allowed every other too.
func (l Limits) Named() (names []string, all bool) {
	named := slices.AppendSeq(slices.Clone(l.Models), maps.Keys(l.private))
	count := len(named)
	names = slices.DeleteFunc(named, func(name string) bool { return !l.Allow(name) })
	return names, len(l.Models) == 0 && len(names) == count
}

// PrivateTo returns the only tenants that may use a model, or nil if it is open to all. The caller must not change them.
func (t *Table) PrivateTo(model string) []string { return t.inForce.Load().private[model] }
