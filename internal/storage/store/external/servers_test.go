//go:build linux

package external_test

// These tests are about which servers count as standbys, and which one is taken for the primary.

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/postgres"
	"github.com/sliceproof/sliceproof/test/checker/servers"
	"github.com/sliceproof/sliceproof/test/knownbug"
)

// subscribe has another server follow a table that is not ours. It confirms each position of the log, and keeps nothing.
func subscribe(t *testing.T, primary servers.Database) {
	warehouse := startLone(t)
	check(primary.Query(t.Context(), `CREATE TABLE invoices (id int PRIMARY KEY); CREATE PUBLICATION invoices FOR TABLE invoices`))
	check(warehouse.Query(t.Context(), `CREATE TABLE invoices (id int PRIMARY KEY)`))
	check(warehouse.Query(t.Context(), fmt.Sprintf(`CREATE SUBSCRIPTION invoices CONNECTION '%s' PUBLICATION invoices`, primary.AdminURL("postgres"))))
}

func archiveLog(t *testing.T, primary servers.Database) { archiveLogAs(t, primary, "pg_receivewal") }

func archiveLogAs(t *testing.T, primary servers.Database, name string) {
	url, log := primary.AdminURL("postgres")+"&application_name="+name, filepath.Join(t.TempDir(), "log")
	t.Cleanup(must(servers.Start([]string{"pg_receivewal", "--synchronous", "-d", url, "-D", t.TempDir()}, log)))
	check(primary.Await(t.Context(), `SELECT count(*) = 1 FROM pg_stat_replication WHERE application_name = '`+name+`'`))
}

// commitOnce makes an empty transaction, as a process that has just started.
func commitOnce(ctx context.Context, name string, listed ...servers.Database) error {
	db := must(postgres.Open(servers.URL(name, listed...)+"&connect_timeout=60", postgres.Trust{}))
	defer db.Close()
	return db.Commit(ctx, func(*pgx.Batch) {}, func(*postgres.Txn) error { return nil })
}

func TestAnArchiverOfAnyNameIsNoStandby(t *testing.T) {
	t.Parallel()
	for _, hosts := range []int{1, 2} {
		t.Run(fmt.Sprint(hosts, " in the URL"), func(t *testing.T) {
			pair := ownPair(t)
			config, ctx := found(t, pair.Primary), t.Context()
			config.External.Database = servers.URL(config.Cluster, []servers.Database{pair.Primary, pair.Standby}[:hosts]...)
			putter := func() func(context.Context) error {
				s := open(t, config)
				return func(ctx context.Context) error { return s.PutCached(ctx, store.Digest{}, "name", nil) }
			}
			put, awhile := putter(), func(context.Context) { time.Sleep(2 * time.Second) }
			check(pair.Primary.Set(ctx, "synchronous_standby_names", "ANY 1 (walreceiver)"))
			archiveLogAs(t, pair.Primary, "vault")
			check(put(timeLimit(t, hang)))

			var receiver int
			check(pair.Standby.Query(ctx, `SELECT pid FROM pg_stat_wal_receiver`, &receiver))
			check(syscall.Kill(receiver, syscall.SIGSTOP))
			unanswered(t, put, awhile)
			check(syscall.Kill(receiver, syscall.SIGCONT))
			check(put(timeLimit(t, hang)))

			pair.StopStandby()
			check(pair.Primary.Await(ctx, `SELECT array_agg(application_name) = '{vault}' FROM pg_stat_replication`))
			unanswered(t, put, awhile)
			unanswered(t, putter(), awhile) // which has never seen a standby
			pair.StopStandby = must(servers.Start(pair.Standby.Argv(), pair.Standby.Dir+".log"))
			check(put(timeLimit(t, hang)))
		})
	}
}

func TestAnUnlistedStandbyConfirmsAloneThoughItsReplayIsHeldUp(t *testing.T) {
	pair := ownPair(t)
	config, ctx := found(t, pair.Primary), t.Context()
	config.External.Database = servers.URL(config.Cluster, pair.Primary, pair.Standby)
	far, s := addStandby(t, pair.Primary), open(t, config)
	check(pair.Primary.Set(ctx, "synchronous_standby_names", "ANY 1 (walreceiver, far)"))
	put := func() { check(s.PutCached(timeLimit(t, hang), store.Digest{}, "name", nil)) }
	put()
	pair.StopStandby()
	check(pair.Primary.Await(ctx, `SELECT array_agg(application_name) = '{far}' FROM pg_stat_replication`))
	for range 4 {
		put()
	}
	check(far.Query(ctx, `SELECT pg_wal_replay_pause()`))
	check(far.Await(ctx, `SELECT pg_get_wal_replay_pause_state() = 'paused'`))
	put()
	s = open(t, config) // as after a restart
	put()
}

