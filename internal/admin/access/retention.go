package access

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/storage/retention"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/admin"
	"github.com/sliceproof/sliceproof/internal/storage/vault"
)

// AdoptRetention is for a command that has rewritten the configurations in dir, which the operator will copy to the hosts. The retention
// may have been changed there. A node that was just added gets the cluster's, and no other keeps a shorter one than it runs with.
// It returns the nodes whose setting it has changed.
func AdoptRetention(ctx context.Context, dir, added string) (changed []string, _ error) {
	ctx, cancel := context.WithTimeout(ctx, briefPatience)
	defer cancel()
	err := deploy.Edit(dir, func(l *deploy.Layout) error {
		return withStores(ctx, dir, func(ctx context.Context, stores *vault.Vault) error {
			settings, err := retention.ReadSettings(ctx, stores, rosterOf(l, added))
			if err == nil {
				changed, err = writeRetentions(l, settings, added)
			}
			return err
		})
	})
	return changed, err
}

// RecallRetention returns the longest retention that a cluster's nodes have declared, or else its folder's.
// The folder may be out of date, and a retention that is too short would delete outcomes for good.
func RecallRetention(ctx context.Context, l *deploy.Layout, inFolder time.Duration) time.Duration {
	ctx, cancel := context.WithTimeout(ctx, briefPatience)
	defer cancel()
	if own, err := deploy.LoadAdmin(l.Dir); err != nil || admin.StoresAreOff(ctx, own) {
		return inFolder
	}
	longest := inFolder
	withStores(ctx, l.Dir, func(ctx context.Context, stores *vault.Vault) error { // or else the restore asks the backup
		settings, err := retention.ReadSettings(ctx, stores, rosterOf(l, ""))
		if err == nil {
			longest = settings.Longest(inFolder)
		}
		return err
	})
	return longest
}

// CheckRetention refuses another cluster's backup if the one in dir would delete what that kept, by a retention that nobody has chosen.
// The nodes' folders may be on their hosts already, so it can't be mended here.
// It returns the retention that the folder's nodes have, and the backup's if that is known.
func CheckRetention(dir string, backup *store.Contents) (own, old time.Duration, _ error) {
	l, err := loadIfAny(dir)
	if err != nil {
		return 0, 0, err
	}
	own, inherited := l.Settings().Retention, l.InheritedRetention.Duration
	declared := retention.BackedUp(backup)
	if longest := declared.Longest(inherited); inherited > 0 && (longest == 0 || longest > inherited) {
		return 0, 0, fmt.Errorf("init took the retention %v from the old folder, but the backup's cluster kept its outcomes longer: "+
			"lay the new cluster out again, with --retention %v", inherited, longest)
	}
	return own, declared.Longest(own), nil
}

// rosterOf leaves one node out.
func rosterOf(l *deploy.Layout, except string) *cluster.Roster {
	var roster cluster.Roster
	for _, n := range l.Nodes {
		if n.Name != except {
			roster.Members = append(roster.Members, cluster.Member{Name: n.Name})
		}
	}
	return &roster
}

func writeRetentions(l *deploy.Layout, settings retention.Settings, added string) (changed []string, _ error) {
	for _, n := range l.Nodes {
		var c cluster.Config
		if err := cluster.ReadJSON(n.Config, &c); !n.Role.UsesStores() || errors.Is(err, fs.ErrNotExist) { // it may have been moved to its host
			continue
		} else if err != nil {
			return changed, err
		}
		before := c.Retention.Duration
		if c.Retention.Duration = settings.Longer(n.Name, before); n.Name == added {
			c.Retention.Duration = settings.Longest(before)
		}
		if c.Retention.Duration != before {
			if err := cluster.WriteJSON(n.Config, &c); err != nil {
				return changed, err
			}
			changed = append(changed, n.Name)
		}
	}
	return changed, nil
}
