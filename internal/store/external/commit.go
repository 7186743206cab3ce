package external

// This file says when a commit is durable. PostgreSQL has five ways to suggest that it is when it isn't:
//
//  1. A deposed primary still answers reads, and a transaction that writes nothing waits for no standby. So
//     every transaction, even one that only reads, first increments the counter in the state's row. Once that
//     is replicated, so is all that it read. The row's lock also puts all transactions in one order.
//  2. A wait for replication that is cancelled ends in success, with a warning. So a warning is a failure.
//  3. With no synchronous standby named, a commit waits for nobody. So each transaction reads the settings.
//  4. Naming none releases the commits that are waiting, with no warning. So the settings are read again
//     afterwards, and must not have been reloaded meanwhile.
//  5. Commits begin to wait for a newly named standby only once the checkpointer has read the setting, which a
//     checkpoint can put off. So a standby must be seen to have the commit, or a later one to wait: see standby.go.
//
// A commit holds its locks until the standbys have answered. So the transaction that has the row commits without
// waiting, and a second one, with no lock, follows it on the same connection. The write-ahead log is flushed and replicated
// in order, so the first is durable once the second is. Others may read its writes before then, and wait in the same way.

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"
)

var (
	errUnsafe  = errors.New("the database could lose a commit")
	errLate    = errors.New("the database did not commit in time, as when its primary or its standbys don't answer")
	errBlocked = errors.New("an earlier transaction has not committed, as when no standby answers")
)

// flush is the second transaction's statement. It overrides the settings that a role or a URL could have changed to the
// same ill effect, and gives a position in the write-ahead log that is past the first transaction.
const flush = `SELECT set_config('synchronous_commit', 'on', true), set_config('client_min_messages', 'warning', true),
	set_config('statement_timeout', '0', true), setval('sliceproof.flushes', 1), pg_current_wal_insert_lsn()::text`

// begin forbids plans that read a whole table, which the planner would choose while it is small, and then keep.
// A statement's timeout would come before the lock's, and so nobody would be evicted.
const begin = `BEGIN ISOLATION LEVEL READ COMMITTED; SET LOCAL synchronous_commit = off;
	SET LOCAL lock_timeout = '2s'; SET LOCAL search_path = sliceproof;
	SET LOCAL statement_timeout = 0; SET LOCAL idle_in_transaction_session_timeout = '5s';
	SET LOCAL enable_seqscan = off; SET LOCAL jit = off`

// evictIdle ends the sessions of gateways that were paused or cut off in the midst of a transaction, and so
// hold the state's row. PostgreSQL's own timeouts miss one that stopped halfway through a message. Only the login's
// own role may see and end its sessions. With track_activities off no query has a start, but the caller has waited long.
const evictIdle = `SET LOCAL ROLE NONE; SELECT pg_terminate_backend(pid) FROM pg_stat_activity
	WHERE datname = current_database() AND usename = session_user AND application_name = 'sliceproof'
	AND backend_xid IS NOT NULL AND wait_event_type = 'Client' AND coalesce(query_start < clock_timestamp() - interval '1.5s', true)`

// endIfAbandoned has the server end a session within about half a minute of its gateway's disappearing. It would otherwise
// keep it for hours, and a few such gateways would use up max_connections. An older server lacks some of these settings.
const endIfAbandoned = `SELECT set_config(name, wanted, false) FROM pg_settings JOIN (VALUES ('idle_session_timeout', '30s'),
	('idle_in_transaction_session_timeout', '30s'), ('tcp_keepalives_idle', '15'), ('tcp_keepalives_interval', '5'),
	('tcp_keepalives_count', '3'), ('tcp_user_timeout', '30s')) AS w(name, wanted) USING (name)`

const lockNotAvailable = "55P03"

// warningKey is where a connection keeps the last warning that it was sent.
const warningKey = "warning"

