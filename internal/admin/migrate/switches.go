package migrate

// This file puts each successor in its version's place: under the same names, in the same order, for the same tenants, and with the
// same target.

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// switchToSuccessors logs all its switches together. None is missed, since none of them replaces another.
func switchToSuccessors(ctx context.Context, m *migration) error {
	if len(m.report.Versions) == 0 {
		return nil
	}
	logSwitches := func() error {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		return m.vault.LogSwitches(ctx)
	}
	if err := logSwitches(); err != nil {
		return err
	}
	if err := m.switchAll(ctx); err != nil {
		return err
	}
	return logSwitches()
}

func (m *migration) switchAll(ctx context.Context) error {
	catalog, err := patiently(ctx, m.stores.Catalog)
	if err != nil {
		return err
	}
	successors := map[string]map[store.Digest]store.Digest{} // by name and version
	for _, v := range m.report.Versions {
		if successors[v.Name] == nil {
			successors[v.Name] = map[store.Digest]store.Digest{}
		}
		if v.Err == nil {
			successors[v.Name][v.Old] = v.Successor.Commitment()
		}
	}
	switching, ctx := errgroup.WithContext(ctx)
	switching.SetLimit(namesAtOnce)
	for name, next := range successors {
		switching.Go(func() error {
			if err := m.publish(ctx, catalog, name, next); err != nil {
				return err
			}
			return m.switchName(ctx, catalog.Active, name, next)
		})
	}
	return switching.Wait()
}

func (m *migration) publish(ctx context.Context, catalog *store.Catalog, name string, successors map[store.Digest]store.Digest) error {
	for _, old := range catalog.Published[name] {
		next, has := successors[old]
		if !has || slices.Contains(catalog.Published[name], next) {
			continue
		}
		ctx, cancel := context.WithTimeout(ctx, patience)
		err := m.stores.PutFile(ctx, next, store.NameFile(name), []byte(name))
		if err == nil {
			err = m.stores.Publish(ctx, name, next)
		}
		if cancel(); err != nil {
			return err
		}
	}
	return nil
}

// switchName switches a name's version, and then its canaries.
//
// A switch for all tenants ends the canaries. If the migration were killed just then, the next run would not know of them, and their
// tenants would get the wrong model. So the switches that are to follow are saved first, under the new version. Each has its nonce by
// then, so to make it again changes nothing.
func (m *migration) switchName(ctx context.Context, active store.Active, name string, successors map[store.Digest]store.Digest) error {
	ctx, cancel := context.WithTimeout(ctx, 10*patience)
	defer cancel()
	saved, main := "canaries-"+name, active[name]
	next, switchesAll := successors[main.Model]
	canaries := canariesOf(active, name, successors, switchesAll)
	if switchesAll {
		if err := m.stores.PutCached(ctx, next, saved, codec.Marshal(canaries)); err != nil {
			return err
		}
		if err := m.storage.Activate(ctx, store.Switch{Name: name, Model: next, Target: main.Target, After: active.Last(name), Nonce: rand.Text()}); err != nil {
			return err
		}
	} else if data, err := m.stores.Cached(ctx, main.Model, saved); err == nil {
		var earlier []store.Switch
		if err := codec.Unmarshal(data, &earlier); err != nil {
			return err
		}
		canaries = append(earlier, canaries...)
	} else if !errors.Is(err, store.ErrNotFound) {
		return err
	}
	for _, canary := range canaries {
		catalog, err := m.stores.Catalog(ctx)
		if err != nil {
			return err
		}
		canary.After = catalog.Active.Last(name)
		if err := m.storage.Activate(ctx, canary); err != nil {
			return err
		}
	}
	if len(canaries) == 0 {
		return nil
	}
	return m.stores.PutCached(ctx, cmp.Or(next, main.Model), saved, codec.Marshal([]store.Switch{}))
}

// canariesOf returns the switches that give a name's canaries their successors. With all, a canary that has none is made again as it is.
func canariesOf(active store.Active, name string, successors map[store.Digest]store.Digest, all bool) (switches []store.Switch) {
	byVersion := map[store.Version][]string{}
	for _, slot := range slices.Sorted(maps.Keys(active)) {
		if of, tenant := store.ParseSlot(slot); of == name && tenant != "" {
			byVersion[active[slot]] = append(byVersion[active[slot]], tenant)
		}
	}
	for _, v := range slices.SortedFunc(maps.Keys(byVersion), func(a, b store.Version) int { return cmp.Compare(a.Since, b.Since) }) {
		if next, has := successors[v.Model]; has || all {
			switches = append(switches, store.Switch{Name: name, Model: cmp.Or(next, v.Model), Tenants: byVersion[v], Target: v.Target, Nonce: rand.Text()})
		}
	}
	return switches
}
