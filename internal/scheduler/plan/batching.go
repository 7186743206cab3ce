package plan

import (
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/scheduler/plan/capacity"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan/fleet"
)

// A batch stays open for as long as it may, since every request that joins it shares its fixed cost.
// It closes for one of three reasons:
//
//  1. It would otherwise miss the target latency, or is full, or no more requests are coming; and the
//     provers are about to need it; and recent batches' fixed costs are within their share.
//  2. Its oldest request is past the target already, and a prover has nothing to do.
//  3. If it grew any more, it or a batch behind it would be overdue. This keeps the deadline, which
//     admission alone can't: a request that joins an old batch goes ahead of all younger ones.

const (
	// gather is how long a first request waits to see whether it is alone. While the provers have other
	// work it waits up to busyGather, by when the gateways have heard that its batch has room.
	gather, busyGather = 20 * time.Millisecond, 500 * time.Millisecond
	// No batch is closed for the sake of a prover that is verySlow times slower than the fastest.
	verySlow = 8
	// A fixed cost of under noticeMark of the deadline is too small to warn the gateways of (see giveNotice).
	noticeMark = 0.04
)

// A batcher decides when each version's queue becomes a batch, and in which class.
type batcher struct {
	*frame
	meter      *capacity.Meter
	storing    *storing
	catalog    *catalog
	work       *workload
	dispatcher *dispatcher

	pacer pacer
	// outstanding is how many seconds the open requests' work would take, as of the last tick.
	outstanding float64
	// awaited says that a batch waits for the provers before it closes.
	awaited bool
}

// A pending batch is a part of a queue, of up to a bulk batch of requests.
type pending struct {
	version       *version
	first, length int
	accepted      time.Time // of its first request
}

// pendingBatches divides all the queues, and lists the parts in the order in which they would be proved.
func (c *batcher) pendingBatches() (list []pending) {
	for _, v := range c.catalog.versions {
		for first, n := 0, v.queue.Len(); first < n && v.menu != nil; first += v.menu.Bulk.Rows {
			list = append(list, pending{v, first, min(v.menu.Bulk.Rows, n-first), v.queue.Accepted(first)})
		}
	}
	slices.SortStableFunc(list, func(a, b pending) int { return a.accepted.Compare(b.accepted) })
	return list
}

func (c *batcher) closeBatches() {
	list := c.pendingBatches()
	c.outstanding = c.closedBacklog()
	// list[:overdue] are the parts that are overdue, or that delay one which is. list[:frozen] are those of them
	// that have grown enough to be worth their fixed costs, and so are closed now.
	overdue, frozen, grown := 0, 0, 0.0
	// Admission leaves room for one open batch to be filled or padded, but not for those of many versions.
	mostPadding := 0.0
	for i, next := range list {
		menu := next.version.menu
		share := menu.Share(next.length)
		own := share - menu.Share(1)
		padding := max(0, menu.Closed(next.length)-share)
		c.outstanding, grown = c.outstanding+share+min(padding, mostPadding), grown+own
		mostPadding = max(mostPadding, padding)
		if c.age(next.accepted)+c.outstanding+menu.Cover(next.length).Tail <= c.mark(closeMark) {
			continue
		}
		overdue = i + 1
		if own >= c.mark(minGrowthMark) {
			frozen = i + 1
		} else if grown-own >= c.mark(minGrowthMark) {
			frozen = i
		}
	}
	c.dispatcher.noteBacklog(c.outstanding)
	switch {
	case !c.Warm():
	case frozen > 0:
		for _, next := range list[:frozen] {
			// A padded batch may have taken this one's requests too.
			if v := next.version; v.queue.Len() > 0 {
				c.closeBatch(v, v.menu.Now(c.describeQueue(v)))
			}
		}
	default:
		c.closeForTarget(list, overdue)
	}
}

// closedBacklog returns how many seconds the closed batches need, of the provers or of the stores, and tells
// the meter how the provers are getting on.
func (c *batcher) closedBacklog() float64 {
	proving, done := c.work.measureBacklog()
	// A little backlog comes and goes with each batch, and one that waits for the stores is no fault of the provers.
	c.meter.Tick(c.now, c.outstanding > c.mark(growthMark) && (c.dispatcher.backedUp || c.awaited) && len(c.storing.waiting) <= 1, done)
	return max(proving, c.storing.backlog(c.now, c.work.batches))
}

func (c *batcher) describeQueue(v *version) capacity.Queue {
	oldest := v.queue.Accepted(0)
	spent := c.age(oldest) + c.work.backlogBefore(oldest)
	return capacity.Queue{
		Length: v.queue.Len(), Flow: v.queue.Flow(c.now), Haste: max(0, 1-c.outstanding/c.mark(growthMark)),
		Remaining: c.config.Target.Seconds() - spent, Due: c.mark(dueMark) - spent,
	}
}

