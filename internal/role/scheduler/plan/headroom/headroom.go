// Package headroom works out how much more work may be admitted, and at what price. docs/design/admission.md has the design.
//
// Suppose that the provers have 80 s of work, and the deadline is 90 s. One more request would be on time, unless a task stalled,
// live work passed the request, or a zone were lost. So each kind of request has a limit on the backlog, which leaves time for
// such events (see limits.go). The room that is granted is that limit less the backlog.
//
// The package promises that what it grants should be done within the deadline, by the forecasts as of the last tick, and fits in
// the bound on open requests' bytes. The package may import batcher, demand, catalog and the packages below those.
package headroom

import (
	"math"
	"slices"

	"github.com/sliceproof/sliceproof/internal/role/scheduler/admission"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/batcher"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/capacity"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/catalog"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/clock"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/demand"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/fleet"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/queue"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/shape"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/workload"
)

// A Headroom reads the backlog and the forecasts. It keeps no state of its own.
type Headroom struct {
	clock    *clock.Clock
	requests *queue.Table
	fleet    *fleet.Fleet
	meter    *capacity.Meter
	catalog  *catalog.Catalog
	work     *workload.Workload
	batcher  *batcher.Batcher
	demand   *demand.Demand
}

// New returns the headroom above a batcher's backlog.
func New(clock *clock.Clock, requests *queue.Table, fleet *fleet.Fleet, meter *capacity.Meter, catalog *catalog.Catalog, work *workload.Workload, batcher *batcher.Batcher, demand *demand.Demand) *Headroom {
	return &Headroom{clock, requests, fleet, meter, catalog, work, batcher, demand}
}

// Grant says how much more work could be finished in time, for so many gateways to share.
// It leaves out the versions that are still being loaded or measured.
func (h *Headroom) Grant(gateways int) admission.Grant { return h.grant(gateways, false) }

func (h *Headroom) grant(gateways int, forJob bool) admission.Grant {
	held, overhead := h.held()
	g := admission.Grant{
		Gateways: gateways, Terms: map[shape.Digest]admission.Terms{}, Held: held,
		Overflowing: h.requests.Overflowing(), OverflowingIn: map[shape.Digest]map[string]bool{},
	}
	used := usage{bytes: h.openBytes(), overhead: overhead, doubt: h.batcher.Doubt(), bulk: h.bulkSlack(forJob), lane: h.inLineTerms()}
	used.heaviest, used.contested = heaviest(held)
	if forJob {
		used.inLine = h.batcher.ComingInLineLoad()
	}
	for _, v := range h.catalog.Versions {
		if v.Menu != nil && len(v.Queue.Held()) > 0 {
			used.dearest = max(used.dearest, v.Menu.Cover(1).Busy)
		}
	}
	for _, v := range h.catalog.Versions {
		terms := h.terms(v, used, forJob)
		if h.hasTerms(v) {
			g.Terms[v.Model] = terms
		}
		if over := h.requests.OverflowingIn(v.Queue); len(over) > 0 {
			g.OverflowingIn[v.Model] = over
		}
	}
	return g
}

// hasTerms is false while a version is being loaded or measured.
func (h *Headroom) hasTerms(v *catalog.Version) bool {
	soon := func(prover *fleet.Prover) bool { return v.LoadableBy(prover) && !prover.Suspended(h.clock.Now) }
	return v.Shape != nil && (h.price(v) > 0 || !slices.ContainsFunc(h.fleet.Live(), soon) || h.catalog.WhyTooLarge(v) != "")
}

// tooSlow reports whether a version has a price, and yet no batch of it could meet the deadline.
func (h *Headroom) tooSlow(v *catalog.Version) bool {
	return h.price(v) > 0 && v.Menu.Quickest.Makespan > h.clock.Mark(1)
}

// A usage is what all the versions draw on together. Its numbers are seconds.
type usage struct {
	// bytes is the memory of the open lone requests, converted by secondsPerByte.
	bytes float64
	// overhead is the batches' fixed costs that come only of the tenants' using different versions.
	overhead float64
	// doubt is how much longer than their forecasts the closed batches may take.
	doubt float64
	// heaviest is the most work that any tenant holds.
	heaviest float64
	// dearest is the highest fixed cost of any version in use.
	dearest float64
	// bulk is how much more work could pass the bulk jobs.
	bulk bulkSlack
	// contested says that a second tenant holds over half as much work as the heaviest tenant.
	contested bool
	// inLine is the fraction of the time that a job must leave to in-line calls. Lone requests need not leave that time: they come
	// a few at a time, so under a job's limit they would leave the provers idle.
	inLine float64
	// lane has each version's part of the in-line lane.
	lane map[*catalog.Version]admission.InLine
}

// secondsPerByte makes the bound on the open requests' bytes one on seconds, so that there is one resource to share.
func (h *Headroom) secondsPerByte() float64 {
	return h.clock.Mark(clock.DueMark) / h.requests.MaxLoneBytes()
}

