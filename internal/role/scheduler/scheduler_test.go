package scheduler_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/ml/importer"
	"github.com/sliceproof/sliceproof/internal/ml/importer/synth"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/report"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/remote"
	"github.com/sliceproof/sliceproof/internal/storage/store/modelfile"
)

// roomy is a deadline that no machine is too slow for.
const roomy = 10 * time.Minute

func TestTrialAdmitProve(t *testing.T) {
	t.Parallel()
	r := newRig(t, roomy)
	r.startCandidate("scheduler-2")
	follower := r.gateway
	r.startProver("prover-1", "")
	r.startProver("prover-2", "")
	r.check(follower.Trial(t.Context(), r.commitment))
	r.eventually("a request is admitted", func() bool {
		permit, _ := follower.Admit(t.Context(), service.Ask{Tenant: "insurer-1", Model: r.commitment, Count: 1})
		return permit != nil
	})
	r.results(r.accept(1))
	r.results(r.accept(700)) // in several chunks
	r.eventually("the archive's growth is known", func() bool { return follower.Status().BytesPerDay > 0 })
	if r.log.count("prover cheated") > 0 {
		t.Error("an honest prover was blamed")
	}

	r.stop("prover-1")
	r.stop("prover-2")
	r.eventually("with no provers the answer is busy", func() bool {
		permit, wait := follower.Admit(t.Context(), service.Ask{Tenant: "insurer-1", Model: r.commitment, Count: 1})
		if permit != nil {
			permit.Settle(0)
		}
		return permit == nil && wait.RetryAfter > 0 && follower.Status().Scheduler == "scheduler-1" && follower.Status().Provers == 0
	})
}

func TestAJobThatIsNotRecordedGivesItsRoomBack(t *testing.T) {
	t.Parallel()
	r := newRig(t, roomy)
	r.startProver("prover-1", "")
	r.check(r.gateway.Trial(t.Context(), r.commitment))
	var permit service.Permit
	r.eventually("the job is admitted", func() bool {
		permit, _ = r.gateway.Admit(t.Context(), service.Ask{Tenant: "insurer-1", Job: "night", Model: r.commitment, Class: service.Standard, Count: 10, Within: roomy})
		return permit != nil
	})
	permit.Settle(0)
	if open := must(r.gateway.Snapshot(t.Context())).Open; open != 0 {
		t.Error(open, "lines still have room")
	}
}

func TestVersionThatCannotBeProvedFailsItsTrial(t *testing.T) {
	t.Parallel()
	r := newRig(t, roomy)
	if err := r.gateway.Trial(t.Context(), [32]byte{1}); !errors.Is(err, remote.ErrTrial) {
		t.Error("with no manifest:", err)
	}
	other := synth.Demo
	other.Seed++
	r.check(modelfile.Put(t.Context(), r.store, r.commitment, nil, must(importer.Import(synth.Generate(other))).Encode))
	r.startProver("prover-1", "")
	if err := r.gateway.Trial(t.Context(), r.commitment); !errors.Is(err, remote.ErrTrial) || !strings.Contains(err.Error(), "can't load") {
		t.Error("with other weights:", err)
	}
}

func TestARequestThatCannotBeProvedFailsExplicitlyAtFortyDeadlines(t *testing.T) {
	t.Parallel()
	r := newRig(t, time.Second)
	r.startProver("prover-1", "stall=1,hold=1h")
	q := r.accept(1)[0]
	if status := r.outcome(q); !strings.Contains(status.Failure, "forty deadlines") || time.Since(q.Accepted) < 39*time.Second {
		t.Errorf("%+v", status)
	}
}

// Each task takes over three deadlines.
func TestSlowProversFailNoRequest(t *testing.T) {
	t.Parallel()
	r := newRig(t, 4*time.Second)
	r.startProver("prover-1", "stall=1,hold=13s")
	r.startProver("prover-2", "stall=1,hold=13s")
	r.results(r.accept(1))
}

// The scheduler keeps its term, but the stores tell it nothing.
func TestTimeWithoutTheStoresIsNotServed(t *testing.T) {
	t.Parallel()
	r := newRig(t, roomy)
	r.following.Lock()
	r.expectServedTimeToStop(r.following.Unlock)
}

// expectServedTimeToStop checks that the served time stops during an outage, and goes on after it.
func (r *rig) expectServedTimeToStop(endOutage func()) {
	var stopped time.Duration
	r.eventually("the served time stops", func() bool {
		stopped = r.served()
		time.Sleep(3 * time.Second)
		return r.served() == stopped
	})
	endOutage()
	r.eventually("it goes on", func() bool { return r.served() > stopped })
}

