package plan

import (
	"slices"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/capacity"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/timetable"
)

func TestTheHeadwayFollowsAJumpInTheLoad(t *testing.T) {
	t.Parallel()
	s := newExchange(t, 0, 21, 8)
	s.trade(10*time.Second, 8000, 0)
	early := s.planner.meter.Headway()
	s.trade(20*time.Second, 8000, 0)
	if late := s.planner.meter.Headway(); early > late*3/2 || late > timetable.MaxHeadway*2/3 {
		t.Errorf("the headway was %v, and later %v", early, late)
	}
}

func TestManyQuietVersionsGiveWayEvenOnIdleProvers(t *testing.T) {
	t.Parallel()
	for _, quiet := range []int{2, 20} {
		s := newExchange(t, quiet, 21, 8)
		s.steadily(time.Minute, append([]float64{100}, slices.Repeat([]float64{0.2}, quiet)...)...)
		w := s.waits(func(k kind) bool { return k.model > 0 })
		if gave := w.p99 > prompt.Target.Seconds(); gave != (quiet == 20) || w.slowest > 4*prompt.Target.Seconds() {
			t.Error(quiet, "quiet versions:", w)
		}
	}
}

func TestTheLastBatchesOfALoadShareTheirStacks(t *testing.T) {
	t.Parallel()
	s := newExchange(t, 12, 6, 8)
	for _, m := range s.models[1:] {
		s.submitAs(1, m, service.Standard, deadline)
	}
	if s.keptPromises(); s.stacks > 3 {
		t.Error("twelve batches took", s.stacks, "stacks")
	}
}

func TestABatchOfFewRequestsStaysOpenLonger(t *testing.T) {
	t.Parallel()
	s := newMachine(t, 0.5, 4)
	s.trade(20*time.Second, 200, 0)
	// Both queues have had as long as any batch may take, and neither is full.
	stays := func(length int) bool {
		_, wait := s.planner.catalog.Version(s.models[1].digest).Menu.Choose(capacity.Queue{
			Length: length, Flow: float64(length) / 1.3, Wait: 4, Age: 1.3, Remaining: 2.7, Due: 60, LatencyWeight: 1,
		})
		return wait
	}
	if !stays(5) || stays(100) {
		t.Error(stays(5), stays(100))
	}
}

func TestAVersionThatIsOnTimeKeepsOneMarginAndNotTwo(t *testing.T) {
	t.Parallel()
	s := newExchange(t, 0, 8, 4)
	v := s.planner.catalog.Version(s.models[0].digest)
	if s.steadily(10*time.Second, 400); !v.OnTime {
		t.Error("it should be on time")
	}
	if f := v.Menu.Steady; f.Patience(capacity.Queue{OnTime: true}) <= f.Patience(capacity.Queue{}) {
		t.Error("its batches should then have more time to fill")
	}
	s.bias = 10
	if s.steadily(30*time.Second, 400); v.OnTime {
		t.Error("it should be late")
	}
}

// Twelve dear versions' fixed costs keep the pacer in debt, though they leave provers idle.
func TestALiveBatchInDebtTakesAnIdleProverWhileItCanStillBeOnTime(t *testing.T) {
	t.Parallel()
	everySeed(t, func(t *testing.T, seed uint64) {
		s := newCluster(t, seed, prompt, separate(6, 4))
		for id := range byte(12) {
			s.mustPublish(stacked(id, 8, 0.01, 2, 2, 4))
		}
		for end := s.now.Add(time.Minute); s.now.Before(end); s.advance() {
			for range s.arrivals(12) {
				s.submitAs(s.rand.IntN(tenants), s.models[s.rand.IntN(12)], service.Live, 10*time.Second)
			}
		}
		if s.drain(); s.quantile(0.99) > 11.5 {
			t.Error(s)
		}
	})
}
