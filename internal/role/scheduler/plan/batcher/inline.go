package batcher

import (
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/capacity"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/clock"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/convoy"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/workload"
)

// inLineWait is the longest target latency of a name whose callers are taken to wait on the line for their results.
const inLineWait = 2 * time.Second

// InLineWait is the longest wait with which a light version's live requests are in line, and so go before all other work.
//
// Only names that ask for less than the cluster's target are in line. Work that goes first has small batches and stacks
// of its own, and a cluster of many versions can't afford those for all of its live work.
func (c *Batcher) InLineWait() time.Duration { return min(inLineWait, c.clock.Target-time.Nanosecond) }

// joinsConvoy reports whether a batch closes with a convoy, and not by its own clock.
func (c *Batcher) joinsConvoy(p pending) bool { return p.inLine && c.meter.AffordsConvoys() }

// closeConvoys closes the convoys whose time has come.
func (c *Batcher) closeConvoys(l line) {
	var open []pending
	overdue := false
	for i, p := range l.list {
		if p.first == 0 && c.joinsConvoy(p) {
			open, overdue = append(open, p), overdue || i < l.overdue && !c.hasJustPassed(l, p)
		}
	}
	for len(open) > 0 {
		batches := make([]convoy.Batch, len(open))
		for i, p := range open {
			batches[i] = c.openBatch(p)
		}
		plan := c.meter.Convoys(clock.Tick.Seconds()).Plan(batches)
		if why, waits := c.convoyWaits(plan, open, batches, overdue); waits {
			for _, p := range open {
				c.waiting[p.waiting()] = why
			}
			return
		}
		c.closeConvoy(plan, open)
		left := slices.Clone(open)
		open = slices.DeleteFunc(open, func(p pending) bool {
			return slices.ContainsFunc(plan.Members, func(m convoy.Member) bool { return left[m.Batch] == p })
		})
	}
}

func (c *Batcher) openBatch(p pending) convoy.Batch {
	return convoy.Batch{
		Requests: p.waiting().Len(), Flow: p.waiting().Flow(c.clock.Now), Age: c.clock.Since(p.accepted).Seconds(), Wait: c.wait(p).Seconds(),
		Classes: p.menu().ForConvoys(), Leads: p.version.Leads,
	}
}

// convoyWaits reports whether a convoy should stay open, and why. An overdue convoy is one that is about to miss a deadline.
func (c *Batcher) convoyWaits(plan convoy.Convoy, open []pending, batches []convoy.Batch, overdue bool) (_ Reason, waits bool) {
	first := plan.Members[0]
	proversAfford, storesAfford := c.inLinePacer.allows(c.clock.Now, c.clock.Target)
	switch {
	case overdue:
		return Filling, false
	case plan.CloseIn > clock.Tick.Seconds()/2 && !c.isAlone(open[first.Batch], batches):
		return Filling, true
	case !storesAfford:
		return BusyStores, true
	case !proversAfford:
		return FixedCosts, true
	}
	return BusyProvers, c.closedBefore(open[first.Batch]) > open[first.Batch].menu().Class(first.Class).Drain
}

// isAlone reports whether nothing is gained by waiting: no more requests are coming, and no convoy is under way. A client that
// waits for each result before it sends the next is then served at once.
func (c *Batcher) isAlone(first pending, batches []convoy.Batch) bool {
	flows := slices.ContainsFunc(batches, func(b convoy.Batch) bool { return b.Flow > 0 })
	return !flows && !c.work.HasConvoy() && c.clock.Since(first.accepted) >= gather
}

func (c *Batcher) closeConvoy(plan convoy.Convoy, open []pending) {
	together := &workload.Convoy{LeaveBy: c.clock.Now.Add(clock.Duration(plan.Patience))}
	// Each batch is charged its share of a full stack's seal and commit. A convoy's stack is smaller, so the rest is charged here.
	finishing := c.meter.Finishing(c.meter.StackSizes().For(plan.Stack.Units), 0)
	for _, m := range plan.Members {
		p := open[m.Batch]
		f := snug(p, p.menu().Class(m.Class))
		if b := c.closeWithoutDispatch(p, f); b != nil {
			b.Join(together, m.Lead)
			finishing -= f.Storing
		}
	}
	c.inLinePacer.charge(c.clock.Now, c.clock.Target, overhead{stores: max(0, finishing)}, capacity.MaxFixedShare)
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
