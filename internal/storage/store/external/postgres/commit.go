package postgres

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
//     checkpoint can put off. So a standby must be seen to have the commit: see standby.go.
//
// On replicated disks the flush itself replicates, and a deposed primary can't flush. So the last three don't apply.
//
// A commit holds its locks until the standbys have answered. So the transaction that has the row commits without
// waiting, and a second one, with no lock, follows it on the same connection. The write-ahead log is flushed and replicated
// in order, so the first is durable once the second is. Others may read its writes before then, and wait in the same way.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"
)

var (
	ErrUnsafe  = errors.New("the database could lose a commit")
	ErrLate    = errors.New("the database did not commit in time, as when its primary or its standbys don't answer")
	ErrBlocked = errors.New("an earlier transaction has not committed, as when no standby answers")

	// errUnreplicated is ErrUnsafe for a database that is set up to have no standby, which replicated disks would make right.
	errUnreplicated = fmt.Errorf("%w", ErrUnsafe)
)

// flush is the second transaction's statement. It overrides the settings that a role or a URL could have changed to the
// same ill effect.
const flush = `SELECT set_config('synchronous_commit', 'on', true),
	set_config('client_min_messages', 'warning', true), set_config('statement_timeout', '0', true), setval('sliceproof.flushes', 1)`

// withPosition adds to flush a position in the write-ahead log that is past the first transaction. The session keeps that for the next
// statement, which is sent before the answer has come. Aurora refuses to give one.
const withPosition = `, set_config('sliceproof.position', pg_current_wal_insert_lsn()::text, false)`

// setLocal forbids plans that read a whole table, which the planner would choose while it is small, and then keep.
// A statement's timeout would come before the lock's, and so nobody would be evicted.
const setLocal = `SELECT set_config(name, wanted, true) FROM (VALUES ('synchronous_commit', 'off'), ('lock_timeout', '2s'),
	('search_path', 'sliceproof'), ('statement_timeout', '0'), ('idle_in_transaction_session_timeout', '5s'),
	('enable_seqscan', 'off'), ('jit', 'off')) AS w(name, wanted)`

// takeRow gives no row unless the server started at $1, if that is given, and has made $2 transactions.
const takeRow = `UPDATE state SET counter = counter + 1
	WHERE one AND pg_postmaster_start_time() = coalesce($1, pg_postmaster_start_time()) AND counter >= $2
	RETURNING counter, record, pg_postmaster_start_time(), ` + settingsColumns

// evictIdle ends the sessions of gateways that were paused or cut off in the midst of a transaction, and so
// hold the state's row. PostgreSQL's own timeouts miss one that stopped halfway through a message. Only the login's
// own role may see and end its sessions. With track_activities off no query has a start, but the caller has waited long.
const evictIdle = `SET LOCAL ROLE NONE; SELECT pg_terminate_backend(pid) FROM pg_stat_activity
	WHERE datname = current_database() AND usename = session_user AND application_name = 'sliceproof'
	AND backend_xid IS NOT NULL AND wait_event_type = 'Client' AND coalesce(query_start < clock_timestamp() - interval '1.5s', true)`

const lockNotAvailable = "55P03"

// warningKey is where a connection keeps the last warning that it was sent.
const warningKey = "warning"

// Settings are those of the server on which durability depends.
type Settings struct {
	fsync        bool
	standbys     string
	senders      int
	loaded       time.Time
	role         string
	seesStandbys bool // whether the role may see their positions
}

const settingsColumns = `current_setting('fsync')::boolean, current_setting('synchronous_standby_names'),
	current_setting('max_wal_senders')::integer, pg_conf_load_time(), current_user, pg_has_role('pg_read_all_stats', 'USAGE')`

func (s *Settings) fields() []any {
	return []any{&s.fsync, &s.standbys, &s.senders, &s.loaded, &s.role, &s.seesStandbys}
}

// Check returns ErrUnsafe if a commit could be lost under these settings.
func (db *DB) Check(s Settings) error {
	switch {
	case !s.fsync:
		return fmt.Errorf("%w, since fsync is off", ErrUnsafe)
	case db.trust.ReplicatedDisks:
	case strings.TrimSpace(s.standbys) == "":
		return fmt.Errorf("%w, since synchronous_standby_names is empty", errUnreplicated)
	case s.senders == 0:
		return fmt.Errorf("%w, since max_wal_senders is 0", errUnreplicated)
	case s.names("*"):
		return fmt.Errorf("%w, since * in synchronous_standby_names lets any reader of its log confirm one: "+
			"name the standbys, or wait for Patroni to do so once one has joined", ErrUnsafe)
	case !s.seesStandbys:
		return fmt.Errorf("%w, since the role %q can't see the standbys: grant it pg_read_all_stats", ErrUnsafe, s.role)
	}
	return nil
}