// claimReplay follows the log as an archiver does that reports one position for all three.
func claimReplay(t *testing.T, primary servers.Database) {
	conn := must(pgconn.Connect(t.Context(), primary.AdminURL("postgres")+"&replication=true&application_name=vault"))
	position := must(conn.Exec(t.Context(), `IDENTIFY_SYSTEM`).ReadAll())[0].Rows[0][2]
	link := must(conn.Hijack())
	t.Cleanup(func() { link.Conn.Close() })
	link.Frontend.Send(&pgproto3.Query{String: "START_REPLICATION " + string(position)})
	check(link.Frontend.Flush())
	go func() {
		for message, err := link.Frontend.Receive(); err == nil; message, err = link.Frontend.Receive() {
			if log, ok := message.(*pgproto3.CopyData); ok && log.Data[0] == 'w' {
				end := binary.BigEndian.AppendUint64(nil, binary.BigEndian.Uint64(log.Data[1:])+uint64(len(log.Data[25:])))
				link.Frontend.Send(&pgproto3.CopyData{Data: slices.Concat([]byte{'r'}, end, end, end, make([]byte, 9))})
				link.Frontend.Flush()
			}
		}
	}()
}

// With *, PostgreSQL takes the archiver's word. Without *, a checkpointer that is late has no commit wait.
func TestAnArchiverThatClaimsToReplayIsNoStandby(t *testing.T) {
	pair := ownPair(t)
	config, ctx := found(t, pair.Primary), t.Context()
	claimReplay(t, pair.Primary)
	check(commitOnce(ctx, config.Cluster, pair.Primary))
	confirmsNothing(t, pair, "walreceiver", func() { freeze(t, pair.Standby, "walreceiver") })

	check(pair.Primary.Set(ctx, "synchronous_standby_names", "ANY 1 (*)"))
	if commitOnce(timeLimit(t, 3*time.Second), config.Cluster, pair.Primary, pair.Standby) == nil {
		t.Error("the archiver confirmed a commit")
	}
}

// Under each of these settings a commit can't be seen to reach a standby. A running node and init both say what to change.
func TestSettingsThatHideWhoConfirmedACommitAreRefused(t *testing.T) {
	t.Parallel()
	pair, ctx := startPair(t.TempDir(), "wal_level=logical"), timeLimit(t, 3*hang)
	t.Cleanup(pair.Stop)
	config := found(t, pair.Primary)
	subscribe(t, pair.Primary)
	check(pair.Primary.Await(ctx, `SELECT count(*) = 2 FROM pg_stat_replication WHERE state = 'streaming'`))
	refused := func(remedy string) {
		t.Helper()
		for _, err := range []error{commitOnce(ctx, config.Cluster, pair.Primary), open(t, config).Found(ctx)} {
			if !errors.Is(err, postgres.ErrUnsafe) || !strings.Contains(err.Error(), remedy) || strings.Contains(err.Error(), "--replicated-disks") {
				t.Errorf("the refusal is %v, and should say to %s", err, remedy)
			}
		}
	}
	for names, remedy := range map[string]string{
		`*`: "name the standbys", `ANY 1 (walreceiver, *)`: "name the standbys", `FIRST 1 ("*")`: "name the standbys",
		`invoices, walreceiver`: "name only standbys", `ANY 1 (walreceiver, Invoices)`: "name only standbys",
	} {
		check(pair.Primary.Set(ctx, "synchronous_standby_names", names))
		refused(remedy)
	}
	check(pair.Primary.Set(ctx, "synchronous_standby_names", `FIRST 1 ("WalReceiver")`))
	check(pair.Primary.Query(ctx, `REVOKE pg_read_all_stats FROM sliceproof`))
	refused("grant it pg_read_all_stats")
	check(pair.Primary.Query(ctx, `GRANT pg_read_all_stats TO sliceproof`))
	check(commitOnce(ctx, config.Cluster, pair.Primary))
}

// The potential standby has the commit, but a failover would promote the synchronous one.
func TestAStandbyThatIsNextInLineConfirmsNothing(t *testing.T) {
	pair := ownPair(t)
	addStandby(t, pair.Primary)
	confirmsNothing(t, pair, "FIRST 1 (walreceiver, far)", func() { freeze(t, pair.Standby, "walreceiver") })
}

