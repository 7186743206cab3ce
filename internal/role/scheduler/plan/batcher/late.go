package batcher

import (
	"fmt"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/catalog"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/queue"
)

// A delay is the last time that a version's live batch was held back until it could no longer be on time.
type delay struct {
	why Reason
	at  time.Time
}

// delayLasts is for how long a delay explains a version's late requests.
const delayLasts = 30 * time.Second

// noteDelays must follow the closing of batches. No decision depends on it.
func (c *Batcher) noteDelays() {
	for _, v := range c.catalog.Versions {
		for _, w := range []*queue.Waiting{v.Queue.Tier(queue.InLine), v.Queue.Tier(queue.Live)} {
			if why := c.waiting[w]; why != Filling && w.Len() > 0 && v.Menu != nil {
				if lead, stack, finish := c.quickestWay(v); c.clock.Since(w.Accepted(0)).Seconds()+lead+stack+finish > w.Asked(0).Seconds() {
					c.delays[v] = delay{why, c.clock.Now}
				}
			}
		}
	}
}

// quickestWay is the seconds that a batch of one request takes for its slices, for a stack of its own, and for the seal and the commit.
func (c *Batcher) quickestWay(v *catalog.Version) (lead, stack, finish float64) {
	for i, class := range v.Menu.ForConvoys() {
		l, _ := v.Leads.Of(class.Lead)
		if s, f := c.meter.StackSteps(class.Units); i == 0 || l+s+f < lead+stack+finish {
			lead, stack, finish = l, s, f
		}
	}
	return lead, stack, finish
}

// WhyLate says, for an operator, what keeps a version's live requests from meeting a target latency.
func (c *Batcher) WhyLate(v *catalog.Version, target time.Duration) string {
	if v.Menu == nil {
		return "they wait for " + NoProver.String()
	}
	lead, stack, finish := c.quickestWay(v)
	steps := fmt.Sprintf("its quickest batch takes %.2f s to be proved, %.2f s for its stack, and %.2f s to be sealed and stored", lead, stack, finish)
	last := c.delays[v]
	switch {
	case lead+stack+finish > 0.7*target.Seconds():
		return steps + ". It needs quicker machines, nearer stores or a longer target"
	case c.clock.Since(last.at) < delayLasts && last.why == BusyStores:
		return "they wait for " + last.why.String() + ". It needs more sealers or quicker stores"
	case c.clock.Since(last.at) < delayLasts:
		return "they wait for " + last.why.String() + ". It needs more provers"
	case target <= service.InLineWait && v.Queue.PartlyInLine(c.clock.Now):
		return "its rows take too much of the cluster's time to go before other work. It needs more provers"
	}
	return steps + ", but these times vary too much. Look for stalls, and for other processes on the nodes' machines"
}
