package plan

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/role/proverapi/duty"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/catalog"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/clock"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/command"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/dispute"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/fleet"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/queue"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/shape"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/trial"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/workload"
)

func TestOneBatch(t *testing.T) {
	s := newStory(t, "a", "b", "c", "d")
	s.accept(1)
	s.expect(len(s.attempts("")) == 1, "nothing can be proved before the forward pass")
	s.do("run 0")
	provers := []string{s.do("ends 0"), s.do("slice 1"), s.do("slice 3")}
	s.expect(len(s.attempts("join 4")) == 0, "a join waits for all its children")
	provers = append(provers, s.do("slice 2"))
	slices.Sort(provers)
	s.expect(len(slices.Compact(provers)) == 4, "the leaves should be spread over the idle provers")
	s.do("join 4", "join 5", "join 6", "stack 7")
	s.expect(len(commands[command.Finish](s)) == 1 && len(s.planner.work.Attempts) == 0, "the batch should be finished")
	s.only(command.Cheated)
}

func TestStragglerLosesToItsCopy(t *testing.T) {
	s := newStory(t, "a", "b", "c", "d")
	s.accept(1)
	s.do("run 0", "ends 0", "slice 1", "slice 3", "join 5")
	slow := s.latest("slice 2")
	s.wait(1500 * time.Millisecond)
	s.expect(len(s.attempts("slice 2")) == 1, "it is not late yet")
	s.wait(time.Second)
	s.expect(s.do("slice 2") != slow.Prover.Name, "the copy should go to another prover")
	s.expect(len(s.attempts("slice 2")) == 0, "the loser should be cancelled")
	s.expect(!s.wanted(slow.Prover.Name, slow), "its answer should be dropped")
	s.finish()
	s.only(command.Cheated)
}

func TestAReportedStallGetsItsCopyAtOnce(t *testing.T) {
	s := newStory(t, "a", "b", "c", "d")
	s.accept(1)
	s.do("run 0", "ends 0", "slice 1", "slice 3", "join 5")
	stalled := s.latest("slice 2")
	for _, other := range s.beating {
		if other != stalled.Prover.Name {
			s.planner.HearStalled(s.now, other, []uint64{stalled.Order.ID})
		}
	}
	s.expect(len(s.attempts("slice 2")) == 1, "only its own prover may report it")
	s.planner.HearStalled(s.now, stalled.Prover.Name, []uint64{stalled.Order.ID})
	s.expect(s.do("slice 2") != stalled.Prover.Name, "the copy should go to another prover")
	s.finish()
}

func TestABurstOfAnswersIsDispatchedAtItsEnd(t *testing.T) {
	s := newStory(t, "a", "b")
	s.accept(1)
	s.planner.SetBurst(true)
	s.do("run 0")
	s.expect(len(s.attempts("ends 0")) == 0, "nothing should start while more events wait")
	s.planner.SetBurst(false)
	s.expect(len(s.attempts("ends 0")) == 1, "the next tasks should start with no tick")
	s.finish()
}

func TestOnlyProverGetsTheCopyItself(t *testing.T) {
	s := newStory(t, "a")
	s.accept(1)
	s.wait(3 * time.Second)
	s.expect(len(s.attempts("run 0")) == 2, "there should be a copy")
	s.finish()
}

func TestZombieMayStillWin(t *testing.T) {
	s := newStory(t, "a")
	s.accept(1)
	zombie := s.latest("run 0")
	s.beating = nil
	s.wait(fleet.Silence + time.Second)
	s.only(command.Left, "a")
	s.beating = []string{"b"}
	s.wait(TickEvery)
	s.expect(s.latest("run 0").Prover.Name == "b", "its task should go to another")
	s.planner.Conclude(s.now, s.deliver(zombie).Order, command.Result{Answer: s.model.pretend(zombie.Order, 0)})
	s.expect(len(s.attempts("run 0")) == 0 && len(s.attempts("ends 0")) == 1, "the first answer should win")
}

func TestAnAttemptHasOneAnswerAndOneOwner(t *testing.T) {
	s := newStory(t, "a", "b")
	s.accept(1)
	a := s.latest("run 0")
	s.expect(!s.wanted("b", a), "another's answer should be dropped")
	s.deliver(a)
	s.expect(!s.wanted("a", a), "a second answer should be dropped")
}

