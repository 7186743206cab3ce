package scheduler_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/proverapi"
	"github.com/sliceproof/sliceproof/internal/rpc"
	"github.com/sliceproof/sliceproof/internal/scheduler"
	"github.com/sliceproof/sliceproof/internal/scheduler/plan/queue"
	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/test/knownbug"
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

func TestASchedulerThatOnlyTheStoresHearYieldsThoughNoClientWaits(t *testing.T) {
	t.Parallel()
	r := newRig(t, roomy)
	r.misdirect = func(c *cluster.Config) { c.Gateways[0].Addr = "127.0.0.1:1" }
	prover, standby := r.Credentials("prover-1"), r.Config("gateway-2").Self()
	for range 2 { // and again, though it has heard no prover since
		r.startCandidate("gateway-2")
		r.eventually("the gateway that a prover can reach takes over", func() bool {
			_, err := proverapi.TermCall.Call(t.Context(), prover, standby, &proverapi.None{})
			return err == nil
		})
		r.stop("gateway-2")
		r.eventually("the other is elected again", func() bool {
			return must(r.store.Elect(t.Context(), store.ElectRequest{})).Term.Holder == "gateway-1"
		})
	}
}

func TestASchedulerThatKeepsOneProverYieldsToAGatewayWithMore(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "T51")
	r := newRig(t, roomy)
	r.startProver("prover-1", "")
	r.results(r.accept(1))
	r.misdirect = func(c *cluster.Config) { c.Gateways[0].Addr = "127.0.0.1:1" }
	r.startCandidate("gateway-2")
	provers, standby := []*rpc.Credentials{r.Credentials("prover-2"), r.Credentials("prover-3")}, r.Config("gateway-2").Self()
	for start := time.Now(); time.Since(start) < 30*time.Second; time.Sleep(200 * time.Millisecond) {
		for _, prover := range provers {
			if _, err := proverapi.TermCall.Call(t.Context(), prover, standby, &proverapi.None{}); err == nil {
				return
			}
		}
	}
	t.Error("the gateway that two provers of three can reach has not taken over")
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

// replaceScheduler stops a gateway for good, and has one that has only just started take over.
func (r *rig) replaceScheduler(old, successor string) {
	r.stop(old)
	r.startCandidate(successor)
	r.eventually("there is a new scheduler", func() bool { return r.candidates[successor].Status().Scheduler == successor })
}

func TestANewSchedulerAwaitsTheProversOfTheLast(t *testing.T) {
	t.Parallel()
	const deadline = 3 * time.Second
	r := newRig(t, deadline)
	r.startProver("prover-1", "stall=1,hold=1h")
	r.startProver("prover-2", "")
	r.eventually("the provers are ready and on record", func() bool {
		return r.log.count("loaded a version") >= 2 && len(scheduler.SavedHandover(t.Context(), r.store).Roster) == 2
	})
	r.stop("prover-2")
	r.replaceScheduler("gateway-1", "gateway-2")
	q := r.accept(1)[0]
	var had queue.Time
	r.eventually("it has waited for three deadlines", func() bool {
		had = r.candidates["gateway-2"].Had(q.Header.Key)
		return had.Quorum > 3*deadline || must(r.store.Read(t.Context(), q.Header.Key)).State == store.Decided
	})
	if had.Quorum == 0 || had.Served > 0 {
		t.Errorf("the request has failed, or is on its way to: %+v", had)
	}
}

// By itself each new gateway would give the request two deadlines beyond the forty.
func TestANewGatewayGoesOnFromTheSavedCounts(t *testing.T) {
	t.Parallel()
	const deadline = 30 * time.Second
	r := newRig(t, deadline)
	q := r.acceptAt(1, time.Now().Add(-41*deadline))[0]
	var saved queue.Time
	r.eventually("a count has been saved", func() bool {
		for _, saved = range scheduler.SavedHandover(t.Context(), r.store).Counts {
		}
		return saved.Quorum > deadline/10
	})
	r.replaceScheduler("gateway-1", "gateway-2")
	var had queue.Time
	r.eventually("the new scheduler has the request", func() bool {
		had = r.candidates["gateway-2"].Had(q.Header.Key)
		return had.Age > 0
	})
	if had.Quorum < saved.Quorum || had.Age < saved.Age {
		t.Errorf("it goes on from %+v, and not from %+v", had, saved)
	}
}

