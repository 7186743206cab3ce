package report

import (
	"math"

	"github.com/sliceproof/sliceproof/internal/base/service"
)

// wantedLoad is the fraction of the provers' time that the traffic should take if it were proved in the steady class.
// The rest is for the smaller batches that the target latency needs, and for a rise in traffic.
const wantedLoad = 1.0 / 3

// proversWanted is how many provers like the present ones the traffic needs, for an autoscaler.
//
// How busy they are does not say that, since batches shrink to use whatever time is spare. So this prices the
// arrivals as in the steady class. An overloaded cluster accepts only what it can prove, and so asks for three times its provers.
func (r *Reporter) proversWanted() int {
	wanted := 0.0
	for _, v := range r.catalog.Versions {
		if !v.Measured() || len(v.Eligible) == 0 {
			continue
		}
		speed := 0.0 // of the average prover
		for _, prover := range v.Eligible {
			speed += r.meter.Speed(prover.Name) / prover.Crowding() / float64(len(v.Eligible))
		}
		work := (v.Queue.Rate(r.clock.Now, service.Live) + v.Queue.Rate(r.clock.Now, service.Standard)) * v.Menu.Steady.Work / float64(v.Menu.Steady.Rows)
		wanted += work / speed / wantedLoad
	}
	return max(1, int(math.Ceil(wanted)))
}