func TestARequestThatTheSchedulerMissedIsFoundWithoutAnElection(t *testing.T) {
	t.Parallel()
	r := newRig(t, roomy)
	r.relistings = 1
	requests := r.accept(3)
	r.eventually("the scheduler has heard of it", func() bool { return r.candidates["scheduler-1"].Forget(requests[1].Header.Key) })
	r.startProver("prover-1", "")
	r.results(requests)
}

func TestEachFaultIsSurvivedAndPinnedOnItsProver(t *testing.T) {
	for fault, incident := range map[string]string{
		"stall=1,hold=1h": "prover straggled", "corrupt=1": "prover cheated", "replay=1": "prover cheated", "lie=1": "prover cheated",
	} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, roomy)
			r.startProver("prover-1", fault)
			r.startProver("prover-2", "")
			r.startProver("prover-3", "")
			r.eventually("the faulty prover is found out", func() bool {
				r.results(r.accept(3))
				return r.log.count(incident, "prover=prover-1") > 0
			})
			if r.log.count("prover cheated") != r.log.count("prover cheated", "prover=prover-1") {
				t.Error("an honest prover was blamed")
			}
		})
	}
}

// task returns the state of the first task of a kind in the first real batch.
func (r *rig) task(kind string) (view report.TaskView) {
	for _, b := range must(r.gateway.Snapshot(r.Context())).Batches {
		if i := slices.IndexFunc(b.Tasks, func(t report.TaskView) bool { return t.Kind == kind }); !b.Trial {
			return b.Tasks[i]
		}
	}
	return view
}

func TestSuccessorFinishesTheSameBatchWithKeptProofs(t *testing.T) {
	t.Parallel()
	r := newRig(t, roomy)
	r.startCandidate("scheduler-2")
	// Every answer takes a while, so that the batch can be caught half done.
	r.startProver("prover-1", "stall=1,hold=1s")
	requests := r.accept(1)
	r.eventually("the leaves are proved", func() bool { return r.task("stack").State == "running" || r.task("stack").State == "late" })
	r.stop("scheduler-1")
	r.results(requests)
	if r.log.count("took over", "node=scheduler-2", "requests=1 batches=1") == 0 {
		t.Error("the batch was not recovered")
	}
	if !strings.Contains(r.scrape("prover-1"), "sliceproof_prover_resumed_total") || strings.Contains(r.scrape("prover-1"), "sliceproof_prover_resumed_total 0\n") {
		t.Error("no kept work was used")
	}
}

func TestATrialEndsWithItsCaller(t *testing.T) {
	t.Parallel()
	r := newRig(t, roomy)
	c := r.gateway
	r.startProver("prover-1", "stall=1,hold=1h")
	ctx, cancel := context.WithCancel(t.Context())
	go c.Trial(ctx, r.commitment)
	batches := func() []report.BatchView { return must(c.Snapshot(t.Context())).Batches }
	r.eventually("the trial has begun", func() bool { return len(batches()) > 0 })
	cancel()
	r.eventually("the trial has ended", func() bool { return len(batches()) == 0 })
}

func TestASchedulerThatCannotHearTheStoresGrantsItsHeadroomOnce(t *testing.T) {
	t.Parallel()
	r := newRig(t, roomy)
	c := r.gateway
	r.startProver("prover-1", "")
	r.check(c.Trial(t.Context(), r.commitment))
	// spend acts as if every request that is admitted may have been recorded.
	spend := func(most int) (n int) {
		for ; n < most; n++ {
			permit, _ := c.Admit(t.Context(), service.Ask{Tenant: "insurer-1", Model: r.commitment, Count: 1})
			if permit == nil {
				break
			}
			permit.Settle(1)
		}
		return n
	}
	r.eventually("a request is admitted", func() bool { return spend(1) > 0 })

	r.following.Lock()
	first := spend(300_000) // more than there is memory for
	time.Sleep(2 * time.Second)
	if again := spend(300_000); again > first/2 {
		t.Errorf("it admitted %d, and then %d more", first, again)
	}
	r.following.Unlock()
	r.eventually("it learns that none was recorded, and admits more", func() bool { return spend(100) == 100 })
}

func TestAProverThatIsStoppedFinishesItsTasksAndTakesNoMore(t *testing.T) {
	t.Parallel()
	r := newRig(t, roomy)
	r.startProver("prover-1", "stall=1,hold=2s")
	requests := r.accept(1)
	states := func() (counts map[string]int) {
		counts = map[string]int{}
		for _, b := range must(r.gateway.Snapshot(t.Context())).Batches {
			for _, task := range b.Tasks {
				counts[task.State]++
			}
		}
		return counts
	}
	var before map[string]int
	r.eventually("it has a task", func() bool { before = states(); return before["running"]+before["late"] > 0 })
	r.stop("prover-1")
	if after := states(); after["done"] <= before["done"] || after["waiting"] == 0 {
		t.Errorf("the tasks were %v, and are %v", before, after)
	}
	r.startProver("prover-2", "")
	r.results(requests)
}
