package postgres

// PostgreSQL lets whoever reads its log confirm a commit, if synchronous_standby_names matches the name that it gives. A logical
// subscriber then confirms positions of which it keeps nothing, and an archiver can't take over. This file tells those from standbys.

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

var errAlone = errors.New("no standby is connected to the database")

// A sender is a session that is sent the write-ahead log.
type sender struct {
	Process int
	Name    string
	Logical bool
	// Only a role with pg_read_all_stats sees the rest.
	State   string // sync, quorum, potential or async
	Replays bool
	Reached bool // whether it has flushed the position that was asked about
}

// sendersColumn takes a position. Only a logical sender is connected to a database.
const sendersColumn = `(SELECT coalesce(json_agg(json_build_object('Process', pid, 'Name', application_name, 'Logical', datid IS NOT NULL,
		'State', sync_state, 'Replays', replay_lsn IS NOT NULL, 'Reached', flush_lsn >= $1::text::pg_lsn)), '[]')
	FROM pg_stat_get_wal_senders() JOIN pg_stat_get_activity(NULL) USING (pid))`

// archivers are the names by which PostgreSQL's own tools and Barman's fetch the log for good, and copiers those for one base backup.
var archivers, copiers = []string{"pg_receivewal", "barman_receive_wal"}, []string{"pg_basebackup", "barman_streaming_backup"}

// unnamedStandby is what a standby calls itself, unless it has been given a name.
const unnamedStandby = "walreceiver"

// isStandby takes an archiver for one only if the operator has named it.
func (s Settings) isStandby(w sender) bool {
	return !w.Logical && (w.Replays || s.names(w.Name) || !s.seesStandbys && !slices.Contains(archivers, w.Name) && !slices.Contains(copiers, w.Name))
}

// mayConfirm reports whether synchronous_standby_names matches a sender.
func (s Settings) mayConfirm(w sender) bool { return s.names("*") || s.names(w.Name) }

// checkSenders returns errAlone, or ErrUnsafe if the end of a commit's wait may have been the word of what is plainly no standby.
func (s Settings) checkSenders(senders []sender) error {
	const advice = "name only standbys in synchronous_standby_names, or grant pg_read_all_stats to the role"
	if !slices.ContainsFunc(senders, s.isStandby) {
		return errAlone
	}
	for _, w := range senders {
		// To stop for a base backup would make each new standby an outage.
		if !s.seesStandbys && s.mayConfirm(w) && !s.isStandby(w) && !slices.Contains(copiers, w.Name) {
			return fmt.Errorf("%w, since %q is no standby, and may confirm one: "+advice, ErrUnsafe, w.Name)
		}
	}
	return nil
}

// isReplicated reports whether enough standbys have reached the position. Where something else has a synchronous place, the next in line stands in.
func (s Settings) isReplicated(senders []sender) bool {
	var synchronous, potential, taken int
	for _, w := range senders {
		switch standby := s.isStandby(w); {
		case !standby && w.State == "sync":
			taken++
		case !standby || !w.Reached:
		case w.State == "potential":
			potential++
		case w.State != "async":
			synchronous++
		}
	}
	return synchronous+min(potential, taken) >= s.needed()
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
