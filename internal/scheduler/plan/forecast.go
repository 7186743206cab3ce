package plan

import (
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
func (p *Planner) maxProofs() int { return min(max(1000, 32*p.Provers()), 7200) }

// underWay lists the most urgent batches, as many as may be proved at once.
func (p *Planner) underWay() []*batch {
	proofs := 0
	for i, b := range p.batches {
		if proofs >= p.maxProofs() {
			return p.batches[:i]
		}
		proofs += len(b.nodes)
	}
	return p.batches
}

// refresh works out who may prove each version, and what each of its classes would take.
func (p *Planner) refresh() {
	p.refreshed = p.now
	p.fleet.AllotSlots()
	p.reviseLoads()
	pools := pools{meter: p.meter}
	p.meter.Refresh(p.now, metered(p.fleet.Live()))
	tail, growth := 0.0, p.mark(growthMark)
	for _, v := range p.versions {
		if v.shape == nil {
			continue
		}
		v.chooseEligible(p.now, p.fleet.Live())
		p.rankSpeeds(v)
		v.rates, v.forecasts = v.costs.Rates(), make([]capacity.Forecast, 0, len(v.shape.Classes))
		// A task that is too large for company idles the rest of its prover. That is worth it only if
		// the version has no class that needs much less.
		alone := v.shape.LeastMemory() * 5 / 4
		limits := make([]int64, len(v.eligible))
		for i, prover := range v.eligible {
			limits[i] = min(prover.Memory, max(prover.SharedMemory(), alone))
		}
		var able []*fleet.Prover
		for _, c := range v.shape.Classes {
			able = able[:0]
			for i, prover := range v.eligible {
				if c.Memory <= limits[i] {
					able = append(able, prover)
				}
			}
			if len(able) > 0 {
				v.forecasts = append(v.forecasts, p.meter.Forecast(c, &v.rates, pools.of(able), 1+p.maxProofs()/len(c.Nodes)))
			}
		}
		v.menu = capacity.NewMenu(v.forecasts, p.mark(steadyMark), p.mark(lateMark))
		if v.menu != nil && p.now.Sub(v.wanted) < admission.Lifetime {
			// An open batch's fixed cost is in the backlog already, so only its rows are yet to come.
			tail, growth = max(tail, v.menu.Steady.Tail), max(growth, v.menu.Steady.Busy-v.menu.Share(1))
		}
	}
	// A version that hardly fits the deadline must not take the headroom of all the others.
	p.allowance = min(tail+growth, p.mark(admitMark-growthMark))
	for _, b := range p.batches {
		b.revise()
	}
}

func (v *version) chooseEligible(now time.Time, live []*fleet.Prover) {
	ready := slices.DeleteFunc(slices.Clone(live), func(p *fleet.Prover) bool { return !v.heldBy(p) || !p.Has(v.model) })
	v.eligible = slices.DeleteFunc(slices.Clone(ready), func(p *fleet.Prover) bool { return p.Suspended(now) })
	v.suspended = len(v.eligible) == 0
	if v.suspended {
		v.eligible = ready
	}
}

func (p *Planner) rankSpeeds(v *version) {
	v.fastest, v.fast = 0, 0
	for _, prover := range v.eligible {
		v.fastest = max(v.fastest, p.meter.Speed(prover.Name))
	}
	for _, prover := range v.eligible {
		if speed := p.meter.Speed(prover.Name); speed*capacity.SlowBias >= v.fastest {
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

// revise takes the latest forecast of the batch's class. If no prover is left for it, the last one stands.
func (b *batch) revise() {
	for _, f := range b.version.forecasts {
		if f.Class == b.class {
			b.capacity = f.Pool.Capacity
		}
	}
}

// work is what the task should take a prover of unit speed, in seconds.
func (t *task) work() float64 { return t.batch.version.rates.Work(t.Kind, t.load) }

// workLeft is what a batch's tasks still need, less what their attempts should have done by now,
// and what they needed at first.
func (p *Planner) workLeft(b *batch) (total, whole float64) {
	for _, t := range b.tasks {
		whole += t.work()
		if t.answer() != nil || len(t.keepers) > 0 {
			continue
		}
		left := t.work()
		for _, a := range t.attempts {
			switch {
			case a.job.Late:
			case a.Resume:
				left = 0 // what a prover has kept is as good as done, until it is late
			default:
				left = min(left, t.work()-a.job.Service(p.now)*p.meter.Speed(a.prover.Name))
			}
		}
		total += max(left, 0)
	}
	return total, whole
}

// measureBacklog returns how many seconds the provers need for the closed batches, and tells
// the meter how they are getting on.
func (p *Planner) measureBacklog() (seconds float64) {
	done := 0.0
	for _, b := range p.batches {
		work, whole := p.workLeft(b)
		b.before, b.left = seconds, 0
		if b.capacity > 0 {
			// Progress goes by the part that is left, which a new estimate of the whole does not change.
			b.left, done = work/b.capacity, done+max(0, whole*b.part-work)/b.capacity
		}
		b.work, b.part, seconds = work, work/whole, seconds+b.left
	}
	// A little backlog comes and goes with each batch, and one that waits for the stores is no fault of the provers.
	p.meter.Tick(p.now, p.outstanding > p.mark(growthMark) && (p.backedUp || p.awaited) && len(p.storing.waiting) <= 1, done)
	return seconds
}