func TestLyingSliceCostsOneRetry(t *testing.T) {
	s := newStory(t, "a", "b", "c", "d")
	s.accept(1)
	s.do("run 0", "slice 3")
	liar := s.lie("slice 2", 7)
	s.do("ends 0", "slice 1")
	s.expect(len(s.attempts("slice")) == 1 && len(s.attempts("join 4")) == 0, "only the liar's slice should be redone")
	s.expect(s.do("slice 2") != liar, "and by another")
	s.only(command.Cheated) // the forward pass might be to blame
	s.do("run 0")
	s.finish()
	s.only(command.Cheated) // and the others might be in league
	s.arbitrate()
	s.only(command.Cheated, liar)
}

func TestLyingForwardPassGetsNoSliceBlamed(t *testing.T) {
	s := newStory(t, "a", "b", "c", "d")
	s.accept(1)
	liar := s.lie("run 0", 6) // from tensor 2 on
	s.do("ends 0", "slice 1", "slice 2", "slice 3")
	s.do("slice 3") // honest again, and again at odds with slice 2
	s.expect(s.do("run 0") != liar, "another prover should check the forward pass")
	s.referee()
	s.expect(len(s.attempts("slice")) == 3, "every proof should be made afresh")
	s.finish()
	s.only(command.Cheated, liar)

	s.accept(2)
	s.do("run 0")
	s.expect(len(s.attempts("run 0")) == 1, "after a lie, forward passes should be checked unasked")
}

func TestTwoLiarsInLeagueAreFoundOut(t *testing.T) {
	s := newStory(t, "a", "b", "c", "d")
	s.accept(1)
	first := s.lie("run 0", 6)
	s.do("ends 0", "slice 1", "slice 2", "slice 3")
	s.lie("run 0", 6)
	s.do("slice 3", "slice 2", "slice 3") // slice 2 is corroborated, so it is redone only once
	s.arbitrate()
	s.finish()
	s.only(command.Cheated, first)
}

func TestFalseWitnessIsBlamed(t *testing.T) {
	s := newStory(t, "a", "b")
	s.prover("a").Proven = false
	s.accept(1)
	s.do("run 0")
	proving := s.latest("slice 1")
	witness := s.lie("run 0", 6)
	s.referee()
	s.expect(s.latest("slice 1") == proving, "the slices should go on")
	s.finish()
	s.only(command.Cheated, witness)
}

func TestOnlyProverIsRefereed(t *testing.T) {
	s := newStory(t, "a")
	s.accept(1)
	s.lie("run 0", 4) // from the inputs on
	s.do("ends 0", "slice 1")
	s.wait(TickEvery)
	s.referee()
	s.finish()
	s.only(command.Cheated, "a")
}

func TestDisputedBoundaries(t *testing.T) {
	for _, lie := range []uint64{0, 6} {
		s := newStory(t, "a", "b", "c", "d")
		s.accept(1)
		blamed := s.lie("run 0", lie)
		a := s.deliver(s.latest("slice 3"))
		s.planner.Conclude(s.now, a.Order, command.Result{Disputed: new(0)})
		s.referee()
		if lie == 0 {
			blamed = a.Prover.Name
		}
		s.wait(time.Second)
		s.finish()
		s.only(command.Cheated, blamed)
	}
}

func TestJoinOfOtherProofsIsRejected(t *testing.T) {
	s := newStory(t, "a", "b")
	s.accept(1)
	s.do("run 0", "slice 3")
	a := s.deliver(s.latest("join 5"))
	s.planner.Conclude(s.now, a.Order, command.Result{Answer: &dispute.Answer{Links: map[int]shape.Digest{2: taint(9), 3: taint(9)}}})
	s.expect(s.latest("join 5").Prover != a.Prover, "another should do it")
	s.finish()
	s.only(command.Cheated, a.Prover.Name)
}

func TestBansExpireAndDouble(t *testing.T) {
	s := newStory(t, "a", "b")
	whole := s.room()
	cheat := func() {
		s.catch(s.prover("a"))
	}
	cheat()
	cheat()
	s.only(command.Banned)
	cheat()
	s.only(command.Banned, "a")
	s.planner.Leave(s.now, "a", 0) // restarting doesn't help
	s.accept(1)
	s.expect(s.room() < whole*2/3, "a banned prover is not capacity")
	for len(s.planner.work.Batches) > 0 {
		s.expect(s.do("") == "b", "a banned prover gets no work")
	}
	s.wait(fleet.FirstBan)
	s.expect(!s.prover("a").Suspended(s.now), "the ban should expire")
	cheat()
	s.wait(fleet.FirstBan)
	s.expect(s.prover("a").Suspended(s.now), "the next ban should come sooner and last longer")
}

