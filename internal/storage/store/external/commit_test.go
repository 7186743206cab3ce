//go:build linux

package external_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/external"
	"github.com/sliceproof/sliceproof/internal/storage/store/storetest"
	"github.com/sliceproof/sliceproof/test/checker/servers"
)

// ownPair is for a test that breaks its database.
func ownPair(t *testing.T) *servers.Pair {
	t.Parallel()
	pair := startPair(t.TempDir())
	t.Cleanup(pair.Stop)
	return pair
}

// unanswered makes a call, and ends it once meanwhile has returned. It must have had no answer by then.
func unanswered(t *testing.T, call func(context.Context) error, meanwhile func(context.Context)) {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	go func() { defer cancel(); meanwhile(ctx) }()
	if err := call(ctx); !errors.Is(err, store.ErrUnavailable) {
		t.Errorf("the call returned %v, and should have had no answer", err)
	}
	cancel()
}

const commitWaits = `SELECT count(*) > 0 FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND application_name = 'sliceproof'`

// cancelCommits cancels three commits' waits for the standby. So the first two have had their effect.
func cancelCommits(ctx context.Context, primary servers.Database) {
	for range 3 {
		primary.Await(ctx, `SELECT coalesce(bool_or(pg_cancel_backend(pid)), false) FROM pg_stat_activity WHERE wait_event = 'SyncRep'`)
		primary.Await(ctx, commitWaits)
	}
}

// A primary that has lost its standby can't tell whether that has taken over.
func TestAPrimaryAloneAnswersNoRead(t *testing.T) {
	pair := ownPair(t)
	s := open(t, found(t, pair.Primary))
	storetest.Activate(t.Context(), s, "v1")
	pair.StopStandby()
	for _, read := range []func(context.Context) error{
		func(ctx context.Context) error { _, err := s.Read(ctx, store.Key{ID: "absent"}); return err },
		func(ctx context.Context) error { _, err := s.Catalog(ctx); return err },
		func(ctx context.Context) error { _, err := s.Head(ctx); return err },
		func(ctx context.Context) error { _, err := s.Tokens(ctx, store.Tokens{}); return err },
	} {
		unanswered(t, read, func(ctx context.Context) { pair.Primary.Await(ctx, commitWaits) })
		check(pair.Primary.Await(t.Context(), "SELECT NOT ("+commitWaits+")"))
	}
}

// The commit is visible on the primary, so a second attempt finds the request there. That must not count either.
func TestACancelledCommitIsNotAcknowledged(t *testing.T) {
	pair := ownPair(t)
	config := found(t, pair.Primary)
	config.External.Database += "&client_min_messages=error&synchronous_commit=off" // which must make no difference
	s := open(t, config)
	v := storetest.Activate(t.Context(), s, "v1")
	r := storetest.Request(1, v)
	pair.StopStandby()
	unanswered(t, func(ctx context.Context) error { _, err := s.Accept(ctx, r, v); return err },
		func(ctx context.Context) { cancelCommits(ctx, pair.Primary) })

	pair.StopStandby = must(servers.Start(pair.Standby.Argv(), pair.Standby.Dir+".log"))
	if status := must(s.Read(t.Context(), r.Header.Key)); status.State != store.Open {
		t.Errorf("the test shows nothing, since the cancelled commit left %+v", status)
	}
}

// The standby goes between a segment's upload and its commit, which the primary then shows to every session.
func TestNoGatewayShowsAnOutcomeThatNoStandbyHas(t *testing.T) {
	pair := ownPair(t)
	config := found(t, pair.Primary)
	other := open(t, config)
	v := storetest.Activate(t.Context(), other, "v1")
	r := storetest.Request(1, v)
	must(other.Accept(t.Context(), r, v))
	stopStandby := sync.OnceFunc(pair.StopStandby)
	writer := open(t, proxied(t, config, func(_ http.ResponseWriter, r *http.Request) bool {
		if r.Method == http.MethodPut && strings.Contains(r.URL.Path, "segments/") {
			stopStandby()
		}
		return false
	}))
	conn := must(pgx.Connect(t.Context(), config.External.Database))
	defer conn.Close(t.Context())
	finish := storetest.Results("proof", r)
	unanswered(t, func(ctx context.Context) error { _, err := writer.Finish(ctx, finish); return err },
		func(ctx context.Context) {
			for visible := false; !visible && ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
				conn.QueryRow(ctx, `SELECT EXISTS (SELECT FROM sliceproof.outcomes)`).Scan(&visible)
			}
		})

	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	var calls sync.WaitGroup
	for _, s := range []*external.Store{writer, other, open(t, config)} {
		for name, call := range map[string]func() error{
			"Read":      func() error { _, err := s.Read(ctx, r.Header.Key); return err },
			"Accept":    func() error { _, err := s.Accept(ctx, r, v); return err },
			"Finish":    func() error { _, err := s.Finish(ctx, finish); return err },
			"WaitHead":  func() error { _, err := s.WaitHead(ctx, 0); return err },
			"Segment":   func() error { _, err := s.Segment(ctx, 1); return err },
			"Summaries": func() error { _, err := s.Summaries(ctx, 1, 1); return err },
			"Follow":    func() error { return s.Follow(ctx, func(store.Change) { t.Error("Follow was answered") }) },
		} {
			calls.Go(func() {
				if call() == nil {
					t.Errorf("%s was answered", name)
				}
			})
		}
	}
	calls.Wait()
	if _, err := bucketOf(config).Get(t.Context(), marker(1)); err == nil {
		t.Error("the segment was marked")
	}
}

