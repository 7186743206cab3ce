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
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/sliceproof/sliceproof/internal/base/process"
)

var (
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

	// waitsForStandby looks at a session every millisecond, and gives a row as soon as it waits. The server does the repeating,
	// since a wait may be far shorter than a round trip. Only the login's own role may see it.
	waitsForStandby = `SET LOCAL ROLE NONE; SET LOCAL jit = off; SET LOCAL statement_timeout = 0;
		SELECT FROM (SELECT look, pg_sleep(0.0005) FROM generate_series(1, 250) AS look) AS looks, pg_stat_get_activity(%s + 0 * look)
		WHERE wait_event_type = 'IPC' AND wait_event = 'SyncRep' LIMIT 1`

	// Commits are said not to wait only after so many were watched, for so long.
	leastCommits, leastWatch = 30, time.Second
	// A standby on fast storage may always answer between two looks. So after a few empty commits, and some time, the next ones carry
	// a message in the write-ahead log, which doubles so many times, and takes the standby longer and longer.
	emptyCommits, emptyTime     = 4, 10 * time.Millisecond
	firstPadding, paddedCommits = 32 << 10, 9
	// Once that has been in vain, commits most likely don't wait. It is not tried again for paddingRest, or it would fill the server's disk.
	paddingRest = time.Minute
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
	session := other.Conn().PgConn()
	pad := time.Since(*db.paddedInVain.Load()) > paddingRest
	watching := fmt.Sprintf(waitsForStandby, session.CustomData()[processKey])
	for n, padded, began := 0, 0, time.Now(); n < leastCommits || time.Since(began) < leastWatch; {
		// The watch is sent first, and spans the commits. So it misses none, however seldom this process runs.
		watch, ended := conn.Conn().PgConn().Exec(ctx, watching), make(chan error, 1)
		var results []*pgconn.Result
		go func() {
			var err error
			results, err = watch.ReadAll()
			ended <- err
		}()
		for ; err == nil && len(ended) == 0; n++ {
			statement := flush
			switch {
			case n < emptyCommits || time.Since(began) < emptyTime:
			case pad && padded < paddedCommits:
				statement += fmt.Sprintf(`, pg_logical_emit_message(true, 'sliceproof', repeat(' ', %d))`, firstPadding<<padded)
				padded++
			case n > leastCommits:
				process.Sleep(ctx, time.Millisecond)
			}
			err = commitWatched(ctx, session, statement)
		}
		if err := cmp.Or(err, <-ended); err != nil || results[len(results)-1].CommandTag.RowsAffected() > 0 {
			return err
		}
	}
	if pad {
		db.paddedInVain.Store(new(time.Now()))
	}
	return errNoWait
}

// commitWatched makes one of seeWait's commits.
func commitWatched(ctx context.Context, session *pgconn.PgConn, statement string) error {
	results, err := session.Exec(ctx, `BEGIN; SELECT pg_backend_pid(); `+statement+`; COMMIT`).ReadAll()
	if err == nil && string(results[1].Rows[0][0]) != session.CustomData()[processKey] {
		return errShared
	}
	return err
}

// awaitStandby follows a transaction that ended by a position. It returns the senders on whose word that rests.
func (db *DB) awaitStandby(ctx context.Context, conn *pgxpool.Conn, t *Txn, position string) ([]sender, error) {
	before := t.Settings
	if !before.seesStandbys {
		if err := db.seeWait(ctx, conn); err != nil {
			return nil, err
		}
	}
	for pause := time.Millisecond; ; pause = min(2*pause, 50*time.Millisecond) {
		var senders []sender
		var after Settings
		err := conn.QueryRow(ctx, `SELECT `+sendersColumn+`, `+settingsColumns, position).Scan(append([]any{&senders}, after.fields()...)...)
		switch {
		case err != nil:
			return nil, err
		case !after.loaded.Equal(before.loaded):
			return nil, errors.New("a commit may not have been replicated: the settings were reloaded meanwhile")
		}
		switch err := before.checkSenders(senders); {
		case errors.Is(err, ErrUnsafe) && db.hosts > 1 && db.awaitListed(ctx, t):
			return nil, nil
		case err != nil:
			return nil, cmp.Or(ctx.Err(), err)
		case !before.seesStandbys || before.isReplicated(senders):
			return senders, nil
		case !process.Sleep(ctx, pause):
			return nil, ctx.Err()
		}
	}
}