func TestProversCannotFailARequest(t *testing.T) {
	s := newStory(t, "a", "b")
	s.accept(1)
	for s.now.Sub(epoch) < clock.FailMark*deadline {
		for _, a := range s.attempts("") {
			s.planner.Conclude(s.now, s.deliver(a).Order, command.Result{Failure: "no"})
		}
		s.wait(TickEvery)
	}
	s.expect(len(commands[command.Expire](s)) == 0, "only the clock fails a request")
	s.wait(2 * time.Second)
	s.expect(len(commands[command.Expire](s)) == 1 && len(s.planner.work.Batches) == 0 && len(s.planner.work.Attempts) == 0, "at forty deadlines it fails, once")
}

func TestBatchGoesOnWhileAnyMemberNeedsIt(t *testing.T) {
	s := newStory(t, "a")
	s.planner.Accept(s.now, queue.Request{Key: queue.Key{Tenant: "insurer", ID: "1"}, Model: theModel, Accepted: s.now, Expires: s.planner.Served() + time.Second/2})
	s.accept(2)
	s.expect(s.planner.work.Batches[0].Requests == 2, "they should share a batch")
	s.wait(time.Second)
	s.expect(slices.Equal(commands[command.Expire](s)[0].Keys, []queue.Key{{Tenant: "insurer", ID: "1"}}), "the older should fail")
	s.finish()
}

func TestNoProversMeansBusy(t *testing.T) {
	s := newStory(t, "a")
	s.expect(s.room() > 0, "there should be room")
	s.beating = nil
	s.planner.Leave(s.now, "a", 0)
	s.expect(s.room() == 0, "there should be none")
}

func TestALateHeartbeatBringsNoProverBack(t *testing.T) {
	s := newStory(t, "a")
	s.planner.Leave(s.now, "a", 0)
	s.planner.Hear(s.now, "a", fleet.Offer{Session: 1})
	s.planner.Leave(s.now, "a", 1)
	s.planner.Hear(s.now, "a", fleet.Offer{Session: 1})
	s.expect(s.planner.Summary().Provers == 0, "it has left")
	s.planner.Hear(s.now, "a", fleet.Offer{Session: 2})
	s.planner.Leave(s.now, "a", 1)
	s.planner.Hear(s.now, "a", fleet.Offer{Session: 2})
	s.expect(s.planner.Summary().Provers == 1, "nor does a late farewell keep its next session out")
}

func TestBoastsAddNoCapacity(t *testing.T) {
	s := newStory(t, "a", "b")
	modest := s.room()
	boastful := s.offer("a", 0)
	boastful.Slots, boastful.Memory, boastful.Share = math.MaxInt, math.MaxInt64, math.NaN()
	s.planner.Hear(s.now, "a", boastful)
	s.planner.Tick(s.now.Add(catalog.RefreshEvery))
	s.expect(s.room() == modest, "capacity is measured")
}

func TestSuccessorTakesOverKeptWork(t *testing.T) {
	s := newStory(t, "a", "b", "c")
	s.accept(1)
	b := commands[command.Open](s)[0].Batch
	s.elect()
	s.planner.Accept(s.now, queue.Request{Key: b.Members[0], Model: theModel, Accepted: s.now})
	other := *b
	other.Members = []queue.Key{b.Members[0], {Tenant: "insurer", ID: "decided"}}
	s.expect(s.planner.Recover(s.now, other) == nil, "a batch needs all its members")
	s.expect(s.planner.Recover(s.now, *b) != nil, "the batch should be recovered")
	s.wait(clock.Warmup / 2)
	s.hear("c", duty.TaskID{Batch: b.ID, Run: true, Index: 0}, duty.TaskID{Batch: b.ID, Run: false, Index: 1}, duty.TaskID{Batch: b.ID, Run: false, Index: 99}, duty.TaskID{Batch: b.ID, Run: true, Index: -1})
	s.wait(clock.Warmup / 2)
	s.expect(s.latest("run 0").Order.Resume && s.do("run 0") == "c", "the run should go back to its prover")
	s.expect(s.latest("slice 1").Order.Resume && s.do("slice 1") == "c" && !s.latest("slice 2").Order.Resume, "and so should its slice")
	s.finish()
}

