package external

// This file notices a database that was only partly restored. A dump is restored table by table, each whole or not at
// all. So it is enough that no table is empty of which the state says otherwise.

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/jackc/pgx/v5"
)

// errPartial is for a database that has its state, and lacks outcomes that came before. It would take their IDs for free.
var errPartial = errors.New("the database lacks outcomes of its own log, as when it was only partly restored: " +
	"restore it again, or run sliceproof store go-on on an empty one")

// fill records that a table has a row. It is for those that hold promises. Whatever may empty one must take it out of Filled.
func (t *txn) fill(table string) {
	if !slices.Contains(t.Filled, table) {
		t.Filled = append(slices.Clone(t.Filled), table)
	}
}

// readFilled reads which of those tables have a row.
func readFilled(into *[]string) read {
	return readValue(into, `SELECT ARRAY(SELECT 'active' WHERE EXISTS (SELECT FROM active)
		UNION ALL SELECT 'jobs' WHERE EXISTS (SELECT FROM jobs)
		UNION ALL SELECT 'lives' WHERE EXISTS (SELECT FROM lives)
		UNION ALL SELECT 'published' WHERE EXISTS (SELECT FROM published)
		UNION ALL SELECT 'switches' WHERE EXISTS (SELECT FROM switches)
		UNION ALL SELECT 'tokens' WHERE EXISTS (SELECT FROM tokens))`)
}

const (
	expiredSegment = `(SELECT coalesce((record->'Expired'->>'Segment')::bigint, 0) FROM state)`
	// These two hold only of a log that isCounted.
	lacksTallies = `NOT EXISTS (SELECT FROM tallies) AND (EXISTS (SELECT FROM outcomes WHERE tenant <> '' AND segment > ` + expiredSegment + `)
		OR EXISTS (SELECT FROM jobs WHERE ended > ` + expiredSegment + `))`
	lacksUsage = `NOT EXISTS (SELECT FROM usage) AND (EXISTS (SELECT FROM tallies) OR ` + expiredSegment + ` > 0)`
)

// indexes is how many the migrations make. The other two count those up to lastUnnumbered and lastOfFirstNumbered.
const indexes, unnumberedIndexes, firstNumberedIndexes = 26, 24, 26

// checkSchema refuses a database that lacks what a dump has last. Its transactions would fail, or take very long.
func checkSchema(ctx context.Context, conn *pgx.Conn, version int64) error {
	whole, least := false, indexes
	if version <= lastUnnumbered {
		least = unnumberedIndexes
	} else if version <= lastOfFirstNumbered {
		least = firstNumberedIndexes
	}
	err := conn.QueryRow(ctx, `SELECT (SELECT count(*) FROM pg_indexes WHERE schemaname = 'sliceproof') >= $1`, least).Scan(&whole)
	if err == nil && !whole {
		err = errors.New("the database lacks an index, as when it was only partly restored: restore it again, or use an empty one")
	}
	return err
}

// checkTables returns an error if a table is empty that should not be. The rest may yet come, so that is not recorded.
func (s *ledger) checkTables(ctx context.Context) error {
	var indexed, open, noTallies, noUsage bool
	var filled []string
	now, err := s.snapshot(ctx, readValue(&indexed, `SELECT EXISTS (SELECT FROM outcomes)`),
		readValue(&open, `SELECT EXISTS (SELECT FROM open_requests)`), readFilled(&filled),
		readValue(&noTallies, `SELECT `+lacksTallies), readValue(&noUsage, `SELECT `+lacksUsage))
	if err != nil {
		return err
	}
	if !indexed && now.Head.Number > now.Expired.Segment {
		return errPartial
	}
	if (noTallies || noUsage) && now.isCounted() && !now.NothingToCount {
		return errors.New("the database lacks the rows of the table tallies or usage, as when it was only partly restored: run sliceproof store go-on")
	}
	empty := slices.DeleteFunc(now.Filled, func(table string) bool { return slices.Contains(filled, table) })
	if !open && now.Open > 0 {
		empty = append(empty, "open_requests")
	}
	if len(empty) > 0 {
		return fmt.Errorf("the database lacks the rows of the table %s, as when it was only partly restored: "+
			"restore it again, or give them up with sliceproof store go-on", empty[0])
	}
	return nil
}
