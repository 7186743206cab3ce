package scheduler

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"time"

	"github.com/sliceproof/sliceproof/internal/process"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan/clock"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan/queue"
	"github.com/sliceproof/sliceproof/internal/store"
)

// A new scheduler must neither fail a request sooner than the last would have, nor start its counts afresh. So each
// leaves the next a handover: which provers to await, and what it has counted. One that is old or
// missing can only delay a failure.

const (
	handoverName = "handover"
	// maxSavedCounts of the oldest requests have their counts saved, and maxSavedRoster provers their names. Both fit in
	// store.MaxCached.
	maxSavedCounts = 2048
	maxSavedRoster = 2048
)

// A handover is kept in the stores' cached values, as JSON.
type handover struct {
	Roster plan.Roster `json:"roster"`
	Counts counts      `json:"counts,omitempty"`
	// At is the agreed time of the counts.
	At time.Time `json:"at"`
	// Deadline is the one under which they were counted. Under a shorter one they could fail a request at once.
	Deadline time.Duration `json:"deadline"`
}

// unknownRoster stands for provers whose names can't be had. None has its name, so it is awaited to the end.
var unknownRoster = plan.Roster{"": clock.LastMark}

// counts are by countKey.
type counts map[string]queue.Time

// countKey tells a request from one that has taken its ID after a restore. It is short, whatever the ID is.
func countKey(r *store.Request) string {
	sum := sha256.Sum256(fmt.Appendf(nil, "%q %q %d", r.Header.Key.Tenant, r.Header.Key.ID, r.Accepted.UnixNano()))
	return fmt.Sprintf("%x", sum[:16])
}

func (c counts) of(r *store.Request) queue.Time {
	if len(c) == 0 {
		return queue.Time{}
	}
	return c[countKey(r)]
}

func (c counts) forgetServed() {
	for key, had := range c {
		had.Served = 0
		c[key] = had
	}
}

// readHandover returns the roster to await, and adds the saved counts to those of this gateway's last term.
func (t *term) readHandover() plan.Roster {
	// Another scheduler may have seen progress since this gateway's last term, and so have started Served afresh.
	if t.countedTerm != t.number-1 {
		t.counted.forgetServed()
	}
	var h handover
	data, err := t.Store.Cached(t.ctx, fleetKey, handoverName)
	if err == nil {
		err = json.Unmarshal(data, &h)
	}
	if errors.Is(err, store.ErrNotFound) {
		return nil
	} else if err != nil {
		t.Log.Warn("can't read which provers the last scheduler had", "error", err)
		return unknownRoster
	}
	deadline := t.Node.Deadline.Duration
	agreed, ok := t.agreedTime()
	if !ok || h.Deadline != deadline {
		return h.Roster
	}
	if t.counted == nil {
		t.counted = counts{}
	}
	since := agreed.Sub(h.At).Abs()
	for key, saved := range h.Counts {
		// Progress may have come after the save, so a request is left a deadline in which to show some more.
		saved.Served, saved.Counted = min(saved.Served, (clock.FailMark-1)*deadline), time.Now().Add(-since)
		// After a longer time with no scheduler, as before a restore, the provers may need a while to return. Only the
		// count towards clock.FarMark goes on then.
		if since > deadline {
			saved = queue.Time{Quorum: saved.Quorum, Age: saved.Quorum}
		}
		if saved.Quorum > t.counted[key].Quorum {
			t.counted[key] = saved
		}
	}
	return h.Roster
}

// saveHandovers saves the roster whenever it changes, and the counts while there are late requests, until the term ends.
func (t *term) saveHandovers() {
	var last handover
	var lastSaved time.Time
	deadline := t.Node.Deadline.Duration
	for process.Sleep(t.ctx, min(deadline/plan.SavesPerDeadline, 500*time.Millisecond)) {
		due := time.Since(lastSaved) >= deadline/plan.SavesPerDeadline
		agreed, ok := t.agreedTime()
		if !ok {
			return
		}
		h := handover{Deadline: deadline}
		t.step(func(p *plan.Planner, now time.Time) {
			h.At = agreed.Add(p.Counted().Sub(now))
			if h.Roster = p.Roster(); len(h.Roster) > maxSavedRoster {
				h.Roster = unknownRoster
			}
			if due || !maps.Equal(h.Roster, last.Roster) {
				h.Counts = t.counts(p.LateTimes(maxSavedCounts))
			}
		})
		if len(h.Counts) == 0 && maps.Equal(h.Roster, last.Roster) {
			continue
		}
		if t.saveMeasured(t.ctx, fleetKey, handoverName, h) == nil {
			last, lastSaved = h, time.Now()
		}
	}
}

// keepCounts keeps all the counts for this gateway's next term, however long that takes to come. Otherwise a request that
// ends every term early, as by a seal that takes too long, would never fail.
func (t *term) keepCounts() {
	if t.planner == nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.counted, t.countedTerm = t.counts(t.planner.Times()), t.number
}

// counts needs the term's lock.
func (t *term) counts(times map[queue.Key]queue.Time) counts {
	c := counts{}
	for key, had := range times {
		c[countKey(t.requests[key])] = had
	}
	return c
}