// A Txn is a transaction that holds the state's row, so no other is running.
type Txn struct {
	Counter  int64     // of transactions, with this one
	Started  time.Time // when the server did
	Settings Settings
	// Record is the JSON in the state's row.
	Record []byte
	// Tentative, if the caller sets it, has Commit return before the transaction is durable. It is once a later one is.
	Tentative bool

	writes pgx.Batch
}

// Queue adds a statement to those that are sent together with the commit.
func (t *Txn) Queue(sql string, args ...any) { t.writes.Queue(sql, args...) }

// Commit makes the reads and runs f in one transaction. It may call reads more than once. It returns nil only
// if that is durable. After an error the transaction may still have taken effect.
//
// All other transactions wait while this one holds the state's row, so it holds it for only one round trip: the
// reads are sent with the statement that takes the row, and the writes with the commit. PostgreSQL runs a batch's
// statements in order, each with a new snapshot, so the reads see every earlier transaction.
func (db *DB) Commit(ctx context.Context, reads func(*pgx.Batch), f func(*Txn) error) error {
	return db.Look(ctx, Seen{}, reads, f)
}

// Seen is a durable transaction that the caller has made. The zero value is none.
type Seen struct {
	Started time.Time
	Counter int64
}

// Look is Commit for an f that seldom writes. It sends the commit together with the reads, and runs f afterwards. So it takes one round trip,
// and a process in a distant region holds the state's row for no longer than a near one. If f queues a write after all, that is dropped, and
// Look does as Commit does. So f may run twice.
//
// The counter also exposes a database that came back old. Suppose that looks raised it before any f could refuse: such a database would
// catch up with what the gateways had seen. So a look counts at once only on the server of a transaction that f has approved, and after that one.
func (db *DB) Look(ctx context.Context, after Seen, reads func(*pgx.Batch), f func(*Txn) error) error {
	return db.onPrimary(ctx, func(ctx context.Context, conn *pgxpool.Conn) error {
		if after != (Seen{}) {
			if done, err := db.lookOn(ctx, conn, after, reads, f); done || err != nil {
				return err
			}
		}
		return db.commitOn(ctx, conn, reads, f)
	})
}

// onPrimary gives up a transaction whose server has been deposed.
func (db *DB) onPrimary(ctx context.Context, transact func(context.Context, *pgxpool.Conn) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	reign := db.reign.context()
	defer context.AfterFunc(reign, func() { cancel(errDeposed) })()
	err := db.Pool.AcquireFunc(ctx, func(conn *pgxpool.Conn) error {
		defer rollBack(ctx, conn)
		err := transact(ctx, conn)
		if err == nil {
			db.reign.confirmed(reign, conn.Conn().PgConn().CustomData()[serverKey])
		}
		return err
	})
	if err != nil && context.Cause(ctx) == errDeposed {
		return errDeposed
	}
	return err
}

func (db *DB) commitOn(ctx context.Context, conn *pgxpool.Conn, reads func(*pgx.Batch), f func(*Txn) error) error {
	t := new(Txn)
	first := begin(t, Seen{}, reads)
	switch err := send(ctx, conn, first); {
	case t.Counter == 0 && err == nil:
		return pgx.ErrNoRows
	case err != nil:
		return err
	}
	if err := db.checkUnlessTrial(t.Settings); err != nil {
		return err
	}
	if err := f(t); err != nil {
		return err
	}
	t.Queue(`COMMIT`) // which is skipped if a statement before it fails, as is all that follows
	if t.Tentative {
		return conn.SendBatch(ctx, &t.writes).Close()
	}
	confirm := db.queueFlush(&t.writes, conn)
	if err := conn.SendBatch(ctx, &t.writes).Close(); err != nil {
		return fmt.Errorf("a commit was not confirmed: %w", err)
	}
	return confirm(ctx, t.Settings)
}

// lookOn reports whether the look is done. If not, it has changed nothing but the counter.
func (db *DB) lookOn(ctx context.Context, conn *pgxpool.Conn, after Seen, reads func(*pgx.Batch), f func(*Txn) error) (done bool, _ error) {
	t := new(Txn)
	whole := begin(t, after, reads)
	whole.Queue(`COMMIT`)
	confirm := db.queueFlush(whole, conn)
	if err := send(ctx, conn, whole); err != nil || t.Counter == 0 {
		return false, err
	}
	if err := db.checkUnlessTrial(t.Settings); err != nil {
		return false, err
	}
	if err := confirm(ctx, t.Settings); err != nil {
		return false, err
	}
	err := f(t)
	return t.writes.Len() == 0, err
}

func (db *DB) checkUnlessTrial(s Settings) error {
	if db.trust.Trial {
		return nil
	}
	return db.Check(s)
}

