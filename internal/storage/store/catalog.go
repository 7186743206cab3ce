package store

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"
)

// A Catalog lists the models by name.
type Catalog struct {
	Published map[string][]Digest // oldest first
	Active    Active
	// Lives has only the models that have ever been retired, and is nil if there is none.
	Lives map[Digest]Life `cbor:",omitempty" json:"-"`
}

// A Version is a name's active model.
type Version struct {
	Model Digest
	// Since tells this activation from others of the same model, and grows.
	Since int64
	// Target is how soon the name's live requests are due, or 0 for the cluster's target latency.
	Target time.Duration `cbor:",omitempty" json:",omitempty"`
}

// Active has each name's version under the name, and each tenant's canary under its Slot.
type Active map[string]Version

// MaxTenants bounds a list of tenants.
const MaxTenants = 4096

// Slot is where Active has a tenant's canary. No name has a space, so Slot(name, "") begins those of that name alone.
func Slot(name, tenant string) string { return name + " for " + tenant }

// ParseSlot undoes Slot. The tenant is empty for a name's own version.
func ParseSlot(slot string) (name, tenant string) {
	name, tenant, _ = strings.Cut(slot, Slot("", ""))
	return name, tenant
}

// For returns the version that a tenant's new requests get, which is zero if there is none. Every name that a caller spells
// is looked up here, so this is where one that is a Slot finds nothing.
func (a Active) For(name, tenant string) Version {
	if strings.Contains(name, " ") {
		return Version{}
	}
	if canary, ok := a[Slot(name, tenant)]; ok {
		return canary
	}
	return a[name]
}

// Last returns the Since of a name's last switch, whoever that was for, or 0 if there has been none.
func (a Active) Last(name string) (since int64) {
	for slot, version := range a {
		if of, _ := ParseSlot(slot); of == name {
			since = max(since, version.Since)
		}
	}
	return since
}

// Apply makes a switch, whose versions get since. It does not check the switch's After.
func (a Active) Apply(s Switch, since int64) {
	version := Version{Model: s.Model, Since: since, Target: s.Target}
	for _, tenant := range s.Tenants {
		a[Slot(s.Name, tenant)] = version
	}
	if len(s.Tenants) == 0 {
		maps.DeleteFunc(a, func(slot string, _ Version) bool { return strings.HasPrefix(slot, Slot(s.Name, "")) })
		a[s.Name] = version
	}
}

// Models lists the active models, each once, with the latest switch's first.
func (a Active) Models() (models []Digest) {
	seen := map[Digest]bool{}
	for _, v := range slices.SortedFunc(maps.Values(a), func(x, y Version) int { return cmp.Compare(y.Since, x.Since) }) {
		if !seen[v.Model] {
			models, seen[v.Model] = append(models, v.Model), true
		}
	}
	return models
}

// Names lists those under which a model is active for anybody, in no fixed order.
func (a Active) Names(model Digest) (names []string) {
	for slot, version := range a {
		if name, _ := ParseSlot(slot); version.Model == model && !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return names
}
