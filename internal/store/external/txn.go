package external

import (
	"context"
	"errors"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/sliceproof/sliceproof/internal/codec"
	"github.com/sliceproof/sliceproof/internal/store"
)

// state is the record in the state's row.
type state struct {
	Cluster     string
	Incarnation store.Incarnation
	// Old, unless it is empty, says how the database was found to have lost commits. Only a repair clears it.
	Old string

	Head     store.Head
	Time     time.Time   // of the head's segment
	Sequence int64       // of the last request that was accepted
	Loaded   int64       // the same, of those that a restore brought
	Backup   store.Point // of that restore's backup
	Switched bool        // whether an admin has made a switch here
	Changes  int64       // how many transactions have made one; see changes.go
	Open     int
	Leader   store.LeaderRecord
}

// A txn is a transaction that holds the state's row, so no other is running.
type txn struct {
	state
	counter  int64     // of transactions, with this one
	started  time.Time // when the server did
	settings settings
	writes   pgx.Batch
}

// queue adds a statement to those that are sent together with the commit.
func (t *txn) queue(sql string, args ...any) { t.writes.Queue(sql, args...) }

// A read adds a query to the batch that begins a transaction. Its variables are set before the transaction's
// function runs. It is called again for each attempt, and must then forget what an earlier one found.
type read func(*pgx.Batch)

// each adds a query whose rows are scanned, one by one, into the given variables. It calls f after each.
func each(b *pgx.Batch, sql string, args, into []any, f func() error) {
	b.Queue(sql, args...).Query(func(rows pgx.Rows) error {
		_, err := pgx.ForEachRow(rows, into, f)
		return err
	})
}

// readValue reads the result of a query that gives one row of one column.
func readValue(into any, sql string, args ...any) read {
	return func(b *pgx.Batch) { each(b, sql, args, []any{into}, func() error { return nil }) }
}

// readRecords decodes each value of a query's one column.
func readRecords[T any](into *[]T, sql string, args ...any) read {
	return func(b *pgx.Batch) {
		*into = nil
		var data []byte
		each(b, sql, args, []any{&data}, func() error {
			var record T
			err := codec.Unmarshal(data, &record)
			*into = append(*into, record)
			return err
		})
	}
}

// onlyRead is the function of a transaction that changes nothing.
func onlyRead(*txn) error { return nil }

// The first attempt at a transaction is given up soon, since the primary may have been replaced. Later
// ones have longer, since it may only be slow.
const firstPatience, lastPatience = 3 * time.Second, 30 * time.Second

// transact makes the reads and runs f in a transaction, and again until one is durable. An earlier run may have taken effect.
func (s *Store) transact(ctx context.Context, f func(*txn) error, reads ...read) error {
	patience := firstPatience
	return retry(ctx, func() error {
		attempt, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		began, turn := time.Now(), s.turn.Load()
		err := explain(s.attempt(attempt, f, reads...))
		if err != nil && ctx.Err() != nil {
			return err // the caller has left, which says nothing of the database
		}
		if s.commits.observe(err); err == nil {
			s.commitTime.Observe(time.Since(began).Seconds())
		}
		late := err != nil && attempt.Err() != nil
		if late {
			patience = min(2*patience, lastPatience)
		}
		// The server may be a deposed primary, which still takes connections and never commits.
		if (late || errors.Is(err, errBlocked)) && s.turn.CompareAndSwap(turn, turn+1) {
			s.pool.Reset()
		}
		return err
	})
}
