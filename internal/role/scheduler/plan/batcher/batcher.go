// Package batcher decides when each version's queue becomes a batch, and in which class.
//
// It promises to close an open batch that is worth its fixed cost, once its growth would make it or one behind it
// overdue. It also keeps the backlog, which admission goes by. It may import dispatch, workload and the packages below those.
package batcher

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/capacity"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/catalog"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/clock"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/dispatch"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/fleet"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/queue"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/workload"
)

// A batch stays open for as long as it may, since every request that joins it shares its fixed cost.
// It closes for one of three reasons:
//
//  1. It would otherwise miss the target latency, or is full, or no more requests are coming; and the
//     provers are about to need it; and recent batches' fixed costs are within their share.
//  2. Its oldest request is past the target already, and a prover has nothing to do.
//  3. If it grew any more, it or a batch behind it would be overdue. This keeps the deadline, which
//     admission alone can't: a request that joins an old batch goes ahead of all younger ones.
//     Behind a backlog of over a deadline nothing is admitted, so nothing grows. Batches then close only as the
//     provers need them, since the classes that suit a fleet which has mostly gone would outlast its return.
//
// A batch whose callers wait on the line closes with a convoy instead (see inline.go).
//
// Requests that may wait for longer than the target do so even if no more seem to be coming, unless their batch is cheap
// already or the cluster has nothing else to do. A bulk batch closes only when the provers are about to run out of work.

const (
	// gather is how long a first request waits to see whether it is alone. While the provers have other
	// work it waits up to busyGather, by when the gateways have heard that its batch has room.
	gather, busyGather = 20 * time.Millisecond, 500 * time.Millisecond
	// A fixed cost of under noticeMark of the deadline is too small to warn the gateways of (see giveNotice).
	noticeMark = 0.04
	// The last lines of a bulk job wait for restMark of the deadline, to share their batch with the next job's.
	restMark = 0.25
	// A cluster whose load is under thriftyLoad has all its provers share each batch, though one alone would spend less.
	thriftyLoad = 0.25
	// From pipelineLoad on no batch is pipelined: its legs and slices would wait for their own provers, and cost more than they save.
	pipelineLoad = 0.6
)

// A Batcher closes batches.
type Batcher struct {
	clock      *clock.Clock
	requests   *queue.Table
	meter      *capacity.Meter
	catalog    *catalog.Catalog
	work       *workload.Workload
	dispatcher *dispatch.Dispatcher

	backlogs map[*catalog.Team]*Backlog
	// frugal is what SetFrugal last said.
	frugal bool
	// pressed says that some work which is not in line would not be done by LateMark.
	pressed bool
	// behind says that some standard or overflowing work will be done after its due time, so that new live requests would wait for it.
	behind bool

	pacer, inLinePacer pacer
	convoyPacers       map[*catalog.Version]convoyPacer
	inLineLoad         queue.Rate              // seconds of the provers' time
	loads              [queue.Tiers]queue.Rate // seconds of the cluster's time
	liveRows           queue.Rate              // the part of the in-line and live tiers' that is no overhead
	comingInLine       queue.Rate              // inLineLoad over a shorter period
	// capacity is the work that the fleet does in a second.
	capacity float64
	peakLive float64
	peaked   time.Time
	// awaited says that a batch waits for the provers before it closes.
	awaited bool
	// waiting is why each tier is not a batch yet, and notice is when the gateways were last told that it is about to be.
	waiting map[*queue.Waiting]Reason
	notice  map[*catalog.Version]time.Time
	delays  map[*catalog.Version]delay
}

// New returns the batcher of a catalog's queues.
func New(clock *clock.Clock, requests *queue.Table, meter *capacity.Meter, versions *catalog.Catalog, work *workload.Workload, dispatcher *dispatch.Dispatcher) *Batcher {
	return &Batcher{
		clock: clock, requests: requests, meter: meter, catalog: versions, work: work, dispatcher: dispatcher, capacity: 1,
		waiting: map[*queue.Waiting]Reason{}, notice: map[*catalog.Version]time.Time{},
		convoyPacers: map[*catalog.Version]convoyPacer{}, delays: map[*catalog.Version]delay{}, comingInLine: queue.Rate{Period: comingPeriod},
	}
}

