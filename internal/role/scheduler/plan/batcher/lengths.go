package batcher

// Each class of length has a queue of its own, so light traffic would pay a batch's fixed cost for nearly every request. A request
// has the same result in any longer class. So a queue joins a longer one's open batch if its rows there cost less than its own batch
// would, and any batch fills its padding with shorter requests.
//
// A receipt names its batch's class. So a request moves only to where one of its own tenant waits, or it would show another's length.

import (
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/catalog"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/clock"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/queue"
)

// mergeLengths moves each tier's requests to the next longer class that has an open batch, if they are better off there.
func (c *Batcher) mergeLengths() {
	for _, version := range c.catalog.Versions {
		if !version.IsLongest() || len(version.Lengths()) == 1 {
			continue
		}
		for tier := range queue.Tiers {
			var longer *catalog.Version
			for _, v := range slices.Backward(version.Lengths()) {
				if v.Queue.Tier(tier).Len() > 0 && v.Measured() && (longer == nil || !c.join(pending{version: v, tier: tier}, pending{version: longer, tier: tier})) {
					longer = v
				}
			}
		}
	}
}

// join moves all of a tier's requests to a longer class's open batch, or none: a part of them would save no batch.
func (c *Batcher) join(short, long pending) bool {
	if !c.gainsByJoining(short, long) {
		return false
	}
	hosts := long.version.Queue.Tenants(long.tier, long.tier)
	if !short.waiting().AreAllOf(hosts) {
		return false
	}
	c.requests.Move(c.clock.Now, short.version.Model, long.version.Model, short.tier, hosts, short.waiting().Len(), time.Time{})
	return true
}

// gainsByJoining reports whether a tier's requests would cost less in a longer class's open batch, and leave it on time.
func (c *Batcher) gainsByJoining(short, long pending) bool {
	own, other := short.waiting(), long.waiting()
	joined, due := other.Len()+own.Len(), slices.MinFunc([]time.Time{own.Due(0), other.Due(0)}, time.Time.Compare)
	left := min(due.Sub(c.clock.Now), c.clock.Deadline).Seconds()
	if joined > long.menu().Bulk.Rows || long.menu().Cover(joined).Latency() > left && short.tier <= queue.Live {
		return false
	}
	// Those that are yet to come would share the short batch's fixed cost. It stays open for about half of the time that is left.
	class := [queue.Tiers]service.Class{service.Live, service.Live, service.Live, service.Standard, service.Bulk}[short.tier]
	expected := own.Len() + int(short.version.Queue.Rate(c.clock.Now, class)*max(0, left)/2)
	expected = min(expected, short.menu().Bulk.Rows)
	perRow := (long.menu().Share(joined) - long.menu().Share(other.Len())) / float64(own.Len())
	return perRow < short.menu().Share(expected)/float64(expected)
}

// fillFromShorter gives a batch that is about to close in so many rows the shorter requests that fit in its padding. It takes
// the dearest first, and none that is due before the batch would be done.
func (c *Batcher) fillFromShorter(p pending, rows int, makespan float64) {
	v := p.version
	shorter := v.Lengths()[:slices.Index(v.Lengths(), v)]
	if len(shorter) == 0 || v.Queue.From(c.from(p)) >= rows {
		return
	}
	hosts := v.Queue.Tenants(c.from(p), p.tier.End()-1)
	done := c.clock.Now.Add(clock.Duration(makespan))
	if p.due.After(done) && p.tier != queue.Bulk {
		done = p.due
	}
	for _, class := range slices.Backward(shorter) {
		for tier := p.tier; tier < p.tier.End(); tier++ {
			c.requests.Move(c.clock.Now, class.Model, v.Model, tier, hosts, rows-v.Queue.From(c.from(p)), done)
		}
	}
}
