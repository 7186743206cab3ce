package external

import (
	"cmp"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/election"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/postgres"
)

// state is the record in the state's row.
type state struct {
	Cluster     string
	Incarnation store.Incarnation
	// Old, unless it is empty, says how the database was found to have lost commits. Only a repair clears it.
	Old string
	// Had is the highest head that a go-on has found here, until one has finished.
	Had uint64
	// Repair is the random number of the repair that began last, plus the steps that it has taken. Only that one may take another step.
	Repair uint64
	// Loading names the backup that a restore has begun to load, until it has finished.
	Loading string
	// Claimed is the last counter that a repair has chosen for its incarnation.
	Claimed uint64
	// Server is the start of the server that made the last commit, in microseconds, which package postgres reads too. Since is the counter of its first.
	Server, Since int64

	// Bucket is the URL through which the last segment was stored, which a go-on compares with its own.
	Bucket string `json:",omitempty"`

	Head     store.Head
	Time     time.Time // of the head's segment
	Expired  store.Position
	Sequence int64 // of the last request that was accepted
	Changes  int64 // how many transactions have made one; see changes.go
	Open     int
	Jobs     uint64   // counts the uploads and the changes to jobs, and so numbers them
	JobReach uint64   // that of store.JobCounts
	Filled   []string // tables that must have rows; see partial.go
	// The tallies have the segments after Uncounted, up to Counted; see tallies.go.
	Uncounted, Counted uint64
	// NothingToCount says that the last repair left those or the usage empty, since the bucket had lost all that they lacked.
	NothingToCount bool
	// The segments up to Thinned have lost what has expired. All have lost the first Erased tenants, and those up to Erasing the next too; see thin.go.
	Thinned, Erasing uint64
	Erased           int
	// Rekeyed is the incarnation in which the keyring was made. Its table's file has no row before serial number Rewritten; see keyring.go.
	Rekeyed, Rewritten uint64
	// LossSerial is the Serial of the keyring's GivenUp. FreedIDs says that some of its losses have freed their IDs.
	LossSerial uint64 `json:",omitempty"`
	FreedIDs   bool   `json:",omitempty"`

	// Headed is the segment up to which the table headers has all that it can; see headers.go.
	Headed uint64

	Losses []string // the objects that were found missing or damaged; see losses.go
	// Unnamed is the counter of the last transaction that had no room there for another, until a later fsck finds none.
	Unnamed int64

	Format store.Format
	Fence  string `json:"time,omitempty"` // see format.go

	election.Office
}

// A txn is a transaction with its state, which is saved at the commit.
type txn struct {
	state
	*postgres.Txn
}

// A read adds a query to the batch that begins a transaction. Its variables are set before the transaction's
// function runs. It is called again for each attempt, and must then forget what an earlier one found.
type read func(batch)

// A batch is the queries that begin a transaction. Whatever sets a read's variables runs in its guard.
type batch struct {
	*pgx.Batch
	guard func(func())
}

// each adds a query whose rows are scanned, one by one, into the given variables. It calls f after each.
func each(b batch, sql string, args, into []any, f func() error) {
	b.Queue(sql, args...).Query(func(rows pgx.Rows) (err error) {
		for err == nil && rows.Next() {
			b.guard(func() {
				if err = rows.Scan(into...); err == nil {
					err = f()
				}
			})
		}
		return cmp.Or(err, rows.Err())
	})
}

// readValue reads the result of a query that gives one row of one column.
func readValue(into any, sql string, args ...any) read {
	return func(b batch) { each(b, sql, args, []any{into}, func() error { return nil }) }
}

// readRecords decodes each value of a query's one column.
func readRecords[T any](into *[]T, sql string, args ...any) read {
	return func(b batch) {
		*into = nil
		var data []byte
		each(b, sql, args, []any{&data}, func() error {
			var record T
			_, err := store.CutGeneration(data, &record)
			*into = append(*into, record)
			return err
		})
	}
}

// onlyRead is the function of a call that needs nothing but its reads.
func onlyRead(*txn) {}

// all adds some reads to a batch, with no guard.
func all(reads []read) func(*pgx.Batch) {
	return func(b *pgx.Batch) {
		for _, add := range reads {
			add(batch{b, func(set func()) { set() }})
		}
	}
}