// openBytes is the open requests' bytes, as seconds.
func (h *Headroom) openBytes() (seconds float64) {
	for _, v := range h.catalog.Versions {
		seconds += float64(v.Queue.LoneBytes()) * h.secondsPerByte()
	}
	return seconds
}

// price is the work of one request in the version's steady class, or 0 if no request can be taken. Asking whether any class could
// finish the request in time would admit more, but under overload the smallest class would always be the first to say yes, and the
// cluster would spend itself on fixed costs.
func (h *Headroom) price(v *catalog.Version) float64 {
	// The menu is as of the last refresh, and the last prover may have left since.
	if !v.Measured() || len(v.Eligible) == 0 {
		return 0
	}
	return max(v.Menu.Price(), float64(v.RequestBytes())*h.secondsPerByte())
}

// shut reports whether a version admits no class of work. No forecast holds while nothing finishes. And in a crowded catalog the
// versions that are loaded must run out of work, so that one of them makes way.
func (h *Headroom) shut(v *catalog.Version) bool { return h.work.Halted(v) || h.catalog.Crowded }

// terms applies the one test of admission. A request must be on time behind the work that is ahead of it, and behind the work that
// will pass it while it waits. And any work that the request passes must still be on time too.
func (h *Headroom) terms(v *catalog.Version, used usage, forJob bool) admission.Terms {
	t, memory := admission.Terms{Price: h.price(v)}, h.clock.Mark(clock.DueMark)-used.bytes
	if t.Price == 0 {
		return t
	}
	t.TooSlow = h.tooSlow(v)
	if forJob {
		t.Price, memory = v.Menu.Short().Price(), math.Inf(1)
	}
	if opensBatch := v.Queue.Len() == v.Queue.From(queue.Bulk); opensBatch {
		t.Opening = v.Menu.Cover(1).Busy
	}
	if h.shut(v) {
		t.Live.Headroom, t.Overflow.Headroom, t.Standard.Headroom = -1, -1, -1
		return t
	}
	backlog := h.batcher.Backlog(v)
	t.Light = v.Queue.LightRoom(h.clock.Now)
	// In-line requests wait only for each other. Admitting them makes no other work late, since they keep to a small share.
	t.InLine = used.lane[v]
	t.InLine.Headroom = min(memory, h.clock.Mark(clock.GrowthMark)-backlog.InLine-v.Menu.Quickest.Latency())
	if !forJob && h.batcher.LiveIsATrickle() {
		least := leastLoad(v, used) - backlog.Total
		used.bulk.alone, used.bulk.aloneHeavy = max(used.bulk.alone, least), max(used.bulk.aloneHeavy, least)
	}
	room := func(heavy, light, memory float64) admission.Room {
		headroom := min(light, memory)
		if idleAndAble := backlog.Total == 0 && !t.TooSlow; idleAndAble { // an idle cluster takes at least one request
			headroom = max(headroom, min(0, memory))
		}
		headroom, heavy = min(headroom, used.bulk.alone), min(heavy, used.bulk.aloneHeavy)
		return admission.Room{Headroom: headroom, Reserve: max(0, headroom-min(heavy, memory-h.clock.Mark(clock.GrowthMark)))}
	}
	// Bulk work waits for all other work, so only refusals can keep its deadlines. A flood is refused first, by making all the room a reserve.
	// Standard work is next. Other live work is refused last, and only as far as the jobs need its time.
	flood := max(0, used.bulk.afterLoss)
	atEnd := func(heavy, light, memory float64) admission.Room {
		return room(min(heavy-backlog.Total, flood, used.bulk.besideLive-h.clock.Target.Seconds()), min(light-backlog.Total, used.bulk.besideLive), memory)
	}
	rooms := func(used usage) (live, overflow, standard admission.Room) {
		heavy, light, lightest := h.limits(v, t, used)
		live = room(min(heavy-backlog.Ahead, flood), min(lightest-backlog.Total, backlog.Slack), memory)
		overflow = atEnd(min(heavy, h.beforeDue(v, h.batcher.PassingLoad(), used)), h.passed(v, light), memory)
		heavy, light = h.standardLimits(v, heavy, light, used, forJob)
		standard = atEnd(heavy, light, memory-h.clock.Mark(clock.GrowthMark)/2)
		if forJob {
			overflow = standard // or a stream of live jobs would fill the reserve, pass its due time, and then hold up live work
		}
		return live, overflow, standard
	}
	t.Live, t.Overflow, t.Standard = rooms(used)
	// Several tenants may have similar backlogs, though only some are flooding. Only a gateway can tell which, by what each tenant
	// asks for. So the room that a single flood would have left is granted too, as an extra for the tenants that are not to blame.
	if used.contested {
		used.contested = false
		live, overflow, standard := rooms(used)
		t.Live.Extra = max(0, live.Headroom-t.Live.Headroom)
		t.Overflow.Extra = max(0, overflow.Headroom-t.Overflow.Headroom)
		t.Standard.Extra = max(0, standard.Headroom-t.Standard.Headroom)
	}
	return t
}
