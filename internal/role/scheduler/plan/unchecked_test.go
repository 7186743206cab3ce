package plan

import (
	"slices"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/command"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/fleet"
)

func trustedProvers(t *testing.T) *story {
	s := newStory(t, "a", "b", "c")
	for _, p := range s.planner.fleet.Live() {
		for range fleet.TrustAt {
			p.RecordVerified()
		}
	}
	return s
}

// trustedStory has proved the ends of a batch, and all its provers have good records.
func trustedStory(t *testing.T) *story {
	s := trustedProvers(t)
	s.accept(1)
	s.do("run", "ends")
	return s
}

// pass answers a slice with a proof that is only read.
func (s *story) pass(task string, lie uint64) (who string) {
	s.Helper()
	a := s.deliver(s.latest(task))
	a.Started = a.Started.Add(-time.Second)
	s.expect(s.planner.judge.Trusts(a), "its prover should be trusted")
	answer := s.model.pretend(a.Order, lie)
	answer.Unchecked = true
	s.planner.Conclude(s.now, a.Order, command.Result{Answer: answer})
	return a.Prover.Name
}

// verify answers every Check so far, and finds one node's proof false.
func (s *story) verify(bad int) (checked []int) {
	for _, c := range commands[command.Check](s) {
		s.planner.Checked(s.now, c, map[int]string{bad: "it does not verify"}[c.Node])
		checked = append(checked, c.Node)
	}
	slices.Sort(checked)
	return checked
}

func TestHonestSlicesAreLeftToTheirJoins(t *testing.T) {
	s := trustedStory(t)
	s.pass("slice 1", 0)
	s.pass("slice 2", 0)
	s.pass("slice 3", 0)
	nodes := s.planner.work.Batches[0].Nodes
	s.do("join 4")
	s.expect(nodes[1].Answer().Data != nil, "a proof should be kept while any could be thrown away")
	s.do("join 5")
	s.expect(nodes[1].Answer().Data == nil && nodes[4].Answer().Data != nil, "just the joined proofs should be dropped")
	s.finish()
	s.expect(len(commands[command.Check](s)) == 0, "no slice should have been verified")
}

func TestAFailedJoinHasItsSlicesVerified(t *testing.T) {
	s := trustedStory(t)
	s.pass("slice 1", 0)
	forger := s.pass("slice 2", 0)
	s.pass("slice 3", 0)
	s.do("join 5")
	join := s.deliver(s.latest("join 4"))
	before := join.Prover.Reputation
	s.planner.Conclude(s.now, join.Order, command.Result{Failure: "a child does not verify"})
	s.expect(len(s.attempts("join 4")) == 0 && join.Prover.Reputation == before, "the join should wait, and its prover is not at fault")
	s.expect(slices.Equal(s.verify(2), []int{1, 2}), "the join's own slices should be verified")
	s.only(command.Cheated, forger)
	s.expect(s.latest("slice 2").Prover.Name != forger && !s.prover(forger).Trusted(), "the forger should be passed over, and not trusted")
	s.finish()
}

func TestAJoinThatFailsForNoReasonCostsOneCheck(t *testing.T) {
	s := trustedStory(t)
	s.pass("slice 3", 0)
	for range 2 {
		s.planner.Conclude(s.now, s.deliver(s.latest("join 5")).Order, command.Result{Failure: "no"})
		s.expect(len(s.verify(-1)) == 1, "the slice should be verified once")
	}
	s.only(command.Cheated)
	s.finish()
}

func TestAnUncheckedProofDiscreditsNobody(t *testing.T) {
	s := trustedStory(t)
	s.do("slice 1", "slice 3")
	forger := s.pass("slice 2", 7)
	b := s.planner.work.Batches[0]
	s.expect(!b.Ledger.Disputed() && b.Nodes[3].Answer() != nil, "nothing should be thrown away on its word")
	s.verify(2)
	s.only(command.Cheated, forger)
	s.expect(!b.Ledger.Disputed() && b.Nodes[3].Answer() != nil, "its neighbour should stand")
	s.finish()
}

func TestAValidProofOfALieIsStillFoundOut(t *testing.T) {
	s := trustedStory(t)
	s.pass("slice 1", 0)
	s.pass("slice 3", 0)
	liar := s.pass("slice 2", 7)
	s.expect(len(s.verify(-1)) == 3, "every slice should be verified first")
	again := s.deliver(s.latest("slice 2"))
	again.Started = again.Started.Add(-time.Second)
	s.expect(!s.planner.judge.Trusts(again), "nothing more of the batch should be trusted")
	s.planner.Conclude(s.now, again.Order, command.Result{Answer: s.model.pretend(again.Order, 0)})
	s.finish()
	s.arbitrate()
	s.only(command.Cheated, liar)
}

// Junk takes no time to make. Measured, it would have more work admitted than can be done.
func TestAnImplausiblyQuickSliceIsNotTrusted(t *testing.T) {
	s := trustedStory(t)
	s.expect(!s.planner.judge.Trusts(s.deliver(s.latest("slice 1"))), "a slice that took no time should be verified")
}

func TestWhoIsCaughtHasItsOtherSlicesVerified(t *testing.T) {
	s := trustedStory(t)
	forger := s.prover(s.pass("slice 1", 0))
	s.planner.work.Cancel(s.latest("slice 3"))
	s.planner.work.Assign(s.planner.work.Alone(s.planner.work.Batches[0].Nodes[3]), forger)
	s.pass("slice 3", 0)
	s.do("join 5")
	s.catch(forger)
	s.expect(slices.Equal(s.verify(1), []int{1}), "just its slice that no join has vouched for should be verified")
}

// The driver is told whether to trust an answer when it comes, and gives it only once it has been read.
func TestWhoIsCaughtHasASliceUnderWayVerified(t *testing.T) {
	s := trustedStory(t)
	a := s.deliver(s.latest("slice 1"))
	answer := s.model.pretend(a.Order, 0)
	answer.Unchecked = true
	s.catch(a.Prover)
	s.planner.Conclude(s.now, a.Order, command.Result{Answer: answer})
	s.expect(slices.Equal(s.verify(1), []int{1}), "the slice should be verified")
}
