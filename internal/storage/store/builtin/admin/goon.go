// Package admin is what an operator can do to the built-in stores: check them, back them up, restore
// them, and go on without some. It promises that a check changes nothing, and that only an operator's
// command gives up what was committed. It imports the packages that a store is made of, and is no part
// of one.
package admin

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/checksummed"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/copies"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/member"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/recovery"
)

// GoOn restarts a cluster that is waiting, from the best log among the stores other
// than those named. Whatever only they knew is lost, so nothing but an operator's
// command calls it. It refuses if a named store answers, or if the cluster has a quorum that no lost segment holds up.
// It succeeds only once the cluster answers again. The gateways need not be told, since their leases end.
func GoOn(ctx context.Context, admin *cluster.Config, without []string) error {
	// The stores coordinate no recovery of their own once they have heard of this one. But one that is under way may still overtake it.
	for start := time.Now(); ; {
		err := tryGoOn(ctx, admin, without)
		_, begun := errors.AsType[unfinished](err)
		if begun || !errors.Is(err, member.ErrOvertaken) || time.Since(start) > settlingPatience || !process.Sleep(ctx, 200*time.Millisecond) {
			return err
		}
	}
}

func tryGoOn(ctx context.Context, admin *cluster.Config, without []string) error {
	credentials, err := rpc.LoadCredentials(admin)
	if err != nil {
		return err
	}
	defer credentials.Close()
	if err := checkNames(admin, without); err != nil {
		return err
	}
	var left []int
	for _, name := range without {
		if i := admin.StoreIndex(name); i >= 0 {
			left = append(left, i)
		}
	}
	last, err := lastCounter(admin)
	if err != nil {
		return err
	}
	client := builtin.NewClient(admin, credentials)
	for i, s := range client.Health(ctx).Stores {
		switch named := slices.Contains(left, i); {
		case s.Quorum && (s.CaughtUp || !isStuck(ctx, credentials, i)):
			return fmt.Errorf("%s has a quorum: the cluster is not waiting for anyone", s.Name)
		case named && s.Phase != store.Unreachable:
			return fmt.Errorf("%s answers, so there is no need to go on without it; if its disk has failed, stop it first", s.Name)
		case !named && s.Phase == store.Unreachable:
			return fmt.Errorf("%w: %s does not answer: start it, or name it too", store.ErrUnavailable, s.Name)
		}
	}
	beginning := false
	above := max(last, lastMet(ctx, credentials, admin.Gateways), CounterByClock())
	failure := member.GoOn(ctx, credentials, left, above, func(in recovery.Incarnation) error {
		beginning = true
		return saveCounter(admin, in.Counter)
	})
	switch {
	case failure != nil && !beginning:
		return failure
	case failure != nil && len(left) > 0, errors.Is(failure, copies.ErrUnlinked):
		return unfinished{fmt.Errorf("the go-on is not complete, so run it again unless the stores have a quorum: %w", failure)}
	}
	// Stores that all answer complete the recovery by themselves, and may well have overtaken this one.
	ctx, cancel := context.WithTimeout(ctx, settlingPatience)
	defer cancel()
	for {
		for _, s := range client.Health(ctx).Stores {
			if s.Quorum && s.CaughtUp {
				return saveCounter(admin, s.Incarnation)
			}
		}
		if !process.Sleep(ctx, 100*time.Millisecond) {
			return unfinished{errors.Join(errors.New("the stores have begun to go on, and have no quorum yet: see `sliceproof status`"), failure)}
		}
	}
}

func isStuck(ctx context.Context, credentials *rpc.Credentials, store int) bool {
	stuck, err := member.StuckCall.Call(ctx, credentials, credentials.Stores()[store], &builtin.None{})
	return err == nil && *stuck
}

func checkNames(config *cluster.Config, names []string) error {
	for _, name := range names {
		if !slices.ContainsFunc(slices.Concat(config.Stores, config.Gateways), func(p cluster.Peer) bool { return p.Name == name }) {
			return fmt.Errorf("there is no store or gateway named %s", name)
		}
	}
	return nil
}

// unfinished is the error of a go-on that may yet take effect.
type unfinished struct{ error }

func (unfinished) Is(target error) bool { return target == store.ErrUnavailable }

// settlingPatience is how long GoOn waits for the stores that it has started to answer.
const settlingPatience = 5 * time.Minute

// The operator's folder records the highest incarnation counter that has been used, since the stores in a go-on or
// a restore may all have forgotten it. The new counter must exceed it, so that a store that was left out can see
// that its own incarnation is older.

// CounterByClock returns the time in seconds. A store that is away, or an old disk, may be in an incarnation that
// nobody else remembers, but which was begun earlier.
func CounterByClock() uint64 { return uint64(max(0, time.Now().Unix())) }

func counterPath(admin *cluster.Config) string {
	return filepath.Join(filepath.Dir(admin.Keys), "incarnations")
}

func lastCounter(admin *cluster.Config) (counter uint64, _ error) {
	if admin == nil {
		return 0, nil
	}
	// Without the file, the stores' own counters must do.
	if err := checksummed.Load(counterPath(admin), &counter); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, fmt.Errorf("%w: put back a sound copy, or delete it to rely on the stores' own counters", err)
	}
	return counter, nil
}

func saveCounter(admin *cluster.Config, counter uint64) error {
	if last, err := lastCounter(admin); err != nil || admin == nil || counter <= last {
		return err
	}
	return checksummed.Save(counterPath(admin), counter)
}
