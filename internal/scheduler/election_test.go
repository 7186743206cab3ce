package scheduler_test

import (
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/proverapi"
	"github.com/sliceproof/sliceproof/internal/store"
)

func TestASchedulerThatStopsIsReplaced(t *testing.T) {
	t.Parallel()
	r := newRig(t, roomy)
	r.startCandidate("gateway-2")
	r.startProver("prover-1", "")
	defer r.candidates["gateway-1"].Freeze()()
	r.results(r.accept(1))
}

func TestAWrongClockFailsNoRequest(t *testing.T) {
	t.Parallel()
	r := newRig(t, roomy)
	requests := r.acceptAt(3, time.Now().Add(-3*roomy))
	r.startProver("prover-1", "")
	r.results(requests)
}

func TestAGatewayWithAWrongClockNeverSchedules(t *testing.T) {
	t.Parallel()
	r := newRig(t, roomy)
	r.startCandidate("gateway-2")
	r.startProver("prover-1", "")
	r.eventually("gateway-2 has read the others' clocks", func() bool {
		_, err := r.candidates["gateway-2"].Clock.Now(t.Context())
		return err == nil
	})
	r.clockOffsets["gateway-1"].Store(int64(3 * roomy))
	requests := r.accept(3)
	r.results(requests)
	if holder := must(r.store.Elect(t.Context(), store.ElectRequest{})).Term.Holder; holder != "gateway-2" {
		t.Errorf("%s is the scheduler", holder)
	}
	segment := must(r.store.Segment(t.Context(), r.outcome(requests[0]).Segment))
	if segment.Time.After(time.Now().Add(roomy)) {
		t.Errorf("a segment is dated %v", segment.Time)
	}
}

func TestASchedulerYieldsOnlyToAGatewayThatHearsProvers(t *testing.T) {
	t.Parallel()
	r := newRig(t, 20*time.Second)
	r.startCandidate("gateway-2")
	r.outcome(r.acceptAt(1, time.Now().Add(-38*20*time.Second))[0]) // a failure, after longer than the scheduler waits for provers
	if r.log.count("no longer the scheduler", "no prover") > 0 {
		t.Fatal("the scheduler resigned, though the cluster has no prover")
	}

	r.accept(1)
	prover, standby := r.Credentials("prover-1"), r.Config("gateway-2").Self()
	r.eventually("the gateway that a prover can reach takes over", func() bool {
		_, err := proverapi.TermCall.Call(t.Context(), prover, standby, &proverapi.None{})
		return err == nil
	})
}

// A new scheduler can't tell how much of a request's age was an outage.
func TestANewSchedulerProvesARequestThatWaitedForIt(t *testing.T) {
	t.Parallel()
	r := newRig(t, roomy)
	r.stop("gateway-1")
	requests := r.acceptAt(1, time.Now().Add(-100*roomy))
	r.startCandidate("gateway-2")
	r.startProver("prover-1", "")
	r.results(requests)
}

func TestSchedulersWithShortTermsStillFailARequest(t *testing.T) {
	t.Parallel()
	const deadline = 4 * time.Second
	r := newRig(t, deadline)
	c, q := r.candidates["gateway-1"], r.acceptAt(1, time.Now().Add(-40*deadline))[0]
	r.eventually("the request has failed", func() bool {
		time.Sleep(deadline / 4)
		c.Resign()
		return must(r.store.Read(t.Context(), q.Header.Key)).Failure != ""
	})
}
