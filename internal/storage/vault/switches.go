package vault

// This file records the switches of version in the log. The catalog decides a switch, and its notice follows. No switch is made
// until those before it have their notices, so none is missed, though one may be recorded twice.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/receipt/logproof"
)

// Activate returns nil only once the log has the switch.
func (v *Vault) Activate(ctx context.Context, s store.Switch) error {
	if err := v.LogSwitches(ctx); err != nil {
		return err
	}
	if err := v.Store.Activate(ctx, s); err != nil {
		return err
	}
	return v.LogSwitches(ctx)
}

// LogSwitches returns nil once the log has the switches that made the active versions.
func (v *Vault) LogSwitches(ctx context.Context) error {
	catalog, err := v.Catalog(ctx)
	if err != nil {
		return err
	}
	return v.logSwitches(ctx, catalog.Active)
}

// KeepSwitchesLogged stands in for a gateway that was killed between a switch and its notice, until ctx ends.
func (v *Vault) KeepSwitchesLogged(ctx context.Context) {
	const period = 15 * time.Second
	var earlier store.Active
	for process.Sleep(ctx, period) {
		soon, cancel := context.WithTimeout(ctx, period)
		v.logSwitches(soon, earlier) // whatever fails is left for the next turn
		if catalog, err := v.Catalog(soon); err == nil {
			earlier = catalog.Active
		}
		cancel()
	}
}

// logSwitches appends the notices that the log may lack. A cached value has, for each name, the Since of the last switch that was logged.
func (v *Vault) logSwitches(ctx context.Context, active store.Active) error {
	incarnation, err := v.Incarnation(ctx) // since a restore may number the switches afresh
	if err != nil {
		return err
	}
	name := fmt.Sprint("switches-", incarnation.Counter)
	logged, err := v.readLogged(ctx, name)
	if err != nil {
		return err
	}
	var notices []logproof.Notice
	before := maps.Clone(logged)
	for _, s := range switchesOf(active) {
		if s.Since > before[s.Name] {
			notices, logged[s.Name] = append(notices, s), s.Since
		}
	}
	if notices == nil {
		return nil
	}
	if err := v.announce(ctx, notices...); err != nil {
		return err
	}
	return v.writeLogged(ctx, name, logged)
}

// namesPerValue of the longest names fit in one cached value. The rest go on in others, each with one more "+" in its name.
const namesPerValue = store.MaxCached / 150

func (v *Vault) readLogged(ctx context.Context, name string) (map[string]int64, error) {
	for logged := map[string]int64{}; ; name += "+" {
		data, err := v.Cached(ctx, store.Digest{}, name)
		if err != nil && !errors.Is(err, store.ErrNotFound) {
			return nil, err
		}
		var part map[string]int64
		codec.Unmarshal(data, &part) // at worst its switches are recorded again
		if maps.Copy(logged, part); len(part) < namesPerValue {
			return logged, nil
		}
	}
}

func (v *Vault) writeLogged(ctx context.Context, name string, logged map[string]int64) error {
	for names := range slices.Chunk(slices.Sorted(maps.Keys(logged)), namesPerValue) {
		part := map[string]int64{}
		for _, model := range names {
			part[model] = logged[model]
		}
		if err := v.PutCached(ctx, store.Digest{}, name, codec.Marshal(part)); err != nil {
			return err
		}
		name += "+"
	}
	return nil
}

// switchesOf returns those that have made the active versions, in order.
func switchesOf(active store.Active) (switches []logproof.Switch) {
	for _, slot := range slices.Sorted(maps.Keys(active)) {
		name, tenant := store.ParseSlot(slot)
		version := active[slot]
		i := slices.IndexFunc(switches, func(s logproof.Switch) bool {
			return s.Name == name && s.Since == version.Since && s.Model == version.Model && s.Tenants != nil
		})
		if i < 0 {
			i, switches = len(switches), append(switches, logproof.Switch{Since: version.Since, Model: version.Model, Name: name})
		}
		if tenant != "" {
			switches[i].Tenants = append(switches[i].Tenants, tenant)
		}
	}
	slices.SortStableFunc(switches, func(a, b logproof.Switch) int { return cmp.Compare(a.Since, b.Since) })
	return switches
}
