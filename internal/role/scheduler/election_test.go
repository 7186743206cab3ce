package scheduler_test

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/role/proverapi"
	"github.com/sliceproof/sliceproof/internal/role/sealer"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

func TestASchedulerThatStopsIsReplaced(t *testing.T) {
	t.Parallel()
	r := newRig(t, roomy)
	r.startCandidate("scheduler-2")
	r.startProver("prover-1", "")
	defer r.candidates["scheduler-1"].Freeze()()
	r.results(r.accept(1))
}

// It can still renew its office, as it would through the one store that it reaches.
func TestASchedulerThatHasLostItsLeaseGivesWay(t *testing.T) {
	t.Parallel()
	r := newRig(t, roomy)
	r.startCandidate("scheduler-2")
	r.cutOff.Store("scheduler-1")
	r.eventually("the other has taken over", func() bool { return r.leader().Holder == "scheduler-2" })
}

func TestAStarvedSchedulerGivesWay(t *testing.T) {
	t.Parallel()
	r := newRig(t, roomy)
	r.startCandidate("scheduler-2")
	for i := 0; r.leader().Holder == "scheduler-1"; i++ {
		if i == 15 {
			t.Fatal("it keeps its office with a fiftieth of its time")
		}
		if thaw := r.candidates["scheduler-1"].Freeze(); thaw != nil {
			time.Sleep(time.Second)
			thaw()
		}
		time.Sleep(20 * time.Millisecond)
	}
}

func TestNoOfficePassesBetweenStarvedSchedulers(t *testing.T) {
	t.Parallel()
	r := newRig(t, roomy)
	holder := r.candidates["scheduler-1"]
	r.eventually("its record counts the gateway", func() bool { return must(r.store.Elect(t.Context(), store.ElectRequest{})).Reach == holder.Reach() })
	r.startCandidate("scheduler-2")
	standby := r.candidates["scheduler-2"]
	standby.Starve()
	holder.Starve()
	r.eventually("they have the same reach", func() bool { return standby.Reach() == holder.Reach() })
	if term := r.leader(); term.Number != 1 {
		t.Errorf("%s has term %d", term.Holder, term.Number)
	}
}

func TestAWrongClockFailsNoRequest(t *testing.T) {
	t.Parallel()
	r := newRig(t, roomy)
	requests := r.acceptAt(3, time.Now().Add(-100*roomy))
	r.startProver("prover-1", "")
	r.results(requests)
}

func TestASchedulerWithAWrongClockNeverSchedules(t *testing.T) {
	t.Parallel()
	r := newRig(t, roomy)
	r.startCandidate("scheduler-2")
	r.startProver("prover-1", "")
	r.eventually("scheduler-2 has read the others' clocks", func() bool {
		_, err := r.candidates["scheduler-2"].Clock.Now(t.Context())
		return err == nil
	})
	r.clockOffsets["scheduler-1"].Store(int64(3 * roomy))
	requests := r.accept(3)
	r.results(requests)
	if holder := must(r.store.Elect(t.Context(), store.ElectRequest{})).Term.Holder; holder != "scheduler-2" {
		t.Errorf("%s is the scheduler", holder)
	}
	segment := must(r.store.Segment(t.Context(), r.outcome(requests[0]).Segment))
	if segment.Time.After(time.Now().Add(roomy)) {
		t.Errorf("a segment is dated %v", segment.Time)
	}
}

// greetOnly has a prover greet one scheduler, as if it were cut off from the other.
func (r *rig) greetOnly(prover, scheduler string) {
	credentials, to := r.Credentials(prover), only(r.Config(scheduler).Self())
	r.start(prover, func(ctx context.Context, _ *slog.Logger) error {
		new(proverapi.Finder).Run(ctx, credentials, to)
		return nil
	})
}

// expectNoElection waits for several times as long as a rival with more reach would need.
func (r *rig) expectNoElection(why string) {
	before := r.leader()
	if time.Sleep(15 * time.Second); r.leader() != before {
		r.Fatal("there was an election, though", why)
	}
}

