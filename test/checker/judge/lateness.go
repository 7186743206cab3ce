package judge

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/sliceproof/sliceproof/test/checker/history"
)

// A client that sees an outcome late can't tell whether the cluster was slow or it was. Two kinds of
// evidence don't depend on how busy the clients are. One is the timekeeper's sample. The other is an answer
// of pending to a call that began after the deadline, which holds for the request's whole batch.

// Lateness counts accepted requests.
type Lateness struct {
	Accepted, OnTime int
	// ProvenLate failed, or was pending after its deadline. The rest of those not on time were only seen late.
	ProvenLate             int
	Sampled, SampledOnTime int
	// HeldUp is the part of the time in which the clients were kept from running.
	HeldUp float64
}

// busy says that the clients' own times are no evidence against the cluster.
func (l Lateness) busy() bool { return l.HeldUp > 0.05 }

// kept is promise 5: 99% on time, by the sample, by what can be proved, and unless they were busy, by the clients.
func (l Lateness) kept() bool {
	seen := 100*l.OnTime >= 99*l.Accepted || l.busy() && l.Sampled >= 100
	return seen && 100*l.SampledOnTime >= 99*l.Sampled && 100*l.ProvenLate <= l.Accepted
}

// lateness is that of the given requests, which were accepted within a span.
func (t *trial) lateness(requests []*request, within history.Span) Lateness {
	pendingUntil := map[string]time.Duration{} // by batch
	for _, r := range requests {
		if proof := r.proof(); proof != "" {
			pendingUntil[proof] = max(pendingUntil[proof], r.lastPending())
		}
	}
	l := Lateness{Accepted: len(requests)}
	for _, r := range requests {
		failed := r.decided != nil && isFailure(r.decided)
		onTime := r.decided != nil && !failed && r.decided.To-r.firstSent() <= t.Deadline
		sampled := slices.ContainsFunc(r.calls, func(c *history.Call) bool { return c.Sampled })
		l.OnTime += count(onTime)
		l.ProvenLate += count(failed || max(pendingUntil[r.proof()], r.lastPending()) > r.exists.To+t.Deadline)
		l.Sampled += count(sampled)
		l.SampledOnTime += count(sampled && onTime)
	}
	for _, s := range t.Stalls {
		if s.Overlaps(within) {
			l.HeldUp += float64(min(s.To, within.To)-max(s.From, within.From)) / float64(max(1, within.To-within.From))
		}
	}
	return l
}

// A Stretch is late requests that were sent close together. Each needs a reason that promise 5 allows.
type Stretch struct {
	First, Last time.Time // when they were sent
	Requests    int
	Failed      int
	Worst       float64  // seconds
	During      []string // the faults from First until the last one's deadline
}

// lateStretches leaves out requests that were open during a restore, or that landed after their client had left.
func (t *trial) lateStretches(requests []*request) (stretches []Stretch) {
	const apart = 10 * time.Second
	late := slices.DeleteFunc(slices.Clone(requests), func(r *request) bool {
		if r.decided == nil || t.Sweep > 0 && r.exists.From >= t.Sweep {
			return true
		}
		life := history.Span{From: r.firstSent(), To: r.decided.To}
		return life.To-life.From <= t.Deadline && !isFailure(r.decided) || slices.ContainsFunc(t.Losses, life.Overlaps)
	})
	slices.SortFunc(late, func(a, b *request) int { return cmp.Compare(a.firstSent(), b.firstSent()) })
	for _, r := range late {
		at := t.Began.Add(r.firstSent())
		if len(stretches) == 0 || at.Sub(stretches[len(stretches)-1].Last) > apart {
			stretches = append(stretches, Stretch{First: at})
		}
		s := &stretches[len(stretches)-1]
		s.Last, s.Requests, s.Failed = at, s.Requests+1, s.Failed+count(isFailure(r.decided))
		s.Worst = max(s.Worst, (r.decided.To - r.firstSent()).Seconds())
	}
	for i, s := range stretches {
		stretches[i].During = t.faultsDuring(history.Span{From: s.First.Sub(t.Began), To: s.Last.Sub(t.Began) + t.Deadline})
	}
	return stretches
}

func (s Stretch) String() string {
	return fmt.Sprintf("%d sent from %s to %s, %d of them failed, the worst in %.1f s %s",
		s.Requests, s.First.Format(time.TimeOnly), s.Last.Format(time.TimeOnly), s.Failed, s.Worst, strings.Join(s.During, ", "))
}

// proof names the request's batch, if it is known.
func (r *request) proof() string {
	for _, c := range r.calls {
		if c.Proof != "" && c.Proved != nil {
			return c.Proof
		}
	}
	return ""
}

// lastPending is the latest time at which the request is known to have had no outcome.
func (r *request) lastPending() (at time.Duration) {
	for _, c := range r.calls {
		if meaningOf(c) == pending {
			at = max(at, c.From)
		}
	}
	return at
}

func (l Lateness) String() string {
	return fmt.Sprintf("%d of %d seen on time, %d provably late; of the timekeeper's %d, %d on time; the clients were held up %.1f%% of the time",
		l.OnTime, l.Accepted, l.ProvenLate, l.Sampled, l.SampledOnTime, 100*l.HeldUp)
}
