// Package catalog tells a gateway which versions are published and active, and gives it their cards.
// It promises that a card has the commitment that was asked for.
package catalog

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/internal/base/cache"
	"github.com/sliceproof/sliceproof/internal/role/gateway/latest"
	"github.com/sliceproof/sliceproof/internal/role/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/receipt"
)

// ErrForged means that a stored card does not have the hash under which it is stored.
var ErrForged = errors.New("has another hash")

// maxAge is how stale the cached catalog may be while submissions arrive. A submission that picks a version which
// is no longer active needs a second call to the stores, and on slow stores it would run out of time.
const maxAge = 250 * time.Millisecond

// A Catalog is a gateway's copy of the stores' catalog, and of the cards that it lists.
type Catalog struct {
	stores store.Store
	latest *latest.Value[*store.Catalog]
	cards  *cache.Cache[receipt.Digest, *receipt.Card]
}

// New returns a catalog that reads the stores when it is first used.
func New(stores store.Store) *Catalog {
	return &Catalog{
		stores: stores,
		latest: latest.New(20*time.Millisecond, stores.Catalog),
		cards:  cache.New[receipt.Digest, *receipt.Card](limit.CardCacheBytes, limit.StoreTime),
	}
}

// Cached returns the last catalog that was read, or nil.
func (c *Catalog) Cached() *store.Catalog { return c.latest.Cached() }

// Fresh returns a catalog that was read after the call began.
func (c *Catalog) Fresh(ctx context.Context) (*store.Catalog, error) { return c.latest.Fresh(ctx) }

// Guess returns the version that was last known to be active for a tenant, or the zero Version. It never waits.
func (c *Catalog) Guess(name, tenant string) store.Version {
	c.latest.RenewAfter(maxAge)
	return active(c.Cached(), name, tenant)
}

// Next returns the version to try after one that was refused. It returns that one only if it is still active.
func (c *Catalog) Next(ctx context.Context, name, tenant string, tried store.Version) (store.Version, error) {
	if cached := active(c.Cached(), name, tenant); cached != tried {
		return cached, nil
	}
	catalog, err := c.Fresh(ctx)
	return active(catalog, name, tenant), err
}

func active(catalog *store.Catalog, name, tenant string) store.Version {
	if catalog == nil {
		return store.Version{}
	}
	return catalog.Active.For(name, tenant)
}

// List describes the models of a catalog, which may be nil, in the order of their names.
func List(catalog *store.Catalog) []api.Model {
	models := []api.Model{}
	if catalog == nil {
		return models
	}
	for _, name := range slices.Sorted(maps.Keys(catalog.Published)) {
		m := api.Model{Name: name, Versions: []receipt.Digest{}}
		for _, version := range catalog.Published[name] {
			if catalog.Lives[version].IsRetired(name) {
				m.Retired = append(m.Retired, version)
			} else {
				m.Versions = append(m.Versions, version)
			}
		}
		if active, ok := catalog.Active[name]; ok {
			m.Active, m.Switch, m.TargetLatency = new(receipt.Digest(active.Model)), active.Since, active.Target.Seconds()
		}
		models = append(models, m)
	}
	for slot, canary := range catalog.Active {
		name, tenant := store.ParseSlot(slot)
		i, found := slices.BinarySearchFunc(models, name, func(m api.Model, name string) int { return strings.Compare(m.Name, name) })
		if tenant == "" || !found {
			continue
		}
		if models[i].Canary == nil {
			models[i].Canary = map[string]receipt.Digest{}
		}
		models[i].Canary[tenant], models[i].Switch = canary.Model, max(models[i].Switch, canary.Since)
	}
	return models
}

// AsSeenBy returns a catalog in which the tenant's own versions are the active ones, and nobody has a canary.
func AsSeenBy(catalog *store.Catalog, tenant string) *store.Catalog {
	own := *catalog
	own.Active = store.Active{}
	for name := range catalog.Published {
		if version := catalog.Active.For(name, tenant); version != (store.Version{}) {
			own.Active[name] = version
		}
	}
	return &own
}

// Published reports whether a version is published under any allowed name. Publishing is never undone, so the
// stores are asked only if the cached catalog lacks the version.
func (c *Catalog) Published(ctx context.Context, commitment store.Digest, allow func(name string) bool) (bool, error) {
	lists := func(catalog *store.Catalog) bool {
		for name, versions := range catalog.Published {
			if allow(name) && slices.Contains(versions, commitment) {
				return true
			}
		}
		return false
	}
	if catalog := c.Cached(); catalog != nil && lists(catalog) {
		return true, nil
	}
	catalog, err := c.Fresh(ctx)
	return err == nil && lists(catalog), err
}

// Card returns the card whose hash is commitment.
func (c *Catalog) Card(ctx context.Context, commitment receipt.Digest) (*receipt.Card, error) {
	return c.cards.Get(ctx, commitment, func(ctx context.Context) (*receipt.Card, int, error) {
		data, err := c.stores.File(ctx, commitment, store.CardFile)
		if err != nil {
			return nil, 0, err
		}
		card, err := receipt.ParseCard(data)
		if err != nil || card.Commitment() != commitment {
			return nil, 0, fmt.Errorf("the stored card of %v %w", commitment, ErrForged)
		}
		return card, 4 * len(data), nil
	})
}
