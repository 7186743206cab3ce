package plan

import (
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
)

// newDay has the in-line models and the 60M model, on provers of five cores that are there 6 s after their order.
func newDay(t *testing.T, declared int) (*autoscaled, *inLineSim) { return drawDay(t, 2, declared) }

func drawDay(t *testing.T, seed uint64, declared int) (*autoscaled, *inLineSim) {
	s := newQuickSim(t, seed)
	s.config.Limits.Cores = declared
	s.handOver()
	a := scaling(s.sim, following, 5)
	a.boot, a.taskCores = 6*time.Second, 4
	return a, s
}

// day offers the in-line calls, and beside them the 60M model's live and standard requests.
func (a *autoscaled) day(s *inLineSim, d time.Duration) { a.partOfADay(s, d, 1) }

func (a *autoscaled) partOfADay(s *inLineSim, d time.Duration, part float64) {
	a.play(d, func(float64) {
		s.serve(time.Second, func() {
			for range s.arrivals(40 * part) {
				s.submitAs(s.otherTenants(), s.large, service.Live, 2*time.Second)
			}
			for range s.arrivals(200 * part) {
				s.submitAs(s.otherTenants(), s.large, service.Standard, deadline)
			}
		})
	})
}

// settle returns the in-line calls' waits once the fleet has settled. The load comes in two steps.
// TestALoadThatComesAllAtOnceAsksForFewProvers has it come in one.
func (a *autoscaled) settle(s *inLineSim) waits {
	a.partOfADay(s, 30*time.Second, 0.6)
	a.day(s, 30*time.Second)
	a.reset()
	a.day(s, 30*time.Second)
	defer a.reset()
	a.Log(a)
	return s.inLine()
}

func TestADayInLineAsksForFewProversAndOutlastsAZone(t *testing.T) {
	t.Parallel()
	a, s := newDay(t, 400)
	if before := a.settle(s); before.p99 > 1 || len(a.bought) > 6 {
		t.Errorf("on %d provers: %v", len(a.bought), before)
	}
	a.soldOut = true
	a.loseZone()
	a.day(s, 30*time.Second)
	if after := s.inLine(); after.p99 > 1.4 || sum(a.refused) > 0 {
		t.Errorf("with a zone lost, and no prover to be had: %v; %v", after, a)
	}
}

func TestAReclaimDoesNotMoveTheWait(t *testing.T) {
	t.Parallel()
	play := func(stay time.Duration) (rise, standard float64) {
		a, s := newDay(t, 400)
		a.stay = stay
		before := a.settle(s)
		for range 3 {
			a.reclaim()
			a.day(s, 15*time.Second)
		}
		if t.Log(stay, before.p99, s.inLine().p99, a); sum(a.refused) > 0 {
			t.Errorf("requests were refused: %v", a)
		}
		return s.inLine().p99 - before.p99, a.waitsOf(service.Standard).p99
	}
	// In-line calls pass the other work, so only that shows what the provers' staying is worth.
	rise, staying := play(7 * time.Second)
	if _, leaving := play(0); rise > 0.05 || leaving <= staying {
		t.Errorf("the in-line p99 rises by %.2f s. The standard p99 is %.1f s if the provers stay, and %.1f s if they leave at once", rise, staying, leaving)
	}
}

func TestAProverStaysOnlyIfItIsBeingReplaced(t *testing.T) {
	t.Parallel()
	for _, declared := range []int{0, 400} {
		a, s := newDay(t, declared)
		a.day(s, 45*time.Second)
		a.scale(len(a.bought) + 3)
		a.rule = func(*Planner) int { return len(a.bought) } // so that the fleet keeps too many
		a.day(s, 20*time.Second)                             // for the new provers to come and settle
		spare, needed := a.bought[0], a.bought[1]
		a.giveNotice(spare)
		for _, p := range a.bought[1:] {
			a.giveNotice(p)
		}
		a.heartbeat(needed)
		if a.isAskedToStay(spare) || a.isAskedToStay(needed) != (declared > 0) {
			t.Errorf("with %d declared cores, a spare prover stays: %t; a needed one: %t", declared, a.isAskedToStay(spare), a.isAskedToStay(needed))
		}
	}
}
