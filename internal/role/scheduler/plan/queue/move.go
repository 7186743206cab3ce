package queue

import (
	"slices"
	"time"
)

// Tenants is a set of them.
type Tenants map[string]bool

// Tenants returns those who have a request waiting in the tiers from first to last.
func (q *Queue) Tenants(first, last Tier) Tenants {
	tenants := Tenants{}
	for l := first; l <= last; l++ {
		for _, r := range q.tiers[l].requests {
			tenants[r.Key.Tenant] = true
		}
	}
	return tenants
}

// AreAllOf reports whether every waiting request is of one of some tenants.
func (w *Waiting) AreAllOf(tenants Tenants) bool {
	return !slices.ContainsFunc(w.requests, func(r *request) bool { return !tenants[r.Key.Tenant] })
}

// Move has up to n of some tenants' requests that wait in one version's tier wait in another's, which can prove them too. It passes
// over those that are due before some time. The requests keep their places in line, and count against their tenants as before.
func (t *Table) Move(now time.Time, from, to [32]byte, tier Tier, of Tenants, n int, notBefore time.Time) {
	w, moved := t.queues[from].Tier(tier), 0
	for _, r := range w.requests {
		if moved >= n {
			break
		}
		if of[r.Key.Tenant] && !r.Due.Before(notBefore) {
			t.move(now, r, to)
			moved++
		}
	}
	if moved > 0 {
		t.queues[from].thin(tier)
	}
}

// move leaves the request in its old tier's list too, until that is thinned.
func (t *Table) move(now time.Time, r *request, to [32]byte) {
	count := func(n int) {
		t.shares.count(r, n)
		if r.queue.hold(r.Key.Tenant, r.Class, n); r.job == nil {
			r.queue.lone += n
		}
	}
	count(-1)
	r.Model, r.queue = to, t.Queue(to)
	count(1)
	r.waiting().add(now, r)
}

// Gather moves some waiting requests to a version's queue. It passes over those that are not waiting in one of the queues from.
func (t *Table) Gather(now time.Time, keys []Key, from [][32]byte, to [32]byte) {
	for _, key := range keys {
		if r := t.open[key]; r != nil && !r.gone && r.group == nil && slices.Contains(from, r.Model) {
			t.move(now, r, to)
		}
	}
	for _, model := range from {
		for tier := range Tiers {
			t.Queue(model).thin(tier)
		}
	}
}

// thin drops from a tier the requests that have moved to another queue.
func (q *Queue) thin(tier Tier) {
	w := q.Tier(tier)
	w.requests = slices.DeleteFunc(w.requests, func(r *request) bool { return r.queue != q })
}