// A lease takes the primary, a standby and the bucket.
func TestAPrimaryAloneGrantsNoLease(t *testing.T) {
	pair := ownPair(t)
	config := found(t, pair.Primary)
	s := open(t, config)
	eventually(t, "there is a lease", func() bool { _, err := s.Confirm(t.Context(), store.Mark{}); return err == nil })
	pair.StopStandby()
	for _, gateway := range []*external.Store{s, open(t, config)} {
		if _, err := gateway.Confirm(timeLimit(t, 3*time.Second), store.Mark{}); err == nil {
			t.Error("a primary alone, which may have been deposed, has granted a lease")
		}
	}
}

// Patroni does this when the standbys vanish, unless it is strict. The commit that waits is released with no warning.
func TestReplicationThatIsTurnedOffIsRefused(t *testing.T) {
	pair := ownPair(t)
	config := found(t, pair.Primary)
	s := open(t, config)
	v := storetest.Activate(t.Context(), s, "v1")
	pair.StopStandby()
	unanswered(t, func(ctx context.Context) error { _, err := s.Accept(ctx, storetest.Request(1, v), v); return err },
		func(ctx context.Context) {
			pair.Primary.Await(ctx, commitWaits)
			pair.Primary.Set(ctx, "synchronous_standby_names", "")
			awaitDetail(ctx, s, "synchronous_standby_names is empty")
		})

	config.External.Trial = true
	trial := open(t, config)
	must(trial.Accept(t.Context(), storetest.Request(2, v), v))
	if health := awaitDetail(t.Context(), trial, "a trial"); health.Redundant {
		t.Error("a trial is redundant")
	}
}

// awaitDetail waits until the database's health has some text in it. Health itself gives up on a busy machine.
func awaitDetail(ctx context.Context, s store.Store, text string) store.Health {
	for ; ; time.Sleep(50 * time.Millisecond) {
		if health := s.Health(ctx); strings.Contains(health.Stores[0].Detail, text) || ctx.Err() != nil {
			return health
		}
	}
}

// The read is sent before its transaction has the state's row. It must still see what the row's last holder wrote.
func TestAReadSeesTheTransactionThatItWaitedFor(t *testing.T) {
	t.Parallel()
	config := found(t, shared.Primary)
	s := open(t, config)
	must(s.Head(t.Context())) // so that it has a connection
	holder := must(pgx.Connect(t.Context(), config.External.Database))
	defer holder.Close(t.Context())
	must(holder.Exec(t.Context(), `BEGIN; UPDATE sliceproof.state SET counter = counter + 1`))
	must(holder.Exec(t.Context(), `INSERT INTO sliceproof.cached_values VALUES ($1, 'name', 'written')`, make([]byte, len(store.Digest{}))))
	var committing sync.WaitGroup
	defer committing.Wait()
	committing.Go(func() {
		check(shared.Primary.Await(t.Context(),
			fmt.Sprintf(`SELECT count(*) > 0 FROM pg_stat_activity WHERE %d = ANY (pg_blocking_pids(pid))`, holder.PgConn().PID())))
		must(holder.Exec(t.Context(), `COMMIT`))
	})
	if value, err := s.Cached(t.Context(), store.Digest{}, "name"); string(value) != "written" {
		t.Errorf("the read gave %q and %v", value, err)
	}
}

// The commit is sent with the writes, before any of them is known to have succeeded.
func TestAFailedWriteCommitsNothing(t *testing.T) {
	t.Parallel()
	config := found(t, shared.Primary)
	s := open(t, config)
	v := storetest.Activate(t.Context(), s, "v1")
	conn := must(pgx.Connect(t.Context(), config.External.Database))
	defer conn.Close(t.Context())
	// This fails an acceptance's last write. The sequence counts the attempts, since no rollback undoes it.
	must(conn.Exec(t.Context(), `CREATE SEQUENCE sliceproof.attempts; ALTER TABLE sliceproof.state
		ADD CHECK (CASE WHEN record->>'Open' = '0' THEN true ELSE nextval('sliceproof.attempts') < 0 END)`))
	unanswered(t, func(ctx context.Context) error { _, err := s.Accept(ctx, storetest.Request(1, v), v); return err },
		func(ctx context.Context) {
			for attempts := 0; attempts < 2 && ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
				conn.QueryRow(ctx, `SELECT last_value FROM sliceproof.attempts`).Scan(&attempts)
			}
		})
	if state := stateOf(t, s, 1); state != store.Absent {
		t.Errorf("the request is in state %d", state)
	}
}