// newPool begins each search for the primary at the host whose turn it is.
func newPool(url string, turn *atomic.Uint32) (*pgxpool.Pool, error) {
	config, err := pgxpool.ParseConfig(url)
	if err != nil || !strings.HasPrefix(url, "postgres://") && !strings.HasPrefix(url, "postgresql://") {
		// pgx would repeat the URL, and can't always find the password in one that is malformed.
		return nil, errors.New("the database's URL is not like postgres://USER@HOST:PORT/NAME, or has a parameter that can't be used")
	}
	config.MaxConns = 16 // transactions take turns, so most of these are for prefetching
	c := config.ConnConfig
	c.RuntimeParams["application_name"] = "sliceproof"
	c.ValidateConnect = pgconn.ValidateConnectTargetSessionAttrsReadWrite // of the URL's hosts, the primary
	if c.ConnectTimeout == 0 {
		c.ConnectTimeout = 2 * time.Second
	}
	c.OnNotice = func(conn *pgconn.PgConn, notice *pgconn.Notice) {
		if notice.SeverityUnlocalized == "WARNING" {
			conn.CustomData()[warningKey] = notice.Message
		}
	}
	config.MaxConnIdleTime, config.HealthCheckPeriod = 15*time.Second, 5*time.Second // so the pool closes its own first
	config.AfterConnect = func(ctx context.Context, conn *pgx.Conn) error {
		ctx, cancel := context.WithTimeout(ctx, lastPatience)
		defer cancel()
		_, err := conn.Exec(ctx, endIfAbandoned)
		return err
	}
	config.BeforeConnect = func(_ context.Context, c *pgx.ConnConfig) error {
		rotateHosts(&c.Config, turn.Load())
		return nil
	}
	return pgxpool.NewWithConfig(context.Background(), config)
}

// rotateHosts moves so many hosts from the front to the back. A host may be listed twice, with TLS and then without.
func rotateHosts(c *pgconn.Config, turn uint32) {
	all := append([]*pgconn.FallbackConfig{{Host: c.Host, Port: c.Port, TLSConfig: c.TLSConfig}}, c.Fallbacks...)
	var starts []int
	for i, h := range all {
		if i == 0 || h.Host != all[i-1].Host || h.Port != all[i-1].Port {
			starts = append(starts, i)
		}
	}
	first := starts[int(turn)%len(starts)]
	all = slices.Concat(all[first:], all[:first])
	c.Host, c.Port, c.TLSConfig, c.Fallbacks = all[0].Host, all[0].Port, all[0].TLSConfig, all[1:]
}

// settings are those of the server on which durability depends.
type settings struct {
	fsync        bool
	standbys     string
	senders      int
	loaded       time.Time
	seesStandbys bool // whether the role may see their positions
}

const settingsColumns = `current_setting('fsync')::boolean, current_setting('synchronous_standby_names'),
	current_setting('max_wal_senders')::integer, pg_conf_load_time(), pg_has_role('pg_read_all_stats', 'USAGE')`

func (s *settings) fields() []any {
	return []any{&s.fsync, &s.standbys, &s.senders, &s.loaded, &s.seesStandbys}
}

func (s settings) check() error {
	switch {
	case !s.fsync:
		return fmt.Errorf("%w, since fsync is off", errUnsafe)
	case strings.TrimSpace(s.standbys) == "":
		return fmt.Errorf("%w, since synchronous_standby_names is empty", errUnsafe)
	case s.senders == 0:
		return fmt.Errorf("%w, since max_wal_senders is 0", errUnsafe)
	}
	return nil
}

// commit makes the reads and runs f in one transaction, and saves what f made of the state. It returns nil only
// if that is durable. After an error the transaction may still have taken effect.
//
// All other transactions wait while this one holds the state's row, so it holds it for only one round trip: the
// reads are sent with the statement that takes the row, and the writes with the commit. PostgreSQL runs a batch's
// statements in order, each with a new snapshot, so the reads see every earlier transaction.
func (s *Store) commit(ctx context.Context, f func(*txn) error, reads ...read) error {
	conn, err := s.pool.Acquire(ctx)
	if err != nil {
		return err
	}
	defer conn.Release()
	return s.commitOn(ctx, conn, f, reads)
}

