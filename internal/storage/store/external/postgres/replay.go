package postgres

// A role without pg_read_all_stats can't see who confirmed a commit. An archiver with a name of its own looks like a standby, but
// replays nothing. So a commit that such a stranger may confirm must be seen to be replayed. A standby's queries can hold that up, so a
// stranger that has replayed commits alone is asked no more, by any process.

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
)

const (
	// aloneCommits must be replayed in a row. Another follower would have to come for each, and be gone before the server's next statement.
	aloneCommits = 3
	// listedTime is how long the listed standbys are waited for, before the word of any that replays is asked for.
	listedTime = time.Second
)

// A loner is the stranger that was last seen to be the only follower.
type loner struct {
	mu       sync.Mutex
	session  string
	replayed int
}

// saw takes the only follower's session, or "" if there is none such.
func (l *loner) saw(session string, replayed bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if session != l.session {
		l.session, l.replayed = session, 0
	} else if replayed {
		l.replayed++
	}
}

// standby returns the session, if that has been shown to be a standby's, or else "".
func (l *loner) standby() string {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.replayed < aloneCommits {
		return ""
	}
	return l.session
}

// strangers reports whether a sender that could be an archiver may confirm a commit unseen. If nobody else may, it returns its session too.
func (t *Txn) strangers(senders []sender) (some bool, alone string) {
	var confirming int
	for _, w := range senders {
		if s := t.Settings; !s.seesStandbys && s.mayConfirm(w) {
			if confirming++; w.Name != unnamedStandby && !s.names(w.Name) {
				some, alone = true, fmt.Sprint(t.Started.UnixMicro(), " ", w.Process)
			}
		}
	}
	if confirming > 1 {
		alone = ""
	}
	return some, alone
}

// replicate sends a transaction's writes, and returns nil once a standby has it.
func (db *DB) replicate(ctx context.Context, conn *pgxpool.Conn, t *Txn) error {
	replay := db.doubted.Swap(false) && !t.Settings.seesStandbys && t.Settings.names("*")
	for b := &t.writes; ; b, replay = new(pgx.Batch), true {
		var position string
		var confirmers []sender
		if replay {
			queueFlush(b, flushReplayed+withPosition, &position)
			// The server looks as soon as the wait has ended, however long this process is held up.
			b.Queue(`SELECT `+sendersColumn, "0/0").QueryRow(func(row pgx.Row) error { return row.Scan(&confirmers) })
		} else {
			queueFlush(b, flush+withPosition, &position)
		}
		if err := sendFlush(ctx, conn, b); err != nil {
			return err
		}
		senders, err := db.awaitStandby(ctx, conn, t, position)
		if err != nil {
			return err
		}
		if replay && senders != nil {
			senders = confirmers
		}
		some, alone := t.strangers(senders)
		switch db.loner.saw(alone, replay); {
		case !some, alone != "" && (alone == t.standby || alone == db.loner.standby()):
			return nil
		case replay:
			db.doubted.Store(true)
			return nil
		case alone == "" && db.hosts > 1: // an archiver may have the synchronous place, and then no replay ends a commit's wait
			soon, cancel := context.WithTimeout(ctx, listedTime)
			shown := db.awaitListed(soon, t)
			if cancel(); shown {
				return nil
			}
		}
	}
}