func TestAPausedGatewayHoldsNobodyUpForLong(t *testing.T) {
	t.Parallel()
	config := found(t, shared.Primary)
	paused := must(pgx.Connect(t.Context(), config.External.Database+"&application_name=sliceproof"))
	defer paused.Close(t.Context())
	must(paused.Exec(t.Context(), `BEGIN; UPDATE sliceproof.state SET counter = counter + 1`))
	must(open(t, config).Catalog(t.Context()))
	if _, err := paused.Exec(t.Context(), `COMMIT`); err == nil {
		t.Error("the paused transaction could still commit")
	}
}

// No timeout of the server's is running for the paused session, as when it has stopped halfway through a batch.
func TestAPausedGatewayIsEvictedUnderAnySettings(t *testing.T) {
	t.Parallel()
	for name, setting := range map[string]string{
		"statement_timeout": `ALTER DATABASE NAME SET statement_timeout = '1900ms'`,
		"track_activities":  `ALTER DATABASE NAME SET track_activities = off`,
		"a login that takes the owner's role": `CREATE ROLE owner_NAME IN ROLE pg_read_all_stats; GRANT owner_NAME TO sliceproof;
			GRANT ALL ON DATABASE NAME TO owner_NAME; ALTER ROLE sliceproof IN DATABASE NAME SET role = owner_NAME`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			config := newConfig(t, shared.Primary)
			set := func() { check(shared.Primary.Query(t.Context(), strings.ReplaceAll(setting, "NAME", config.Cluster))) }
			if name != "statement_timeout" { // which a migration could exceed on a busy machine
				set()
				set = func() {}
			}
			check(open(t, config).Found(t.Context()))
			paused := must(pgx.Connect(t.Context(), config.External.Database+"&application_name=sliceproof"))
			defer paused.Close(t.Context())
			must(paused.Exec(t.Context(), `BEGIN; UPDATE sliceproof.state SET counter = counter + 1`))
			set()
			ctx, cancel := context.WithTimeout(t.Context(), hang)
			defer cancel()
			if _, err := open(t, config).Catalog(ctx); err != nil {
				t.Error(err)
			}
		})
	}
}

// The URL names the deposed primary first. It takes connections, and never commits.
func TestTheNewPrimaryIsFoundBesideTheOld(t *testing.T) {
	pair := ownPair(t)
	config := found(t, pair.Primary)
	config.External.Database = servers.URL(config.Cluster, pair.Primary, pair.Standby)
	s := open(t, config)
	v := storetest.Activate(t.Context(), s, "v1")
	must(s.Accept(t.Context(), storetest.Request(1, v), v))

	check(pair.Standby.Await(t.Context(), `SELECT NOT pg_is_in_recovery() OR pg_promote()`))
	config.External.Trial = true // the new primary has no standby
	if state := stateOf(t, open(t, config), 1); state != store.Open {
		t.Errorf("after the failover the request is in state %d", state)
	}

	// A gateway that can reach only the old primary has a commit waiting there, so no other gets as far as its own.
	stranded := must(pgx.Connect(t.Context(), pair.Primary.AdminURL(config.Cluster)))
	defer stranded.Close(t.Context())
	must(stranded.Exec(t.Context(), `BEGIN; UPDATE sliceproof.state SET counter = counter + 1`))
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute) // only so that a hang ends
	defer cancel()
	must(open(t, config).Head(ctx))
}

func TestACallerWhoGivesUpIsNoOutage(t *testing.T) {
	t.Parallel()
	var log strings.Builder
	s := open(t, found(t, shared.Primary))
	s.Observe(slog.New(slog.NewTextHandler(&log, nil)), prometheus.NewRegistry())
	late, cancel := context.WithTimeout(t.Context(), 0)
	defer cancel()
	if _, err := s.Head(late); err == nil || log.Len() > 0 {
		t.Errorf("the call returned %v, and logged %s", err, &log)
	}
}

// The gateway's host vanishes, so the server is never told that its connections have ended.
func TestADeadGatewaysSessionsMakeRoom(t *testing.T) {
	t.Parallel()
	config, server := found(t, shared.Primary), fmt.Sprint(shared.Primary.Host, ":", shared.Primary.Port)
	relay := must(net.Listen("tcp", "127.0.0.1:0"))
	defer relay.Close()
	var dead atomic.Bool
	var sessions sync.WaitGroup
	go func() {
		for near, err := relay.Accept(); err == nil; near, err = relay.Accept() {
			far := must(net.Dial("tcp", server))
			context.AfterFunc(t.Context(), func() { near.Close(); far.Close() })
			sessions.Go(func() { io.Copy(near, far); io.Copy(io.Discard, far) })
			go func() {
				buffer := make([]byte, 1<<16)
				for n, err := near.Read(buffer); err == nil && !dead.Load(); n, err = near.Read(buffer) {
					far.Write(buffer[:n])
				}
			}()
		}
	}()
	config.External.Database = strings.Replace(config.External.Database, server, relay.Addr().String(), 1)
	must(open(t, config).Head(t.Context()))
	dead.Store(true)
	ended := make(chan struct{})
	go func() { sessions.Wait(); close(ended) }()
	select {
	case <-ended:
	case <-time.After(hang):
		t.Error("the server keeps the sessions")
	}
}