// CloseBatches measures the backlog, and closes the batches that should wait no longer. It is called at every tick.
func (c *Batcher) CloseBatches() {
	clear(c.waiting)
	c.mergeLengths()
	maps.DeleteFunc(c.notice, func(v *catalog.Version, _ time.Time) bool { return !c.Closing(v) })
	maps.DeleteFunc(c.convoyPacers, func(v *catalog.Version, _ convoyPacer) bool { return v.Forgotten })
	maps.DeleteFunc(c.delays, func(_ *catalog.Version, d delay) bool { return c.clock.Since(d.at) > delayLasts })
	defer c.noteDelays()
	_, done := c.work.MeasureBacklog()
	c.work.ExpectClosed()
	l := c.measure()
	backlog := c.Outstanding().Total
	// A little backlog comes and goes with each batch, and one that waits for the stores is no fault of the provers.
	c.meter.Tick(c.clock.Now, backlog > c.clock.Mark(clock.GrowthMark) && (c.dispatcher.BackedUp || c.awaited) && !c.work.WaitsForStoring(), done)
	c.dispatcher.SetBacklog(backlog)
	live := c.Load(queue.Overflow)
	if c.dispatcher.SetLiveLoad(live); live > c.PeakLiveLoad() {
		c.peakLive, c.peaked = live*c.capacity, c.clock.Now
	}
	if c.clock.Warm() {
		c.closeConvoys(l)
	}
	switch {
	case !c.clock.Warm():
	case l.frozen > 0 && backlog <= c.clock.Mark(1):
		for _, next := range l.list[:l.frozen] {
			if next.tier == queue.InLine {
				continue
			}
			// A padded batch may have taken this one's requests too.
			if w := next.waiting(); w.Len() > 0 && next.first >= 0 && !c.hasJustPassed(l, next) && !c.awaitsLines(next) {
				next.accepted, next.due = w.Accepted(0), w.Due(0)
				c.closeBatch(next, next.menu().Now(c.describe(next)))
			}
		}
	default:
		c.closeForTarget(l)
	}
}

// wait is how long a pending batch's first request should take at most. One that has overflowed still wants its result at once.
func (c *Batcher) wait(p pending) time.Duration {
	if p.tier == queue.Overflow {
		return c.clock.Target
	}
	return p.due.Sub(p.accepted)
}

// hasTime reports whether a batch is in no hurry yet: a live request that came now would be due sooner.
func (c *Batcher) hasTime(p pending) bool {
	return c.wait(p)-c.clock.Since(p.accepted) > c.clock.Target
}

// from is the first tier that a pending batch takes from. Live requests that may not pass a flood go along with it.
func (c *Batcher) from(p pending) queue.Tier {
	if p.tier == queue.Overflow && c.waiting[p.version.Queue.Tier(queue.Live)] > Filling {
		return queue.Live
	}
	return p.tier
}

func (c *Batcher) describe(p pending) capacity.Queue {
	w, spent := p.waiting(), c.clock.Since(p.accepted).Seconds()+c.closedBefore(p)
	q := capacity.Queue{
		Length: w.Len(), Flow: w.Flow(c.clock.Now), Filler: p.version.Queue.From(p.tier) - w.Len(), OnTime: p.tier == queue.Live && p.version.OnTime,
		Age: c.clock.Since(p.accepted).Seconds(), Wait: c.wait(p).Seconds(), Remaining: c.wait(p).Seconds() - spent, Due: c.clock.Mark(clock.DueMark) - spent,
	}
	if from := c.from(p); from != p.tier {
		q.Length += p.version.Queue.Tier(from).Len()
	}
	if p.tier == queue.Live { // its tasks pause for in-line ones, and have only the time that those leave
		q.Remaining *= 1 - c.ComingInLineLoad()
	}
	if p.tier == queue.Bulk {
		q.Length, q.Flow, q.Due = w.Companions(c.clock.Deadline), 0, math.Inf(1)
	}
	if c.wait(p) <= c.clock.Target {
		q.LatencyWeight = max(0, 1-c.Backlog(p.version).Total/c.clock.Mark(clock.GrowthMark))
	}
	return q
}

// A round is one pass over the tiers' first batches, the most urgent first.
type round struct {
	*Batcher
	line
	// holding says that a batch is being held back. No other overtakes it, except to keep the provers at work.
	holding bool
	// idle says that the cluster had nothing to do when the round began. The batches that then close together share a stack.
	idle bool
}

