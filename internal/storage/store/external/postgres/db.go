// Package postgres makes transactions on PostgreSQL that are durable, and in one order. It knows one table, whose one row
// every transaction takes.
//
// It promises that Commit returns nil only once the synchronous standbys, or the replicated disks, have the commit.
// Of the project it imports only package process.
package postgres

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"
)

// LastPatience is the longest that a server is waited for, which may only be slow.
const LastPatience = 30 * time.Second

// A DB is safe for concurrent use.
type DB struct {
	// Pool is for hints, on which no answer rests.
	Pool *pgxpool.Pool

	trust Trust
	hosts int           // how many the URL has
	turn  atomic.Uint32 // of those, the one to try first

	reign reign
}

// Trust is what the operator has said of a database. With none, each commit must be seen to reach a standby.
type Trust struct {
	Trial           bool // it may lose a commit
	ReplicatedDisks bool // what it has flushed survives the loss of a machine
}

func (t Trust) needsStandby() bool { return t == Trust{} }

// Open makes no call.
func Open(url string, trust Trust) (_ *DB, err error) {
	db := &DB{trust: trust}
	if db.Pool, err = newPool(url, &db.turn); err == nil {
		db.hosts = len(hostsOf(&db.Pool.Config().ConnConfig.Config))
	}
	return db, err
}

// Close closes the connections. It waits only a moment for them, since a silent server would otherwise hold up a node's exit.
func (db *DB) Close() {
	closed := make(chan struct{})
	go func() { defer close(closed); db.Pool.Close() }()
	select {
	case <-closed:
	case <-time.After(time.Second):
	}
}

// connect is Connect to the first host that can write, from the one whose turn it is.
func (db *DB) connect(ctx context.Context) (*pgx.Conn, error) {
	config := db.Pool.Config().ConnConfig
	rotateHosts(&config.Config, db.Host())
	var conn *pgx.Conn
	err := OutlastLogins(ctx, func() (err error) {
		conn, err = pgx.ConnectConfig(ctx, config)
		return err
	})
	if err != nil {
		return nil, Explain(err)
	}
	if err := db.checkServer(ctx, conn); err != nil {
		conn.Close(ctx)
		return nil, err
	}
	return conn, nil
}

func (db *DB) checkServer(ctx context.Context, conn *pgx.Conn) error {
	var now Settings
	if err := conn.QueryRow(ctx, `SELECT `+settingsColumns).Scan(now.fields()...); err != nil || db.trust.Trial {
		return err
	}
	switch err := db.Check(now); {
	case errors.Is(err, errUnreplicated):
		return fmt.Errorf("%w; if its storage replicates each write, as Aurora's does, add --replicated-disks; for a trial, add --trial", err)
	case err != nil:
		return fmt.Errorf("%w; for a trial, add --trial", err)
	case db.trust.ReplicatedDisks:
		return nil
	}
	var senders []sender
	if err := conn.QueryRow(ctx, `SELECT `+sendersColumn, "0/0").Scan(&senders); err != nil {
		return err
	}
	return now.checkSenders(senders)
}

// endIfAbandoned has the server end a session within about half a minute of its gateway's disappearing. It would otherwise
// keep it for hours, and a few such gateways would use up max_connections. An older server lacks some of these settings.
const endIfAbandoned = `SELECT set_config(name, wanted, false) FROM pg_settings JOIN (VALUES ('idle_session_timeout', '30s'),
	('idle_in_transaction_session_timeout', '30s'), ('tcp_keepalives_idle', '15'), ('tcp_keepalives_interval', '5'),
	('tcp_keepalives_count', '3'), ('tcp_user_timeout', '30s')) AS w(name, wanted) USING (name)`

// findTables is for the whole session, since a transaction's statements are prepared before its own settings have been sent.
const findTables = `SELECT set_config('search_path', concat_ws(', ', 'sliceproof', nullif(current_setting('search_path'), '')), false)`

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
		ctx, cancel := context.WithTimeout(ctx, LastPatience)
		defer cancel()
		results, err := conn.PgConn().Exec(ctx, `SELECT extract(epoch FROM pg_postmaster_start_time()); `+findTables+`; `+endIfAbandoned).ReadAll()
		if err == nil {
			conn.PgConn().CustomData()[serverKey] = string(results[0].Rows[0][0])
		}
		return err
	}
	config.BeforeConnect = func(_ context.Context, c *pgx.ConnConfig) error {
		rotateHosts(&c.Config, turn.Load())
		awaitCancels(&c.Config)
		return nil
	}
	return pgxpool.NewWithConfig(context.Background(), config)
}

// Explain puts a failure in one line. For a connection, pgx gives a line to each address that it tried.
func Explain(err error) error {
	failure, ok := errors.AsType[*pgconn.ConnectError](err)
	if !ok && errors.Is(err, context.DeadlineExceeded) {
		return ErrLate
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

// OutlastLogins calls f again, a few times, if its connection timed out. That limit is short, for a gateway's failover.
func OutlastLogins(ctx context.Context, f func() error) (err error) {
	for range 5 {
		err = f()
		if _, connecting := errors.AsType[*pgconn.ConnectError](err); !connecting || !errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil {
			break
		}
	}
	return err
}
