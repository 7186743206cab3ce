//go:build linux

package external_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sys/unix"

	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/external"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/postgres"
	"github.com/sliceproof/sliceproof/test/checker/servers"
)

func TestAServerThatCanHaveNoStandbyIsRefused(t *testing.T) {
	t.Parallel()
	lone := startLone(t, "max_wal_senders=0", "synchronous_standby_names=*")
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
func confirmsNothing(t *testing.T, pair *servers.Pair, standbys string, cut func()) *external.Store {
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
	return s
}

func TestACommitThatDidNotWaitIsRefusedIfNoStandbyIsThere(t *testing.T) {
	pair := ownPair(t)
	confirmsNothing(t, pair, "*", func() {
		pair.StopStandby()
		check(pair.Primary.Await(t.Context(), `SELECT count(*) = 0 FROM pg_stat_replication`))
	})
}

func TestACommitThatDidNotWaitIsRefusedIfTheStandbyLacksIt(t *testing.T) {
	pair := ownPair(t)
	check(pair.Primary.Query(t.Context(), `GRANT pg_read_all_stats TO sliceproof`))
	confirmsNothing(t, pair, "*", func() { freeze(t, pair.Standby, "walreceiver") })
}

func TestACommitThatDidNotWaitIsRefusedWithNoSightOfTheStandby(t *testing.T) {
	pair := ownPair(t)
	s := confirmsNothing(t, pair, "*", func() { freeze(t, pair.Standby, "walreceiver") })
	if err := s.Found(t.Context()); err == nil || !strings.Contains(err.Error(), "pg_read_all_stats") {
		t.Errorf("the refusal is %v", err)
	}
}

func TestACommitThatDidNotWaitIsRefusedIfTooFewStandbysHaveIt(t *testing.T) {
	pair := ownPair(t)
	check(pair.Primary.Query(t.Context(), `GRANT pg_read_all_stats TO sliceproof`))
	confirmsNothing(t, pair, "ANY 2 (*)", func() {})
}

// The role has no grant, and the standby is sound.
func TestServiceResumesOnceCommitsWait(t *testing.T) {
	pair := ownPair(t)
	s := open(t, found(t, pair.Primary))
	t.Run("while the checkpointer is held up", func(t *testing.T) { confirmsNothing(t, pair, "*", func() {}) })
	ctx, cancel := context.WithTimeout(t.Context(), hang)
	defer cancel()
	must(s.Head(ctx))
}

// With all the servers' processes on one core, the standby answers an empty commit before the watcher has run.
func TestAStandbyThatAnswersAtOnceIsSeen(t *testing.T) {
	if room := new(unix.Statfs_t); unix.Statfs("/dev/shm", room) != nil || room.Bavail*uint64(room.Bsize) < 2<<30 {
		t.Skip("needs 2 GiB in /dev/shm")
	}
	dir, err := os.MkdirTemp("/dev/shm", "")
	if err != nil {
		t.Skip("needs a folder in memory:", err)
	}
	defer os.RemoveAll(dir)
	pair := must(servers.StartPair(t.Context(), dir, "127.0.0.1", [2]int{must(deploy.FreePort()), must(deploy.FreePort())}))
	defer pair.Stop()
	var cores, one unix.CPUSet
	check(unix.SchedGetaffinity(0, &cores))
	for core := 0; one.Count() == 0; core++ {
		if cores.IsSet(core) {
			one.Set(core)
		}
	}
	s := open(t, found(t, pair.Primary))
	for range 20 {
		for _, server := range []servers.Database{pair.Primary, pair.Standby} {
			var pids []int
			check(server.Query(t.Context(), `SELECT array_agg(pid) FROM pg_stat_activity`, &pids))
			for _, pid := range pids {
				unix.SchedSetaffinity(pid, &one) // the query's own process has ended
			}
		}
		check(s.Found(t.Context()))
	}
}

// Each of the server's answers takes longer to arrive than any commit waits, as it does for a process on crowded cores.
func TestAWaitIsSeenByAProcessThatSeldomRuns(t *testing.T) {
	pair := ownPair(t)
	db := must(postgres.Open(servers.URL(found(t, pair.Primary).Cluster, staggered(t, pair.Primary))+"&connect_timeout=60", postgres.Trust{}))
	defer db.Close()
	if err := db.Commit(t.Context(), func(*pgx.Batch) {}, func(*postgres.Txn) error { return nil }); err != nil {
		t.Error(err)
	}
}

// The commit that is watched is held up before it can wait for a standby, as by a slow disk.
func TestTheWatchKeepsNoCoreBusy(t *testing.T) {
	t.Parallel()
	config, ctx := found(t, shared.Primary), t.Context()
	holder := must(pgx.Connect(ctx, config.External.Database))
	defer holder.Close(ctx)
	must(holder.Exec(ctx, `BEGIN; ALTER SEQUENCE sliceproof.flushes CACHE 1`))
	db, committed := must(postgres.Open(config.External.Database+"&connect_timeout=60", postgres.Trust{})), make(chan error)
	defer db.Close()
	go func() { committed <- db.Commit(ctx, func(*pgx.Batch) {}, func(*postgres.Txn) error { return nil }) }()
	watcher := ` FROM pg_stat_activity WHERE datname = '` + config.Cluster + `' AND state = 'idle' AND query LIKE '%SyncRep%'`
	check(shared.Primary.Await(ctx, `SELECT count(*) = 1`+watcher))
	var pid, ticks int
	check(shared.Primary.Query(ctx, `SELECT pid`+watcher, &pid))
	for _, field := range strings.Fields(string(must(os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid)))))[13:15] {
		ticks += must(strconv.Atoi(field))
	}
	if ticks > 15 {
		t.Errorf("one watch took %d ms of processor time", 10*ticks)
	}
	must(holder.Exec(ctx, `ROLLBACK`))
	check(<-committed)
}

