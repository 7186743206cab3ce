package scheduler

import "time"

const tallyPatience = 5 * time.Second

// A tally compares the scheduler's count of open requests with the stores'. They differ for long only through a
// bug. But a request of which the scheduler has not heard would get no outcome before the next election, which may
// be months away.
type tally struct {
	patience time.Duration
	since    time.Time // from when every count has differed
}

// diverged reports whether the requests should be listed again. stored is a store.Change's Open.
func (t *tally) diverged(now time.Time, known, stored int) bool {
	switch {
	case stored == known:
		t.since = time.Time{}
	case stored == 0:
	case t.since.IsZero():
		t.since = now
	case now.Sub(t.since) >= t.patience:
		// Back off, so that a difference which listing doesn't mend can't keep the stores busy with listings.
		t.since, t.patience = time.Time{}, min(2*t.patience, time.Minute)
		return true
	}
	return false
}
