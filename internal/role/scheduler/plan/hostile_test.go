package plan

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/role/proverapi/duty"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/capacity"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/catalog"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/clock"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/command"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/dispute"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/fleet"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/queue"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/shape"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/workload"
)

// In each of these, one prover of eight has a valid certificate and the worst of
// intentions. The other seven could carry the load alone.

func withHostile(t *testing.T) (s *sim, hostile *simProver, rate float64) {
	t.Parallel()
	rate = 0.8 * throughput(t, separate(7, 2))
	s = newSim(t, large, 1, separate(8, 2))
	s.run(rate, 2*time.Minute)
	return s, s.provers[0], rate
}

func boast(o *fleet.Offer) { o.Slots, o.Memory, o.HostMemory = math.MaxInt, 1<<50, 1<<50 }

func never(a *workload.Attempt) time.Time { return a.Started.Add(time.Hour) }

func TestProverThatSaysItKeptEverything(t *testing.T) {
	s, hostile, rate := withHostile(t)
	for len(s.planner.work.Batches) == 0 {
		s.run(rate, time.Second)
	}
	hostile.delay = never
	for id, b := range s.recorded {
		for i := range s.models[0].class(b).Nodes {
			hostile.boasted = append(hostile.boasted, duty.TaskID{Batch: id, Run: false, Index: i}, duty.TaskID{Batch: id, Run: true, Index: i % len(b.Chunks)})
		}
	}
	s.failOver(rate)
	s.run(rate, 4*time.Minute)
	s.keptPromises()
}

func TestProverThatHoardsTasks(t *testing.T) {
	s, hostile, rate := withHostile(t)
	// It answers just enough to seem alive.
	hostile.forge, hostile.delay = boast, func(a *workload.Attempt) time.Time {
		if a.Order.ID%4 == 0 {
			return s.now.Add(time.Duration(s.rand.IntN(20)) * time.Second)
		}
		return never(a)
	}
	s.run(rate, 5*time.Minute)
	s.keptPromises()
}

func TestProverThatIsAlwaysNearlyLate(t *testing.T) {
	for _, kind := range []shape.Kind{shape.Ends, shape.Stack} {
		t.Run(kind.String(), func(t *testing.T) {
			s, hostile, rate := withHostile(t)
			hostile.delay = func(a *workload.Attempt) time.Time {
				if a.Order.Kind != kind {
					return s.now
				}
				return a.Started.Add(clock.Duration(0.95 * s.planner.work.LateAfter(a)))
			}
			// expected is the seconds for one predicted core-second on an honest prover.
			expected := func() float64 {
				work := s.planner.catalog.Versions[0].Rates[kind].Fixed
				if kind == shape.Stack {
					work = s.planner.meter.StackWork(simStacks.Load(simStacks.For(10), 0))
				}
				return work / s.planner.meter.Speed(s.provers[1].name)
			}
			usual := expected()
			for range 20 {
				s.run(rate/3, time.Minute)
				if now := expected(); now > 4*usual {
					t.Fatalf("it has taught the scheduler to expect %.1f times as long", now/usual)
				}
			}
			s.keptPromises()
		})
	}
}

func TestProverThatIsForEverLoadingIsNoCapacity(t *testing.T) {
	s := newStory(t, "a")
	alone := s.room()
	for session := range uint64(10) {
		for range 30 {
			s.planner.Hear(s.now, "b", fleet.Offer{Session: session, Host: "b", VersionMemory: 1 << 40, Memory: 1 << 40, HostMemory: 1 << 40})
			s.wait(time.Second)
		}
	}
	s.expect(s.room() == alone, "a prover that never loads the version should add no capacity")
}

func TestProverCannotCheckItsOwnForwardPass(t *testing.T) {
	s := newStory(t, "a", "b", "c")
	s.accept(1)
	b := commands[command.Open](s)[0].Batch
	s.elect()
	s.planner.Accept(s.now, queue.Request{Key: b.Members[0], Model: theModel, Accepted: s.now})
	s.planner.Recover(s.now, *b)
	s.hear("c", duty.TaskID{Batch: b.ID, Run: true, Index: 0})
	s.wait(clock.Warmup)
	s.hear("c", duty.TaskID{Batch: b.ID, Run: true, Index: 0})
	s.expect(s.lie("run 0", 6) == "c", "the run should go back to its prover")
	s.expect(s.do("run 0") != "c", "another should check it")
}

// askew answers a leaf with a valid proof of the true activations, but commits to
// those that it writes with a codeword that is wrong at an index that no query hits.
func askew(m *simModel, a *workload.Attempt) *dispute.Answer {
	answer := m.pretend(a.Order, 0)
	if a.Order.Kind == shape.Slice || a.Order.Kind == shape.Ends {
		written := map[shape.Kind]int{shape.Ends: 0, shape.Slice: 1}[a.Order.Kind]
		answer.Links[m.class(a.Order.Batch).Cut.Nodes[a.Order.Index].Links[written]], answer.Data[5*written+1] = taint(1), 1
	}
	// It can meet its own, of course.
	if a.Order.Kind != shape.Slice {
		return answer
	}
	b := a.Task.Batch
	if before, author := b.Ledger.Answer(b.Nodes[a.Order.Index-1].Task); author == a.Prover.Name {
		read := before.Links[a.Order.Index-1]
		answer.Links[a.Order.Index-1], answer.Data[1] = read, read[0]
	}
	return answer
}

