//go:build linux

package external_test

import (
	"context"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/sliceproof/sliceproof/internal/storage/store/external/postgres"
)

func TestALookCountsOnceUnlessItWritesOrTheServerIsBehind(t *testing.T) {
	t.Parallel()
	ctx, config := t.Context(), found(t, shared.Primary)
	db := must(postgres.Open(config.External.Database, postgres.Trust{}))
	defer db.Close()
	var last postgres.Seen
	var drafts int
	look := func(after postgres.Seen, f func(*postgres.Txn) error) (counted int64, runs int, err error) {
		before := last.Counter
		err = db.Look(ctx, after, func(*pgx.Batch) {}, func(txn *postgres.Txn) error { runs++; return f(txn) })
		must(0, db.Pool.QueryRow(ctx, `SELECT pg_postmaster_start_time(), counter, (SELECT count(*) FROM drafts) FROM state`).Scan(&last.Started, &last.Counter, &drafts))
		return last.Counter - before, runs, err
	}
	reads := func(*postgres.Txn) error { return nil }
	look(postgres.Seen{}, reads)
	if counted, runs, err := look(last, reads); counted != 1 || runs != 1 || err != nil {
		t.Errorf("a look counted %d times, and ran %d: %v", counted, runs, err)
	}
	writes := func(txn *postgres.Txn) error { txn.Queue(`INSERT INTO drafts VALUES ('a', 0)`); return nil }
	if _, runs, err := look(last, writes); drafts != 1 || runs != 2 || err != nil {
		t.Errorf("a look that writes ran %d times, and left %d rows: %v", runs, drafts, err)
	}
	// The counter of a database that came back old must not creep up while its callers refuse it.
	for _, seen := range []postgres.Seen{{Started: last.Started, Counter: last.Counter + 1}, {Started: last.Started.Add(-time.Microsecond), Counter: 1}} {
		if counted, _, err := look(seen, func(*postgres.Txn) error { return context.Canceled }); counted != 0 || err != context.Canceled {
			t.Errorf("after %v, a look that was refused counted %d times: %v", seen, counted, err)
		}
	}
}

func TestOnlyANearPrimarySeemsNear(t *testing.T) {
	t.Parallel()
	config := found(t, shared.Primary)
	near, far := open(t, config), open(t, distant(t, config, 30*time.Millisecond))
	ctx, stop := context.WithCancel(t.Context())
	stopped := make(chan struct{})
	go func() { near.Maintain(ctx); stopped <- struct{}{} }()
	go func() { far.Maintain(ctx); stopped <- struct{}{} }()
	for rounds := 0; rounds < 10 || !near.Near(); rounds++ {
		if must(far.Head(ctx)); far.Near() {
			t.Fatal("30 ms seem near")
		}
	}
	stop()
	<-stopped
	<-stopped
}
