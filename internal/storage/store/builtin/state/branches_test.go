package state

import (
	"testing"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/recovery"
)

// Two states share a first history, and each then goes on after a restart of its own.
func TestAStateHasJustThePointsThatItHasPassed(t *testing.T) {
	promise := func(s *story, token string) recovery.Point {
		s.do(Command{Tokens: &store.Tokens{Revoked: map[string]bool{token: true}}})
		return s.Meta().Point()
	}
	var states [2]*story
	var passed [2]map[recovery.Point]bool
	for i := range states {
		s := begin(t)
		states[i], passed[i] = s, map[recovery.Point]bool{s.Meta().Point(): true}
		s.do(Command{Barrier: &Barrier{Branch: 1}})
		passed[i][promise(s, "shared")] = true
		if i == 0 {
			passed[i][promise(s, "only in the first")] = true
		}
		s.do(Command{Barrier: &Barrier{Branch: uint64(10 + i)}}) // in which nothing is promised
		s.do(Command{Barrier: &Barrier{Branch: uint64(20 + i)}})
		passed[i][promise(s, "a")], passed[i][promise(s, "b")] = true, true
	}
	for i, s := range states {
		view := must(NewView(s.db))
		defer view.Close()
		// A log that is yet to be applied must say the same.
		empty := must(NewView(found(t).db))
		defer empty.Close()
		history := must(empty.HistoryAfter(s.entries, s.Meta().Applied.Index-1))
		if history.Last != s.Meta().Point() || history.Committed.Promises != history.Last.Promises-1 || len(history.Ends) != 3 {
			t.Errorf("the history is %+v", history)
		}
		for _, points := range passed {
			for p := range points {
				if must(view.Has(p)) != passed[i][p] || history.Has(p) != passed[i][p] {
					t.Errorf("state %d misjudges %v", i, p)
				}
			}
		}
	}
}