func (s *Store) commitOn(ctx context.Context, conn *pgxpool.Conn, f func(*txn) error, reads []read) error {
	if _, err := conn.Exec(ctx, begin); err != nil {
		return err
	}
	defer rollBack(ctx, conn)

	t := new(txn)
	var first pgx.Batch
	first.Queue(`UPDATE state SET counter = counter + 1 WHERE one RETURNING counter, record, pg_postmaster_start_time(), ` + settingsColumns).
		QueryRow(func(row pgx.Row) error {
			return row.Scan(append([]any{&t.counter, &t.state, &t.started}, t.settings.fields()...)...)
		})
	for _, add := range reads {
		add(batch{&first, func(set func()) { set() }})
	}
	err := conn.SendBatch(ctx, &first).Close()
	refusal, _ := errors.AsType[*pgconn.PgError](err)
	switch {
	case refusal != nil && refusal.Code == lockNotAvailable:
		rollBack(ctx, conn)
		conn.Exec(ctx, evictIdle)
		return errBlocked
	case isEmpty(err):
		return fmt.Errorf("%w: %s", errOld, emptied)
	case err != nil:
		return err
	case t.Cluster != s.cluster:
		return errTaken
	case !s.trial && t.settings.check() != nil:
		return t.settings.check()
	case s.mustSeeWait(t.settings):
		rollBack(ctx, conn)
		if err := s.seeWait(ctx, conn); err != nil {
			return err
		}
		s.waited.Add(t.settings.loaded.UnixMicro(), struct{}{})
		return s.commitOn(ctx, conn, f, reads)
	}

	before := t.state
	if server := t.started.UnixMicro(); t.Server != server {
		t.Server, t.Since = server, t.counter
	}
	if err := f(t); err != nil {
		return err
	}
	if !reflect.DeepEqual(t.state, before) {
		t.queue(`UPDATE state SET record = $1 WHERE one`, t.state)
	}
	notices := conn.Conn().PgConn().CustomData()
	delete(notices, warningKey)
	t.queue(`COMMIT`) // which is skipped if a statement before it fails, as is all that follows
	var position string
	t.queue(`BEGIN ISOLATION LEVEL READ COMMITTED`)
	t.writes.Queue(flush).QueryRow(func(row pgx.Row) error { return row.Scan(nil, nil, nil, nil, &position) })
	t.queue(`COMMIT`)
	if err := conn.SendBatch(ctx, &t.writes).Close(); err != nil {
		return fmt.Errorf("a commit was not confirmed: %w", err)
	}
	if warning, warned := notices[warningKey]; warned {
		return fmt.Errorf("a commit may not have been replicated: %s", warning)
	}
	if s.trial {
		return nil
	}
	return s.awaitStandby(ctx, conn, t.settings, position)
}

// rollBack ends a transaction that has not committed. If it can't, the pool closes the connection.
func rollBack(ctx context.Context, conn *pgxpool.Conn) {
	if conn.Conn().PgConn().TxStatus() != 'I' {
		conn.Exec(ctx, `ROLLBACK`)
	}
}

// explain puts a failure in one line. For a connection, pgx gives a line to each address that it tried.
func explain(err error) error {
	failure, ok := errors.AsType[*pgconn.ConnectError](err)
	if !ok && errors.Is(err, context.DeadlineExceeded) {
		return errLate
	}
	if !ok {
		return err
	}
	if refusal, ok := errors.AsType[*pgconn.PgError](err); ok {
		return fmt.Errorf("the database refused the connection: %s", refusal.Message)
	}
	causes := slices.Compact(strings.Split(failure.Unwrap().Error(), "\n"))
	return fmt.Errorf("no primary of the database could be reached: %s", strings.Join(causes, "; "))
}
