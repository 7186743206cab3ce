package plan

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/command"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/dispute"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/fleet"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/queue"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/shape"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/workload"
)

// sharedStory has three versions of one slice, with a request each. Their slices have been passed on unchecked,
// and their batches are in one stack.
func sharedStory(t *testing.T) *story {
	s := trustedProvers(t)
	s.model.Model = newSimModel(0, flat(1, costs{slice: 0.1}, func(int) int { return 4 }, 1)).Model
	for id := range byte(3) {
		s.planner.Describe(s.now, shape.Digest{2 + id}, s.model.Model, s.model.costs)
	}
	s.wait(time.Second)
	for id := range byte(3) {
		s.planner.Accept(s.now, queue.Request{
			Key: queue.Key{Tenant: "insurer", ID: fmt.Sprint(id)}, Model: shape.Digest{2 + id}, Accepted: s.now, Due: s.now.Add(prompt.Target), Expires: time.Hour,
		})
	}
	for len(s.attempts("stack")) == 0 {
		switch {
		case len(s.attempts("slice")) > 0:
			s.pass("slice", 0)
		case len(s.attempts("")) > 0:
			s.do("")
		default:
			s.wait(TickEvery)
		}
	}
	s.expect(len(s.latest("stack").Order.Members) == 3, "the batches should share a stack")
	return s
}

// hold answers a stack with a proof that holds only some of its members.
func (s *story) hold(a *workload.Attempt, held ...bool) {
	s.Helper()
	s.planner.Conclude(s.now, s.deliver(a).Order, command.Result{Answer: &dispute.Answer{}, Held: held})
}

// sealed checks the stacks that have been finished. Each is a list of its batches' versions and places.
func (s *story) sealed(want string) {
	s.Helper()
	var stacks [][]string
	for _, c := range commands[command.Finish](s) {
		var batches []string
		for _, b := range c.Stack.Batches {
			batches = append(batches, fmt.Sprint(b.Batch.Model[0], "@", b.Place))
		}
		stacks = append(stacks, batches)
	}
	s.expect(fmt.Sprint(stacks) == want, fmt.Sprint("sealed ", stacks, ", want ", want))
}

func TestVersionsShareOneStackAndOneSeal(t *testing.T) {
	s := sharedStory(t)
	s.finish()
	s.sealed("[[2@0 3@1 4@2]]")
}

func TestAFalseSliceIsTracedAndHoldsUpNoOtherMember(t *testing.T) {
	s := sharedStory(t)
	stack := s.latest("stack")
	_, forger := stack.Tasks[1].Batch.Ledger.Answer(shape.Task{Kind: shape.Slice, Index: 1})
	s.hold(stack, true, false, true)
	s.sealed("[[2@0 4@1]]")
	s.expect(len(s.attempts("stack")) == 0 && slices.Equal(s.verify(1), []int{1}), "the slice that was left out should be verified first, and no other")
	s.only(command.Cheated, forger)
	s.finish()
	s.sealed("[[2@0 4@1] [3@0]]")
}

func TestAMemberThatIsFalselyLeftOutGoesToAnotherProver(t *testing.T) {
	s := sharedStory(t)
	first := s.latest("stack")
	s.hold(first, true, true, false)
	s.verify(-1)
	s.expect(s.do("stack") != first.Prover.Name, "another prover should have had it, at once")
	s.sealed("[[2@0 3@1] [4@0]]")
	s.only(command.Cheated)
}

func TestAStalledStackIsCopiedWholeAndSealedOnce(t *testing.T) {
	s := sharedStory(t)
	first := s.latest("stack")
	for len(s.attempts("stack")) == 1 {
		s.wait(TickEvery)
	}
	second := s.latest("stack")
	s.expect(len(second.Order.Members) == 3 && second.Prover != first.Prover, "another prover should have all the members")
	s.hold(first, true, true, true)
	s.expect(!s.wanted(second.Prover.Name, second), "the copy should be cancelled")
	s.sealed("[[2@0 3@1 4@2]]")
}

func TestAMemberThatKillsItsStacksEndsUpAlone(t *testing.T) {
	s := sharedStory(t)
	for range 100 {
		for _, a := range s.attempts("stack") {
			if slices.ContainsFunc(a.Order.Members, func(m command.Member) bool { return m.Batch.Model[0] == 3 }) {
				s.planner.Conclude(s.now, s.deliver(a).Order, command.Result{Failure: "out of memory"})
			} else {
				s.hold(a, true)
			}
		}
		s.verify(-1)
		s.wait(TickEvery)
	}
	s.sealed("[[2@0] [4@0]]")
}

func TestAStackOutlivesTheMemberThatNamesIt(t *testing.T) {
	s := sharedStory(t)
	stack := s.latest("stack")
	s.planner.Decide(s.now, stack.Order.Batch.Members...)
	s.hold(stack, true, true, true)
	s.sealed("[[3@1 4@2]]")
}

func TestLoneStacksAlternateBetweenTwoProversThatHaveTheirWiring(t *testing.T) {
	s := newCluster(t, 1, prompt, separate(8, 4))
	s.wiring = unitSeconds
	s.elect()
	s.mustPublish(newSimModel(1, flat(2, costs{slice: 0.1}, func(int) int { return 4 }, 1)))
	for range 30 {
		s.submit(0, s.models[0])
		s.drain()
	}
	hashed := 0
	for _, p := range s.provers {
		if p.hashed[simKey{model: theModel, slices: 2, node: -1}] {
			hashed++
		}
	}
	if hashed != 2 {
		t.Error(hashed, "provers hashed the wiring")
	}
}

func TestAWideProverRunsSeveralTasksUnslowed(t *testing.T) {
	for slots, want := range map[int]float64{2: 0.5, 4: 1, 8: 1} {
		var f fleet.Fleet
		p, _ := f.Hear(epoch, "a", fleet.Offer{Slots: slots})
		f.AllotSlots()
		job := &fleet.Job{}
		p.Start(epoch, job)
		p.Start(epoch, &fleet.Job{})
		if got := job.Service(epoch.Add(time.Second)); got != want || p.Crowding() != 2/float64(slots) || p.Idle() != (slots == 8) {
			t.Errorf("with %d slots, one of two tasks had %v of a second, and the crowding is %v", slots, got, p.Crowding())
		}
	}
}

func TestARefusedStackSaysNothingOfTheStoresSpeed(t *testing.T) {
	s := newStory(t, "a", "b", "c", "d")
	s.storesStall = true
	s.accept(0)
	s.accept(1)
	s.wait(prompt.Target)
	s.finish()
	stack := s.planner.work.Sealing[0].Stack
	s.planner.Sealed(s.now, stack, 0)
	usual := s.planner.Record().Storing
	s.wait(3 * time.Second)
	s.planner.Unstored(s.now, stack)
	if now := s.planner.Record().Storing; now != usual {
		t.Errorf("storing is thought to take %v s, and no longer %v", now, usual)
	}
}
