package external

import (
	"context"
	"embed"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/stdlib"
	"github.com/pressly/goose/v3"

	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/store/external/bucket"
)

// A migration must leave tables that the release before it can still use, so that upgrades can roll.
//
//go:embed migrations/*.sql
var migrations embed.FS

const undefinedTable = "42P01"

var errTaken = errors.New("the database holds another cluster")

// stepTime bounds each of an operator's steps, but for a migration.
const stepTime = 30 * time.Second

// Found sets up an empty database and a bucket for a new cluster. It refuses any that could not keep the promises.
func (s *Store) Found(ctx context.Context) error { return s.found(ctx, "") }

// FoundForRestore is Found for a database that is to serve nobody until a Load has finished.
func (s *Store) FoundForRestore(ctx context.Context) error { return s.found(ctx, loading) }

func (s *Store) found(ctx context.Context, old string) error {
	ctx, cancel := context.WithTimeout(ctx, stepTime)
	defer cancel()
	conn, err := s.connectForSetup(ctx)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	if err := s.foundBucket(ctx); err != nil {
		return err
	}
	if _, err := s.migrate(ctx, conn, state{Old: old, Incarnation: store.Incarnation{Counter: 1, ID: rand.Uint64()}}); err != nil {
		return err
	}
	return outlastLogins(ctx, func() error { return s.commit(ctx, func(*txn) error { return nil }) })
}

// outlastLogins calls f again, a few times, if its connection timed out. That limit is short, for a gateway's failover.
func outlastLogins(ctx context.Context, f func() error) (err error) {
	for range 5 {
		err = f()
		if _, connecting := errors.AsType[*pgconn.ConnectError](err); !connecting || !errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil {
			break
		}
	}
	return err
}

// foundBucket writes the cluster's first object twice, to see that the second write is refused.
func (s *Store) foundBucket(ctx context.Context) error {
	if err := s.bucket.Check(ctx); err != nil {
		return err
	}
	for range 2 {
		err := s.bucket.Create(ctx, incarnationName(1), nil)
		if errors.Is(err, bucket.ErrExists) {
			return nil
		}
		if err != nil {
			return err
		}
	}
	return errors.New("the bucket ignores If-None-Match, which keeps the log from forking")
}

// Migrate brings the tables up to date, and returns their version. An empty database gets tables too, and
// then waits for GoOn.
func (s *Store) Migrate(ctx context.Context) (version int64, _ error) {
	conn, err := s.connectForSetup(ctx)
	if err != nil {
		return 0, err
	}
	defer conn.Close(ctx)
	return s.migrate(ctx, conn, state{Old: emptied})
}

// connectForSetup refuses a database that could lose a commit, or is another cluster's, before anything is written.
func (s *Store) connectForSetup(ctx context.Context) (*pgx.Conn, error) {
	var conn *pgx.Conn
	err := outlastLogins(ctx, func() (err error) {
		conn, err = pgx.ConnectConfig(ctx, s.pool.Config().ConnConfig)
		return err
	})
	if err != nil {
		return nil, explain(err)
	}
	var now settings
	var connected int
	err = conn.QueryRow(ctx, replication, nil).Scan(append([]any{&connected, nil}, now.fields()...)...)
	switch {
	case err != nil || s.trial:
	case now.check() != nil:
		err = fmt.Errorf("%w; for a trial, add --trial", now.check())
	case connected == 0:
		err = errAlone
	}
	if err == nil {
		err = s.checkOwner(ctx, conn)
	}
	if err != nil {
		conn.Close(ctx)
		return nil, err
	}
	return conn, nil
}

// checkOwner returns nil if the database is this cluster's, or nobody's.
func (s *Store) checkOwner(ctx context.Context, conn *pgx.Conn) error {
	var found state
	switch err := conn.QueryRow(ctx, `SELECT record FROM sliceproof.state`).Scan(&found); {
	case isEmpty(err):
		return nil
	case err != nil:
		return fmt.Errorf("the database: %w", err)
	case found.Cluster != s.cluster:
		return errTaken
	}
	return nil
}

// isEmpty reports whether a query for the state failed because there is none.
func isEmpty(err error) bool {
	refusal, _ := errors.AsType[*pgconn.PgError](err)
	return refusal != nil && refusal.Code == undefinedTable || errors.Is(err, pgx.ErrNoRows)
}

// migrate also gives the database a first state, if it has none.
func (s *Store) migrate(ctx context.Context, conn *pgx.Conn, first state) (version int64, _ error) {
	_, err := conn.Exec(ctx, `CREATE SCHEMA IF NOT EXISTS sliceproof`)
	if ctx.Err() != nil {
		return 0, errLate
	}
	if err != nil {
		return 0, fmt.Errorf("the database: %w", err)
	}
	db := stdlib.OpenDB(*conn.Config())
	defer db.Close()
	outlastLogins(ctx, func() error { return db.PingContext(ctx) }) // the migrator takes this connection, or reports the fault
	files, _ := fs.Sub(migrations, "migrations")
	migrator, err := goose.NewProvider(goose.DialectPostgres, db, files, goose.WithTableName("sliceproof.migrations"))
	if err != nil {
		return 0, err
	}
	if _, err := migrator.Up(ctx); err != nil {
		return 0, fmt.Errorf("migrating the database: %w", err)
	}
	first.Cluster = s.cluster
	_, err = conn.Exec(ctx, `INSERT INTO sliceproof.state (counter, record) VALUES (0, $1) ON CONFLICT DO NOTHING`, first)
	if err != nil {
		return 0, err
	}
	return migrator.GetDBVersion(ctx)
}
