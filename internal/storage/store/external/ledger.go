package external

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/jackc/pgx/v5"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/sliceproof/sliceproof/internal/base/cache"
	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/blobs"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/bucket"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/postgres"
)

// A ledger is one process's transactions on the database. It confirms only what the bucket does not contradict (history.go),
// and lets calls share transactions (turns.go). Every part of a Store is built on it.
type ledger struct {
	cluster   string
	data      string // the node's data folder
	operator  bool   // whether the process is a command, and no node
	db        *postgres.DB
	bucket    *blobs.Bucket
	bucketURL string
	seen      witness
	noted     notedMark
	queue     queue
	pace      pace
	hurry     hurry
	tokens    *cache.Cache[string, store.Tokens] // by their version, if they are many
	copied    *lru.Cache[copiedWork, struct{}]   // by this process; see copies.go
	moves     *rate.Limiter                      // from a server that fails at once, since each takes new logins

	commits, objects *monitor
	commitTime       prometheus.Histogram
}

func openLedger(config *cluster.Config) (_ *ledger, err error) {
	s := &ledger{cluster: config.Cluster, data: config.Data, bucketURL: config.External.Blobs, operator: config.Role == cluster.Admin, moves: rate.NewLimiter(1, 3), tokens: cache.New[string, store.Tokens](1, lastPatience)}
	if s.copied, err = lru.New[copiedWork, struct{}](rememberedCopies); err != nil {
		return nil, err
	}
	if s.bucket, err = blobs.Open(config, s.rememberHead); err != nil {
		return nil, err
	}
	trust := postgres.Trust{Trial: config.External.Trial, ReplicatedDisks: config.External.ReplicatedDisks}
	if s.db, err = postgres.Open(config.External.Database, trust); err != nil {
		return nil, err
	}
	s.makeMonitors()
	return s, nil
}

// Close closes the connections.
func (s *ledger) Close() {
	s.db.Close()
	s.bucket.Close()
}

// retry calls attempt until it succeeds, or fails in a way that another attempt would too, or ctx ends.
func retry(ctx context.Context, attempt func() error) error {
	var last error
	for pause := 20 * time.Millisecond; ; pause = min(2*pause, 500*time.Millisecond) {
		err := attempt()
		if err == nil || errors.Is(err, store.ErrNotFound) || errors.Is(err, store.ErrInvalid) {
			return err
		}
		if last == nil || ctx.Err() == nil {
			last = err
		}
		if errors.Is(err, store.ErrNewIncarnation) || !process.Sleep(ctx, pause) {
			return store.Unavailable(last)
		}
	}
}

// Time reads the database's wall clock. It makes one attempt.
func (s *ledger) Time(ctx context.Context) (now time.Time, _ error) {
	err := s.db.Pool.QueryRow(ctx, `SELECT clock_timestamp()`).Scan(&now)
	return now, err
}

// BucketClock tells the time by the bucket, as Time does by the database.
func (s *ledger) BucketClock() *bucket.Bucket { return s.bucket.Bucket }

// commit makes the reads and runs f in one transaction, and saves what f made of the state. It returns nil only
// if that is durable. After an error the transaction may still have taken effect.
// With a transaction that this process has seen, it is a postgres.DB.Look.
func (s *ledger) commit(ctx context.Context, seen postgres.Seen, f func(*txn) error, reads ...read) error {
	found := false
	err := s.db.Look(ctx, seen, all(reads), func(inner *postgres.Txn) error {
		t := &txn{Txn: inner}
		if err := json.Unmarshal(t.Record, &t.state); err != nil {
			return err
		}
		if found = true; t.Cluster != s.cluster {
			return errTaken
		}
		if t.Format > store.CurrentFormat { // whose state this release would not write back whole
			return t.Format.Check()
		}
		before := t.state
		if server := t.Started.UnixMicro(); t.Server != server {
			t.Server, t.Since = server, t.Counter
		}
		err := f(t)
		if !reflect.DeepEqual(t.state, before) {
			t.Queue(`UPDATE state SET record = $1 WHERE one`, t.state)
		}
		return err
	})
	if !found && isUndefined(err) {
		if updated, err := s.updateTables(ctx); err != nil {
			return err
		} else if updated {
			return s.commit(ctx, seen, f, reads...)
		}
	}
	if !found && isEmpty(err) {
		return fmt.Errorf("%w: %s", errOld, emptied)
	}
	return err
}

// snapshot makes the reads from one snapshot that may not be durable, and returns its state.
func (s *ledger) snapshot(ctx context.Context, reads ...read) (state, error) {
	return s.snapshotBy(reads, func(queue func(*pgx.Batch)) error { return s.db.Snapshot(ctx, queue) })
}

// durableSnapshot is snapshot for reads that an answer or a write to the bucket will rest on. It keeps some tables from being truncated meanwhile.
func (s *ledger) durableSnapshot(ctx context.Context, pinned []string, reads ...read) (state, error) {
	if err := s.look(ctx, onlyRead); err != nil { // which finds the primary, and waits for it
		return state{}, err
	}
	seen, err := s.snapshotBy(reads, func(queue func(*pgx.Batch)) error { return s.db.DurableSnapshot(ctx, queue, pinned...) })
	if err != nil {
		return seen, err
	}
	var later state
	err = s.look(ctx, func(t *txn) { later = t.state }) // which notices a database that has come back old
	if err == nil && later.Incarnation != seen.Incarnation {
		err = errors.New("the database has gone on meanwhile")
	}
	return seen, err
}

func (s *ledger) snapshotBy(reads []read, take func(queue func(*pgx.Batch)) error) (now state, _ error) {
	switch err := take(all(append(reads, readValue(&now, `SELECT record FROM state`)))); {
	case err != nil:
		return now, err
	case now.Cluster != s.cluster:
		return now, errTaken
	case now.Old != "":
		return now, fmt.Errorf("%w: %s", errOld, now.Old)
	case s.checkFormat(now.Format) != nil:
		return now, s.checkFormat(now.Format)
	}
	// That binds the process to this incarnation, as any other answer does.
	return now, s.seen.committed(&txn{now, &postgres.Txn{}})
}
