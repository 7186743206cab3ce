package access

import (
	"context"
	"errors"
	"io/fs"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/storage/retention"
	"github.com/sliceproof/sliceproof/internal/storage/vault"
)

// AdoptRetention is for a command that has rewritten the configurations in dir, which the operator will copy to the hosts. The retention
// may have been changed there. A node that was just added gets the cluster's, and no other keeps a shorter one than it runs with.
// It returns the nodes whose setting it has changed.
func AdoptRetention(ctx context.Context, dir, added string) (changed []string, _ error) {
	ctx, cancel := context.WithTimeout(ctx, briefPatience)
	defer cancel()
	err := deploy.Edit(dir, func(l *deploy.Layout) error {
		var others cluster.Roster
		for _, n := range l.Nodes {
			if n.Name != added {
				others.Members = append(others.Members, cluster.Member{Name: n.Name})
			}
		}
		return withStores(ctx, dir, func(ctx context.Context, stores *vault.Vault) error {
			settings, err := retention.ReadSettings(ctx, stores, &others)
			if err == nil {
				changed, err = writeRetentions(l, settings, added)
			}
			return err
		})
	})
	return changed, err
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
