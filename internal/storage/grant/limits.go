package grant

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// ChangeLimits returns the change that gives a tenant other limits than the known ones.
func ChangeLimits(known *store.Tokens, tenant string, c api.LimitsChange) store.Tokens {
	if c == (api.LimitsChange{}) {
		return store.Tokens{}
	}
	l := known.Limits[tenant]
	l.Rate, l.LiveRate, l.Models = *cmp.Or(c.Rate, &l.Rate), *cmp.Or(c.LiveRate, &l.LiveRate), *cmp.Or(c.Models, &l.Models)
	return replacing(tenant, l)
}

// replacing takes limits that still have the serial number of those that they replace.
func replacing(key string, l store.Limits) store.Tokens {
	after := map[string]uint64{key: l.Serial}
	// After a restore the gateways may remember a higher serial number than the stores do. Using the time keeps
	// the new one above it.
	l.Serial = max(l.Serial+1, uint64(time.Now().UnixMicro()))
	return store.Tokens{Limits: map[string]store.Limits{key: l}, After: after}
}

// Kept reports whether the stores have a change's limits, and not a rival's. That may have the same serial number.
func Kept(known *store.Tokens, change store.Tokens) bool {
	for key, l := range change.Limits {
		if !known.Limits[key].Equal(l) {
			return false
		}
	}
	return true
}

// modelKey begins a model's key in store.Tokens.Limits. No tenant's name has a slash.
const modelKey = "model/"

// MakePrivate returns the change that keeps a model's name to some tenants. With none it is open to all.
func MakePrivate(known *store.Tokens, name string, tenants []string) store.Tokens {
	return replacing(modelKey+name, store.Limits{Serial: known.Limits[modelKey+name].Serial, Tenants: tenants})
}

// ModelState differs after any change of a name's tenants, and after one of its versions is retired or brought back.
func ModelState(known *store.Tokens, catalog *store.Catalog, name string) string {
	var lives uint64
	for _, version := range catalog.Published[name] {
		lives += catalog.Lives[version].Serial
	}
	return fmt.Sprint(known.Limits[modelKey+name].Serial, lives)
}

// Private returns the tenants of each private name, in order.
func Private(known *store.Tokens) map[string][]string {
	private := map[string][]string{}
	for key, l := range known.Limits {
		if name, ofModel := strings.CutPrefix(key, modelKey); ofModel && len(l.Tenants) > 0 {
			private[name] = slices.Sorted(slices.Values(l.Tenants))
		}
	}
	return private
}

// Loosens reports whether a change's limits allow anything that the known ones don't.
func Loosens(known *store.Tokens, change store.Tokens) bool {
	higher := func(now, next int) bool { return now > 0 && (next == 0 || next > now) }
	wider := func(now, next []string) bool {
		return len(now) > 0 && (len(next) == 0 || slices.ContainsFunc(next, func(name string) bool { return !slices.Contains(now, name) }))
	}
	for key, next := range change.Limits {
		if now := known.Limits[key]; higher(now.Rate, next.Rate) || higher(now.LiveRate, next.LiveRate) || wider(now.Models, next.Models) || wider(now.Tenants, next.Tenants) {
			return true
		}
	}
	return false
}

// nobody stands in a list that allows no tenant or model, since an empty one allows all. No name can be like it.
const nobody = "(none)"

// Tighten returns the change that takes the place of each later limit that Loosens the known ones. It allows only what both allow.
// Its serial numbers pass the later ones, so no copy of those can come back.
func Tighten(known *store.Tokens, later store.Tokens) store.Tokens {
	lower := func(now, next int) int { return cmp.Or(min(now, next), now, next) }
	common := func(now, next []string) []string {
		if len(now) == 0 || len(next) == 0 {
			return slices.Concat(now, next)
		} else if both := slices.DeleteFunc(slices.Clone(now), func(name string) bool { return !slices.Contains(next, name) }); len(both) > 0 {
			return both
		}
		return []string{nobody}
	}
	tighter := map[string]store.Limits{}
	for key, next := range later.Beyond(*known).Limits {
		if now := known.Limits[key]; Loosens(known, store.Tokens{Limits: map[string]store.Limits{key: next}}) {
			tighter[key] = store.Limits{
				Serial: next.Serial + 1, Rate: lower(now.Rate, next.Rate), LiveRate: lower(now.LiveRate, next.LiveRate),
				Models: common(now.Models, next.Models), Tenants: common(now.Tenants, next.Tenants),
			}
		}
	}
	return store.Tokens{Limits: tighter}
}
