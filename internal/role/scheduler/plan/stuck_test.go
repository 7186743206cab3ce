package plan

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/queue"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/shape"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/workload"
)

// poisons are the ways in which the tasks that match can't be done, on any prover.
var poisons = map[string]func(s *sim, p *simProver, matches func(*workload.Attempt) bool){
	"hangs": func(s *sim, p *simProver, matches func(*workload.Attempt) bool) {
		p.delay = func(a *workload.Attempt) time.Time {
			if matches(a) {
				return never(a)
			}
			return s.now
		}
	},
	"fails": func(_ *sim, p *simProver, matches func(*workload.Attempt) bool) { p.fails = matches },
}

// withStuckBatches returns a cluster in which each of so many batches has tasks of one kind that can't be done.
func withStuckBatches(t *testing.T, provers []*simProver, poison string, kind shape.Kind, batches int) *sim {
	s := newCluster(t, 1, prompt, provers)
	s.mustPublish(scorer(1))
	var stuck []queue.Key
	for _, p := range s.provers {
		poisons[poison](s, p, func(a *workload.Attempt) bool {
			members := a.Task.Batch.Members
			return a.Order.Kind == kind && len(members) > 0 && slices.Contains(stuck, members[0])
		})
	}
	for range batches {
		stuck = append(stuck, s.submit(0, s.models[0]).Key)
		s.run(0, 20*time.Second)
	}
	return s
}

func forEachPoison(t *testing.T, test func(*testing.T, func(batches int) *sim)) {
	for _, size := range [][2]int{{1, 1}, {1, 4}, {2, 4}, {8, 4}} {
		for poison := range poisons {
			for _, kind := range []shape.Kind{shape.Run, shape.Slice, shape.Stack} {
				t.Run(fmt.Sprintf("%dx%d cores, a %v %s", size[0], size[1], kind, poison), func(t *testing.T) {
					t.Parallel()
					test(t, func(batches int) *sim {
						return withStuckBatches(t, separate(size[0], float64(size[1])), poison, kind, batches)
					})
				})
			}
		}
	}
}

func TestAStuckBatchMakesNoOtherLateAndFailsInTheEnd(t *testing.T) {
	forEachPoison(t, func(t *testing.T, start func(int) *sim) {
		s := start(1)
		s.run(1, deadline/3)
		early := sum(s.refused) // until another batch has shown that the provers work
		s.run(1, 39*deadline)
		if s.failed > 0 || sum(s.refused) > early || s.quantile(1) >= deadline.Seconds() || len(s.open) > 90 {
			t.Error(len(s.open), "are open:", s)
		}
		if s.run(1, deadline); s.failed != 1 {
			t.Error("the first should have failed:", s)
		}
		t.Log(s)
	})
}

func TestStuckBatchesOnAQuietClusterRefuseNoRequest(t *testing.T) {
	forEachPoison(t, func(t *testing.T, start func(int) *sim) {
		s := start(2)
		for range 10 {
			s.run(0, deadline)
			s.submit(1, s.models[0])
		}
		if s.run(0, deadline); len(s.latencies) != 10 || s.quantile(1) >= deadline.Seconds() {
			t.Error(s)
		}
	})
}

func TestAStuckBatchKeepsNoVersionFromItsTrial(t *testing.T) {
	forEachPoison(t, func(t *testing.T, start func(int) *sim) {
		s := start(1)
		s.run(0, 10*deadline)
		next := scorer(2)
		s.startPublishing(next)
		if s.run(0, deadline); !next.published {
			t.Error("the trial has not ended")
		}
	})
}

func TestABatchThatKillsItsProversMakesNoOtherLate(t *testing.T) {
	s := withStuckBatches(t, separate(2, 4), "hangs", shape.Slice, 1)
	stuck := s.planner.work.Batches[0].Batch
	for end := s.now.Add(20 * deadline); s.now.Before(end); s.run(1, time.Second) {
		for _, p := range s.provers {
			if p.dead {
				s.join(p)
			} else if slices.ContainsFunc(p.jobs, func(j *job) bool { return j.Batch == stuck }) {
				s.kill(p)
			}
		}
	}
	if t.Log(s); len(s.open) > 90 || s.quantile(0.99) >= deadline.Seconds() || sum(s.refused) > sum(s.offered)/4 {
		t.Error(len(s.open), "are open")
	}
}

func TestWhileNothingFinishesTheAnswerIsBusy(t *testing.T) {
	s := newCluster(t, 1, prompt, separate(2, 4))
	s.mustPublish(scorer(1))
	for _, p := range s.provers {
		p.delay = never
	}
	s.run(1, deadline/2)
	s.reset()
	if s.run(1, 5*deadline); sum(s.refused) < sum(s.offered) {
		t.Error("requests were accepted:", s)
	}
	for _, p := range s.provers {
		p.delay = nil
	}
	s.run(1, deadline)
	s.reset()
	s.run(1, deadline)
	s.keptPromises()
}

func TestAVersionWhoseBatchesAllHangShutsNoOtherOut(t *testing.T) {
	s := newCluster(t, 1, prompt, separate(2, 4))
	s.mustPublish(scorer(1), scorer(2))
	for _, p := range s.provers {
		poisons["hangs"](s, p, func(a *workload.Attempt) bool { return a.Order.Batch.Model == s.models[1].digest })
	}
	s.steadily(deadline/2, 1, 1)
	s.reset()
	s.steadily(10*deadline, 1, 1)
	if s.refused[0] > 0 || s.refused[1] < s.offered[1] || s.quantile(1) >= deadline.Seconds() || len(s.latencies) < s.offered[0]-90 {
		t.Error(s.refused[:2], "were refused of", s.offered[:2], s)
	}
}