// closeForTarget closes at most one batch of each version, for the first two reasons. The batches in
// list[:overdue] wait for nothing but the provers.
func (c *batcher) closeForTarget(list []pending, overdue int) {
	// No batch overtakes an older one that is being held back, except to feed an idle prover.
	holding := false
	c.awaited = false
	for i, next := range list {
		v, waited := next.version, c.now.Sub(next.accepted)
		if next.first > 0 {
			continue
		}
		v.waiting = filling
		backlog := c.work.backlogBefore(next.accepted)
		if waited < min(max(duration(backlog/2), gather), busyGather) {
			continue
		}
		q := c.describeQueue(v)
		f, wait := v.menu.Choose(q)
		provers, stores := c.pacer.allows(c.now, c.config.Target)
		if i < overdue {
			f, provers, stores = v.menu.Now(q), true, true
		} else if wait {
			continue
		}
		// A batch that can grow no more would gain nothing by waiting.
		if q.Length >= v.menu.Bulk.Rows {
			provers, stores = true, true
		}
		alone := q.Flow == 0 && len(c.work.batches) == 0 && len(c.storing.waiting) == 0
		needed := provers && !holding && backlog <= f.Drain
		if !alone && !(stores && (needed || waited >= c.config.Target && c.starving(v, f, provers || c.pacer.nearlyAllows(c.now, c.config.Target)))) {
			holding, c.awaited = true, c.awaited || backlog > f.Drain
			switch {
			case backlog > f.Drain:
				v.waiting = busyProvers
			case !stores:
				v.waiting = busyStores
			case !provers:
				v.waiting = fixedCosts
			default:
				v.waiting = busyProvers
			}
			continue
		}
		c.closeBatch(v, f)
	}
}

// giveNotice reports whether a version's batch may close now. Gateways admit requests into an open batch without
// counting its fixed cost. Requests admitted just after it closed would open another batch, whose fixed cost
// nobody had made room for. So if that cost is large and the cluster nearly full, the grants include it for a
// while before the batch closes.
func (c *batcher) giveNotice(v *version) bool {
	if opening := v.menu.Share(1); opening < c.mark(noticeMark) || c.outstanding+opening+v.menu.Steady.Tail < c.mark(admitMark) {
		return true
	}
	if !v.closing(c.now) {
		v.notice = c.now
	}
	return c.now.Sub(v.notice) >= busyGather
}

func (v *version) closing(now time.Time) bool { return now.Sub(v.notice) < 2*busyGather }

// starving reports whether a prover has nothing to do, and would start on a new batch. If tasks are waiting
// that it can't take, the batch's fixed cost falls on the others too, and so must be affordable.
func (c *batcher) starving(v *version, f *capacity.Forecast, affordable bool) bool {
	idle := func(prover *fleet.Prover) bool {
		useful := !c.dispatcher.backedUp || affordable && c.meter.Speed(prover.Name)*verySlow >= v.fastest
		return useful && prover.Idle() && prover.Responsive(c.now) && prover.HasMemory(f.Memory)
	}
	return len(c.work.underWay()) == len(c.work.batches) && slices.ContainsFunc(v.eligible, idle)
}

func (c *batcher) closeBatch(v *version, f *capacity.Forecast) {
	if v.queue.Len() < f.Rows && !c.giveNotice(v) {
		return
	}
	b := c.work.openBatch(v, f.Class, v.queue.Take(min(v.queue.Len(), f.Rows)))
	b.before = c.work.backlogBefore(b.oldest)
	b.left, b.forecast = f.Work/f.Pool.Capacity, duration(b.before+f.Makespan)
	c.pacer.charge(c.now, c.config.Target, f)
	c.emit(Open{b.Batch})
	c.dispatcher.dispatch()
}

// A pacer limits batches' fixed costs to a share of the provers' time, and to a share of the scheduler's and the
// stores'. Each batch adds to two debts, which time pays off. The fields are the times at which they will be paid.
type pacer struct{ provers, stores time.Time }

// allows lets either debt run to a fifth of the target latency, so that a few batches may close together. It
// allows no more, since their work delays every request after them.
func (c *pacer) allows(now time.Time, target time.Duration) (provers, stores bool) {
	return c.provers.Sub(now) <= target/5, c.stores.Sub(now) <= target/5
}

// nearlyAllows is more lenient, for the sake of a prover that would otherwise be idle.
func (c *pacer) nearlyAllows(now time.Time, target time.Duration) bool {
	return c.provers.Sub(now) <= target/2
}

// charge adds a batch's fixed costs to the debts. Earlier debt beyond the target latency is forgiven: it comes
// from batches that had to close whatever the pacer said.
func (c *pacer) charge(now time.Time, target time.Duration, f *capacity.Forecast) {
	add := func(paid *time.Time, seconds, share float64) {
		debt := min(max(paid.Sub(now), 0), target)
		*paid = now.Add(debt + duration(seconds/share))
	}
	add(&c.provers, f.Fixed, capacity.MaxFixedShare)
	add(&c.stores, f.Storing, capacity.MaxStoringShare)
}