// takeOverFrom has a new gateway find a request's counts, which were saved so long ago and under that deadline.
// It returns the counts that it goes on from.
func (r *rig) takeOverFrom(saved queue.Time, ago, deadline time.Duration) (had queue.Time) {
	r.stop("gateway-1")
	q := r.acceptAt(1, time.Now().Add(-saved.Age-ago))[0]
	r.check(scheduler.SaveHandover(r.Context(), r.store, &q, saved, time.Now().Add(-ago), deadline))
	r.startCandidate("gateway-2")
	r.eventually("the new scheduler has the request", func() bool {
		had = r.candidates["gateway-2"].Had(q.Header.Key)
		return had.Age > 0 || must(r.store.Read(r.Context(), q.Header.Key)).State == store.Decided
	})
	return had
}

func TestAnOutageAfterTheHandoverStartsOnlyTheLastDeadlineAfresh(t *testing.T) {
	t.Parallel()
	const deadline = time.Hour
	saved := queue.Time{Quorum: 3 * deadline, Unbroken: 2 * deadline, Age: 41 * deadline}
	for _, outage := range []time.Duration{deadline / 2, 40 * deadline} {
		t.Run(outage.String(), func(t *testing.T) {
			t.Parallel()
			if had := newRig(t, deadline).takeOverFrom(saved, outage, deadline); had.Quorum < saved.Quorum || had.Unbroken >= deadline {
				t.Errorf("it goes on from %+v, where %+v was saved", had, saved)
			}
		})
	}
}

func TestCountsThatWereSavedUnderALongerDeadlineFailNoRequest(t *testing.T) {
	t.Parallel()
	const deadline = time.Hour
	saved := queue.Time{Quorum: 60 * deadline, Age: 60 * deadline}
	if had := newRig(t, deadline).takeOverFrom(saved, 2*deadline, 10*deadline); had.Age == 0 || had.Quorum >= deadline {
		t.Errorf("the request has failed, or is on its way to: %+v", had)
	}
}

// A bucketless store's database answers, and its bucket does so unless it is down.
type bucketless struct {
	store.Store
	down *atomic.Bool
}

func (s bucketless) Health(context.Context) store.Health {
	return store.Health{NoBucket: s.down.Load()}
}

// The scheduler has no result to store, so none of its own writes tells it of the outage.
func TestAnOutageOfTheBucketStartsTheLastDeadlineAfresh(t *testing.T) {
	t.Parallel()
	const deadline = time.Hour
	r, down := newRig(t, deadline), new(atomic.Bool)
	r.wrap = func(s store.Store) store.Store { return bucketless{s, down} }
	r.replaceScheduler("gateway-1", "gateway-2")
	q := r.acceptAt(1, time.Now().Add(-2*deadline))[0]
	had := func() queue.Time { return r.candidates["gateway-2"].Had(q.Header.Key) }
	r.eventually("its time is counted", func() bool { return had().Unbroken > 0 })
	down.Store(true)
	r.eventually("the outage is a break", func() bool { return had().Unbroken == 0 })
	down.Store(false)
	r.eventually("its time is counted again", func() bool { return had().Unbroken > 0 })
}

type unreadableCache struct{ store.Store }

func (unreadableCache) Cached(context.Context, store.Digest, string) ([]byte, error) {
	return nil, errors.New("no answer")
}

func TestASchedulerThatCannotReadTheRosterTakesAProverToBeAway(t *testing.T) {
	t.Parallel()
	r := newRig(t, roomy)
	r.wrap = func(s store.Store) store.Store { return unreadableCache{s} }
	r.replaceScheduler("gateway-1", "gateway-2")
	r.eventually("it awaits somebody", func() bool { return len(scheduler.SavedHandover(t.Context(), r.store).Roster) == 1 })
}