func TestASchedulerYieldsOnlyToOneThatHearsProvers(t *testing.T) {
	t.Parallel()
	r := newRig(t, roomy)
	r.startCandidate("scheduler-2")
	r.accept(1)
	r.expectNoElection("the cluster has no prover, and only one gateway of two")
	r.greetOnly("prover-1", "scheduler-2")
	r.eventually("the one that a prover can reach takes over", func() bool { return r.leader().Holder == "scheduler-2" })
	r.expectNoElection("the other still hears none")
}

func TestASchedulerThatOnlyTheStoresHearYieldsThoughNoClientWaits(t *testing.T) {
	t.Parallel()
	r := newRig(t, roomy)
	r.stop("gateway-1")
	r.startGateway("gateway-1", "scheduler-1")
	for range 2 {
		r.startCandidate("scheduler-2")
		r.eventually("the one that a gateway can reach takes over", func() bool { return r.leader().Holder == "scheduler-2" })
		r.stop("scheduler-2")
		r.eventually("the other is elected again", func() bool { return r.leader().Holder == "scheduler-1" })
	}
}

func TestASchedulerThatKeepsOneProverYieldsToOneThatMoreGatewaysReach(t *testing.T) {
	t.Parallel()
	r := newRig(t, roomy)
	r.startProver("prover-1", "")
	r.results(r.accept(1))
	r.startCandidate("scheduler-2")
	cutOff := r.startGateway("gateway-2", "scheduler-1")
	r.eventually("the gateway that was cut off is served", func() bool {
		permit, _ := cutOff.Admit(t.Context(), service.Ask{Tenant: "insurer-1", Model: r.commitment, Count: 1})
		return permit != nil
	})
	r.results(r.accept(1))
}

// A muteStore takes no outcome.
type muteStore struct{ store.Store }

func (muteStore) Finish(ctx context.Context, _ store.Finish) (uint64, error) {
	<-ctx.Done()
	return 0, store.Unavailable(ctx.Err())
}

func TestASchedulerThatCanStoreNoResultIsReplaced(t *testing.T) {
	t.Parallel()
	r := newRig(t, roomy)
	r.wrap = func(s store.Store) store.Store { return muteStore{s} }
	r.replaceScheduler("scheduler-1", "scheduler-2")
	r.wrap = nil
	r.startCandidate("scheduler-1")
	r.startProver("prover-1", "")
	r.results(r.accept(1))
}

func TestASchedulerThatIsStoppedLeavesItsOfficeVacant(t *testing.T) {
	t.Parallel()
	r := newRig(t, roomy)
	r.eventually("it has stopped between two heartbeats", func() bool {
		r.stop("scheduler-1")
		vacant := must(r.store.Elect(t.Context(), store.ElectRequest{})).Reach == store.Vacant
		before := r.leader()
		r.startCandidate("scheduler-1")
		r.eventually("it is back", func() bool { return r.leader() != before && r.log.count("took over") >= int(r.leader().Number) })
		return vacant
	})
}

func TestANewSchedulerProvesARequestThatWaitedForIt(t *testing.T) {
	t.Parallel()
	r := newRig(t, roomy)
	r.stop("scheduler-1")
	requests := r.acceptAt(1, time.Now().Add(-100*roomy))
	r.startCandidate("scheduler-2")
	r.startProver("prover-1", "")
	r.results(requests)
}

func TestSchedulersWithShortTermsStillFailARequest(t *testing.T) {
	t.Parallel()
	r := newRig(t, 500*time.Millisecond)
	r.startProver("prover-1", "stall=1,hold=1h")
	c, q := r.candidates["scheduler-1"], r.accept(1)[0]
	r.eventually("the request has failed", func() bool {
		time.Sleep(time.Second)
		c.Resign()
		return must(r.store.Read(t.Context(), q.Header.Key)).Failure != ""
	})
}

