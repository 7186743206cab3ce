package queue

import (
	"slices"
	"sort"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
)

// A Tier is the part of a queue whose requests are batched alike. Urgent requests need small batches, and the rest are
// cheaper in large ones, so a batch is made for one tier. The later tiers only fill its padding.
type Tier int

const (
	// InLine has the requests of the in-line lane. They share no batch with those of the other tiers, which are the ordinary lane's.
	InLine Tier = iota
	Live
	// Overflow has the live requests of tenants that are over their share (see Table.Share).
	Overflow
	Standard
	Bulk
	// Tiers is their number.
	Tiers
)

// class is how urgent the tier's batches are.
func (t Tier) class() service.Class {
	return [Tiers]service.Class{service.Live, service.Live, service.Standard, service.Standard, service.Bulk}[t]
}

// End is the tier after the last one whose requests may share a batch with this tier's.
func (t Tier) End() Tier {
	if t == InLine {
		return Live
	}
	return Tiers
}

// Waiting is one tier of one version's queue, by due time.
type Waiting struct {
	requests []*request
	groups   int // that are being proved

	heard, fed time.Time // when a request last joined, and a job's line
	opened     time.Time // when the waiting requests began to gather
	// taken is when the newest request that has left was accepted. continues says that the
	// waiting ones began to come before it had its result.
	taken     time.Time
	continues bool
}

func (w *Waiting) add(now time.Time, r *request) {
	i := len(w.requests)
	if i == 0 {
		w.continues, w.opened = w.groups > 0, now
	} else if w.Due(i - 1).After(r.Due) {
		i = w.dueBy(r.Due)
	}
	// Live requests that could have waited longer go along with a younger one, since they would share its batch in any case.
	for ; i < len(w.requests) && r.tier <= Live && !w.Accepted(i).After(r.Accepted); i++ {
		w.requests[i].Due = r.Due
	}
	w.requests, w.heard = slices.Insert(w.requests, i, r), now
	if r.job != nil {
		w.fed = now
	}
}

// dueBy counts the requests that are due no later than the given time.
func (w *Waiting) dueBy(t time.Time) int {
	return sort.Search(w.Len(), func(i int) bool { return w.Due(i).After(t) })
}

// Companions counts the bulk lines that may share a batch with the first. An urgent one waits only for those that are due
// within so long after it.
func (w *Waiting) Companions(within time.Duration) int {
	if w.Due(0).Before(never) {
		return w.dueBy(w.Due(0).Add(within))
	}
	return w.Len()
}

// JobDueBy reports whether the first request is a line of a job whose deadline is no later than the given time.
func (w *Waiting) JobDueBy(t time.Time) bool {
	j := w.requests[0].job
	return j != nil && !j.Due.After(t)
}

// Len counts the requests.
func (w *Waiting) Len() int { return len(w.requests) }

// Accepted is when a request was accepted.
func (w *Waiting) Accepted(i int) time.Time { return w.requests[i].Accepted }

// Opened is when the first request joined, or about when a batch left it behind.
func (w *Waiting) Opened() time.Time { return w.opened }

// Fed is when a job's line last joined.
func (w *Waiting) Fed() time.Time { return w.fed }

// Asked is the wait that a request came with.
func (w *Waiting) Asked(i int) time.Duration { return w.requests[i].asked }

// Due is a request's place in line.
func (w *Waiting) Due(i int) time.Time { return w.requests[i].Due }

// Flow is the requests that join in a second, or 0 if there is no reason to expect more. A client
// that waits for each result before it sends more must not be kept waiting for requests that will
// never come. So a flow is several requests, or any that came while earlier ones were being proved,
// and it is over once it pauses.
func (w *Waiting) Flow(now time.Time) float64 {
	n := len(w.requests)
	if n == 0 || n < 4 && !w.continues {
		return 0
	}
	age := func(i int) float64 { return now.Sub(w.Accepted(i)).Seconds() }
	lasted, gaps := age(0), n-1
	if w.continues {
		lasted, gaps = max(lasted, now.Sub(w.taken).Seconds()), n
	}
	// Twelve mean gaps pass by chance once in 160,000 arrivals. The longer a flow has lasted, the
	// likelier it is that a pause is only a hiccup. And the stores take requests in groups.
	pause := min(10, max(12*(lasted-age(n-1))/float64(gaps), 0.3, min(lasted/10, 2)))
	if now.Sub(w.heard).Seconds() > pause {
		return 0
	}
	window := min(max(lasted, 0.1), 15)
	recent := n - sort.Search(n, func(i int) bool { return age(i) <= window })
	return float64(recent) / window
}
