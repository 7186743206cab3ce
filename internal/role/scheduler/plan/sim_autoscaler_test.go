package plan

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/fleet"
)

// This file simulates an autoscaler that only follows a figure. It has no minimum, no maximum and no memory.

const (
	scaleEvery = 15 * time.Second
	// startTime is from a prover's order to its first heartbeat, and noticeTime from the order to stop to its exit, at most.
	startTime, noticeTime = time.Minute, 15 * time.Second
)

type autoscaled struct {
	*sim
	rule func(*Planner) int
	// cores and taskCores are those of each prover.
	cores, taskCores float64
	zones            []string // in which provers can be bought
	// soldOut says that no more can be.
	soldOut bool
	// boot is from a prover's order to its first heartbeat. stay is how long a prover that has been given notice offers to go on working.
	boot, stay time.Duration

	// bought are the provers that have been ordered and not told to stop, the oldest first.
	bought             []*simProver
	starting, stopping map[*simProver]time.Time
	// figures are what the rule has said since the tally's reset, and paid the core-seconds from each prover's order to its exit.
	figures []int
	paid    float64
}

func following(p *Planner) int { return p.Snapshot().ProversWanted }

// byArrivals is the rule that journal/provers-wanted.md compares with: three times what the accepted requests need in large batches.
func byArrivals(p *Planner) int {
	wanted := 0.0
	for _, v := range p.catalog.Versions {
		if !v.Measured() || len(v.Eligible) == 0 {
			continue
		}
		speed := 0.0
		for _, prover := range v.Eligible {
			speed += p.meter.Speed(prover.Name) / prover.Crowding() / float64(len(v.Eligible))
		}
		rate := v.Queue.Rate(p.clock.Now, service.Live) + v.Queue.Rate(p.clock.Now, service.Standard)
		wanted += 3 * rate * v.Menu.Steady.Work / float64(v.Menu.Steady.Rows) / speed
	}
	return max(1, int(math.Ceil(wanted)))
}

// newAutoscaled starts an exchange on some provers, and declares so many cores.
func newAutoscaled(tb testing.TB, rule func(*Planner) int, small, provers int, cores float64, target time.Duration, declared int) *autoscaled {
	s := newExchange(tb, small, provers, cores)
	s.config.Target, s.config.Limits.Cores = target, declared
	s.handOver()
	return scaling(s, rule, cores)
}

// scaling gives a cluster in three zones an autoscaler.
func scaling(s *sim, rule func(*Planner) int, cores float64) *autoscaled {
	return &autoscaled{
		sim: s, rule: rule, cores: cores, zones: []string{"0", "1", "2"}, bought: slices.Clone(s.provers),
		boot: startTime, stay: 7 * time.Second, starting: map[*simProver]time.Time{}, stopping: map[*simProver]time.Time{},
	}
}

// handOver elects a scheduler that has all that the last one would have saved.
func (s *sim) handOver() {
	s.record, s.config.Scaling = s.planner.Record(), s.planner.Scaling()
	s.elect()
}

func (a *autoscaled) reset() {
	a.sim.reset()
	a.figures, a.paid = nil, 0
}

// play calls second, which must let a second pass, for some time. Its argument goes from 0 to 1.
func (a *autoscaled) play(d time.Duration, second func(done float64)) {
	for i := range d / time.Second {
		if i%(scaleEvery/time.Second) == 0 && a.planner != nil && a.planner.Warm() {
			a.scale(a.rule(a.planner))
		}
		for _, p := range a.bought {
			if at, ok := a.starting[p]; ok && !a.now.Before(at) {
				delete(a.starting, p)
				a.join(p)
			}
		}
		for _, p := range a.provers {
			if by, ok := a.stopping[p]; ok && (len(p.jobs) == 0 && !a.isAskedToStay(p) || !a.now.Before(by)) {
				delete(a.stopping, p)
				if a.kill(p); a.planner != nil {
					a.planner.Leave(a.now, p.name, p.session)
				}
			}
		}
		a.paid += a.cores * float64(len(a.bought)+len(a.stopping))
		second(float64(i*time.Second) / float64(d))
	}
}