// replaceScheduler stops a scheduler for good, and has one that has only just started take over.
func (r *rig) replaceScheduler(old, successor string) {
	r.stop(old)
	r.startCandidate(successor)
	r.eventually("there is a new scheduler", func() bool { return r.gateway.Status().Scheduler == successor })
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
func TestAnOutageOfTheBucketIsNotServed(t *testing.T) {
	t.Parallel()
	r, down := newRig(t, roomy), new(atomic.Bool)
	r.wrap = func(s store.Store) store.Store { return bucketless{s, down} }
	r.replaceScheduler("scheduler-1", "scheduler-2")
	r.acceptAt(1, time.Now().Add(-2*roomy))
	down.Store(true)
	r.expectServedTimeToStop(func() { down.Store(false) })
}

// The stores are as a restore leaves them: no scheduler has counted any time, and the request's stamp is by the old counter.
func TestTheFirstSchedulerAfterARestoreResumesTheServedTime(t *testing.T) {
	t.Parallel()
	r := newRigWithNoScheduler(t, deploy.Plan{Gateways: 2, Provers: 3, Deadline: roomy})
	r.stampedAt = 1000 * time.Hour
	r.accept(1)
	r.startCandidate("scheduler-1")
	r.eventually("it has counted some time", func() bool { return r.served() > 0 })
	if served := r.served(); served < r.stampedAt || served > r.stampedAt+patience {
		t.Error("the served time is", served)
	}
}

func TestAStarvedStandbyTakesOverFromASchedulerThatIsCutOff(t *testing.T) {
	t.Parallel()
	r := newRig(t, roomy)
	r.startCandidate("scheduler-2")
	r.candidates["scheduler-2"].Starve()
	r.stop("gateway-1")
	r.startGateway("gateway-1", "scheduler-1")
	r.eventually("the standby takes over", func() bool { return r.leader().Holder == "scheduler-2" })
}

func TestASchedulerWhoseOnlyProverIsUselessYieldsToOneThatHearsMore(t *testing.T) {
	t.Parallel()
	for _, fault := range []string{"corrupt=1", "stall=1,hold=1h"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, 4*time.Second)
			r.startProver("prover-1", fault)
			r.eventually("it has joined", func() bool { return r.log.count("prover joined") > 0 })
			r.startCandidate("scheduler-2")
			r.greetOnly("prover-2", "scheduler-2")
			q := r.accept(1)[0]
			r.eventually("the other takes over", func() bool {
				if must(r.store.Read(t.Context(), q.Header.Key)).Failure != "" {
					t.Fatal("the request has failed")
				}
				return r.leader().Holder == "scheduler-2"
			})
		})
	}
}

// Otherwise a prover could bring about one election after another, by greeting only the standby.
func TestASchedulerThatIsServedDoesNotYieldToOneThatHearsMoreProvers(t *testing.T) {
	t.Parallel()
	r := newRig(t, roomy)
	r.startProver("prover-1", "")
	r.results(r.accept(1))
	r.startCandidate("scheduler-2")
	r.greetOnly("prover-2", "scheduler-2")
	r.expectNoElection("its prover is sound")
}

// A gateway and the sealer come to answer late, as they would if the calls waited behind proofs on a slow link.
func TestASchedulerWhoseLinkIsFullGivesWay(t *testing.T) {
	t.Parallel()
	r := newRig(t, roomy)
	var calls atomic.Int32
	gateway, slow := r.Config("gateway-2"), r.Config("sealer-1")
	slow.WallClock = func() time.Time {
		if calls.Add(1) > 20 {
			time.Sleep(800 * time.Millisecond)
		}
		return time.Now()
	}
	gateway.WallClock = slow.WallClock
	r.stop("sealer-1")
	r.start("sealer-1", func(ctx context.Context, log *slog.Logger) error { return sealer.Run(ctx, slow, sealer.HeapBytes, log) })
	r.start("gateway-2", func(ctx context.Context, _ *slog.Logger) error {
		return must(rpc.LoadCredentials(gateway)).Serve(ctx, must(net.Listen("tcp", gateway.Listen)), http.NotFoundHandler())
	})
	r.startCandidate("scheduler-2")
	r.eventually("the other has taken over", func() bool {
		if calls.Load() > 200 {
			t.Fatal("it keeps its office")
		}
		return r.leader().Holder == "scheduler-2"
	})
}

func TestASchedulerBesideTheDatabaseTakesOver(t *testing.T) {
	t.Parallel()
	r := newRig(t, roomy)
	r.startCandidate("scheduler-2")
	r.startProver("prover-1", "")
	r.nearDatabase.Store("scheduler-2")
	r.eventually("the near one has taken over", func() bool { return r.leader().Holder == "scheduler-2" })
	r.results(r.accept(1))
}
