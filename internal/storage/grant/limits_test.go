package grant

import (
	"testing"

	"github.com/sliceproof/sliceproof/internal/storage/store"
)

func TestTightenedLimitsAllowOnlyWhatBothDo(t *testing.T) {
	for name, c := range map[string]struct{ before, later, want store.Limits }{
		"a limit is lifted":     {store.Limits{Rate: 5, Models: []string{"a"}}, store.Limits{}, store.Limits{Rate: 5, Models: []string{"a"}}},
		"one up and one down":   {store.Limits{Rate: 5, LiveRate: 5}, store.Limits{Rate: 9, LiveRate: 2}, store.Limits{Rate: 5, LiveRate: 2}},
		"a new list, and more":  {store.Limits{Rate: 5}, store.Limits{Rate: 9, Models: []string{"a"}}, store.Limits{Rate: 5, Models: []string{"a"}}},
		"a tenant is exchanged": {store.Limits{Tenants: []string{"a", "b"}}, store.Limits{Tenants: []string{"b", "c"}}, store.Limits{Tenants: []string{"b"}}},
		"all are exchanged":     {store.Limits{Tenants: []string{"a"}}, store.Limits{Tenants: []string{"c"}}, store.Limits{Tenants: []string{nobody}}},
		"it only restricts":     {store.Limits{Rate: 5}, store.Limits{Rate: 2}, store.Limits{Rate: 2}},
	} {
		c.before.Serial, c.later.Serial = 10, 20
		known, later := store.Tokens{Limits: map[string]store.Limits{"k": c.before}}, store.Tokens{Limits: map[string]store.Limits{"k": c.later}}
		known.Merge(Tighten(&known, later))
		known.Merge(later) // as a gateway that remembers it would
		got := known.Limits["k"]
		if c.want.Serial = got.Serial; !got.Equal(c.want) {
			t.Errorf("%s: the limits are %+v", name, got)
		}
	}
}
