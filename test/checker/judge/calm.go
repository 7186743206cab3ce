package judge

import (
	"time"

	"github.com/sliceproof/sliceproof/test/checker/history"
)

// Calm is the figures of the requests that were first sent after the last fault.
type Calm struct {
	Schedulers []string
	Lateness   Lateness
	Worst      float64
}

// checkCalm holds each request to the time of its outcome. An outcome at the end of a run
// shows too little, since any election picks up what the scheduler before had never heard of.
func (t *trial) checkCalm(requests []*request) Calm {
	c := Calm{Schedulers: t.Schedulers}
	if t.Calm == 0 {
		return c
	}
	var accepted []*request
	for _, r := range requests {
		if r.exists == nil || t.Sweep > 0 && r.exists.From >= t.Sweep { // it landed after its client was told no, and left
			continue
		}
		if at, overdue := r.pendingAfter(max(r.exists.To, t.Calm) + 2*t.Deadline); overdue {
			t.broke(history.OneOutcome, r, "it was still pending at %.1f s, after twice the deadline with no fault", at.Seconds())
		}
		if r.firstSent() < t.Calm {
			continue
		}
		accepted = append(accepted, r)
		if r.decided == nil {
			continue
		}
		latency := r.decided.To - r.firstSent()
		if isFailure(r.decided) {
			t.broke(history.Busy, r, "it failed, with no fault")
		}
		c.Worst = max(c.Worst, latency.Seconds())
	}
	c.Lateness = t.lateness(accepted, history.Span{From: t.Calm, To: t.Load.To})
	if len(accepted) == 0 || !c.Lateness.kept() {
		t.broke(history.Busy, nil, "after the last fault, %v", c.Lateness)
	}
	return c
}

func (r *request) pendingAfter(due time.Duration) (at time.Duration, _ bool) {
	for _, c := range r.calls {
		if meaningOf(c) == pending && c.From > due {
			return c.From, true
		}
	}
	return 0, false
}
