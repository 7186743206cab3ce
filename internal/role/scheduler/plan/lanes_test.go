package plan

import (
	"slices"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/command"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/shape"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/workload"
)

// fillWithBulkLines gives the provers a minute of bulk work.
func (s *inLineSim) fillWithBulkLines() {
	for range 3 {
		s.submitJob(tenants-1, s.large, service.Bulk, 100_000, night)
	}
}

func TestInLineCallsKeepTheirWaitBesideATrial(t *testing.T) {
	t.Parallel()
	everySeed(t, func(t *testing.T, seed uint64) {
		p99 := func(publishing bool) float64 {
			s := newQuickSim(t, seed)
			s.kill(s.provers[2:]...)
			s.idle(10 * time.Second)
			large := stacked(20, 20, 0.05, 6, 8)
			if publishing {
				s.startPublishing(large)
			}
			s.serve(30*time.Second, func() {
				if publishing {
					s.planner.Try(s.now, large.digest)
				}
			})
			return s.inLine().p99
		}
		if beside, alone := p99(true), p99(false); beside > 1.25*alone {
			t.Errorf("their p99 is %.2f s beside trials of a large model, and %.2f s alone", beside, alone)
		}
	})
}

// On an idle cluster it takes under a second.
func TestASmallModelsTrialDoesNotWaitForBulkWork(t *testing.T) {
	t.Parallel()
	everySeed(t, func(t *testing.T, seed uint64) {
		s := newQuickSim(t, seed)
		s.fillWithBulkLines()
		s.serve(5*time.Second, func() {})
		small := stacked(30, 0.1, 0.0004, 1, 1)
		s.startPublishing(small)
		if s.serve(4*time.Second, func() {}); !small.published {
			t.Error("it is not published after 4 s")
		}
	})
}

// The stacks of both lanes are found late at one moment.
func TestNoStackMixesTheLanes(t *testing.T) {
	t.Parallel()
	everySeed(t, func(t *testing.T, seed uint64) {
		s := newQuickSim(t, seed)
		stacksIn := func(lane service.Lane) (stacks []*workload.Attempt) {
			for _, a := range s.planner.work.Attempts {
				if a.Kind == shape.Stack && a.Batch.Lane == lane && a.Delivered.IsZero() {
					stacks = append(stacks, a)
				}
			}
			return stacks
		}
		together := 0
		s.serve(20*time.Second, func() {
			for range s.arrivals(100) {
				s.submitAs(s.otherTenants(), s.models[0], service.Live, prompt.Target)
			}
			inLine, ordinary := stacksIn(service.InLine), stacksIn(service.Ordinary)
			for _, a := range slices.Concat(inLine, ordinary) {
				if slices.ContainsFunc(a.Order.Members, func(m command.Member) bool { return m.Batch.Lane != a.Batch.Lane }) {
					t.Fatal("a stack has batches of both lanes")
				}
			}
			if len(inLine) == 1 && len(ordinary) == 1 && ordinary[0].Copies == 0 {
				inLine[0].Job.SetLate()
				ordinary[0].Job.SetLate()
				together++
			}
		})
		if together == 0 {
			t.Error("the lanes never had stacks at once")
		}
	})
}

// Other events are waiting their turn all the time.
func TestAnInLineAnswerStartsTheNextTaskAtOnce(t *testing.T) {
	t.Parallel()
	s := newQuickSim(t, 1)
	s.submitAs(0, s.models[0], service.Live, time.Second)
	for len(s.planner.work.Attempts) == 0 {
		s.advance()
	}
	s.planner.SetBurst(true)
	for _, p := range s.provers {
		for _, j := range p.jobs {
			s.deliver(p, j)
		}
	}
	if b := s.planner.work.Batches[0]; b.Runs[0].Answer() == nil || !b.Nodes[1].Assigned() {
		t.Error("the slice has not followed the forward pass")
	}
}

// Bulk tasks have all the memory that the lanes share, and the first in-line batch needs more than the lane's own part.
func TestAnInLineTaskThatFitsPassesOneThatWaitsForMemory(t *testing.T) {
	t.Parallel()
	s := newQuickSim(t, 1)
	s.kill(s.provers[1:]...)
	only := s.provers[0]
	only.faults = faults{}
	s.idle(10 * time.Second)
	s.fillWithBulkLines()
	for len(only.jobs) == 0 || only.jobs[0].Kind != shape.Slice {
		s.advance()
	}
	only.jobs[0].state.Job.Memory = only.memory
	for _, class := range s.models[0].Classes {
		class.Nodes[1].Memory = only.memory / 4
	}
	bulk := only.jobs[0]
	large := s.submitAs(0, s.models[0], service.Live, time.Second)
	for !large.batched {
		s.advance()
	}
	small := s.submitAs(1, s.models[1], service.Live, time.Second)
	for slices.Contains(only.jobs, bulk) && s.open[small.Key] != nil {
		s.advance()
	}
	if s.open[small.Key] != nil || s.open[large.Key] == nil || large.Lane != service.InLine {
		t.Error("the small request has waited for the bulk task, or the large request has not")
	}
}
