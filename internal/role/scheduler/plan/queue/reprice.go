package queue

import (
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
)

// Suppose that a scheduler is elected during a flood of live requests. It queues the open requests before any prover has found
// it, and so before it knows any price. No tenant then seems to hold any work, and the whole flood joins the live tier. It would
// stay there, ahead of every later request of every other tenant. So those requests are placed again once their price is known.

// Reprice gives their prices to the lone live requests that came before their versions had any. They overflow
// if their tenants are over their shares, and so do the recovered groups that are mostly such requests. It must follow FindLight and Share.
func (t *Table) Reprice(now time.Time) {
	priced := map[*Queue]bool{}
	for _, q := range t.queues {
		if q.unpriced && q.price > 0 {
			priced[q], q.unpriced = true, false
		}
	}
	if len(priced) == 0 {
		return
	}
	var placed []*request
	for _, r := range t.arrivals {
		if priced[r.queue] && t.open[r.Key] == r && r.price == 0 && r.Class == service.Live && r.tier != InLine {
			t.shares.count(r, -1)
			r.price = r.queue.price
			t.shares.count(r, 1)
			if r.tier == Live && !r.gone {
				placed = append(placed, r)
			}
		}
	}
	// The shares go by all that the tenants hold. The requests then come again in their order, so each tenant's oldest keep their tier.
	// The present wait at the end of the line is no guide, since it was cut short for the sake of these very requests.
	waits := t.shares.waits
	waits.Longest = waits.Most
	t.Share(waits)
	for _, r := range placed {
		t.shares.count(r, -1)
	}
	overflowed := map[*Group]int{}
	for _, r := range placed {
		r.tier, r.Due = t.shares.place(r.Class, t.heldAgainst(r), r.Accepted, r.Due)
		if t.shares.count(r, 1); r.tier == Live {
			continue
		}
		r.queue.punctual.Add(r.Accepted, -1)
		if g := r.group; g != nil && g.Tier == Live {
			if overflowed[g]++; 2*overflowed[g] > len(g.members) {
				g.follow(r)
			}
		}
	}
	for q := range priced {
		live, overflow := &q.tiers[Live], &q.tiers[Overflow]
		all := live.requests
		live.requests = nil
		for _, r := range all {
			r.waiting().requests = append(r.waiting().requests, r)
		}
		live.sort()
		overflow.sort()
		overflow.heard = now
	}
}

// follow moves a group to the tier and the due time of one of its members.
func (g *Group) follow(r *request) {
	g.queue.tiers[g.Tier].groups--
	g.Tier, g.Class, g.Due = r.tier, r.tier.class(), r.Due
	g.queue.tiers[g.Tier].groups++
}