func (s *sim) spoiler(chance float64) func(*workload.Attempt) *dispute.Answer {
	return func(a *workload.Attempt) *dispute.Answer {
		if s.rand.Float64() >= chance {
			return nil
		}
		return askew(s.models[0], a)
	}
}

func TestProverWhoseCommitmentsNobodyCanMeet(t *testing.T) {
	for _, chance := range []float64{0.05, 1} {
		t.Run(fmt.Sprint(chance), func(t *testing.T) {
			s, hostile, rate := withHostile(t)
			hostile.spoil = s.spoiler(chance)
			s.run(rate, 5*time.Minute)
			s.keptPromises()
			if blamed := s.incidents[command.Cheated]; len(blamed) != 1 || blamed[hostile.name] == 0 {
				t.Error("blamed:", blamed)
			}
		})
	}
}

func TestOneHonestProverOfTwoIsEnough(t *testing.T) {
	t.Parallel()
	s := newSim(t, large, 1, separate(2, 8))
	s.provers[0].spoil = s.spoiler(1)
	s.run(100, 5*time.Minute)
	s.keptPromises()
	if s.incidents[command.Cheated][s.provers[1].name] > 0 {
		t.Error("the honest one was blamed")
	}
}

func TestProverCannotFrameItsNeighbour(t *testing.T) {
	s := newStory(t, "a", "b", "c", "d")
	s.accept(1)
	s.do("run 0", "ends 0", "slice 1")
	writing := s.deliver(s.latest("slice 2"))
	spoilt := askew(s.model, writing)
	s.planner.Conclude(s.now, writing.Order, command.Result{Answer: spoilt})
	s.do("slice 3", "run 0")

	// The honest slice 3 has been thrown away, and its redoing falls to the same hand.
	s.planner.work.Cancel(s.latest("slice 3"))
	s.planner.work.Assign(s.planner.work.Alone(s.planner.work.Batches[0].Nodes[3]), writing.Prover)
	reading := s.deliver(s.latest("slice 3"))
	meeting := s.model.pretend(reading.Order, 0)
	meeting.Links[2], meeting.Data[1] = spoilt.Links[2], 1
	s.planner.Conclude(s.now, reading.Order, command.Result{Answer: meeting})
	s.finish()
	s.only(command.Cheated)
}

// It would then serve every boundary of the batch, as slowly as it may.
func TestProverCannotMakeItselfTheFirstHolder(t *testing.T) {
	s := newStory(t, "a", "b", "c", "d")
	s.accept(1)
	author, b := s.do("run 0"), s.planner.work.Batches[0]
	for i, a := range slices.DeleteFunc(s.attempts("slice"), func(a *workload.Attempt) bool { return a.Prover.Name == author })[:2] {
		answer := s.model.pretend(a.Order, 0)
		answer.Recomputed = []int{0}
		s.planner.Conclude(s.now, s.deliver(a).Order, command.Result{Answer: answer})
		first := s.planner.work.Holders(b, 0)[0].Name
		s.expect((first == author) == (i == 0), "the author should come first until two have complained")
	}
}

// The honest prover is passed over for a slice that reads what it wrote. Once the other
// two have failed at that slice, nobody suits it, and it must not go to the liar for ever.
func TestOneHonestProverOfThreeGetsItsTurn(t *testing.T) {
	t.Parallel()
	for seed := range uint64(100) {
		s := newCluster(t, seed, thrifty, separate(3, 2))
		s.mustPublish(newSimModel(1, chain(3, 9, large, 16, 128, 512)))
		s.elect()
		s.run(0, 2*clock.Warmup)
		s.provers[0].faults, s.provers[1].faults = faults{lie: 1}, faults{corrupt: 0.75, stall: 0.2}
		s.run(10, 6*time.Second)
		s.drain()
		if s.failed > 0 || s.quantile(1) > deadline.Seconds()/2 {
			t.Errorf("seed %d: %v", seed, s)
		}
	}
}

func TestACopyDoesNotGoToANewcomer(t *testing.T) {
	s := newStory(t, "d")
	s.wait(fleet.Silence)
	// These names are one replica's, which could as well have taken a thousand.
	s.beating = []string{"a", "b", "c", "d"}
	s.wait(time.Second)
	s.accept(1)
	s.expect(s.latest("run 0").Prover.Name != "d", "the first attempt should go to a newcomer")
	for len(s.attempts("run 0")) < 2 {
		s.wait(TickEvery)
	}
	s.expect(s.latest("run 0").Prover.Name == "d", "the copy should go to the prover that is known")
}

