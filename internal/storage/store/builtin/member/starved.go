package member

import (
	"context"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/process"
)

// A store hands over for lack of time at most once in yieldEvery, since the leader's work may be too much for any store.
const yieldEvery = 30 * time.Second

// yieldWhenStarved passes the lead to a store that has time for it, until ctx ends. A starved leader still sends its heartbeats, so
// no follower would stand against it, though every commit waits for it.
func (m *Member) yieldWhenStarved(ctx context.Context) {
	for process.Sleep(ctx, 100*time.Millisecond) {
		v := m.running.Load()
		if !m.Starved() || !v.Leads() {
			continue
		}
		reports := m.Peers.Reports()
		isFit := func(store int) bool {
			return reports != nil && reports[store] != nil && reports[store].Led && !reports[store].Starved && !reports[store].Full
		}
		if v.HandOver(isFit); !v.Leads() {
			m.Log.Warn("this store has given up the lead, for lack of processor time")
			process.Sleep(ctx, yieldEvery)
		}
	}
}