// closeForTarget closes at most one batch of each tier, for the first two reasons. The overdue
// batches wait for nothing but the provers and the seals.
func (c *Batcher) closeForTarget(l line) {
	r := round{Batcher: c, line: l, idle: c.work.Idle()}
	c.awaited = false
	for i, next := range l.list {
		w := next.waiting()
		if next.first != 0 || w.Len() == 0 || next.tier == queue.InLine {
			continue
		}
		overdue := i < l.overdue && !c.hasJustPassed(l, next)
		f, why := r.consider(next, overdue)
		if f != nil {
			if r.passesFlood(next) {
				c.pacer.pass(c.clock.Now, c.clock.Target, c.overhead(next, f))
			}
			c.closeBatch(next, f)
			continue
		}
		// Not even a full batch may overtake an overdue one that waits for its seal.
		if c.waiting[w] = why; why == BusyStores && overdue {
			return
		}
		r.holding = r.holding || why != Filling && why != Flooded && !c.hasTime(next)
	}
}

// passesFlood reports whether a batch must keep to passingShare. An in-line batch need not, since admission leaves it its time.
func (l line) passesFlood(p pending) bool {
	return p.tier == queue.Live && !l.flood.IsZero() && l.flood.Before(p.accepted)
}

// hasJustPassed reports whether a young batch is ahead of a flood, or is in line. Closing it would not help the work behind it,
// since the next batch would pass that work too, at another fixed cost.
func (c *Batcher) hasJustPassed(l line, p pending) bool {
	return (p.tier == queue.InLine || l.passesFlood(p)) && c.clock.Since(p.accepted) < c.clock.Target
}

// awaitsLines reports whether jobs' lines are on their way to a batch. Even an overdue one waits for them, or each small
// job would have its own. But none waits long for a read that hangs.
func (c *Batcher) awaitsLines(p pending) bool {
	w, patience := p.waiting(), time.Second
	if c.hasTime(p) {
		patience = queue.SlowRead
	}
	return w.Len() < p.menu().Bulk.Rows && c.requests.Loading(w) && c.clock.Since(w.Fed()) < patience
}

// isThrifty reports whether a batch may take longer in order to cost less. Its lines then stay loaded for longer, and must not keep out others.
func (c *Batcher) isThrifty(p pending) bool {
	return p.tier >= queue.Standard && c.requests.Roomy(p.tier) && !c.requests.BulkDueBy(c.clock.Now.Add(c.clock.Deadline))
}

// givesWay reports whether a live batch is due later than the target only for the sake of busier versions. It still takes time that nothing else needs.
func (c *Batcher) givesWay(p pending) bool {
	return p.tier == queue.Live && p.waiting().Asked(0) <= c.clock.Target && c.wait(p) > c.clock.Target
}

// expectsCompany reports whether another live request should come while a batch waits, though they are too rare to be a flow.
func (c *Batcher) expectsCompany(p pending) bool {
	return p.tier == queue.Live && p.version.Queue.Rate(c.clock.Now, service.Live)*c.wait(p).Seconds() > 1
}

// giveNotice reports whether a version's batch may close now. Gateways admit requests into an open batch without
// counting its fixed cost. Requests admitted just after it closed would open another batch, whose fixed cost
// nobody had made room for. So if that cost is large and the cluster nearly full, the grants include it for a
// while before the batch closes.
func (c *Batcher) giveNotice(v *catalog.Version) bool {
	if opening := v.Menu.Share(1); opening < c.clock.Mark(noticeMark) || c.Backlog(v).Total+opening+v.Menu.Steady.Tail < c.clock.Mark(clock.AdmitMark) {
		return true
	}
	if !c.Closing(v) {
		c.notice[v] = c.clock.Now
	}
	return c.clock.Since(c.notice[v]) >= busyGather
}

// Closing reports whether the gateways should be told that a version's open batch is about to close.
func (c *Batcher) Closing(v *catalog.Version) bool { return c.clock.Since(c.notice[v]) < 2*busyGather }

