//go:build linux

package external_test

import (
	"context"
	"syscall"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/test/checker/servers"
)

func TestAServerThatCanHaveNoStandbyIsRefused(t *testing.T) {
	t.Parallel()
	lone := startLone(t, "max_wal_senders=0", "synchronous_standby_names=walreceiver")
	config := newConfig(t, lone)
	if err := open(t, config).Found(t.Context()); err == nil {
		t.Error("it passed as replicated")
	}
	config.External.Trial = true
	trial := open(t, config)
	check(trial.Found(t.Context()))
	ctx, cancel := context.WithTimeout(t.Context(), hang)
	defer cancel()
	if awaitDetail(ctx, trial, "a trial").Redundant {
		t.Error("it is redundant")
	}
}

// freeze stops a server's process of some kind until the test ends.
func freeze(t *testing.T, server servers.Database, kind string) {
	var pid int
	check(server.Query(t.Context(), `SELECT pid FROM pg_stat_activity WHERE backend_type = '`+kind+`'`, &pid))
	check(syscall.Kill(pid, syscall.SIGSTOP))
	t.Cleanup(func() { syscall.Kill(pid, syscall.SIGCONT) })
}

// confirmsNothing names a synchronous standby while the checkpointer is held up. Commits wait only once that process has
// read the setting. Then cut keeps them from the standby.
func confirmsNothing(t *testing.T, pair *servers.Pair, standbys string, cut func()) {
	config := found(t, pair.Primary)
	s := open(t, config)
	must(s.Head(t.Context()))
	check(pair.Primary.Set(t.Context(), "synchronous_standby_names", ""))
	check(pair.Primary.Query(t.Context(), `CHECKPOINT`)) // so the checkpointer has read that
	freeze(t, pair.Primary, "checkpointer")
	check(pair.Primary.Set(t.Context(), "synchronous_standby_names", standbys))
	cut()
	unanswered(t, func(ctx context.Context) error { return s.PutCached(ctx, store.Digest{}, "name", nil) },
		func(context.Context) { time.Sleep(3 * time.Second) })
}

func TestACommitThatDidNotWaitIsRefusedIfNoStandbyIsThere(t *testing.T) {
	pair := ownPair(t)
	confirmsNothing(t, pair, "walreceiver", func() {
		pair.StopStandby()
		check(pair.Primary.Await(t.Context(), `SELECT count(*) = 0 FROM pg_stat_replication`))
	})
}

func TestACommitThatDidNotWaitIsRefusedIfTheStandbyLacksIt(t *testing.T) {
	pair := ownPair(t)
	confirmsNothing(t, pair, "walreceiver", func() { freeze(t, pair.Standby, "walreceiver") })
}

func TestACommitThatDidNotWaitIsRefusedIfTooFewStandbysHaveIt(t *testing.T) {
	pair := ownPair(t)
	confirmsNothing(t, pair, "ANY 2 (walreceiver, far)", func() {})
}

func TestServiceResumesOnceCommitsWait(t *testing.T) {
	pair := ownPair(t)
	s := open(t, found(t, pair.Primary))
	t.Run("while the checkpointer is held up", func(t *testing.T) {
		confirmsNothing(t, pair, "walreceiver", func() { freeze(t, pair.Standby, "walreceiver") })
	})
	ctx, cancel := context.WithTimeout(t.Context(), hang)
	defer cancel()
	must(s.Head(ctx))
}

// The checkpointer is late with a reload. When it reads the file, that names no standby, and no session has been told so.
func TestACommitThatDidNotWaitIsRefusedAfterALateReload(t *testing.T) {
	pair := ownPair(t)
	s := open(t, found(t, pair.Primary))
	var checkpointer int
	check(pair.Primary.Query(t.Context(), `SELECT pid FROM pg_stat_activity WHERE backend_type = 'checkpointer'`, &checkpointer))
	freeze(t, pair.Primary, "checkpointer")
	check(pair.Primary.Set(t.Context(), "log_checkpoints", "off"))
	must(s.Head(t.Context()))
	check(pair.Primary.Query(t.Context(), `ALTER SYSTEM SET synchronous_standby_names = ''`))
	check(syscall.Kill(checkpointer, syscall.SIGCONT))
	check(pair.Primary.Query(t.Context(), `CHECKPOINT`))
	freeze(t, pair.Standby, "walreceiver")
	unanswered(t, func(ctx context.Context) error { return s.PutCached(ctx, store.Digest{}, "name", nil) },
		func(context.Context) { time.Sleep(3 * time.Second) })
}
