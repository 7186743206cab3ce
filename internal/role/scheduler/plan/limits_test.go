package plan

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/command"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/fleet"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/report"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/shape"
)

// describe makes more versions known, like the story's own.
func (s *story) describe(n int) (models []shape.Digest) {
	for i := range n {
		models = append(models, shape.Digest{2, byte(i)})
		s.planner.Describe(s.now, models[i], s.model.Model, s.model.costs)
	}
	return models
}

func TestProversHoldFortySmallVersions(t *testing.T) {
	s := newStory(t, "a")
	s.describe(40)
	s.wait(TickEvery)
	s.expect(len(s.planner.Orders("a").Load) == 41, "every version should be loaded")
}

func TestAVersionBeyondWhatFitsIsBusy(t *testing.T) {
	s := newStory(t, "a")
	s.model.Resident = storyMemory / 4
	models := append([]shape.Digest{theModel}, s.describe(5)...)
	ask := func(models []shape.Digest, d time.Duration) (admitted []shape.Digest) {
		for range d / time.Second {
			for _, model := range models {
				s.planner.Want(s.now, model)
			}
			s.wait(time.Second)
		}
		return slices.DeleteFunc(slices.Clone(models), func(model shape.Digest) bool { return s.roomFor(model) == 0 })
	}
	s.expect(slices.Equal(ask(models, 30*time.Second), models[:4]), "just the four that fit should be admitted")
	refusals := s.planner.Summary().Refusals
	s.expect(len(refusals) == 2 && len(commands[command.Refusal](s)) == 2, "each of the others should be reported, once")
	for _, r := range refusals {
		shown := slices.ContainsFunc(s.planner.Snapshot().Models, func(m report.ModelView) bool { return m.Refused == r.Why })
		s.expect(slices.Contains(models[4:], r.Model) && strings.Contains(r.Why, "memory") && shown, "the operator should be told why")
	}
	s.expect(slices.Equal(ask(models[2:], 30*time.Second), models[2:]), "versions that nobody asks for should make way")
	s.expect(len(s.planner.Summary().Refusals) == 0, "nothing is refused any more")
}

func TestAVersionThatFitsNoProverIsRefusedUntried(t *testing.T) {
	s := newStory(t, "a", "b")
	for _, c := range s.model.Classes {
		c.Memory = 2 * storyMemory
	}
	s.planner.Try(s.now, theModel)
	s.wait(time.Second)
	tried := commands[command.Tried](s)
	s.expect(len(commands[command.Open](s)) == 0, "no prover should be given a task that would kill it")
	s.expect(len(tried) == 1 && strings.Contains(tried[0].Failure, "memory"), "the trial should fail, and say why")
}

func TestATrialThatKillsItsProversEnds(t *testing.T) {
	s := newStory(t, "a", "b")
	s.planner.Try(s.now, theModel)
	for range 10 {
		s.wait(time.Second)
		for _, a := range s.attempts("") {
			s.planner.Leave(s.now, a.Prover.Name, 0)
		}
	}
	s.expect(len(commands[command.Tried](s)) == 1 && commands[command.Tried](s)[0].Failure != "", "the trial should have failed")
}

func TestASecondProverWithTheSameNameIsRefused(t *testing.T) {
	s := newStory(t)
	s.accept(1)
	for range 100 {
		s.planner.Hear(s.now, "a", s.offer("a", 1))
		s.planner.Hear(s.now, "a", s.offer("a", 2))
		s.wait(TickEvery)
	}
	s.planner.Leave(s.now, "a", 2)
	s.only(command.Left)
	for range fleet.Silence / TickEvery / 2 {
		s.planner.Hear(s.now, "a", s.offer("a", 3))
		s.wait(TickEvery)
	}
	s.expect(s.prover("a").Session == 3, "a prover that has restarted should soon be heard")
}

func TestEveryChunksOutputsFitInAMessage(t *testing.T) {
	for _, rowBytes := range []int{100, 34_000, 2 << 20} {
		m := shape.NewModel(chain(2, 9, large, allSizes...), rowBytes, 0)
		for _, c := range m.Classes {
			for _, chunk := range m.Chunks(c.Rows, c.Rows) {
				if size := (chunk.Hi - chunk.Lo) * rowBytes; size > 8<<20 {
					t.Errorf("a batch of %d has a chunk of %d bytes", c.Rows, size)
				}
			}
		}
	}
}

