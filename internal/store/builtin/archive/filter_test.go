package archive

import (
	"context"
	"fmt"
	"log/slog"
	"testing"

	"github.com/sliceproof/sliceproof/internal/store"
)

// The filter is empty after a restart. No outcome may be missed before, while or after it is filled.
func TestTheFilterHidesNoOutcome(t *testing.T) {
	dir := t.TempDir()
	var keys []store.Key
	for life := range 3 {
		a, err := Open(dir, slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		grow := func() {
			head, _ := a.Head()
			s := store.Segment{Number: head.Number + 1, Parent: head.Hash, Outcomes: make([]store.Outcome, 6000)}
			for i := range s.Outcomes {
				s.Outcomes[i].Header.Key.ID = fmt.Sprint(i, "-", s.Number)
				keys = append(keys, s.Outcomes[i].Header.Key)
			}
			data, _ := s.Encode()
			a.Put(s.Number, data)
			if advanced, err := a.Advance(); !advanced {
				t.Fatal(err)
			}
		}
		expect := func(when string, filtering bool) {
			statuses, _, err := a.Lookup(keys)
			for i, s := range statuses {
				if s.State != store.Decided {
					t.Fatalf("life %d, %s: %v is missed", life, when, keys[i])
				}
			}
			if statuses, _, err := a.Lookup([]store.Key{{ID: "0-"}}); err != nil || statuses[0].State != store.Absent {
				t.Fatalf("life %d, %s: the start of an ID passes for it: %v", life, when, err)
			}
			if passes := a.index.filter.passes([]byte("a new key")); err != nil || passes == filtering {
				t.Fatalf("life %d, %s: a new key passes: %v, %v", life, when, passes, err)
			}
		}
		grow()
		stopped, stop := context.WithCancel(t.Context())
		stop()
		a.Scrub(stopped)
		expect("before a whole scrub", life == 0)
		scrubbed := make(chan struct{})
		go func() { a.Scrub(t.Context()); close(scrubbed) }()
		grow()
		<-scrubbed
		expect("after it", true)
		a.Close()
	}
}