// steady offers the exchange's load, of which two fifths is live.
func (a *autoscaled) steady(d time.Duration, rate float64) { a.ramp(d, rate, rate) }

func (a *autoscaled) ramp(d time.Duration, from, to float64) {
	a.play(d, func(done float64) {
		rate := from + (to-from)*done
		a.trade(time.Second, 0.4*rate, 0.6*rate)
	})
}

// scale keeps the zones even, as the chart's spread does.
func (a *autoscaled) scale(wanted int) {
	a.figures = append(a.figures, wanted)
	thinner := func(x, y string) int { return len(a.inZone(x)) - len(a.inZone(y)) }
	for len(a.bought) < wanted && !a.soldOut {
		p := with(faults{stall: 0.005}, separate(1, a.cores))[0]
		p.name = fmt.Sprintf("bought-%v-%d", a.now.Sub(epoch), len(a.bought))
		if a.taskCores > 0 {
			p.taskCores, p.faults.reports = a.taskCores, true
		}
		p.host.name, p.zone = p.name, slices.MinFunc(a.zones, thinner)
		a.bought, a.starting[p] = append(a.bought, p), a.now.Add(a.boot)
	}
	for len(a.bought) > wanted {
		p := a.bought[len(a.bought)-1]
		if _, starting := a.starting[p]; !starting {
			fullest := a.inZone(slices.MaxFunc(a.zones, thinner))
			p = fullest[len(fullest)-1]
			a.giveNotice(p)
		}
		a.forget(p)
	}
}

func (a *autoscaled) giveNotice(p *simProver) {
	until := a.now.Add(a.stay)
	p.forge, a.stopping[p] = func(o *fleet.Offer) { o.Draining, o.MayStay = true, a.now.Before(until) }, a.now.Add(max(noticeTime, a.stay+3*time.Second))
	if a.planner != nil {
		a.heartbeat(p)
	}
}

func (a *autoscaled) isAskedToStay(p *simProver) bool {
	return a.planner != nil && a.planner.Orders(p.name).Stay
}

// reclaim gives notice to the older half of the provers, and orders others at once.
func (a *autoscaled) reclaim() {
	wanted := len(a.bought)
	for _, p := range slices.Clone(a.bought[:(wanted+1)/2]) {
		a.giveNotice(p)
		a.forget(p)
	}
	a.scale(wanted)
}

func (a *autoscaled) inZone(zone string) []*simProver {
	return slices.DeleteFunc(slices.Clone(a.bought), func(p *simProver) bool { return p.zone != zone })
}

func (a *autoscaled) forget(p *simProver) {
	a.bought = slices.DeleteFunc(a.bought, func(other *simProver) bool { return other == p })
	delete(a.starting, p)
}

// lose kills provers with no notice.
func (a *autoscaled) lose(provers ...*simProver) {
	for _, p := range slices.Clone(provers) {
		a.kill(p)
		a.forget(p)
	}
}

// loseZone takes the first zone, which is the largest, for good.
func (a *autoscaled) loseZone() {
	a.lose(a.inZone(a.zones[0])...)
	a.zones = a.zones[1:]
}

// live leaves out the quiet versions.
func (a *autoscaled) live() waits {
	return a.waits(func(r kind) bool { return r.class == service.Live && r.model < 12 })
}

func (a *autoscaled) String() string {
	return fmt.Sprintf("%.0f cores, %.4f core-s paid a result, live p99 %.1f s, standard p99 %.0f s, %.0f refused, %.0f bulk lines a second; figures %v",
		a.paid/a.now.Sub(a.since).Seconds(), a.paid/float64(len(a.latencies)), a.live().p99, a.waitsOf(service.Standard).p99, sum(a.refused),
		float64(a.waitsOf(service.Bulk).n)/a.now.Sub(a.since).Seconds(), a.figures)
}

// submitBulk offers jobs of 100,000 lines of the 60M model from the first two tenants, and returns those that are admitted.
func (a *autoscaled) submitBulk(jobs int, within time.Duration) (admitted []*simJob) {
	for i := range jobs {
		if j := a.submitJob(i%2, a.models[0], service.Bulk, 100_000, within); j != nil {
			admitted = append(admitted, j)
		}
	}
	return admitted
}
