package batcher

import (
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/capacity"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/catalog"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/clock"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/convoy"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/queue"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/workload"
)

// InLineWait is the longest wait with which a light version's live requests are in line, and so go before all other work.
//
// Only names that ask for less than the cluster's target are in line. Work that goes first has small batches and stacks
// of its own, and a cluster of many versions can't afford those for all of its live work.
//
// But suppose that a zone is lost beside a flood of standard work. The provers that are left come to that work only after it
// is due, and live requests, which are due later, would wait for all of it. So while such work is behind, the cluster's target
// counts as in line too. That work must have time to give: the target must be far below the deadline, and nothing may be about to miss that.
// On a slow cluster it may be live work that has put the other behind, and going first would then help neither.
func (c *Batcher) InLineWait() time.Duration {
	hasTimeToGive := !c.pressed && c.clock.Target <= c.clock.Deadline/10
	if liveIsNoCause := c.liveDemand() < capacity.MaxFixedShare; c.behind && hasTimeToGive && liveIsNoCause {
		return c.clock.Target
	}
	return min(service.InLineWait, c.clock.Target-time.Nanosecond)
}

// liveDemand is the fraction of the provers' time that live work would take, if each version in use closed a small batch twice in each target.
func (c *Batcher) liveDemand() (demand float64) {
	for _, v := range c.catalog.Versions {
		if rate := v.Queue.PunctualRate(c.clock.Now); v.Menu != nil && rate > 0 {
			demand += v.Menu.Cover(1).Fixed/(c.clock.Target.Seconds()/2+1/rate) + rate*v.Menu.Price()
		}
	}
	return demand
}

// joinsConvoy reports whether a batch closes with a convoy, and not by its own clock. A convoy counts on finding the provers free. So
// a batch that is due as soon as an in-line one, but goes before no other work, joins a convoy only while little work is ahead of it.
func (c *Batcher) joinsConvoy(p pending) bool {
	if p.lane != queue.Live || c.wait(p) > service.InLineWait && !p.inLine || !c.meter.AffordsConvoys() {
		return false
	}
	backlog := c.Backlog(p.version)
	littleAhead, othersHaveTime := backlog.Ahead < c.wait(p).Seconds()/2, backlog.Slack > c.clock.Mark(clock.GrowthMark)
	canBeOnTime := p.menu().Quickest.Makespan < c.wait(p).Seconds()
	for i, ok := range []bool{canBeOnTime, littleAhead, othersHaveTime, !c.flooded} {
		if !ok && !p.inLine {
			workload.ZZ(c.clock.Now, "W", "TAOF"[i:i+1])
		}
	}
	canBeOnTime = canBeOnTime || capacity.On("g")
	return p.inLine || canBeOnTime && littleAhead && othersHaveTime && !c.flooded
}

// maxUnproved is how many of a version's batches may be with the provers before its next must wait. Two or three are usual.
const maxUnproved = 4

