package plan

import (
	"slices"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/clock"
)

// newPromptSim aims for 5 s with a model like the 60M one, on 32 cores of which 1 task in 200 stalls.
func newPromptSim(t *testing.T, provers []*simProver) *sim {
	s := newCluster(t, 1, prompt, with(faults{stall: 0.005}, provers))
	s.commitTime = 250 * time.Millisecond
	s.mustPublish(inCuts(1, 6, 0.01, 2, 8, 17, 64))
	return s
}

func TestTheTargetIsMetInBatchesAsLargeAsItAllows(t *testing.T) {
	t.Parallel()
	for _, rate := range []float64{35, 400} {
		s := newPromptSim(t, separate(8, 4))
		s.run(rate, 5*time.Minute)
		s.keptPromises()
		if s.quantile(0.99) > 5 || s.quantile(0.99) < 2.5 || s.cuts[64] > 0 {
			t.Errorf("at %v a second, it was slower or dearer than it needed to be", rate)
		}
	}
}

// A trial shows about 0.6 of what these provers can deliver, and the burst needs 0.8.
func TestTheFirstBurstIsOnTimeThoughTheProversHaveNeverDeliveredSoMuch(t *testing.T) {
	t.Parallel()
	var p99s []float64
	for seed := range uint64(31) { // a third of the runs miss it, so the median of a few is chance
		provers := with(faults{stall: 0.005, reports: true}, separate(8, 4))
		for _, p := range provers {
			p.taskCores, p.memory, p.host.speed, p.host.paging = 4, 12<<30, 0.42, 0.5
		}
		s := newCluster(t, seed, prompt, provers)
		s.sealTime, s.sealers, s.commitTime = 150*time.Millisecond, make([]time.Time, 2), 30*time.Millisecond
		s.mustPublish(coldSixtyMillion().withMemos())
		for _, phase := range []struct{ seconds, rate float64 }{{12.5, 320}, {5, 800}, {12.5, 320}} {
			for end := s.now.Add(clock.Duration(phase.seconds)); s.now.Before(end); s.advance() {
				for range s.arrivals(phase.rate) {
					s.submit(s.anyOf(tenants), s.models[0])
				}
			}
		}
		s.keptPromises()
		p99s = append(p99s, s.quantile(0.99))
	}
	if slices.Sort(p99s); p99s[len(p99s)/2] > 5 {
		t.Errorf("most runs missed the target: %.1f", p99s)
	}
}

func TestBusyVersionsHaveAMedianOfHalfTheTargetIfTheProversAreQuick(t *testing.T) {
	t.Parallel()
	s := newMachine(t, 4, 4)
	s.trade(20*time.Second, 200, 0)
	s.reset()
	s.trade(time.Minute, 200, 0)
	if small := s.waits(func(k kind) bool { return k.model > 0 }); small.p50 > 2-0.3 || s.quantile(0.99) > 4-0.3 {
		t.Errorf("with 0.3 s for the gateways, that is too slow: %v of %v", small, s)
	}
}

func TestALoneRequestGetsTheQuickestCut(t *testing.T) {
	t.Parallel()
	s := newPromptSim(t, separate(8, 4))
	with(faults{}, s.provers)
	for range 10 {
		s.submit(0, s.models[0])
		s.drain()
	}
	s.keptPromises()
	if s.quantile(1) > 1.5 || s.classes[1] != 10 {
		t.Error("a lone request waited, or was padded")
	}
}

func TestTheTargetIsMetAgainSoonAfterTheSchedulerAndAProverDie(t *testing.T) {
	t.Parallel()
	s := newPromptSim(t, separate(8, 4))
	s.run(400, time.Minute)
	s.kill(s.provers[3])
	s.failOver(400)
	s.run(400, 20*time.Second)
	if sum(s.refused) > 0 {
		t.Error("work was refused")
	}
	s.reset()
	s.run(400, 2*time.Minute)
	s.keptPromises()
	if s.quantile(0.99) > 5 {
		t.Error("it did not recover")
	}
}

func TestLatencyPassesTheTargetGradually(t *testing.T) {
	t.Parallel()
	last := 0.0
	for _, provers := range []int{6, 4, 3} {
		s := newPromptSim(t, separate(provers, 2))
		s.run(400, 5*time.Minute)
		s.keptPromises()
		if p99 := s.quantile(0.99); p99 < last || p99 > 60 {
			t.Errorf("on %d provers p99 is %.1f s", provers, p99)
		}
		last = s.quantile(0.99)
	}
}

func TestSlowStoresGetFewerAndLargerBatches(t *testing.T) {
	t.Parallel()
	s := newPromptSim(t, separate(8, 4))
	s.commitTime = 3 * time.Second
	s.run(35, 5*time.Minute)
	s.keptPromises()
	if s.quantile(0.99) > 20 {
		t.Error("batches queued for the stores")
	}
}

func TestTheArchivesGrowthIsProjected(t *testing.T) {
	t.Parallel()
	s := newPromptSim(t, separate(8, 4))
	s.run(35, 5*time.Minute)
	bytes := 200 * len(s.latencies)
	for _, n := range s.classes {
		bytes += 160_000 * n
	}
	if ratio := float64(s.planner.Summary().BytesPerDay) / float64(bytes*24*12); ratio < 0.9 || ratio > 1.1 {
		t.Errorf("the projection is %.2f times the growth so far", ratio)
	}
}
