package plan

import (
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/fleet"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/shape"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/workload"
)

// For a spell every task is held up, until the provers have all the late attempts that they may.
// With no room for a copy, nothing more would be done until those were let go, two minutes later.
func TestProversThatAreFullOfStalledTasksGetNewOnes(t *testing.T) {
	for name, provers := range map[string][]*simProver{"one": separate(1, 8), "two": separate(2, 8), "two on a host": crowd(2, 16)} {
		t.Run(name, func(t *testing.T) {
			s := newSim(t, large, 1, provers)
			s.run(2000, 200*time.Millisecond)
			s.run(0, time.Second)
			with(faults{stall: 1}, provers)
			s.run(0, 20*time.Second)
			with(faults{}, provers)
			s.keptPromises()
		})
	}
}

// A forward pass is checked by someone other than its author, so of two provers only one can,
// and a check that stalls gets no copy. It must not keep its slot.
func TestStalledChecksGiveUpTheirSlots(t *testing.T) {
	provers := separate(2, 8)
	s := newSim(t, large, 1, provers)
	s.planner.fleet.RecordLie(s.now)
	for _, p := range provers {
		p.delay = func(a *workload.Attempt) time.Time {
			if a.Task.Answer() != nil {
				return s.now.Add(2 * time.Minute)
			}
			return s.now
		}
	}
	s.run(5000, time.Second)
	s.keptPromises()
}

// A copy on a prover that is thirty times slower would be waited for thirty times as long.
func TestAStalledTaskReturnsToTheOnlyFastProver(t *testing.T) {
	t.Parallel()
	everySeed(t, func(t *testing.T, seed uint64) {
		provers := append(separate(1, 8), separate(2, 1)...)
		provers[1].host.speed, provers[2].host.speed = 0.25, 0.25
		s := newCluster(t, seed, Config{Deadline: 20 * time.Second, Target: 10 * time.Second}, provers)
		s.mustPublish(inCuts(1, 2, 0.01, 2))
		s.run(200, time.Minute)
		s.drain()
		stalled := false
		provers[0].delay = func(a *workload.Attempt) time.Time {
			if stalled || a.Task.Kind != shape.Slice || a.Task.Batch.Rows < 1024 {
				return s.now
			}
			stalled = true
			return s.now.Add(2 * time.Minute)
		}
		s.reset()
		s.run(300, time.Minute)
		s.expectOnTime()
		if !stalled {
			t.Error("no long task stalled")
		}
	})
}

// A prover says how much memory it has. So the only fast one could stall a task, and then have no room for its copy.
func TestTheOnlyFastProverCannotKeepATask(t *testing.T) {
	t.Parallel()
	everySeed(t, func(t *testing.T, seed uint64) {
		provers := append(separate(1, 8), separate(2, 1)...)
		provers[0].host.speed = 8
		s := newCluster(t, seed, Config{Deadline: time.Minute, Target: 10 * time.Second}, provers)
		s.mustPublish(inCuts(1, 6, 0.01, 2))
		s.run(1600, time.Minute)
		s.drain()
		provers[0].delay = func(a *workload.Attempt) time.Time {
			if a.Task.Kind != shape.Slice || provers[0].forge != nil {
				return s.now
			}
			provers[0].forge = func(o *fleet.Offer) { o.Memory = 1 }
			s.planner.Hear(s.now, provers[0].name, provers[0].offer())
			return s.now.Add(time.Hour)
		}
		s.reset()
		for len(s.open) == 0 { // one request, so that no other task changes what is known of the speeds
			s.run(1, 100*time.Millisecond)
		}
		s.expectOnTime()
		if provers[0].forge == nil {
			t.Error("no task stalled")
		}
	})
}