// closeConvoys closes the convoys whose time has come.
func (c *Batcher) closeConvoys(l line) {
	var open []pending
	var batches []convoy.Batch
	versions, overdue := map[*catalog.Version]bool{}, false
	for i, p := range l.list {
		if p.first != 0 || !c.joinsConvoy(p) {
			continue
		}
		versions[p.version] = true
		if c.halfAreIdle(p.version) {
			c.pacerOf(p).forgive(c.clock.Now, c.clock.Target)
		}
		why, nearDeadline := c.heldFor(p), i < l.overdue && !c.hasJustPassed(l, p)
		if why != Filling && !p.inLine {
			workload.ZZ(c.clock.Now, "W", int(why))
		}
		c.waiting[p.waiting()], overdue = why, overdue || nearDeadline
		open, batches = append(open, p), append(batches, convoy.Batch{
			Requests: p.waiting().Len(), Flow: p.waiting().Flow(c.clock.Now), Age: c.clock.Since(p.accepted).Seconds(), Wait: c.wait(p).Seconds(),
			Classes: p.menu().ForConvoys(), Leads: p.version.Leads, Held: why != Filling && !nearDeadline,
		})
	}
	c.dispatcher.SetConvoyQueues(versions)
	for slices.ContainsFunc(batches, func(b convoy.Batch) bool { return !b.Held }) {
		plan := c.meter.Convoys(clock.Tick.Seconds()).Plan(batches)
		if plan.CloseIn > clock.Tick.Seconds()/2 && !overdue && !c.isAlone(open[plan.Members[0].Batch], batches) {
			return
		}
		c.closeConvoy(plan, open)
		_, storesAfford := c.inLinePacer.allows(c.clock.Now, c.clock.Target)
		if !storesAfford {
			return
		}
		slices.SortFunc(plan.Members, func(a, b convoy.Member) int { return b.Batch - a.Batch })
		for _, m := range plan.Members {
			open, batches = slices.Delete(open, m.Batch, m.Batch+1), slices.Delete(batches, m.Batch, m.Batch+1)
		}
	}
}

// halfAreIdle reports whether half of a version's provers have no task. The pacer goes by the throughput that the provers have shown,
// which is too low after a start, and stays too low for as long as the pacer holds their work back.
func (c *Batcher) halfAreIdle(v *catalog.Version) bool {
	idle := 0
	for _, prover := range v.Eligible {
		if len(prover.Jobs()) == 0 && prover.Distance == 0 && prover.Responsive(c.clock.Now) {
			idle++
		}
	}
	return !c.frugal && !c.dispatcher.BackedUp && 2*idle >= len(v.Eligible)
}

// heldFor is what keeps a batch from leading a convoy, or Filling if nothing does.
func (c *Batcher) heldFor(p pending) Reason {
	proversAfford, _ := c.pacerOf(p).allows(c.clock.Now, c.clock.Target)
	_, storesAfford := c.inLinePacer.allows(c.clock.Now, c.clock.Target)
	switch {
	case !storesAfford:
		return BusyStores
	case !proversAfford:
		return FixedCosts
	case c.work.Unproved(p.version) >= maxUnproved:
		return BusyProvers
	}
	return Filling
}

// isAlone reports whether nothing is gained by waiting: no more requests are coming, and no convoy is under way. A client that
// waits for each result before it sends the next is then served at once.
func (c *Batcher) isAlone(first pending, batches []convoy.Batch) bool {
	flows := slices.ContainsFunc(batches, func(b convoy.Batch) bool { return b.Flow > 0 })
	return !flows && !c.work.HasConvoy() && c.clock.Since(first.accepted) >= gather
}

func (c *Batcher) closeConvoy(plan convoy.Convoy, open []pending) {
	together := &workload.Convoy{LeaveBy: c.clock.Now.Add(clock.Duration(plan.Patience))}
	for _, m := range plan.Members {
		p := open[m.Batch]
		if p.waiting().Len() == 0 { // a batch of a longer class has taken its requests
			continue
		}
		f := snug(p, p.menu().Class(m.Class))
		if b := c.closeWithoutDispatch(p, f); b != nil {
			c.work.Join(b, together, m.Lead, f.Narrow)
		}
	}
	finishing := c.meter.Finishing(c.meter.StackSizes().For(plan.Stack.Units), 0)
	c.inLinePacer.charge(c.clock.Now, c.clock.Target, overhead{stores: finishing}, capacity.MaxFixedShare)
	c.dispatcher.Dispatch()
}

// snug returns the least class of a planned class's cut that holds a batch. A convoy may close before the batch has grown as planned.
func snug(p pending, planned *capacity.Forecast) *capacity.Forecast {
	for i, class := range p.menu().ForConvoys() {
		if f := p.menu().Class(i); f.Cut == planned.Cut && class.Rows >= p.waiting().Len() && class.Rows < planned.Rows && class.Units <= planned.Units {
			return f
		}
	}
	return planned
}
