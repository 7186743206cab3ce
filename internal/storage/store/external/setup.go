package external

import (
	"cmp"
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

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/postgres"
)

// A change of the tables that follows lastUnnumbered is made with the nodes stopped, and need not suit any earlier release.
//
//go:embed migrations/*.sql
var migrations embed.FS

const undefinedTable, undefinedColumn = "42P01", "42703"

var errTaken = errors.New("the database holds another cluster")

// stepTime bounds each of an operator's steps, but for a migration.
const stepTime = 30 * time.Second

// namingTime outlasts a round of Patroni's, in which it names the standbys that have joined.
const namingTime = 12 * time.Second

// Found sets up an empty database and a bucket for a new cluster. It refuses any that could not keep the promises.
func (s *ledger) Found(ctx context.Context) error { return s.found(ctx, "") }

// FoundForRestore is Found for a database that is to serve nobody until a Load has finished.
func (s *ledger) FoundForRestore(ctx context.Context) error { return s.found(ctx, loading) }

func (s *ledger) found(ctx context.Context, old string) error {
	step, cancel := context.WithTimeout(ctx, stepTime)
	defer cancel()
	conn, err := s.connectForSetup(step)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	err = s.db.CheckListed(step)
	for began := time.Now(); errors.Is(err, postgres.ErrAsynchronous) && time.Since(began) < namingTime && process.Sleep(step, time.Second); {
		err = s.db.CheckListed(step)
	}
	if err != nil {
		return err
	}
	if err := s.bucket.Found(step); err != nil {
		return err
	}
	if _, err := s.migrate(ctx, conn, state{Old: old, Incarnation: store.Incarnation{Counter: 1, ID: rand.Uint64()}}); err != nil {
		return err
	}
	ctx, cancel = context.WithTimeout(ctx, stepTime)
	defer cancel()
	return s.commitAsOperator(ctx, func(*txn) error { return nil })
}

// Migrate brings the tables as far as the state's format allows, and returns their version. An empty database gets tables
// too, and then waits for GoOn.
func (s *ledger) Migrate(ctx context.Context) (version int64, _ error) {
	conn, err := s.connectForSetup(ctx)
	if err != nil {
		return 0, err
	}
	defer conn.Close(ctx)
	return s.migrate(ctx, conn, state{Old: emptied})
}

// updateTables has an operator's command bring the tables of release 0.1.0 up to lastUnnumbered, and reports whether it did. That release
// can still use them. It leaves alone a database that is empty, or whose dump has not yet brought its version.
func (s *ledger) updateTables(ctx context.Context) (bool, error) {
	var version int
	err := s.db.Pool.QueryRow(ctx, `SELECT coalesce(max(version_id), 0) FROM sliceproof.migrations`).Scan(&version)
	if err != nil || version == 0 || version >= lastUnnumbered {
		return false, nil // the caller's own query says what is wrong
	}
	if !s.operator {
		return false, store.Unnumbered.Check()
	}
	if _, err := s.Migrate(ctx); err != nil {
		return false, fmt.Errorf("the tables are of an earlier release, so run sliceproof store migrate: %w", err)
	}
	return true, nil
}

// isUndefined reports whether a query named a table or a column that the database lacks.
func isUndefined(err error) bool {
	refusal, _ := errors.AsType[*pgconn.PgError](err)
	return refusal != nil && (refusal.Code == undefinedTable || refusal.Code == undefinedColumn)
}

// connectForSetup refuses a database that could lose a commit, or is another cluster's, before anything is written.
func (s *ledger) connectForSetup(ctx context.Context) (*pgx.Conn, error) {
	conn, err := s.db.Connect(ctx)
	if err != nil {
		return nil, err
	}
	if err := s.checkOwner(ctx, conn); err != nil {
		conn.Close(ctx)
		return nil, err
	}
	return conn, nil
}

// checkOwner returns nil if the database is this cluster's, or nobody's.
func (s *ledger) checkOwner(ctx context.Context, conn *pgx.Conn) error {
	var found state
	switch err := conn.QueryRow(ctx, `SELECT record FROM sliceproof.state`).Scan(&found); {
	case isEmpty(err):
		return nil
	case err != nil:
		return fmt.Errorf("the database: %w", err)
	case found.Cluster != s.cluster:
		return errTaken
	case found.Format > store.CurrentFormat:
		return found.Format.Check()
	}
	return nil
}

// isEmpty reports whether a query for the state failed because there is none.
func isEmpty(err error) bool {
	refusal, _ := errors.AsType[*pgconn.PgError](err)
	return refusal != nil && refusal.Code == undefinedTable || errors.Is(err, pgx.ErrNoRows)
}

// migrate also gives the database a first state, if it has none.
func (s *ledger) migrate(ctx context.Context, conn *pgx.Conn, first state) (version int64, _ error) {
	step, cancel := context.WithTimeout(ctx, stepTime) // the first commit shows whether any can be made
	defer cancel()
	_, err := conn.Exec(step, `CREATE SCHEMA IF NOT EXISTS sliceproof`)
	if step.Err() != nil {
		return 0, postgres.ErrLate
	}
	if err != nil {
		return 0, fmt.Errorf("the database: %w", err)
	}
	db := stdlib.OpenDB(*conn.Config())
	defer db.Close()
	postgres.OutlastLogins(ctx, func() error { return db.PingContext(ctx) }) // the migrator takes this connection, or reports the fault
	files, _ := fs.Sub(migrations, "migrations")
	migrator, err := goose.NewProvider(goose.DialectPostgres, db, files, goose.WithTableName("sliceproof.migrations"))
	if err != nil {
		return 0, err
	}
	var found state
	switch err = conn.QueryRow(ctx, `SELECT record FROM sliceproof.state`).Scan(&found); {
	case err == nil && found.Format == store.Unnumbered:
		_, err = migrator.UpTo(ctx, lastUnnumbered)
	case err == nil && found.Format < store.Migrating:
		_, err = migrator.UpTo(ctx, lastOfFirstNumbered)
	case err == nil || isEmpty(err):
		_, err = migrator.Up(ctx)
	}
	if err != nil {
		return 0, fmt.Errorf("migrating the database: %w", err)
	}
	version, err = migrator.GetDBVersion(ctx)
	if err := cmp.Or(err, checkSchema(ctx, conn, version)); err != nil {
		return 0, err
	}
	first.Cluster = s.cluster
	first.setFormat(store.CurrentFormat) // since this release will write all of the ledger
	_, err = conn.Exec(ctx, `INSERT INTO sliceproof.state (counter, record) VALUES (0, $1) ON CONFLICT DO NOTHING`, first)
	return version, err
}
