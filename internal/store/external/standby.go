package external

// Commits begin to wait for a newly named standby only once the checkpointer has read the setting, and PostgreSQL does
// not say whether it has. A role with pg_read_all_stats can see how far each standby is, so it looks after each commit.
// Any other role can see what its own sessions wait for. So after each reload of the settings it makes commits that change
// nothing, until it has seen one wait for a standby. From then until the next reload, all commits do, unless
// the checkpointer is late with that reload and finds that the file names no standby by then (X10 in the README).

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/sliceproof/sliceproof/internal/process"
)

var (
	errAlone  = errors.New("no standby is connected to the database")
	errNoWait = fmt.Errorf("%w, since none was seen to wait for a standby: let the checkpoint in progress end, "+
		"or grant pg_read_all_stats to the role", errUnsafe)
)

const (
	// waitsForStandby gives a row if a session does. Only the login's own role may see that.
	waitsForStandby = `SET LOCAL ROLE NONE; SELECT FROM pg_stat_activity WHERE pid = %d AND wait_event_type = 'IPC' AND wait_event = 'SyncRep'`

	// A commit that waits does so for a good part of its time, so a few looks are enough as a rule.
	leastLooks, leastWatch = 200, time.Second
	// keptLoads is more than the connections, each of which may have its own time of loading.
	keptLoads = 64
)

// mustSeeWait reports whether nothing would show that a commit under these settings was replicated.
func (s *Store) mustSeeWait(now settings) bool {
	return !s.trial && !now.seesStandbys && !s.waited.Contains(now.loaded.UnixMicro())
}

// seeWait watches another connection's commits from one that has the given settings.
func (s *Store) seeWait(ctx context.Context, conn *pgxpool.Conn, now settings) error {
	other, err := s.pool.Acquire(ctx)
	if err != nil {
		return err
	}
	defer other.Release()
	query := fmt.Sprintf(waitsForStandby, other.Conn().PgConn().PID())
	watching, stop := context.WithCancel(ctx)
	committed := make(chan error, 1)
	go func() {
		defer stop()
		var err error
		for err == nil && watching.Err() == nil {
			_, err = other.Exec(ctx, `BEGIN; `+flush+`; COMMIT`)
		}
		committed <- err
	}()

	failure := errNoWait
	for looks, began := 0, time.Now(); watching.Err() == nil && (looks < leastLooks || time.Since(began) < leastWatch); looks++ {
		rows, err := conn.Exec(ctx, query)
		if err == nil && rows.RowsAffected() > 0 {
			s.waited.Add(now.loaded.UnixMicro(), struct{}{})
		}
		if err != nil || rows.RowsAffected() > 0 {
			failure = err
			break
		}
	}
	stop()
	return cmp.Or(<-committed, ctx.Err(), failure)
}

var standbyCount = regexp.MustCompile(`(?i)^\s*(?:any|first)?\s*(\d+)\s*\(`)

// needed is how many standbys a commit should wait for.
func (s settings) needed() int {
	match := standbyCount.FindStringSubmatch(s.standbys)
	if match == nil {
		return 1
	}
	count, _ := strconv.Atoi(match[1]) // the server has parsed it
	return count
}

// replication gives how many standbys are connected, and how many synchronous ones are seen to have reached a position.
const replication = `SELECT count(*), count(*) FILTER (WHERE sync_state IN ('sync', 'quorum') AND flush_lsn >= $1::text::pg_lsn), ` +
	settingsColumns + ` FROM pg_stat_get_wal_senders()`

// awaitStandby follows a commit that began under the given settings, and ended by a position. It waits only if the commit did not.
func awaitStandby(ctx context.Context, conn *pgxpool.Conn, before settings, position string) error {
	for pause := time.Millisecond; ; pause = min(2*pause, 50*time.Millisecond) {
		var connected, replicated int
		var after settings
		err := conn.QueryRow(ctx, replication, position).Scan(append([]any{&connected, &replicated}, after.fields()...)...)
		switch {
		case err != nil:
			return err
		case !after.loaded.Equal(before.loaded):
			return errors.New("a commit may not have been replicated: the settings were reloaded meanwhile")
		case connected == 0:
			return errAlone
		case !before.seesStandbys || replicated >= before.needed():
			return nil
		case !process.Sleep(ctx, pause):
			return ctx.Err()
		}
	}
}
