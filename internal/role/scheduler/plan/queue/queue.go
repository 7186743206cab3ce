package queue

import (
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
)

// A Queue is one version's requests that are in no batch yet.
type Queue struct {
	tiers [Tiers]Waiting
	rates [service.Classes]Rate
	// price is the seconds of the cluster's time that a request takes, and bytes its memory.
	price float64
	bytes int
	// unpriced says that some lone live request came before there was a price, and has none yet.
	unpriced bool
	lightness
	// punctual counts the live requests that do not overflow, and inLine those of the in-line lane.
	punctual, inLine Rate

	// These count the version's open requests, waiting or not. held has no bulk ones, and lone no lines of jobs.
	open [service.Classes]int
	lone int
	held map[string]int // by tenant
	// unreadable counts the lines that can't be loaded. They are in none of those counts, so they take no room from others.
	unreadable int
}

// SetPrice says how many seconds of the cluster's time each request takes, and how much memory.
func (q *Queue) SetPrice(seconds float64, bytes int) { q.price, q.bytes = seconds, bytes }

// hold counts n more of a tenant's requests as open, or fewer.
func (q *Queue) hold(tenant string, class service.Class, n int) {
	if q.open[class] += n; class == service.Bulk {
		return
	}
	if q.held[tenant] += n; q.held[tenant] == 0 {
		delete(q.held, tenant)
	}
}

// Tier returns the requests that wait in a tier.
func (q *Queue) Tier(l Tier) *Waiting { return &q.tiers[l] }

// Len counts the waiting requests that have been loaded.
func (q *Queue) Len() int { return q.From(InLine) + q.From(Live) }

// From counts those of a tier and of the later tiers of its lane.
func (q *Queue) From(from Tier) (n int) {
	for l := from; l < from.End(); l++ {
		n += q.tiers[l].Len()
	}
	return n
}

// Due is the earliest due time in a queue that is not empty.
func (q *Queue) Due() (due time.Time) {
	for l := range Tiers {
		if w := q.Tier(l); w.Len() > 0 && (due.IsZero() || w.Due(0).Before(due)) {
			due = w.Due(0)
		}
	}
	return due
}

// Open counts the version's requests that have no outcome, loaded or not, but for those that can't be read.
func (q *Queue) Open() int {
	return q.open[service.Live] + q.open[service.Standard] + q.open[service.Bulk]
}

// Unreadable counts the lines that Open leaves out.
func (q *Queue) Unreadable() int { return q.unreadable }

// OpenIn is Open for one class.
func (q *Queue) OpenIn(class service.Class) int { return q.open[class] }

// LoneBytes is the memory of those that belong to no job.
func (q *Queue) LoneBytes() int { return q.lone * q.bytes }

// Held counts the live and standard ones by tenant. The caller must not change or keep the map.
func (q *Queue) Held() map[string]int { return q.held }

// Rate is the requests of a class that have lately joined in a second.
func (q *Queue) Rate(now time.Time, class service.Class) float64 { return q.rates[class].At(now) }

// PunctualRate is the part of the live Rate that has not overflowed.
func (q *Queue) PunctualRate(now time.Time) float64 { return q.punctual.At(now) }

// A Group is requests that are proved together.
type Group struct {
	Keys []Key
	// Oldest, Due, Class and Tier are those of the request for whose sake it was taken.
	Oldest, Due time.Time
	Class       service.Class
	Tier        Tier

	queue   *Queue
	members []*request
	needed  int
}

// minLines is the fewest lines of jobs that fill a batch's padding. Their tenant must fetch a seal for each such run.
const minLines = 128

// Take groups up to n requests for the sake of a tier's first. It takes them from the tier from, which is no later
// than that one, and then from the later tiers of its lane.
func (q *Queue) Take(tier, from Tier, n int) *Group {
	first, members := q.tiers[tier].requests[0], make([]*request, 0, min(n, q.Len()))
	for l := from; l < from.End(); l++ {
		w := &q.tiers[l]
		taken := min(n-len(members), w.Len())
		if line := slices.IndexFunc(w.requests[:taken], func(r *request) bool { return r.job != nil }); l > tier && taken < min(minLines, w.Len()) && line >= 0 {
			taken = line
		}
		members = append(members, w.requests[:taken]...)
		clear(w.requests[:taken])
		w.requests, w.continues, w.opened = w.requests[taken:], w.continues || l <= tier, w.heard
	}
	return q.group(first, members)
}

func (q *Queue) group(first *request, members []*request) *Group {
	g := &Group{
		Keys: make([]Key, len(members)), Oldest: first.Accepted, Due: first.Due, Class: first.tier.class(),
		queue: q, Tier: first.tier, members: members, needed: len(members),
	}
	for i, r := range members {
		r.group, g.Keys[i] = g, r.Key
		if w := &q.tiers[r.tier]; r.Accepted.After(w.taken) {
			w.taken = r.Accepted
		}
	}
	q.tiers[g.Tier].groups++
	return g
}

// thin drops the requests that have stopped waiting.
func (w *Waiting) thin() {
	w.requests = slices.DeleteFunc(w.requests, func(r *request) bool { return r.gone || r.group != nil })
}

func (w *Waiting) sort() {
	slices.SortStableFunc(w.requests, func(a, b *request) int { return a.Due.Compare(b.Due) })
}

// Needed reports whether any member is still being worked for.
func (g *Group) Needed() bool { return g.needed > 0 }

// Disband puts the members that are still being worked for back in the queue.
func (g *Group) Disband() {
	for _, r := range g.members {
		if w := r.waiting(); r.group == g {
			r.group, w.requests = nil, append(w.requests, r)
		}
	}
	for l := range Tiers {
		g.queue.tiers[l].sort()
	}
	g.needed = 0
}

// End says that the group has been proved or given up.
func (g *Group) End() { g.queue.tiers[g.Tier].groups-- }