// staggered is a way to a server on which every answer is late, and so is each commit that is watched.
func staggered(t *testing.T, server servers.Database) servers.Database {
	const delay = 150 * time.Millisecond
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { listener.Close() })
	relay := func(to, from net.Conn, pause func([]byte) time.Duration) {
		defer to.Close()
		for buffer := make([]byte, 1<<16); ; {
			n, err := from.Read(buffer)
			if err != nil {
				return
			}
			time.Sleep(pause(buffer[:n]))
			to.Write(buffer[:n])
		}
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			onward := must(net.Dial("tcp", net.JoinHostPort(server.Host, fmt.Sprint(server.Port))))
			go relay(client, onward, func([]byte) time.Duration { return delay })
			go relay(onward, client, func(query []byte) time.Duration {
				return delay / 8 * time.Duration(bytes.Count(query, []byte("setval")))
			})
		}
	}()
	return servers.Database{Host: server.Host, Port: listener.Addr().(*net.TCPAddr).Port}
}

func TestCommitsThatDoNotWaitDoNotFillTheLog(t *testing.T) {
	pair := ownPair(t)
	s := confirmsNothing(t, pair, "*", func() {})
	written := func() (bytes int64) {
		check(pair.Primary.Query(t.Context(), `SELECT (pg_current_wal_insert_lsn() - '0/0')::bigint`, &bytes))
		return bytes
	}
	before := written()
	for range 3 {
		if err := s.Found(t.Context()); !errors.Is(err, postgres.ErrUnsafe) {
			t.Fatalf("the refusal is %v", err)
		}
	}
	if mib := (written() - before) >> 20; mib > 20 {
		t.Errorf("three refused transactions wrote %d MiB", mib)
	}
}

// The checkpointer is late with a reload. When it reads the file, that names no standby, and no session has been told so.
func onlyTheCheckpointerReloads(t *testing.T, pair *servers.Pair) {
	s := open(t, found(t, pair.Primary))
	var checkpointer int
	check(pair.Primary.Query(t.Context(), `SELECT pid FROM pg_stat_activity WHERE backend_type = 'checkpointer'`, &checkpointer))
	freeze(t, pair.Primary, "checkpointer")
	check(pair.Primary.Set(t.Context(), "log_checkpoints", "off"))
	for range 20 { // so that each connection in use has seen a commit wait since the reload
		must(s.Head(t.Context()))
	}
	check(pair.Primary.Query(t.Context(), `ALTER SYSTEM SET synchronous_standby_names = ''`))
	check(syscall.Kill(checkpointer, syscall.SIGCONT))
	check(pair.Primary.Query(t.Context(), `CHECKPOINT`))
	freeze(t, pair.Standby, "walreceiver")
	unanswered(t, func(ctx context.Context) error { return s.PutCached(ctx, store.Digest{}, "name", nil) },
		func(context.Context) { time.Sleep(3 * time.Second) })
}

func TestACommitThatDidNotWaitIsRefusedAfterALateReload(t *testing.T) {
	pair := ownPair(t)
	check(pair.Primary.Query(t.Context(), `GRANT pg_read_all_stats TO sliceproof`))
	onlyTheCheckpointerReloads(t, pair)
}

func TestACommitThatDidNotWaitIsRefusedAfterALateReloadWithNoSightOfTheStandby(t *testing.T) {
	onlyTheCheckpointerReloads(t, ownPair(t))
}

// The pool has a connection from before a failover, and makes its second one afterwards. It hands out the older one first each time.
func TestAPoolThatSpansTwoPrimariesStartsAfresh(t *testing.T) {
	pair := ownPair(t)
	ctx, cancel := context.WithTimeout(t.Context(), hang)
	defer cancel()
	db := must(postgres.Open(servers.URL(found(t, pair.Primary).Cluster, pair.Standby, pair.Primary), postgres.Trust{}))
	defer db.Close()
	check(postgres.OutlastLogins(ctx, func() error { return db.Pool.Ping(ctx) }))

	promote(t, pair)

	var err error
	for range 10 {
		if err = db.Commit(ctx, func(*pgx.Batch) {}, func(*postgres.Txn) error { return nil }); err == nil {
			return
		}
	}
	t.Error(err)
}
