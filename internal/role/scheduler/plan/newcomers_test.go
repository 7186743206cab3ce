package plan

import (
	"fmt"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/fleet"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/shape"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/workload"
)

// In these, provers come, restart or take new names.

func TestAModelThatOnlyAddedProversFitIsAccepted(t *testing.T) {
	t.Parallel()
	s := newCluster(t, 1, prompt, separate(8, 4))
	s.mustPublish(scorer(1))
	s.run(4000, time.Minute)
	s.drain()
	added := separate(10, 4)[8:]
	for _, p := range added {
		p.memory = 10 << 30
	}
	s.join(added...)
	m := inCuts(2, 3.3, 0.008, 2, 8)
	for _, c := range m.Classes {
		for slice := range c.Cut.Slices {
			c.Memory, c.Nodes[1+slice].Memory = 6<<30, 6<<30
		}
	}
	s.run(0, 5*time.Second)
	s.mustPublish(m)
	s.steadily(5*time.Minute, 0, 1)
	s.keptPromises()
}

func TestAClusterThatHasRestartedWithTheSameCoresNeedsNoTrial(t *testing.T) {
	t.Parallel()
	s := newCluster(t, 1, prompt, separate(4, 8))
	s.mustPublish(inCuts(1, 3.3, 0.044, 2, 8, 32))
	s.run(800, time.Minute)
	s.drain()
	s.kill(s.provers...)
	s.run(0, 10*time.Second)
	s.join(s.provers...)
	s.elect()
	s.reset()
	s.run(0, 2*time.Second)
	if s.coreSeconds > 0 {
		t.Errorf("the provers spent %.1f core-seconds before any request came", s.coreSeconds)
	}
	if s.run(400, 10*time.Second); sum(s.refused) > 0 {
		t.Error(s)
	}
}

func TestARestartedProverIsMeasuredAgain(t *testing.T) {
	for _, newScheduler := range []bool{false, true} {
		t.Run(fmt.Sprint("a new scheduler too: ", newScheduler), func(t *testing.T) {
			t.Parallel()
			s := newCluster(t, 1, prompt, separate(4, 8))
			s.mustPublish(inCuts(1, 3.3, 0.044, 2, 8, 32))
			s.run(800, time.Minute)
			s.drain()
			s.kill(s.provers...)
			s.run(0, 10*time.Second)
			if newScheduler {
				s.elect()
			}
			for _, p := range s.provers {
				p.cores, p.host.cores, p.memory = 2, 2, separate(1, 2)[0].memory
			}
			s.join(s.provers...)
			s.run(0, time.Minute)
			s.reset()
			s.steadily(30*time.Second, 10_000)
			s.expectNoneFailed()
			if len(s.latencies) == 0 || s.quantile(0.99) >= deadline.Seconds() {
				t.Error("a bulk upload was late, or none of it was accepted")
			}
		})
	}
}

// One prover sits on one slice. Just before that would be late it names another host, which passes for a restart.
func TestAProverCannotKeepATaskByRestarting(t *testing.T) {
	t.Parallel()
	s := newCluster(t, 1, prompt, separate(3, 2))
	s.mustPublish(scorer(1))
	s.run(400, time.Minute)
	hostile, restarts := s.provers[2], 0
	var hostage *workload.Task
	hostile.forge = func(o *fleet.Offer) { o.Host = fmt.Sprint("host-", restarts) }
	hostile.delay = func(a *workload.Attempt) time.Time {
		if a.Order.Kind == shape.Slice && (hostage == nil || hostage.Batch.Ended || hostage.Answer() != nil) {
			hostage = a.Task
		}
		if a.Task == hostage {
			return never(a)
		}
		return s.now
	}
	for range 10 * time.Minute / step {
		s.run(400, step)
		for _, a := range s.planner.work.Ordered(s.planner.fleet.Prover(hostile.name)) {
			if a.Task == hostage && a.Job.Service(s.now) > 0.9*s.planner.work.LateAfter(a) {
				restarts++
				s.heartbeat(hostile)
				s.planner.Tick(s.now)
				break
			}
		}
	}
	s.expectOnTime()
}

// oneReplica returns the names that one holder of the token has taken.
func oneReplica(names int) []*simProver {
	provers := separate(names, 4)
	for i, p := range provers {
		p.name = fmt.Sprint(i, ".replica")
		p.host.name, p.forge = p.name, func(o *fleet.Offer) { o.Replica = true }
	}
	return provers
}

func TestANameIsNotKnownForBeingThereWhenATermBegins(t *testing.T) {
	t.Parallel()
	s := newCluster(t, 1, prompt, separate(4, 4))
	s.mustPublish(scorer(1))
	s.run(400, time.Minute)
	idlers := oneReplica(128)
	for _, p := range idlers {
		p.delay = never
	}
	s.join(idlers...)
	s.run(400, 10*time.Second)
	s.failOver(400)
	for _, p := range s.planner.fleet.Live() {
		if p.Known == p.Replica {
			t.Fatal(p.Name, "is known:", p.Known)
		}
	}
	s.run(400, 2*time.Minute)
	s.expectOnTime()
}

func TestReplicasWithAGoodRecordCannotKeepTasksFromOtherProvers(t *testing.T) {
	t.Parallel()
	replicas := oneReplica(128)
	s := newCluster(t, 1, prompt, append(separate(4, 4), replicas...))
	s.mustPublish(scorer(1))
	s.run(400, 20*time.Second)
	for _, p := range replicas {
		s.planner.fleet.Prover(p.name).RecordVerified() // each has proved one slice
		p.delay = never
	}
	s.run(400, 3*time.Minute)
	s.expectOnTime()
	if s.quantile(1) > deadline.Seconds()/3 {
		t.Error("a task went from one of its names to the next")
	}
}

func TestAReplicaThatIsLongGoneIsForgotten(t *testing.T) {
	t.Parallel()
	provers := append(separate(2, 4), oneReplica(1)...)
	s := newCluster(t, 1, prompt, provers)
	s.mustPublish(scorer(1))
	s.run(400, 20*time.Second)
	s.kill(provers[1:]...)
	s.run(1, 20*time.Minute)
	if s.planner.fleet.Prover(provers[2].name) != nil || s.planner.out.Revision(provers[2].name) != 0 {
		t.Error("names without number could be kept for the whole term")
	}
	if s.planner.fleet.Prover(provers[1].name) == nil {
		t.Error("a prover with its own certificate should keep its record")
	}
}
