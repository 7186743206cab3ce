// Package admin is what an operator can do to the built-in stores: check them, back them up, restore
// them, and go on without some. It promises that a check changes nothing, and that only an operator's
// command gives up what was committed. It imports the packages that a store is made of, and is no part
// of one.
package admin

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/rpc"
	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/store/builtin"
	"github.com/sliceproof/sliceproof/internal/store/builtin/checksummed"
	"github.com/sliceproof/sliceproof/internal/store/builtin/member"
)

// GoOn restarts a cluster that is waiting, from the best log among the stores other
// than those named. Whatever only they knew is lost, so nothing but an operator's
// command calls it. It refuses if the cluster has a quorum, or a named store answers.
func GoOn(ctx context.Context, admin *cluster.Config, without []string) error {
	credentials, err := rpc.LoadCredentials(admin)
	if err != nil {
		return err
	}
	defer credentials.Close()
	var left []int
	for _, name := range without {
		i := admin.StoreIndex(name)
		if i < 0 {
			return fmt.Errorf("there is no store named %s", name)
		}
		left = append(left, i)
	}
	for i, s := range builtin.NewClient(admin, credentials).Health(ctx).Stores {
		switch named := slices.Contains(left, i); {
		case s.Quorum:
			return fmt.Errorf("%s has a quorum: the cluster is not waiting for anyone", s.Name)
		case named && s.Phase != store.Unreachable:
			return fmt.Errorf("%s answers, so there is no need to go on without it", s.Name)
		case !named && s.Phase == store.Unreachable:
			return fmt.Errorf("%w: %s does not answer: start it, or name it too", store.ErrUnavailable, s.Name)
		}
	}
	return member.GoOn(ctx, credentials, left, lastCounter(admin), func(counter uint64) error { return saveCounter(admin, counter) })
}

// The operator's folder records the highest incarnation counter that has been used, since the stores in a go-on or
// a restore may all have forgotten it. The new counter must exceed it, so that a store that was left out can see
// that its own incarnation is older.

func counterPath(admin *cluster.Config) string {
	return filepath.Join(filepath.Dir(admin.Keys), "incarnations")
}

func lastCounter(admin *cluster.Config) (counter uint64) {
	if admin != nil {
		checksummed.Load(counterPath(admin), &counter) // without it, the stores' own counters must do
	}
	return counter
}

func saveCounter(admin *cluster.Config, counter uint64) error {
	if admin == nil || counter <= lastCounter(admin) {
		return nil
	}
	return checksummed.Save(counterPath(admin), counter)
}
