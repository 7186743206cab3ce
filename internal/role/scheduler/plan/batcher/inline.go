package batcher

import (
	"slices"

	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/capacity"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/catalog"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/clock"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/convoy"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/queue"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/workload"
)

// maxUnproved is how many of a version's batches may be with the provers before its next must wait. Two or three are usual.
const maxUnproved = 4

// closeConvoys closes the convoys whose time has come.
func (c *Batcher) closeConvoys(l line) {
	var open []pending
	var batches []convoy.Batch
	versions, overdue := map[*catalog.Version]bool{}, false
	for i, p := range l.list {
		if p.first != 0 || p.tier != queue.InLine {
			continue
		}
		versions[p.version] = true
		why, nearDeadline := c.heldFor(p), i < l.overdue && !c.hasJustPassed(l, p)
		c.waiting[p.waiting()], overdue = why, overdue || nearDeadline
		open, batches = append(open, p), append(batches, convoy.Batch{
			Requests: p.waiting().Len(), Flow: p.waiting().Flow(c.clock.Now), Age: c.clock.Since(p.accepted).Seconds(), Wait: c.wait(p).Seconds(),
			Open: c.clock.Since(p.waiting().Opened()).Seconds(), Classes: p.menu().ForConvoys(), Leads: p.version.Leads, Held: why != Filling && !nearDeadline,
		})
	}
	c.dispatcher.SetConvoyQueues(versions)
	for slices.ContainsFunc(batches, func(b convoy.Batch) bool { return !b.Held }) {
		plan := c.meter.Convoys(clock.Tick.Seconds(), c.load(queue.Live, queue.Tiers)).Plan(batches)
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

// heldFor is what keeps a batch from leading a convoy, or Filling if nothing does.
func (c *Batcher) heldFor(p pending) Reason {
	own := c.convoyPacers[p.version]
	proversAfford, _ := own.allows(c.clock.Now, c.clock.Target)
	_, storesAfford := c.inLinePacer.allows(c.clock.Now, c.clock.Target)
	pastTarget := c.clock.Since(p.accepted) >= c.clock.Target
	switch {
	case !storesAfford:
		return BusyStores
	case !proversAfford && !(pastTarget && c.hasIdleProver(p.version, p.menu().Quickest, false)):
		return FixedCosts
	case c.work.Unproved(p.version) >= maxUnproved:
		return BusyProvers
	}
	return Filling
}

// A convoyPacer paces one version's in-line batches. load is the fraction of the provers' time that their overheads have lately taken.
type convoyPacer struct {
	pacer
	load queue.Rate
}

// chargeInLine adds the seconds that an in-line batch takes of the provers, beyond its rows, to its version's debt. The versions
// share the lane's time for that by max-min fairness, or a large model's fixed costs would make the small models miss their targets.
//
// A deadline is a promise and a target is not, so in-line batches grow while the work that they pass is about to be late. Those that
// have only the cluster's target grow as soon as that work is backed up, since no admin has chosen to pay for them.
func (c *Batcher) chargeInLine(p pending, seconds float64) {
	share, backlog := capacity.ConvoyShare*p.version.Nearness(), c.Outstanding()
	passesBacklog := c.wait(p) >= c.clock.Target && backlog.Total-backlog.InLine > c.clock.Target.Seconds()
	if c.frugal {
		share = frugalShare
	} else if c.pressed || passesBacklog {
		share = passingShare
	}
	own, loads := c.convoyPacers[p.version], []float64{share} // the first is what this version would like
	for v, other := range c.convoyPacers {
		if v != p.version {
			loads = append(loads, other.load.At(c.clock.Now))
		}
	}
	own.load.Period = queue.InLinePeriod
	own.load.Add(c.clock.Now, seconds)
	own.charge(c.clock.Now, c.clock.Target, overhead{provers: seconds}, queue.FairLevel(loads, share))
	c.convoyPacers[p.version] = own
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
	c.dispatcher.DispatchInLine()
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