// begin returns the batch that takes the state's row, and makes the reads. The Txn's Counter stays zero if there was no such row.
func begin(t *Txn, after Seen, reads func(*pgx.Batch)) *pgx.Batch {
	var b pgx.Batch
	var started *time.Time
	if after != (Seen{}) {
		started = &after.Started
	}
	b.Queue(`BEGIN ISOLATION LEVEL READ COMMITTED`)
	b.Queue(setLocal)
	b.Queue(takeRow, started, after.Counter).Query(func(rows pgx.Rows) error {
		_, err := pgx.ForEachRow(rows, append([]any{&t.Counter, &t.Record, &t.Started}, t.Settings.fields()...), func() error { return nil })
		return err
	})
	reads(&b)
	return &b
}

// send is for a batch that takes the state's row.
func send(ctx context.Context, conn *pgxpool.Conn, b *pgx.Batch) error {
	err := conn.SendBatch(ctx, b).Close()
	if refusal, _ := errors.AsType[*pgconn.PgError](err); refusal != nil && refusal.Code == lockNotAvailable {
		rollBack(ctx, conn)
		conn.Exec(ctx, evictIdle)
		return ErrBlocked
	}
	return err
}

// queueFlush adds the second transaction to a batch. Once the batch has succeeded, confirm returns nil if the first is durable.
// before is from within the first.
func (db *DB) queueFlush(b *pgx.Batch, conn *pgxpool.Conn) (confirm func(ctx context.Context, before Settings) error) {
	notices := conn.Conn().PgConn().CustomData()
	delete(notices, warningKey)
	var seen sighting
	statement, into := flush, []any{nil, nil, nil, nil}
	if db.trust.needsStandby() {
		statement, into = flush+withPosition, append(into, &seen.position)
	}
	b.Queue(`BEGIN ISOLATION LEVEL READ COMMITTED`)
	b.Queue(statement).QueryRow(func(row pgx.Row) error { return row.Scan(into...) })
	b.Queue(`COMMIT`)
	if db.trust.needsStandby() {
		b.Queue(sight, nil).QueryRow(seen.scan)
	}
	return func(ctx context.Context, before Settings) error {
		if warning, warned := notices[warningKey]; warned {
			return fmt.Errorf("a commit may not have been replicated: %s", warning)
		}
		if db.trust.needsStandby() {
			return seen.awaitStandbys(ctx, conn, before)
		}
		return nil
	}
}

// Snapshot makes the reads from one snapshot, which holds up no transaction, and may not be durable.
// A table that is truncated after the snapshot began looks empty in it. So the pinned tables are locked against that first.
func (db *DB) Snapshot(ctx context.Context, reads func(*pgx.Batch), pinned ...string) error {
	return db.Pool.AcquireFunc(ctx, func(conn *pgxpool.Conn) error { return snapshotOn(ctx, conn, reads, pinned) })
}

// DurableSnapshot is Snapshot, and returns nil only if all that it has read is durable. As for a commit, the flush is on the same
// connection. A later commit on another would prove nothing: when one of its processes dies, a server ends every session and loses what
// it has not flushed, but keeps the time of its start.
func (db *DB) DurableSnapshot(ctx context.Context, reads func(*pgx.Batch), pinned ...string) error {
	return db.onPrimary(ctx, func(ctx context.Context, conn *pgxpool.Conn) error {
		var settings Settings
		err := snapshotOn(ctx, conn, func(b *pgx.Batch) {
			reads(b)
			b.Queue(`SELECT ` + settingsColumns).QueryRow(func(row pgx.Row) error { return row.Scan(settings.fields()...) })
		}, pinned)
		if err := cmp.Or(err, db.checkUnlessTrial(settings)); err != nil {
			return err
		}
		var flushing pgx.Batch
		confirm := db.queueFlush(&flushing, conn)
		if err := conn.SendBatch(ctx, &flushing).Close(); err != nil {
			return fmt.Errorf("a snapshot was not confirmed: %w", err)
		}
		return confirm(ctx, settings)
	})
}

func snapshotOn(ctx context.Context, conn *pgxpool.Conn, reads func(*pgx.Batch), pinned []string) error {
	begin := `BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY;
		SET LOCAL search_path = sliceproof; SET LOCAL enable_seqscan = off; SET LOCAL jit = off`
	for _, table := range pinned {
		begin += `; LOCK ` + table + ` IN ACCESS SHARE MODE`
	}
	defer rollBack(ctx, conn)
	if _, err := conn.Exec(ctx, begin); err != nil {
		return err
	}
	var b pgx.Batch
	reads(&b)
	return conn.SendBatch(ctx, &b).Close()
}

// rollBack ends a transaction that has not committed. If it can't, the pool closes the connection.
func rollBack(ctx context.Context, conn *pgxpool.Conn) {
	if conn.Conn().PgConn().TxStatus() != 'I' {
		conn.Exec(ctx, `ROLLBACK`)
	}
}
