package postgres

// Whether commits wait for a standby is a switch that the checkpointer sets, when it gets round to a reload, from what
// the server's files say by then. PostgreSQL does not show that switch, and turning it off releases the waiting commits.
//
// A role with pg_read_all_stats can see how far each standby is, so it looks after each commit. Any other role can see
// only what its own sessions wait for. So it sees an empty commit wait once after each reload of the settings, and
// another after each transaction. The transaction could then be unreplicated only if the switch went off before it
// ended, came on for the empty commit, and went off again. With no further reload the checkpointer changes it twice at
// most: for the reload that it is in the midst of, and for one that is pending.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/sliceproof/sliceproof/internal/process"
)

var (
	errAlone  = errors.New("no standby is connected to the database")
	errShared = errors.New("a pool shares the database's sessions: connect directly, or set pool_mode to session")
	errSplit  = errors.New("the database's connections lead to two primaries, as just after a failover")
	errNoWait = fmt.Errorf("%w, since none was seen to wait for a standby: let the checkpoint in progress end, "+
		"reload the settings, or grant pg_read_all_stats to the role", ErrUnsafe)
)

const (
	// processKey is where a connection keeps the ID of its server's process. The handshake has one too, but PgBouncer makes that up.
	processKey = "process"
	// serverKey is where it keeps the time at which its server started, which tells servers apart even behind one address.
	serverKey = "server"

	// waitsForStandby looks at a session so many times, and gives a row as soon as it waits. The server does the
	// repeating, since a wait may be far shorter than a round trip. Only the login's own role may see it.
	waitsForStandby = `SET LOCAL ROLE NONE; SELECT FROM generate_series(1, %d) AS look, pg_stat_get_activity(%s + 0 * look)
		WHERE wait_event_type = 'IPC' AND wait_event = 'SyncRep' LIMIT 1`

	// As a rule the first commit is seen. Each further one is watched for longer, in case the two calls arrive apart.
	looksPerCommit, leastCommits, leastWatch = 100, 30, time.Second
	// A standby on fast storage may answer before the watcher has had a core. So the commits that follow a miss carry
	// a message in the write-ahead log, which doubles so many times, and takes the standby longer and longer.
	firstPadding, paddedCommits = 32 << 10, 9
	// keptLoads is more than the connections, each of which may have its own time of loading.
	keptLoads = 64
)

// mustSeeWait reports whether a commit has yet to be seen to wait since these settings were loaded.
func (db *DB) mustSeeWait(now Settings) bool {
	return db.trust.needsStandby() && !now.seesStandbys && !db.waited.Contains(now.loaded.UnixMicro())
}

// seeWait returns nil once conn has seen a new commit of another connection wait for a standby, and that has ended.
func (db *DB) seeWait(ctx context.Context, conn *pgxpool.Conn) error {
	other, err := db.Pool.Acquire(ctx)
	if err != nil {
		return err
	}
	defer other.Release()
	if conn.Conn().PgConn().CustomData()[serverKey] != other.Conn().PgConn().CustomData()[serverKey] {
		db.Pool.Reset() // or it would hand out the same two again
		return errSplit
	}
	for n, began := 1, time.Now(); n <= leastCommits || time.Since(began) < leastWatch; n++ {
		commit := flush
		if misses := n - 2; misses >= 0 && misses < paddedCommits {
			commit += fmt.Sprintf(`, pg_logical_emit_message(true, 'sliceproof', repeat(' ', %d))`, firstPadding<<misses)
		}
		if waited, err := watchCommit(ctx, conn, other, commit, n*looksPerCommit); waited || err != nil {
			return err
		}
	}
	return errNoWait
}

func watchCommit(ctx context.Context, watcher, committer *pgxpool.Conn, statement string, looks int) (waited bool, err error) {
	session := committer.Conn().PgConn()
	watched := session.CustomData()[processKey].(string)
	query := fmt.Sprintf(waitsForStandby, looks, watched)
	committed := make(chan error, 1)
	go func() {
		results, err := session.Exec(ctx, `BEGIN; SELECT pg_backend_pid(); `+statement+`; COMMIT`).ReadAll()
		if err == nil && string(results[1].Rows[0][0]) != watched {
			err = errShared
		}
		committed <- err
	}()
	for !waited && err == nil && len(committed) == 0 {
		var rows pgconn.CommandTag
		rows, err = watcher.Exec(ctx, query)
		waited = rows.RowsAffected() > 0
	}
	return waited, cmp.Or(<-committed, err)
}

var standbyCount = regexp.MustCompile(`(?i)^\s*(?:any|first)?\s*(\d+)\s*\(`)

// needed is how many standbys a commit should wait for.
func (s Settings) needed() int {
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

// awaitStandby follows a commit that began under the given settings, and ended by a position.
func (db *DB) awaitStandby(ctx context.Context, conn *pgxpool.Conn, before Settings, position string) error {
	if !before.seesStandbys {
		if err := db.seeWait(ctx, conn); err != nil {
			return err
		}
	}
	for pause := time.Millisecond; ; pause = min(2*pause, 50*time.Millisecond) {
		var connected, replicated int
		var after Settings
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