func TestStoresThatFallBehindMeanBusy(t *testing.T) {
	s := newStory(t, "a", "b", "c", "d")
	s.storesStall = true
	s.accept(1)
	s.finish()
	s.wait(deadline)
	s.expect(s.room() == 0, "a batch has waited for the stores for a whole deadline")
	s.store()
	s.wait(TickEvery)
	s.expect(s.room() > 0 && s.planner.Record().Storing < 1, "one outage should not be taken for their speed")
}

// The provers have the memory for three of four versions. One tenant asks for those three once in five seconds.
// Another, who needs the fourth, must not be shut out for good from a cluster that is nearly idle.
// If the four take turns, each is refused a little over a quarter of the time.
func TestATrickleForSomeVersionsShutsNoOtherOut(t *testing.T) {
	for _, c := range []struct {
		name string
		held int
	}{{"control, two versions held", 2}, {"three versions held", 3}} {
		t.Run(c.name, func(t *testing.T) {
			s := newCluster(t, 1, prompt, separate(4, 4))
			for i := range 4 {
				m := inCuts(byte(i+1), 2, 0.001, 2)
				m.Resident = 600 << 20
				s.mustPublish(m)
			}
			s.steadily(time.Minute)
			for second := range 21 * 60 {
				if second%5 == 0 {
					for _, m := range s.models[:c.held] {
						s.submit(0, m)
					}
				}
				if second == 60 {
					s.reset()
				}
				if second >= 60 {
					s.submit(1, s.models[3])
				}
				s.steadily(time.Second)
			}
			s.expectOnTime()
			t.Logf("the provers were %.0f%% busy", 100*s.coreSeconds/16/(20*60))
			if 3*s.refused[1] > s.offered[1] || 3*s.refused[0] > s.offered[0] {
				t.Errorf("in 20 minutes the second tenant had %d of %d requests refused, and the first %d of %d", s.refused[1], s.offered[1], s.refused[0], s.offered[0])
			}
		})
	}
}

// A version must be remembered for longer than it has to wait for its turn, and than its client waits between tries.
func TestAVersionThatIsAskedForOnceInADeadlineGetsItsTurn(t *testing.T) {
	t.Parallel()
	s := newCluster(t, 1, prompt, separate(4, 4))
	for i := range 4 {
		m := inCuts(byte(i+1), 2, 0.001, 2)
		m.Resident = 600 << 20
		s.mustPublish(m)
	}
	s.steadily(2*time.Minute, 1, 1, 1)
	for range 15 {
		s.submit(3, s.models[3])
		s.steadily(deadline-10*time.Second, 1, 1, 1)
	}
	s.expectOnTime()
	if 4*s.refused[3] > 3*s.offered[3] {
		t.Errorf("%d of its %d requests were refused", s.refused[3], s.offered[3])
	}
}

// One tenant keeps the provers' memory full of small versions. The other's needs the room of three of them, and is
// asked for only once in 40 s.
func TestSeveralVersionsMakeWayForALargeOneThatIsSeldomAskedFor(t *testing.T) {
	t.Parallel()
	s := newCluster(t, 1, prompt, separate(4, 4))
	for i, resident := range []int64{1200, 400, 400, 400, 400, 400} {
		m := inCuts(byte(i+1), 2, 0.001, 2)
		m.Resident = resident << 20
		s.mustPublish(m)
	}
	s.steadily(time.Minute)
	for second := range 15 * 60 {
		if second%5 == 0 {
			for _, m := range s.models[1:] {
				s.submit(0, m)
			}
		}
		if second >= 60 && second%40 == 0 {
			s.submit(1, s.models[0])
		}
		s.steadily(time.Second)
	}
	s.expectOnTime()
	if 3*s.refused[1] > 2*s.offered[1] || 2*s.refused[0] > s.offered[0] {
		t.Errorf("the tenants had %d of %d and %d of %d requests refused", s.refused[0], s.offered[0], s.refused[1], s.offered[1])
	}
}

