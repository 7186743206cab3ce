package retention

// Each gateway and scheduler has the retention in its own configuration, and any of those may be out of date. So each declares its
// setting in the stores, and nothing is deleted unless all have declared the same. A node that is down counts with the one that it last had.
// A restore brings back old declarations, so only those of the present incarnation count.

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/vault"
)

// declarations is the digest under which each node's is cached. A value under the zero digest might be read with no quorum.
var declarations = store.Digest(sha256.Sum256([]byte("sliceproof retention")))

type declaration struct {
	Incarnation store.Incarnation
	Retention   time.Duration
}

// unknown is the setting of a node that has declared none.
const unknown time.Duration = -1

func declared(ctx context.Context, s store.Store, node string) (time.Duration, error) {
	data, err := s.Cached(ctx, declarations, node)
	if errors.Is(err, store.ErrNotFound) {
		return unknown, nil
	} else if err != nil {
		return unknown, err
	}
	var d declaration
	if now, err := s.Incarnation(ctx); err != nil || codec.Unmarshal(data, &d) != nil || d.Incarnation != now {
		return unknown, err
	}
	return d.Retention, nil
}

// declare also tells the vault what has expired, which may have been under a shorter retention than its own.
func declare(ctx context.Context, v *vault.Vault, node string) error {
	before, err := declared(ctx, v, node)
	if err == nil {
		_, err = v.Expired(ctx)
	}
	if err != nil || before == v.Retention {
		return err
	}
	now, err := v.Incarnation(ctx)
	if err != nil {
		return err
	}
	return v.PutCached(ctx, declarations, node, codec.Marshal(declaration{now, v.Retention}))
}

// KeepDeclaring makes the vault's Retention the node's declared one until ctx ends, since a write of its earlier life may land late.
func KeepDeclaring(ctx context.Context, v *vault.Vault, node string) {
	for ok := true; ok; ok = process.Sleep(ctx, time.Second) {
		soon, cancel := context.WithTimeout(ctx, passTime)
		declare(soon, v, node) // or else the next turn does
		cancel()
	}
}

// Settings are the retentions that the gateways and the schedulers have declared, by name.
type Settings map[string]time.Duration

// ReadSettings reads those of a roster's nodes.
func ReadSettings(ctx context.Context, s store.Store, roster *cluster.Roster) (Settings, error) {
	nodes := slices.Concat(roster.Peers(cluster.Gateway), roster.Peers(cluster.Scheduler))
	retentions, settings := make([]time.Duration, len(nodes)), Settings{}
	var reads errgroup.Group
	for i, n := range nodes {
		reads.Go(func() (err error) { retentions[i], err = declared(ctx, s, n.Name); return err })
	}
	err := reads.Wait()
	for i, n := range nodes {
		settings[n.Name] = retentions[i]
	}
	return settings, err
}

// BackedUp returns those that had been declared in a backup's incarnation.
func BackedUp(backup *store.Contents) Settings {
	settings := Settings{}
	for key, data := range backup.Cached {
		if d := (declaration{}); key.Model == declarations && codec.Unmarshal(data, &d) == nil && d.Incarnation.Counter == backup.Incarnation.Counter {
			settings[key.Name] = d.Retention
		}
	}
	return settings
}

// Agreed returns the cluster's retention, or zero if it deletes nothing. If that is for want of agreement, the error says who has what.
func (s Settings) Agreed() (longest time.Duration, _ error) {
	holders := map[time.Duration][]string{}
	for _, node := range slices.Sorted(maps.Keys(s)) {
		holders[s[node]], longest = append(holders[s[node]], node), max(longest, s[node])
	}
	if longest == 0 || len(holders) == 1 {
		return longest, nil
	}
	var groups []string
	for _, retention := range slices.Sorted(maps.Keys(holders)) {
		switch names := strings.Join(holders[retention], ", "); retention {
		case unknown:
			groups = append(groups, "no word from "+names+" (start, upgrade or revoke)")
		case 0:
			groups = append(groups, "none at "+names)
		default:
			groups = append(groups, fmt.Sprint(retention, " at ", names))
		}
	}
	return 0, fmt.Errorf("nothing is deleted until all gateways and schedulers have the same retention: %s", strings.Join(groups, "; "))
}

// Longer returns whichever keeps more: a retention, or the one that a node has declared.
func (s Settings) Longer(node string, retention time.Duration) time.Duration {
	if own, listed := s[node]; retention == 0 || listed && own == 0 {
		return 0
	}
	return max(s[node], retention)
}

// Longest returns the declared retention that keeps most, or the fallback if none is declared.
func (s Settings) Longest(fallback time.Duration) time.Duration {
	longest := unknown
	for node := range s {
		longest = s.Longer(node, longest)
	}
	if longest == unknown {
		return fallback
	}
	return longest
}

// Declarers lists the nodes that have declared one, and so have run in this incarnation.
func (s Settings) Declarers() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s)), func(node string) bool { return s[node] == unknown })
}