func TestTrials(t *testing.T) {
	failure := func(s *story) string {
		s.Helper()
		s.expect(len(commands[command.Tried](s)) == 1, "the trial should be over")
		return commands[command.Tried](s)[0].Failure
	}
	s := newStory(t)
	s.planner.Try(s.now, theModel)
	s.wait(trial.ProverTimeout)
	s.expect(failure(s) == "there are no provers", failure(s))

	for _, saboteurs := range []string{"abc", "abcd"} {
		s = newStory(t, "a", "b", "c", "d")
		s.planner.Try(s.now, theModel)
		for len(commands[command.Tried](s)) == 0 {
			s.wait(TickEvery)
			for _, a := range s.attempts("") {
				if strings.Contains(saboteurs, a.Prover.Name) {
					s.planner.Conclude(s.now, s.deliver(a).Order, command.Result{Failure: "out of memory"})
				} else if s.wanted("d", a) {
					s.planner.Conclude(s.now, a.Order, answering(a.Order, s.model.pretend(a.Order, 0)))
				}
			}
		}
		s.expect(strings.HasSuffix(failure(s), "out of memory") == (saboteurs == "abcd"), "one good prover is enough: "+failure(s))
	}
}

func TestIdleClusterThatSeemsTooSlowIsMeasuredAgain(t *testing.T) {
	s := newStory(t, "a")
	s.planner.catalog.Versions[0].Costs.Version.Log = math.Log(100)
	s.wait(catalog.RefreshEvery)
	s.expect(s.room() == 0, "it should seem too slow")
	s.expect(s.planner.Grant(1).Terms[theModel].TooSlow, "the gateways should be told why")
	for s.wait(TickEvery); s.room() <= 0; s.wait(time.Second) {
		s.expect(s.now.Sub(epoch) < time.Minute, "it should recover")
		s.planner.Want(s.now, theModel)
		for len(s.attempts("")) > 0 {
			s.wait(time.Second / 2)
			s.do("")
		}
	}
	s.expect(len(commands[command.Finish](s)) > 0, "by a trial")
	s.expect(!s.planner.Grant(1).Terms[theModel].TooSlow, "it should no longer be called too slow")
}

func TestCopiesNeverStarveASlowTask(t *testing.T) {
	s := newStory(t, "a")
	s.planner.catalog.Versions[0].Costs.Version.Log = math.Log(0.001) // a millisecond's work, behind a slow network
	s.accept(1)
	for !slices.ContainsFunc(s.attempts("run"), func(a *workload.Attempt) bool { return s.now.Sub(a.Started) > 3*time.Second }) {
		s.expect(s.now.Sub(epoch) < 10*time.Second, "every attempt was cancelled before it could finish")
		s.wait(TickEvery)
	}
}

func TestKeptWorkIsNoBacklog(t *testing.T) {
	s := newStory(t, "a")
	s.accept(1)
	b := commands[command.Open](s)[0].Batch
	s.elect()
	s.planner.Accept(s.now, queue.Request{Key: b.Members[0], Model: theModel, Accepted: s.now})
	s.planner.Recover(s.now, *b)
	s.hear("a")
	s.wait(clock.Warmup / 2)
	whole := s.planner.Snapshot().Backlog
	s.hear("a", duty.TaskID{Batch: b.ID, Run: true, Index: 0}, duty.TaskID{Batch: b.ID, Run: false, Index: 0}, duty.TaskID{Batch: b.ID, Run: false, Index: 1}, duty.TaskID{Batch: b.ID, Run: false, Index: 2}, duty.TaskID{Batch: b.ID, Run: false, Index: 3})
	s.wait(clock.Warmup / 2)
	s.expect(s.planner.Snapshot().Backlog < whole/2, "a successor should not refuse requests for work that is done")
	a := s.deliver(s.latest("run 0"))
	s.planner.Conclude(s.now, a.Order, command.Result{Answer: s.model.pretend(a.Order, 0)})
	a = s.deliver(s.latest("slice 1"))
	s.wait(time.Second)
	s.planner.Conclude(s.now, a.Order, command.Result{Answer: s.model.pretend(a.Order, 0)})
	s.expect(s.planner.Record().Relay == 0, "nor take the rush of kept proofs for the usual wait to be verified")
}