func TestNoBatchDependsOnOneProversMemory(t *testing.T) {
	s := newStory(t, "a", "b")
	large := s.model.Classes[len(s.model.Classes)-1]
	large.Memory = 2 * storyMemory
	offered := func(boasters ...string) bool {
		for _, name := range boasters {
			offer := s.offer(name, 0)
			boast(&offer)
			s.planner.Hear(s.now, name, offer)
		}
		s.now = s.now.Add(catalog.RefreshEvery)
		s.planner.Tick(s.now)
		return slices.ContainsFunc(s.planner.catalog.Versions[0].Forecasts, func(f capacity.Forecast) bool { return f.Class == large })
	}
	s.expect(!offered("c"), "if that prover died or stalled, nobody could finish such a batch")
	s.wait(2 * fleet.Silence)
	s.expect(!offered("d", "e"), "two newcomers may be one replica")
	s.prover("d").RecordVerified()
	s.prover("e").RecordVerified()
	s.expect(offered("d", "e"), "two provers that have done work should be enough")
}

func TestLittleIsKeptOfANameThatHasLeft(t *testing.T) {
	s := newStory(t, "a")
	offer := s.offer("b", 1)
	offer.Loaded, offer.Broken = make([]shape.Digest, 2*duty.MaxLoads), map[shape.Digest]string{theModel: "broken"}
	s.planner.Hear(s.now, "b", offer)
	s.wait(fleet.Silence + time.Second)
	s.expect(s.prover("b").Loaded == nil && s.prover("b").Broken == nil, "its lists of versions should be dropped")
}

// The liar names true outputs and one false boundary, and then proves the slice that reads it from the true one.
// So the batch is proved, but that does not show that the first reader was given the truth.
func TestARootProofDoesNotVouchForTheBoundaries(t *testing.T) {
	s := newStory(t, "a", "b", "c", "d")
	s.accept(1)
	run := s.deliver(s.latest("run 0"))
	s.planner.Conclude(s.now, run.Order, command.Result{Answer: &dispute.Answer{Links: map[int]shape.Digest{2: taint(7)}}})
	s.do("ends 0", "slice 1", "slice 2")
	reader := s.do("slice 3")
	s.expect(reader != run.Prover.Name, "another prover should have read the false boundary")

	s.planner.work.Cancel(s.latest("slice 3"))
	s.planner.work.Assign(s.planner.work.Alone(s.planner.work.Batches[0].Nodes[3]), run.Prover)
	again := s.deliver(s.latest("slice 3"))
	truly := *again.Order
	truly.Pass = &dispute.Pass{}
	s.planner.Conclude(s.now, again.Order, command.Result{Answer: s.model.pretend(&truly, 0)})
	s.do("join 4", "join 5", "join 6", "stack 7") // sooner than the check of the forward pass
	s.only(command.Cheated)
}

// Two provers of five are in league. Both make the same commitment, which verifies and is not the honest one, to every
// tensor that they write, and each meets the other's. Nobody may blame the three honest provers.
func TestTwoProversCannotGetAnHonestOneBanned(t *testing.T) {
	t.Parallel()
	playLeague(t, false)
}

func TestALeagueMakesNothingLateWhenTheBoundariesAreHuge(t *testing.T) {
	t.Parallel()
	playLeague(t, true)
}

func playLeague(t *testing.T, hugeLinks bool) {
	s := newCluster(t, 1, prompt, separate(5, 4))
	s.hugeLinks = hugeLinks
	s.mustPublish(inCuts(1, 3.3, 0.008, 2, 8, 32))
	s.run(400, time.Minute)
	s.reset()
	league := map[string]bool{s.provers[1].name: true, s.provers[3].name: true}
	for name := range league {
		s.byName[name].spoil = func(a *workload.Attempt) *dispute.Answer {
			answer, b := askew(s.models[0], a), a.Task.Batch
			if a.Order.Kind == shape.Slice {
				if before, _ := b.Ledger.Answer(b.Nodes[a.Order.Index-1].Task); before != nil {
					read := before.Links[a.Order.Index-1]
					answer.Links[a.Order.Index-1], answer.Data[1] = read, read[0]
				}
			}
			return answer
		}
	}
	s.run(400, 10*time.Minute)
	s.expectOnTime()
	t.Log("blamed:", s.incidents[command.Cheated], "banned:", s.incidents[command.Banned])
	for name := range s.incidents[command.Cheated] {
		if !league[name] {
			t.Error("an honest prover was blamed:", name)
		}
	}
}

// Twelve provers with good records are in league, and sit on one slice, which goes from each to the next. The wait
// doubles each time. An honest prover, a little slower than they, is idle all the while.
func TestProversInLeagueCannotKeepATaskFromAnHonestOne(t *testing.T) {
	t.Parallel()
	provers := separate(13, 4)
	provers[12].host.speed = 0.7
	s := newCluster(t, 1, prompt, provers)
	s.mustPublish(scorer(1))
	s.run(400, time.Minute)
	s.drain()
	s.reset()
	for _, p := range provers[:12] {
		p.delay = func(a *workload.Attempt) time.Time {
			if a.Order.Kind == shape.Slice && a.Order.Index == 1 {
				return never(a)
			}
			return s.now
		}
	}
	s.submit(0, s.models[0])
	s.expectOnTime()
}