// One tenant sends 100 requests a second for a large model, which is a small part of what the provers can do.
// Each of the others asks for a small model of its own once in five seconds. One batch for each of the forty
// versions takes 48 s to seal, so all of it can be done within the deadline.
func TestSlowSealsOfManyVersionsShutNoLightTenantOut(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name string
		seal time.Duration
	}{{"control, a seal of 0.6 s", 600 * time.Millisecond}, {"a seal of 1.2 s", 1200 * time.Millisecond}} {
		t.Run(c.name, func(t *testing.T) {
			s := newCluster(t, 1, prompt, separate(4, 4))
			s.commitTime = c.seal
			s.mustPublish(inCuts(1, 5, 0.015, 2, 8))
			for i := range tenants - 1 {
				m := inCuts(byte(i+2), 0.5, 0.0002, 2)
				m.Resident = 1 << 20
				s.mustPublish(m)
			}
			for tick := range 7 * 60 * 10 {
				if tick == 2*60*10 {
					s.reset()
				}
				for range 10 {
					s.submit(0, s.models[0])
				}
				for i, m := range s.models[1:] {
					if (tick+7*i)%50 == 0 {
						s.submit(1+i, m)
					}
				}
				s.steadily(100 * time.Millisecond)
			}
			busy := 100 * s.coreSeconds / 16 / 300
			s.expectOnTime()
			offered, refused := sum(s.offered)-float64(s.offered[0]), sum(s.refused)-float64(s.refused[0])
			t.Logf("provers %.0f%% busy; refused: %d of the heavy tenant's %d, and %.0f of the light tenants' %.0f",
				busy, s.refused[0], s.offered[0], refused, offered)
			if refused > 0.01*offered || 10*s.refused[0] > s.offered[0] {
				t.Error("tenants are shut out of a cluster whose provers are idle")
			}
		})
	}
}

// The flood's batches are all full, and keep the seals busy. The other version's batch never fills.
func TestFullBatchesDoNotKeepAnOverdueOneFromItsSeal(t *testing.T) {
	t.Parallel()
	s, flooded := newCluster(t, 1, prompt, separate(8, 4)), inCuts(1, 0.5, 0.0002, 2)
	flooded.Classes = slices.DeleteFunc(flooded.Classes, func(c *shape.Class) bool { return c.Rows > 64 })
	s.commitTime = 250 * time.Millisecond
	s.mustPublish(flooded, inCuts(2, 0.5, 0.0002, 2))
	s.steadily(5*time.Minute, 1000, 20)
	s.expectOnTime()
}

// The fast provers hold three versions of five, and the slow one all. The last to be published is asked for now and then.
func TestSmallProversKeepTheVersionsThatWereLastAskedFor(t *testing.T) {
	t.Parallel()
	provers := slices.Concat(separate(2, 4), separate(1, 1))
	provers[2].memory *= 2
	s := newCluster(t, 1, prompt, provers)
	for i := range byte(5) {
		m := inCuts(i, 2, 0.001, 2)
		m.Resident = 600 << 20
		s.mustPublish(m)
	}
	s.steadily(time.Minute)
	s.submit(0, s.models[4])
	s.steadily(time.Minute)
	if !slices.Contains(provers[0].loaded, s.models[4].digest) {
		t.Error("its next request would be priced, and proved, by the slow prover alone")
	}
}

func TestTwoVersionsThatAProverCannotHoldTakeTurns(t *testing.T) {
	t.Parallel()
	s := newCluster(t, 1, prompt, separate(2, 4))
	for _, p := range s.provers {
		p.forge = func(o *fleet.Offer) { o.VersionMemory, o.PairMemory = 340<<20, 768<<20 }
	}
	for id := range byte(2) {
		m := scorer(id)
		m.Resident = 500 << 20
		s.mustPublish(m)
	}
	for range 10 * 60 {
		s.steadily(time.Second, 5, 5)
		if loads := s.planner.Orders(s.provers[0].name).Load; len(loads) > 1 {
			t.Fatal("it is told to load both")
		}
	}
	s.expectOnTime()
	if 4*s.refused[0] > 3*s.offered[0] || 4*s.refused[1] > 3*s.offered[1] {
		t.Error("a version had too few turns:", s.refused[:2], s.offered[:2])
	}
}
