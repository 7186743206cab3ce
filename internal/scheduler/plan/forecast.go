package plan

import (
	"math"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/scheduler/admission"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan/capacity"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan/fleet"
)

// refreshEvery is how often the forecasts are made again if nothing has happened to the fleet.
const refreshEvery = 250 * time.Millisecond

// maxProofs bounds the nodes of the batches that are proved at once, and so the proofs held in memory.
// A batch spends much of its time on a few joins, so many provers need many batches.
func maxProofs(provers *fleet.Fleet) int { return min(max(1000, 32*len(provers.Live())), 7200) }

// refresh works out who may prove each version, and what each of its classes would take.
func (c *catalog) refresh() {
	c.refreshed = c.now
	c.fleet.AllotSlots()
	c.reviseLoads()
	pools := pools{meter: c.meter}
	c.meter.Refresh(c.now, metered(c.fleet.Live()))
	tail, growth := 0.0, c.mark(growthMark)
	for _, v := range c.versions {
		if v.shape == nil {
			continue
		}
		c.noteRefusal(v)
		v.chooseEligible(c.now, c.fleet.Live())
		c.rankSpeeds(v)
		v.rates, v.forecasts = v.costs.Rates(), make([]capacity.Forecast, 0, len(v.shape.Classes))
		// A task that is too large for company idles the rest of its prover. That is worth it only if
		// the version has no class that needs much less.
		alone := v.shape.LeastMemory() * 5 / 4
		limits := make([]int64, len(v.eligible))
		var known []int64
		for i, prover := range v.eligible {
			if limits[i] = min(prover.Memory, max(prover.SharedMemory(), alone)); prover.Known {
				known = append(known, limits[i])
			}
		}
		// Two newcomers may be one replica, so they can't raise what the known provers allow.
		most := min(spareMemory(limits, v.shape.LeastMemory()), spareMemory(known, v.shape.LeastMemory()))
		var able []*fleet.Prover
		for _, class := range v.shape.Classes {
			able = able[:0]
			for i, prover := range v.eligible {
				if class.Memory <= min(limits[i], most) {
					able = append(able, prover)
				}
			}
			if len(able) > 0 {
				v.forecasts = append(v.forecasts, c.meter.Forecast(class, &v.rates, pools.of(able), 1+maxProofs(c.fleet)/len(class.Nodes)))
			}
		}
		v.menu = capacity.NewMenu(v.forecasts, c.mark(steadyMark), c.mark(lateMark))
		if v.menu != nil && c.now.Sub(v.wanted) < admission.Lifetime {
			// An open batch's fixed cost is in the backlog already, so only its rows are yet to come.
			tail, growth = max(tail, v.menu.Steady.Tail), max(growth, v.menu.Steady.Busy-v.menu.Share(1))
		}
	}
	// A version that hardly fits the deadline must not take the headroom of all the others.
	c.allowance = min(tail+growth, c.mark(admitMark-growthMark))
}

// spareMemory returns the most that a class may need, which is the second highest of the provers' limits. A batch
// keeps its class, so its requests would fail if the only prover with the memory for it died, or had lied. If no
// second prover has the least that the version needs, there is no choice but to depend on one.
func spareMemory(limits []int64, least int64) int64 {
	sorted := slices.Sorted(slices.Values(limits))
	if n := len(sorted); n >= 2 && sorted[n-2] >= least {
		return sorted[n-2]
	}
	return math.MaxInt64
}

func (v *version) chooseEligible(now time.Time, live []*fleet.Prover) {
	ready := slices.DeleteFunc(slices.Clone(live), func(p *fleet.Prover) bool { return !v.heldBy(p) || !p.Has(v.model) })
	v.eligible = slices.DeleteFunc(slices.Clone(ready), func(p *fleet.Prover) bool { return p.Suspended(now) })
	v.suspended = len(v.eligible) == 0
	if v.suspended {
		v.eligible = ready
	}
}

func (c *catalog) rankSpeeds(v *version) {
	v.fastest, v.fast = 0, 0
	for _, prover := range v.eligible {
		v.fastest = max(v.fastest, c.meter.Speed(prover.Name))
	}
	for _, prover := range v.eligible {
		if speed := c.meter.Speed(prover.Name); speed*capacity.SlowBias >= v.fastest {
			v.fast += speed / prover.Crowding()
		}
	}
}

func metered(provers []*fleet.Prover) []capacity.Prover {
	list := make([]capacity.Prover, len(provers))
	for i, p := range provers {
		list[i] = capacity.Prover{Name: p.Name, Crowding: p.Crowding()}
	}
	return list
}

// pools makes each pool once, since most classes of most versions have the same one.
type pools struct {
	meter   *capacity.Meter
	members [][]*fleet.Prover
	made    []*capacity.Pool
}

func (s *pools) of(provers []*fleet.Prover) *capacity.Pool {
	i := slices.IndexFunc(s.members, func(members []*fleet.Prover) bool { return slices.Equal(members, provers) })
	if i < 0 {
		i = len(s.made)
		s.members, s.made = append(s.members, slices.Clone(provers)), append(s.made, s.meter.Pool(metered(provers)))
	}
	return s.made[i]
}
