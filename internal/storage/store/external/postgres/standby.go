package postgres

// PostgreSQL ends a commit's wait on the word of any reader of its log that synchronous_standby_names matches. Suppose that the
// setting has *, and that the standby's link has stalled. An archiver then confirms the commit, the primary dies, and the standby takes
// over without the commit. A commit may also not wait at all, since the checkpointer can be late to read the setting.
//
// So the end of the wait is no evidence. A commit is durable once enough of the standbys that the operator has named are seen to have
// flushed it. DB.Check refuses the settings under which that can't be seen.

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/sliceproof/sliceproof/internal/base/process"
)

var errAlone = errors.New("no standby that synchronous_standby_names names is connected to the database")

// A sighting is what the primary knows of its standbys after a commit, and its settings by then.
type sighting struct {
	position string // in the write-ahead log, past the commit
	senders  []sender
	settings Settings
}

// sight takes a position, or null for that of the session's last flush.
const sight = `SELECT ` + sendersColumn + `, ` + settingsColumns

func (s *sighting) scan(row pgx.Row) error {
	s.senders = nil
	return row.Scan(append([]any{&s.senders}, s.settings.fields()...)...)
}

// awaitStandbys returns nil once the standbys have the commit. It looks again if this sighting was too early.
func (s *sighting) awaitStandbys(ctx context.Context, conn *pgxpool.Conn, before Settings) error {
	for pause := time.Millisecond; ; pause = min(2*pause, 50*time.Millisecond) {
		if !s.settings.loaded.Equal(before.loaded) {
			return errors.New("a commit may not have been replicated: the settings were reloaded meanwhile")
		}
		if err := s.settings.checkSenders(s.senders); err != nil || s.settings.isReplicated(s.senders) {
			return err
		}
		if !process.Sleep(ctx, pause) {
			return ctx.Err()
		}
		if err := s.scan(conn.QueryRow(ctx, sight, s.position)); err != nil {
			return err
		}
	}
}

// A sender is a session that is sent the write-ahead log.
type sender struct {
	Name    string
	Logical bool   // whether it serves a subscriber, which confirms positions of which it keeps nothing
	State   string // sync, quorum, potential or async
	Reached bool   // whether its follower has flushed the position that was asked about
}

// sendersColumn takes a position. Only a logical sender is connected to a database.
const sendersColumn = `(SELECT coalesce(json_agg(json_build_object('Name', application_name, 'Logical', datid IS NOT NULL,
		'State', sync_state, 'Reached', flush_lsn >= coalesce($1::text, current_setting('sliceproof.position', true))::pg_lsn)), '[]')
	FROM pg_stat_get_wal_senders() JOIN pg_stat_get_activity(NULL) USING (pid))`

// isStandby reports whether the operator has named a sender's follower as a standby.
func (s Settings) isStandby(w sender) bool { return !w.Logical && s.names(w.Name) }

// checkSenders returns ErrUnsafe if a subscriber has a standby's place, and errAlone if no standby is connected.
func (s Settings) checkSenders(senders []sender) error {
	for _, w := range senders {
		if w.Logical && s.names(w.Name) {
			return fmt.Errorf("%w, since synchronous_standby_names has the logical subscriber %q: name only standbys", ErrUnsafe, w.Name)
		}
	}
	if !slices.ContainsFunc(senders, s.isStandby) {
		return errAlone
	}
	return nil
}

// isReplicated reports whether enough synchronous standbys have reached the position. A potential standby does not count,
// since a failover would promote the synchronous one.
func (s Settings) isReplicated(senders []sender) bool {
	reached := 0
	for _, w := range senders {
		synchronous := w.State == "sync" || w.State == "quorum"
		if s.isStandby(w) && synchronous && w.Reached {
			reached++
		}
	}
	return reached >= s.needed()
}

var (
	standbyCount = regexp.MustCompile(`(?i)^\s*(?:any|first)?\s*(\d+)\s*\(`)
	standbyName  = regexp.MustCompile(`"[^"]*"|[^\s,()"]+`)
)

// needed is how many standbys a commit should wait for.
func (s Settings) needed() int {
	match := standbyCount.FindStringSubmatch(s.standbys)
	if match == nil {
		return 1
	}
	count, _ := strconv.Atoi(match[1]) // the server has parsed it
	return count
}

// names reports whether synchronous_standby_names has an entry.
func (s Settings) names(entry string) bool {
	entries := standbyName.FindAllString(standbyCount.ReplaceAllString(s.standbys, ""), -1)
	return slices.ContainsFunc(entries, func(e string) bool { return strings.EqualFold(strings.Trim(e, `"`), entry) })
}