// hasIdleProver reports whether a prover has nothing to do, and would start on a new batch. If tasks are waiting
// that it can't take, the batch's fixed cost falls on the others too, and so must be affordable.
func (c *Batcher) hasIdleProver(v *catalog.Version, f *capacity.Forecast, affordable bool) bool {
	idle := func(prover *fleet.Prover) bool {
		useful := !c.dispatcher.BackedUp || affordable && c.meter.Speed(prover.Name)*capacity.VerySlow >= v.FastSpeed
		return useful && prover.Idle() && prover.Responsive(c.clock.Now) && prover.HasMemory(service.Ordinary, f.Memory)
	}
	return len(c.work.UnderWay()) == len(c.work.Batches) && slices.ContainsFunc(v.Eligible, idle)
}

// overhead is what a batch would take of the whole cluster's time beyond its requests' rows.
func (c *Batcher) overhead(p pending, f *capacity.Forecast) overhead {
	return overhead{max(0, f.Overhead(p.version.Queue.From(c.from(p)))*c.catalog.Fleet().Overlap(p.version.Team)-c.shared(p, f)), f.Storing}
}

// shared is what a batch saves of the whole cluster's time by closing with a convoy.
func (c *Batcher) shared(p pending, f *capacity.Forecast) float64 {
	if p.tier != queue.InLine {
		return 0
	}
	return f.Shared() * c.catalog.Fleet().Overlap(p.version.Team)
}

func (c *Batcher) closeBatch(p pending, f *capacity.Forecast) {
	if c.closeWithoutDispatch(p, f) != nil {
		c.dispatcher.Dispatch()
	}
}

// closeWithoutDispatch returns nil if the batch must first give notice.
func (c *Batcher) closeWithoutDispatch(p pending, f *capacity.Forecast) *workload.Batch {
	v := p.version
	// While a more urgent batch waits out its notice, this one must too. It may then need no batch of its own.
	if (v.Queue.Len() < f.Rows || c.Closing(v)) && p.tier != queue.Bulk && !c.giveNotice(v) {
		return nil
	}
	c.fillFromShorter(p, f.Rows, f.Makespan)
	switch o := c.overhead(p, f); {
	case p.tier == queue.InLine:
		c.chargeInLine(p, o.provers*f.Pool.Shown())
	case c.givesWay(p) && c.clock.Since(p.accepted) < c.wait(p)/2:
		// A cheap batch that is in no hurry gives way to the live ones, so they need not wait for its debt too.
		c.pacer.charge(c.clock.Now, c.clock.Target, overhead{stores: f.Storing}, c.fixedShare())
	case p.tier == queue.Live || !p.menu().Cheap(f, p.waiting().Len()):
		c.pacer.charge(c.clock.Now, c.clock.Target, o, c.fixedShare())
	}
	busy := f.Work/f.Pool.Capacity*c.catalog.Fleet().Overlap(v.Team) - c.shared(p, f)
	c.count(&c.loads[p.tier], max(f.Busy*c.catalog.Fleet().Overlap(v.Team)-c.shared(p, f), f.Storing))
	if p.tier == queue.InLine { // admission does not count on narrow tasks finding their pairs
		c.count(&c.inLineLoad, busy+c.shared(p, f))
		c.count(&c.comingInLine, busy+c.shared(p, f))
	}
	if p.tier <= queue.Live {
		c.count(&c.liveRows, busy-c.overhead(p, f).provers)
	}
	load := c.Load(queue.Tiers)
	return c.work.Open(v, f, v.Queue.Take(p.tier, c.from(p), f.Rows), c.isThrifty(p) && load >= thriftyLoad, load < pipelineLoad)
}

// Doubt is how much longer than the backlog the closed batches may take. One that has outlasted its forecast shows that the
// forecasts are short, before any measurement can. And in one that is larger than any that its version has had, a prover's first
// task hashes a key and touches new memory, which can cost as much as a stall.
func (c *Batcher) Doubt() (seconds float64) {
	for _, b := range c.work.Batches {
		seconds = max(seconds, min(b.Overrun(c.clock.Now).Seconds(), c.clock.Mark(clock.GrowthMark)/2))
		if b.Trial() || b.Service == service.Bulk || b.Rows <= b.Version.Costs.Largest {
			continue
		}
		for _, f := range b.Version.Forecasts {
			if f.Class == b.Class {
				seconds = max(seconds, f.Stall)
			}
		}
	}
	return seconds
}