// The listed standby is then far ahead of the old primary, by its position and by its counter.
func TestAStandbyOfANewerPrimaryShowsNoCommitOfTheOldOne(t *testing.T) {
	pair := ownPair(t)
	config := found(t, pair.Primary)
	archiveLog(t, pair.Primary)
	third := promote(t, pair)
	newer := *config
	newer.External = new(*config.External)
	newer.External.Database = servers.URL(config.Cluster, pair.Standby)
	s := open(t, &newer)
	for range 50 {
		check(s.PutCached(timeLimit(t, hang), store.Digest{}, "name", nil))
	}
	addStandby(t, pair.Primary) // so the old one is not alone
	if err := commitOnce(timeLimit(t, 3*time.Second), config.Cluster, pair.Primary, third); err == nil {
		t.Error("the old primary confirmed a commit")
	}
}

// addStandby starts another, which is named far.
func addStandby(t *testing.T, primary servers.Database) servers.Database {
	far := servers.Database{Dir: primary.Dir + "-far", Host: primary.Host, Port: must(deploy.FreePort())}
	check(far.Clone(primary))
	t.Cleanup(must(servers.Start(far.Argv("cluster_name=far"), far.Dir+".log")))
	check(primary.Await(t.Context(), `SELECT count(*) = 1 FROM pg_stat_replication WHERE state = 'streaming' AND application_name = 'far'`))
	check(far.Await(t.Context(), `SELECT true`))
	return far
}

func TestAFollowerThatTheURLLacksStopsNoCommit(t *testing.T) {
	t.Parallel()
	followers := map[string]func(*testing.T, servers.Database){
		"a standby": func(t *testing.T, primary servers.Database) { addStandby(t, primary) }, "an archiver": archiveLog, "a subscriber": subscribe,
	}
	for name, follow := range followers {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			pair := startPair(t.TempDir(), "wal_level=logical")
			t.Cleanup(pair.Stop)
			config := found(t, pair.Primary)
			check(pair.Standby.Await(t.Context(), `SELECT EXISTS (SELECT FROM pg_database WHERE datname = '`+config.Cluster+`')`))
			follow(t, pair.Primary)
			check(pair.Primary.Await(t.Context(), `SELECT count(*) = 2 FROM pg_stat_replication WHERE state = 'streaming'`))
			if err := commitOnce(t.Context(), config.Cluster, pair.Primary, pair.Standby); err != nil {
				t.Error(err)
			}
			config = newConfig(t, pair.Primary)
			config.External.Database = servers.URL(config.Cluster, pair.Primary, pair.Standby) + "&connect_timeout=60"
			if err := open(t, config).Found(t.Context()); err != nil {
				t.Errorf("a new cluster was refused: %v", err)
			}
		})
	}
}

func TestAListedStandbyThatIsAsynchronousIsRefused(t *testing.T) {
	pair := ownPair(t)
	config, ctx := newConfig(t, pair.Primary), t.Context()
	far := addStandby(t, pair.Primary)
	config.External.Database = servers.URL(config.Cluster, pair.Primary, pair.Standby, far, pair.Standby) + "&connect_timeout=60"
	for names, want := range map[string]error{"walreceiver": postgres.ErrUnsafe, "FIRST 1 (walreceiver, far)": nil} {
		check(pair.Primary.Set(ctx, "synchronous_standby_names", names))
		if err := open(t, config).Found(ctx); !errors.Is(err, want) {
			t.Errorf("with %s, the refusal is %v", names, err)
		}
	}
	config.External.Database = servers.URL(config.Cluster, pair.Primary, far) + "&connect_timeout=60"
	for names, want := range map[string]error{"walreceiver": postgres.ErrUnsafe, "far": nil} {
		check(pair.Primary.Set(ctx, "synchronous_standby_names", names))
		db := must(postgres.Open(config.External.Database, postgres.Trust{}))
		if err := db.CheckListed(ctx); !errors.Is(err, want) {
			t.Errorf("with %s, and only the far standby listed, the refusal is %v", names, err)
		}
		db.Close()
	}
}

