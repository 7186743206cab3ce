package plan

import (
	"slices"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/scheduler/plan/fleet"
)

// trustedStory has proved the ends of a batch, and all its provers have good records.
func trustedStory(t *testing.T) *story {
	s := newStory(t, "a", "b", "c")
	for _, p := range s.planner.fleet.Live() {
		for range fleet.TrustAt {
			p.NoteVerified()
		}
	}
	s.accept(1)
	s.do("run", "ends")
	return s
}

// pass answers a slice with a proof that is only read.
func (s *story) pass(task string, lie uint64) (who string) {
	s.Helper()
	a := s.deliver(s.latest(task))
	a.started = a.started.Add(-time.Second)
	s.expect(s.planner.Trusts(a), "its prover should be trusted")
	answer := s.model.pretend(a, lie)
	answer.Unchecked = true
	s.planner.Answered(s.now, a, answer)
	return a.prover.Name
}

// verify answers every Check so far, and finds one node's proof false.
func (s *story) verify(bad int) (checked []int) {
	for _, c := range commands[Check](s) {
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
	nodes := s.planner.work.batches[0].nodes
	s.do("join 4")
	s.expect(nodes[1].answer().Data != nil, "a proof should be kept while any could be thrown away")
	s.do("join 5")
	s.expect(nodes[1].answer().Data == nil && nodes[4].answer().Data != nil, "just the joined proofs should be dropped")
	s.finish()
	s.expect(len(commands[Check](s)) == 0, "no slice should have been verified")
}

func TestAFailedJoinHasItsSlicesVerified(t *testing.T) {
	s := trustedStory(t)
	s.pass("slice 1", 0)
	forger := s.pass("slice 2", 0)
	s.pass("slice 3", 0)
	s.do("join 5")
	join := s.deliver(s.latest("join 4"))
	before := join.prover.Standing
	s.planner.Failed(s.now, join, "a child does not verify")
	s.expect(len(s.attempts("join 4")) == 0 && join.prover.Standing == before, "the join should wait, and its prover is not at fault")
	s.expect(slices.Equal(s.verify(2), []int{1, 2}), "the join's own slices should be verified")
	s.only(Cheated, forger)
	s.expect(s.latest("slice 2").prover.Name != forger && !s.prover(forger).Trusted(), "the forger should be passed over, and not trusted")
	s.finish()
}

func TestAJoinThatFailsForNoReasonCostsOneCheck(t *testing.T) {
	s := trustedStory(t)
	s.pass("slice 3", 0)
	for range 2 {
		s.planner.Failed(s.now, s.deliver(s.latest("join 5")), "no")
		s.expect(len(s.verify(-1)) == 1, "the slice should be verified once")
	}
	s.only(Cheated)
	s.finish()
}

func TestAnUncheckedProofDiscreditsNobody(t *testing.T) {
	s := trustedStory(t)
	s.do("slice 1", "slice 3")
	forger := s.pass("slice 2", 7)
	b := s.planner.work.batches[0]
	s.expect(!b.ledger.Disputed() && b.nodes[3].answer() != nil, "nothing should be thrown away on its word")
	s.verify(2)
	s.only(Cheated, forger)
	s.expect(!b.ledger.Disputed() && b.nodes[3].answer() != nil, "its neighbour should stand")
	s.finish()
}

func TestAValidProofOfALieIsStillFoundOut(t *testing.T) {
	s := trustedStory(t)
	s.pass("slice 1", 0)
	s.pass("slice 3", 0)
	liar := s.pass("slice 2", 7)
	s.expect(len(s.verify(-1)) == 3, "every slice should be verified first")
	again := s.deliver(s.latest("slice 2"))
	again.started = again.started.Add(-time.Second)
	s.expect(!s.planner.Trusts(again), "nothing more of the batch should be trusted")
	s.planner.Answered(s.now, again, s.model.pretend(again, 0))
	s.finish()
	s.only(Cheated, liar)
}

// Junk takes no time to make. Measured, it would have more work admitted than can be done.
func TestAnImplausiblyQuickSliceIsNotTrusted(t *testing.T) {
	s := trustedStory(t)
	s.expect(!s.planner.Trusts(s.deliver(s.latest("slice 1"))), "a slice that took no time should be verified")
}

func TestWhoIsCaughtHasItsOtherSlicesVerified(t *testing.T) {
	s := trustedStory(t)
	forger := s.prover(s.pass("slice 1", 0))
	s.planner.work.cancel(s.latest("slice 3"))
	s.planner.work.assign(s.planner.work.batches[0].nodes[3], forger)
	s.pass("slice 3", 0)
	s.do("join 5")
	s.planner.judge.blame(forger, fleet.BadProof, s.planner.work.batches[0].runs[0], "in another batch")
	s.expect(slices.Equal(s.verify(1), []int{1}), "just its slice that no join has vouched for should be verified")
}

// The driver asks Trusts when an answer comes, and gives it only once it has been read.
func TestWhoIsCaughtHasASliceUnderWayVerified(t *testing.T) {
	s := trustedStory(t)
	a := s.deliver(s.latest("slice 1"))
	answer := s.model.pretend(a, 0)
	answer.Unchecked = true
	s.planner.judge.blame(a.prover, fleet.BadProof, s.planner.work.batches[0].runs[0], "in another batch")
	s.planner.Answered(s.now, a, answer)
	s.expect(slices.Equal(s.verify(1), []int{1}), "the slice should be verified")
}
