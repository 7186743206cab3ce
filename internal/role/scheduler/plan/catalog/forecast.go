package catalog

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/role/proverapi/duty"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/admission"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/capacity"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/clock"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/fleet"
)

// RefreshEvery is how often the forecasts are made again if nothing has happened to the fleet.
const RefreshEvery = 250 * time.Millisecond

// shortStall is the seconds that a stalled task of standard or bulk work may take, so that a live task can wait for its memory.
// At the default target that allows tasks of 2 s. Under a target that is in line, live tasks can't wait for any task. They pause the
// others, so shorter tasks would only make bulk batches small.
func (c *Catalog) shortStall() float64 {
	const share, defaultTarget = 0.7, 5 * time.Second
	if c.clock.Target <= service.InLineWait {
		return share * defaultTarget.Seconds()
	}
	return share * c.clock.Target.Seconds()
}

// MaxProofs bounds the nodes of the batches that are proved at once, and so the proofs held in memory.
// A batch spends much of its time on a few joins, so many provers need many batches.
func (c *Catalog) MaxProofs() int { return min(max(1000, 32*len(c.fleet.Live())), 7200) }

// Refresh works out who may prove each version, and what each of its classes would take.
func (c *Catalog) Refresh() {
	c.fleet.AllotSlots()
	c.reviseLoads(c.refreshed.IsZero())
	c.refreshed = c.clock.Now
	pools := pools{meter: c.meter}
	c.meter.Refresh(c.clock.Now, metered(c.fleet.Live()))
	c.Teams = nil
	c.team(fleet.Present(slices.Clone(c.fleet.Live())))
	tail, growth := 0.0, c.clock.Mark(clock.GrowthMark)
	for _, v := range c.Versions {
		if v.Shape == nil {
			continue
		}
		v.inheritCosts()
		c.reviseRefusal(v)
		v.chooseEligible(c.clock.Now, c.fleet.Live())
		c.rankSpeeds(v)
		v.Rates, v.Forecasts = v.Costs.Rates(), make([]capacity.Forecast, 0, len(v.Shape.Classes))
		// A task that is too large for company idles the rest of its prover. That is worth it only if
		// the version has no class that needs much less.
		alone := v.Shape.LeastMemory() * 5 / 4
		limits := make([]int64, len(v.Eligible))
		var known []int64
		for i, prover := range v.Eligible {
			shared := min(prover.SharedMemory(), cmp.Or(prover.BatchMemory, prover.Memory))
			if limits[i] = min(prover.Memory, max(shared/int64(duty.Width(prover.AllottedSlots())), alone)); prover.Known {
				known = append(known, limits[i])
			}
		}
		// Two newcomers may be one replica, so they can't raise what the known provers allow.
		most := min(spareMemory(limits, v.Shape.LeastMemory()), spareMemory(known, v.Shape.LeastMemory()), v.classes.at(c.clock.Now))
		var able []*fleet.Prover
		for _, class := range v.Shape.Classes {
			able = able[:0]
			for i, prover := range v.Eligible {
				if class.Memory <= min(limits[i], most) {
					able = append(able, prover)
				}
			}
			if len(able) > 0 {
				able = fleet.Present(able)
				f := c.meter.Forecast(class, &v.Rates, pools.of(able), 1+c.MaxProofs()/len(class.Nodes))
				withStack := class.Memory + c.meter.LargestStack().Stack.Memory
				f.FillsMemory = !slices.ContainsFunc(able, func(p *fleet.Prover) bool { return withStack <= p.SharedMemory() })
				v.Forecasts = append(v.Forecasts, f)
			}
		}
		v.Menu = capacity.NewMenu(v.Forecasts, capacity.Limits{
			Aim: c.clock.Mark(clock.SteadyMark), Latency: c.clock.Mark(clock.LateMark), Stall: c.clock.Mark(1 - clock.LateMark), ShortStall: c.shortStall(),
		})
		if v.Team = nil; v.Menu != nil {
			v.Team = c.team(pools.members[slices.Index(pools.made, v.Menu.Steady.Pool)])
			if v.Queue.OpenIn(service.Bulk) > 0 {
				v.BulkPrice = v.Menu.Short().Price()
			}
			v.Queue.SetPrice(v.Menu.Price()*c.Fleet().Overlap(v.Team), v.RequestBytes())
		}
		c.reviseGivenUp(v)
		if v.Menu != nil && c.clock.Since(v.Wanted) < admission.Lifetime {
			// An open batch's fixed cost is in the backlog already, so only its rows are yet to come.
			tail, growth = max(tail, v.Menu.Steady.Tail), max(growth, v.Menu.Steady.Busy-v.Menu.Share(1))
		}
	}
	c.findQuiet()
	// A version that hardly fits the deadline must not take the headroom of all the others.
	c.Allowance = min(tail+growth, c.clock.Mark(clock.AdmitMark-clock.GrowthMark))
}

// spareMemory returns the most that a class may need, which is the second highest of the provers' limits. A batch
// would have to be given up if the only prover with the memory for it died, or had lied. If no
// second prover has the least that the version needs, there is no choice but to depend on one.
func spareMemory(limits []int64, least int64) int64 {
	sorted := slices.Sorted(slices.Values(limits))
	if n := len(sorted); n >= 2 && sorted[n-2] >= least {
		return sorted[n-2]
	}
	return math.MaxInt64
}

func (v *Version) chooseEligible(now time.Time, live []*fleet.Prover) {
	ready := slices.DeleteFunc(slices.Clone(live), func(p *fleet.Prover) bool { return !v.heldBy(p) || !p.Has(v.Commitment) })
	v.Eligible = slices.DeleteFunc(slices.Clone(ready), func(p *fleet.Prover) bool { return p.Suspended(now) })
	v.Suspended = len(v.Eligible) == 0
	if v.Suspended {
		v.Eligible = ready
	}
}

func (c *Catalog) rankSpeeds(v *Version) {
	speeds := make([]float64, len(v.Eligible))
	for i, prover := range v.Eligible {
		speeds[i] = c.meter.Speed(prover.Name)
	}
	v.FastSpeed, v.Fast = capacity.FastSpeed(speeds), 0
	for _, prover := range v.Eligible {
		if speed := c.meter.Speed(prover.Name); speed*capacity.SlowBias >= v.FastSpeed {
			v.Fast += speed / prover.Crowding()
		}
	}
}

func metered(provers []*fleet.Prover) []capacity.Prover {
	list := make([]capacity.Prover, len(provers))
	for i, p := range provers {
		list[i] = capacity.Prover{Name: p.Name, Zone: p.Zone, Session: p.Session, Crowding: p.Crowding(), Cores: p.Cores}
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
