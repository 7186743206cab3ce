package plan

import "math"

// wantedLoad is the part of the provers' time that the traffic should take if it were proved in the steady class.
// The rest is for the smaller batches that the target latency needs, and for a rise in traffic.
const wantedLoad = 1.0 / 3

// proversWanted is how many provers like the present ones the traffic needs, for an autoscaler.
//
// How busy they are does not say that, since batches shrink to use whatever time is spare. So this prices the
// arrivals as in the steady class. An overloaded cluster accepts only what it can prove, and so asks for three times its provers.
func (c *catalog) proversWanted() int {
	wanted := 0.0
	for _, v := range c.versions {
		if !v.measured() || len(v.eligible) == 0 {
			continue
		}
		speed := 0.0 // of the average prover
		for _, prover := range v.eligible {
			speed += c.meter.Speed(prover.Name) / prover.Crowding() / float64(len(v.eligible))
		}
		work := v.queue.Rate(c.now) * v.menu.Steady.Work / float64(v.menu.Steady.Rows)
		wanted += work / speed / wantedLoad
	}
	return max(1, int(math.Ceil(wanted)))
}
