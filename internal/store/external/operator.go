package external

// This file is what only an operator does. Each step makes one attempt, and the whole may be run again.

import (
	"context"
	"embed"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/tern/v2/migrate"

	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/store/external/bucket"
)

//go:embed migrations/*.sql
var migrations embed.FS

const undefinedTable = "42P01"

var errTaken = errors.New("the database holds another cluster")

// stepTime bounds each of an operator's steps.
const stepTime = 30 * time.Second

// Found sets up an empty database and a bucket for a new cluster. It refuses any that could not keep the promises.
func (s *Store) Found(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, stepTime)
	defer cancel()
	if err := s.bucket.Check(ctx); err != nil {
		return err
	}
	if err := s.bucket.Create(ctx, incarnationName(1), nil); err != nil {
		return err
	}
	switch err := s.bucket.Create(ctx, incarnationName(1), nil); {
	case err == nil:
		return errors.New("the bucket ignores If-None-Match, which keeps the log from forking")
	case !errors.Is(err, bucket.ErrExists):
		return err
	}
	if err := s.migrate(ctx, state{Incarnation: store.Incarnation{Counter: 1, ID: rand.Uint64()}}); err != nil {
		return err
	}
	return s.commit(ctx, func(*txn) error { return nil })
}

// migrate brings the tables up to date, and gives the database a first state if it has none.
func (s *Store) migrate(ctx context.Context, first state) error {
	conn, err := pgx.ConnectConfig(ctx, s.pool.Config().ConnConfig)
	if err != nil {
		return fmt.Errorf("the database: %w", oneLine(err))
	}
	defer conn.Close(ctx)
	var now settings
	if err := conn.QueryRow(ctx, `SELECT `+settingsColumns).Scan(now.fields()...); err != nil {
		return err
	}
	if err := now.check(); err != nil && !s.trial {
		return fmt.Errorf("%w; for a trial, add --trial", err)
	}
	if _, err := conn.Exec(ctx, `CREATE SCHEMA IF NOT EXISTS sliceproof; SET search_path = sliceproof`); err != nil {
		return fmt.Errorf("the database could not commit: %w", err)
	}
	migrator, err := migrate.NewMigrator(ctx, conn, "sliceproof.schema_version")
	if err != nil {
		return err
	}
	files, _ := fs.Sub(migrations, "migrations")
	if err := migrator.LoadMigrations(files); err != nil {
		return err
	}
	if err := migrator.Migrate(ctx); err != nil {
		return err
	}
	first.Cluster = s.cluster
	_, err = conn.Exec(ctx, `INSERT INTO sliceproof.state (counter, record) VALUES (0, $1) ON CONFLICT DO NOTHING`, first)
	return err
}

// GoOn begins a new incarnation on a database that was restored, or is empty. It indexes the segments that
// the bucket has and the database lacks, so no outcome that was shown is lost. All else that the database
// lost stays lost: open requests, switches and changes to tokens. It returns the head.
func (s *Store) GoOn(ctx context.Context) (store.Head, error) {
	const unfinished = "a go-on has not finished"
	var now state
	step := func(f func(*txn) error) error {
		ctx, cancel := context.WithTimeout(ctx, stepTime)
		defer cancel()
		return s.commit(ctx, func(t *txn) error {
			if now.Cluster != "" && (t.Head != now.Head || t.Old == "") {
				return errors.New("the database has changed meanwhile: is another go-on running?")
			}
			t.Old = unfinished
			err := f(t)
			now = t.state
			return err
		})
	}
	// In a wrong or emptied bucket the log would seem to end where the database says.
	if _, err := s.bucket.Get(ctx, incarnationName(1)); err != nil {
		return store.Head{}, fmt.Errorf("the cluster's first object: %w", err)
	}
	if err := s.migrate(ctx, state{Old: unfinished}); err != nil {
		return store.Head{}, err
	}
	if err := step(func(*txn) error { return nil }); err != nil {
		return store.Head{}, err
	}

	err := s.mark(ctx, now.Head)
	if errors.Is(err, errForked) {
		var parent store.Head
		if parent, err = s.parentOf(ctx, now.Head); err == nil {
			err = step(func(t *txn) error { t.rewind(parent); return nil })
		}
	}
	for err == nil {
		var head store.Head
		head, err = s.readMark(ctx, now.Head.Number+1)
		if errors.Is(err, store.ErrNotFound) {
			err = nil
			break
		}
		var segment *store.Segment
		if err == nil {
			segment, err = s.childOf(ctx, now.Head, head)
		}
		if err == nil {
			err = step(func(t *txn) error { t.append(segment, head); return nil })
		}
	}
	if err != nil {
		return store.Head{}, err
	}

	counter, err := s.claimIncarnation(ctx, now.Incarnation.Counter+1)
	if err != nil {
		return store.Head{}, err
	}
	return now.Head, step(func(t *txn) error {
		t.Old, t.Incarnation = "", store.Incarnation{Counter: counter, ID: rand.Uint64()}
		return t.tx.QueryRow(t.ctx, `SELECT count(*) FROM open_requests`).Scan(&t.Open)
	})
}

func (s *Store) parentOf(ctx context.Context, head store.Head) (store.Head, error) {
	segment, err := s.readSegment(ctx, head)
	if err != nil {
		return store.Head{}, fmt.Errorf("segment %d: %w", head.Number, err)
	}
	return store.Head{Number: head.Number - 1, Hash: segment.Parent}, nil
}

// childOf reads the segment that head names, which must follow parent.
func (s *Store) childOf(ctx context.Context, parent, head store.Head) (*store.Segment, error) {
	segment, err := s.readSegment(ctx, head)
	if err != nil {
		return nil, fmt.Errorf("segment %d: %w", head.Number, err)
	}
	if segment.Parent != parent.Hash {
		return nil, fmt.Errorf("the bucket's segment %d does not follow the database's head", head.Number)
	}
	return segment, nil
}

// rewind undoes the last segment, which lost the race for its mark, and so was never shown. Its requests'
// inputs are gone, so they are forgotten.
func (t *txn) rewind(parent store.Head) {
	t.queue(`DELETE FROM outcomes WHERE segment > $1`, parent.Number)
	t.queue(`DELETE FROM recent_segments WHERE segment > $1`, parent.Number)
	t.Head = parent
}

// claimIncarnation takes the first counter, from a given one, that no incarnation has had.
func (s *Store) claimIncarnation(ctx context.Context, counter uint64) (uint64, error) {
	for ; ; counter++ {
		if err := s.bucket.Create(ctx, incarnationName(counter), nil); !errors.Is(err, bucket.ErrExists) {
			return counter, err
		}
	}
}