func TestAListedServerThatCouldLoseACommitIsRefused(t *testing.T) {
	pair := ownPair(t)
	ctx := t.Context()
	for why, harm := range map[string]struct {
		server         servers.Database
		setting, to    string
		was            string
		replicatedDisk bool
	}{
		"fsync is off on":     {pair.Standby, "fsync", "off", "on", false},
		"no commit waits for": {pair.Primary, "synchronous_standby_names", "", "walreceiver", true},
	} {
		config := newConfig(t, pair.Primary)
		config.External.Database, config.External.ReplicatedDisks = servers.URL(config.Cluster, pair.Primary, pair.Standby), harm.replicatedDisk
		check(pair.Primary.Query(ctx, `CHECKPOINT`)) // so the checkpointer has read the settings
		check(open(t, config).Found(ctx))
		check(pair.Standby.Await(ctx, `SELECT EXISTS (SELECT FROM pg_database WHERE datname = '`+config.Cluster+`')`))
		check(harm.server.Set(ctx, harm.setting, harm.to))
		s := open(t, config)
		if err := s.Found(ctx); !errors.Is(err, postgres.ErrUnsafe) || !strings.Contains(err.Error(), why) {
			t.Fatalf("with %s = %q, the refusal is %v", harm.setting, harm.to, err)
		}
		eventually(t, "the status says why", func() bool {
			h := s.Health(ctx)
			return h.Ready && !h.Redundant && strings.Contains(h.Stores[0].Detail, why)
		})
		check(harm.server.Set(ctx, harm.setting, harm.was))
	}
}

func TestAStandbyThatTheURLLeavesOutNeedsFsyncToo(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "KN13")
	pair := startPair(t.TempDir())
	t.Cleanup(pair.Stop)
	check(pair.Standby.Set(t.Context(), "fsync", "off"))
	if err := open(t, newConfig(t, pair.Primary)).Found(t.Context()); err == nil || !strings.Contains(err.Error(), "fsync is off") {
		t.Errorf("the refusal is %v", err)
	}
}

func TestAServerThatComesBackEmptyIsPassedOver(t *testing.T) {
	t.Parallel()
	config, _ := withLog(t)
	fresh := startLone(t)
	config.External.Database = servers.URL(config.Cluster, fresh, shared.Primary)
	for _, has := range []string{"no database", "no standby", "no tables"} {
		if config.External.ReplicatedDisks = has == "no tables"; has == "no standby" {
			check(fresh.Create(t.Context(), config.Cluster))
		}
		if _, err := open(t, config).Head(timeLimit(t, hang)); err != nil {
			t.Fatalf("beside a server with %s: %v", has, err)
		}
		if err := goOn(t, config); err != nil || len(must(open(t, config).Catalog(t.Context())).Active) == 0 {
			t.Fatalf("beside a server with %s, go-on took that one, or failed: %v", has, err)
		}
	}
}

// promote makes the standby a primary, and returns a standby of its own.
func promote(t *testing.T, pair *servers.Pair) servers.Database {
	check(pair.Standby.Await(t.Context(), `SELECT NOT pg_is_in_recovery() OR pg_promote()`))
	third := servers.Database{Dir: pair.Standby.Dir + "-2", Host: pair.Standby.Host, Port: must(deploy.FreePort())}
	check(third.Clone(pair.Standby))
	t.Cleanup(must(servers.Start(third.Argv(), third.Dir+".log")))
	check(pair.Standby.Set(t.Context(), "synchronous_standby_names", "walreceiver"))
	check(pair.Standby.Query(t.Context(), `CHECKPOINT`)) // so the checkpointer has read that
	return third
}

func TestAPrimaryThatIsMadeReadOnlyIsPassedOver(t *testing.T) {
	pair := ownPair(t)
	config := found(t, pair.Primary)
	config.External.Database = servers.URL(config.Cluster, pair.Primary, pair.Standby)
	s := open(t, config)
	must(s.Head(t.Context()))
	check(pair.Primary.Set(t.Context(), "default_transaction_read_only", "on"))
	answer := make(chan error)
	go func() { _, err := s.Head(timeLimit(t, hang)); answer <- err }() // which keeps its session in use
	if promote(t, pair); <-answer != nil {
		t.Error("the new primary was not found")
	}
}

func TestNoCallWaitsOnADeposedPrimaryOnceAnotherHasAnswered(t *testing.T) {
	pair := ownPair(t)
	ctx := timeLimit(t, hang)
	db := must(postgres.Open(servers.URL(found(t, pair.Primary).Cluster, pair.Primary, pair.Standby)+"&connect_timeout=60", postgres.Trust{}))
	defer db.Close()
	commit := func() error { return db.Commit(ctx, func(*pgx.Batch) {}, func(*postgres.Txn) error { return nil }) }
	check(commit())
	promote(t, pair)
	waiting := make(chan error)
	go func() { waiting <- commit() }()
	check(pair.Primary.Await(ctx, commitWaits))
	db.PassOver(db.Host())
	check(commit())
	if <-waiting == nil || ctx.Err() != nil {
		t.Error("the deposed primary confirmed a commit, or kept it waiting")
	}
}
