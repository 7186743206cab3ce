package plan

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/role/proverapi/duty"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/fleet"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/workload"
)

// In these, accepted requests depend on the provers with the most memory, which then go or don't deliver.
// The others have the time for them.

// scorer costs about what the 60M model does: 3.3 core-seconds a batch and 0.008 a row, in three cuts.
func scorer(id byte) *simModel { return inCuts(id, 3.3, 0.008, 2, 8, 32) }

// expectNoneFailed waits for every outcome.
func (s *sim) expectNoneFailed() {
	s.Helper()
	s.drain()
	if s.Log(s); s.failed > 0 {
		s.Error("accepted requests failed, though honest provers had the time for them")
	}
}

func TestABatchIsCutAgainForTheProversThatAreLeft(t *testing.T) {
	const little = 170 << 20
	for name, harm := range map[string]func(s *sim, large []*simProver){
		"the large are lost": func(s *sim, large []*simProver) {
			s.run(250, 2*time.Minute)
			s.kill(large...)
		},
		"the large boast, and sit on what only they fit": func(s *sim, large []*simProver) {
			for _, p := range large {
				p.forge = func(o *fleet.Offer) { o.Memory, o.HostMemory = 1<<50, 1<<50 }
				p.delay = func(a *workload.Attempt) time.Time {
					if a.Order.Memory > little {
						return never(a)
					}
					return s.now
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, m := newCluster(t, 1, prompt, separate(5, 2)), scorer(1)
			for _, p := range s.provers[2:] {
				p.memory = little
			}
			m.Resident = 1 << 20
			s.mustPublish(m)
			harm(s, s.provers[:2])
			s.run(250, 10*time.Minute)
			s.expectNoneFailed()
		})
	}
}

func TestABatchOutlivesAnUpgradeToLessMemory(t *testing.T) {
	t.Parallel()
	all := separate(4, 16)
	old, successors := all[:2], all[2:]
	for _, p := range successors {
		p.memory = 5 << 29
	}
	s := newCluster(t, 1, thrifty, old)
	s.mustPublish(inCuts(1, 6, 0.01, 2, 8))
	s.run(400, 100*time.Second)
	for len(s.recorded) == 0 {
		s.run(400, step)
	}
	s.join(successors...)
	s.kill(old...)
	s.run(400, 200*time.Second)
	s.expectNoneFailed()
}

// The provers load a second version, and so ask for smaller batches.
func TestOnlyNewBatchesKeepToTheMemoryThatIsAskedFor(t *testing.T) {
	t.Parallel()
	s := newCluster(t, 1, thrifty, separate(2, 16))
	s.mustPublish(inCuts(1, 6, 0.01, 2, 8))
	s.run(400, 100*time.Second)
	for len(s.recorded) == 0 {
		s.run(400, step)
	}
	cut := s.planner.work.Batches[0]
	less := cut.Class.Memory - 1
	for _, p := range s.provers {
		p.forge = func(o *fleet.Offer) { o.BatchMemory = less }
	}
	s.run(0, 2*time.Second)
	if cut.Ended {
		t.Error("the batch that had been cut was given up")
	}
	for range 200 {
		s.run(400, time.Second)
		if slices.ContainsFunc(s.planner.work.Batches, func(b *workload.Batch) bool { return b != cut && b.Class.Memory > less }) {
			t.Fatal("a new batch needs more")
		}
	}
	s.expectOnTime()
}

// Three versions are in use, at a tenth of the capacity. Three provers can keep any two loaded, and the rest all three.
func TestAcceptedRequestsGetTheirVersionLoaded(t *testing.T) {
	lost := func(s *sim, roomy []*simProver) { s.kill(roomy...) }
	sit := func(s *sim, roomy []*simProver) {
		for _, p := range roomy {
			p.delay = func(a *workload.Attempt) time.Time {
				if len(a.Task.Batch.Version.Eligible) <= len(roomy) {
					return never(a)
				}
				return s.now
			}
		}
	}
	unload := func(_ *sim, roomy []*simProver) {
		roomy[0].forge = func(o *fleet.Offer) { o.VersionMemory, o.Loaded = 2*o.VersionMemory, nil }
	}
	for name, c := range map[string]struct {
		roomy int
		harm  func(*sim, []*simProver)
	}{
		"one is lost": {1, lost}, "two are lost": {2, lost},
		"one sits on what only it holds": {1, sit}, "two sit on what only they hold": {2, sit},
		"one says that it is loading": {1, unload},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newCluster(t, 1, prompt, separate(3+c.roomy, 4))
			for _, p := range s.provers[:c.roomy] {
				p.forge = func(o *fleet.Offer) { o.VersionMemory *= 2 }
			}
			for id := range byte(3) {
				m := scorer(id)
				m.Resident = 900 << 20
				s.mustPublish(m)
			}
			s.steadily(time.Minute, 50, 50, 50)
			if sum(s.refused) > 0 {
				t.Error("a light load was refused while all was well:", s)
			}
			c.harm(s, s.provers[:c.roomy])
			s.steadily(10*time.Minute, 50, 50, 50)
			s.expectNoneFailed()
		})
	}
}

// A cluster is offered three times its capacity, and loses its fastest prover for good.
func TestTheLossOfAnyOneProverMakesNothingLate(t *testing.T) {
	t.Parallel()
	for _, cores := range [][]float64{{2, 2}, {4, 2}, {8, 2}, {8, 1}} {
		for _, after := range []time.Duration{20 * time.Second, 114 * time.Second} {
			loseTheFastest(t, cores[0], cores[1], after).expectOnTime()
		}
	}
}

func TestTheLossOfNearlyAllTheCapacityMakesNothingLate(t *testing.T) {
	t.Parallel()
	loseTheFastest(t, 16, 1, 114*time.Second).expectOnTime()
}

// The fast prover dies with no task that could be late, and counts as alive for five more seconds.
func TestNoWorkIsAdmittedAtTheSpeedOfAProverThatMissesItsHeartbeats(t *testing.T) {
	t.Parallel()
	provers := []*simProver{separate(1, 16)[0], separate(2, 1)[1]}
	s := newCluster(t, 1, prompt, provers)
	s.mustPublish(scorer(1))
	s.run(400, time.Minute)
	s.drain()
	price := func() float64 { return s.planner.Grant(1).Terms[s.models[0].digest].Price }
	healthy := price()
	s.kill(provers[0])
	if s.run(0, 2500*time.Millisecond); price() < 4*healthy {
		t.Errorf("a request's price went from %.2g s to only %.2g s", healthy, price())
	}
}

func loseTheFastest(t *testing.T, fast, slow float64, after time.Duration) *sim {
	provers := []*simProver{separate(1, fast)[0], separate(2, slow)[1]}
	s := newCluster(t, 1, prompt, provers)
	s.mustPublish(scorer(1))
	s.run(3*(fast+slow)/0.0085, after)
	s.reset()
	s.kill(provers[0])
	return s
}

// The slack for that loss must not cost a healthy fleet its light load, however uneven it is.
func TestAnUnevenFleetTakesALightLoad(t *testing.T) {
	t.Parallel()
	for _, config := range []Config{prompt, thrifty} {
		s := newCluster(t, 1, config, slices.Concat(separate(1, 12), separate(1, 1)))
		s.mustPublish(scorer(1))
		s.run(400, 3*time.Minute)
		s.keptPromises()
	}
}

// In this world the provers are healthy, and unequal in speed and memory. In a flood one task stalls, and its copy
// is on time on a slow prover.
func TestASlowTaskIsNotTakenForAStrandedOne(t *testing.T) { playWorld(t, 10616) }

// besideOneThatHoldsTwo is a cluster in which only the first prover can hold both of the versions that are in use.
func besideOneThatHoldsTwo(t *testing.T) *sim {
	s := newCluster(t, 1, prompt, separate(3, 4))
	for _, p := range s.provers[1:] {
		p.forge = func(o *fleet.Offer) { o.VersionMemory, o.PairMemory = 340<<20, 768<<20 }
	}
	for id := range byte(2) {
		m := scorer(id)
		m.Resident = 500 << 20
		s.mustPublish(m)
	}
	s.steadily(time.Minute, 1, 1)
	return s
}

func (s *sim) expectTurns() {
	s.Helper()
	s.reset()
	s.steadily(15*time.Minute, 1, 1)
	s.expectNoneFailed()
	if 5*s.refused[0] > 4*s.offered[0] || 5*s.refused[1] > 4*s.offered[1] {
		s.Error("a version is shut out:", s.refused[:2], s.offered[:2])
	}
}

func TestASecondVersionDoesNotWaitForTheOnlyProverThatHoldsTwo(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		t.Run(fmt.Sprint("it restarts: ", restarts), func(t *testing.T) {
			t.Parallel()
			s := besideOneThatHoldsTwo(t)
			s.provers[0].delay = never
			if restarts {
				s.kill(s.provers[0])
				s.run(0, time.Minute)
				s.join(s.provers[0])
			}
			s.expectTurns()
		})
	}
}

func TestASecondVersionDoesNotWaitForABannedProver(t *testing.T) {
	s := besideOneThatHoldsTwo(t)
	s.drain()
	s.provers[0].faults = faults{corrupt: 1}
	s.steadily(10*time.Minute, 1, 0)
	s.expectTurns()
}

// The second version has no open request that could be seen to be stuck, since none is admitted.
func TestASecondVersionDoesNotWaitForAProverThatNeverLoadsIt(t *testing.T) {
	t.Parallel()
	s := besideOneThatHoldsTwo(t)
	s.drain()
	s.provers[0].forge = func(o *fleet.Offer) { o.Loaded = o.Loaded[:min(1, len(o.Loaded))] }
	s.steadily(5 * time.Second)
	s.expectTurns()
}

// withALargeRequestOpen is a cluster in which only the first prover has the memory for the second version's tasks. The
// others can hold either version, but not both.
func withALargeRequestOpen(t *testing.T) *sim {
	classes := chain(2, 9, large, allSizes...)
	for _, class := range classes {
		for i := range class.Nodes {
			class.Nodes[i].Memory += 400 << 20
		}
	}
	small, big := inCuts(1, 0.1, 0.001, 2), newSimModel(2, classes)
	small.Resident, big.Resident = 500<<20, 500<<20
	s := newCluster(t, 1, prompt, separate(3, 4))
	for _, p := range s.provers[1:] {
		p.memory = 300 << 20
		p.forge = func(o *fleet.Offer) { o.VersionMemory, o.PairMemory = 340<<20, 768<<20 }
	}
	s.mustPublish(small)
	s.mustPublish(big)
	s.steadily(time.Minute, 0, 1)
	s.drain()
	for len(s.open) == 0 {
		s.steadily(step, 0, 1)
	}
	return s
}

// Clients may or may not go on asking for the large version. Its request is proved once its prover is back.
func TestAVersionThatNoProverCanProveShutsNoOtherOut(t *testing.T) {
	for _, rate := range []float64{0, 1} {
		s := withALargeRequestOpen(t)
		s.kill(s.provers[0])
		s.steadily(prompt.Deadline)
		if refusals := s.planner.Summary().Refusals; len(refusals) != 1 || refusals[0].Model != s.models[1].digest {
			t.Error("the status does not say what the request waits for:", refusals)
		}
		s.reset()
		s.steadily(7*prompt.Deadline, 1, rate)
		if s.refused[0] > 0 {
			t.Errorf("%v of the small version's %v requests were refused beside idle provers", s.refused[0], s.offered[0])
		}
		s.join(s.provers[0])
		s.steadily(prompt.Deadline/2, 1, 0)
		if n := s.planner.catalog.Version(s.models[1].digest).Queue.Open(); n > 0 {
			t.Errorf("%d requests of the large version are still open", n)
		}
		s.expectNoneFailed()
	}
}

// The only prover with the memory for the large version is there, but is of no use for it, and holds one version too.
func TestAVersionThatItsProverFailsMakesWay(t *testing.T) {
	for name, harm := range map[string]func(*sim, *fleet.Offer){
		"it can't load the version": func(s *sim, o *fleet.Offer) {
			if i := slices.Index(o.Loaded, s.models[1].digest); i >= 0 {
				o.Loaded, o.Broken = slices.Delete(slices.Clone(o.Loaded), i, i+1), map[duty.Digest]string{s.models[1].digest: "no file"}
			}
		},
		"it cheats": func(s *sim, _ *fleet.Offer) { s.provers[0].faults.corrupt = 1 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := withALargeRequestOpen(t)
			s.provers[0].forge = func(o *fleet.Offer) {
				o.VersionMemory, o.PairMemory = 340<<20, 768<<20
				harm(s, o)
			}
			s.kill(s.provers[0])
			s.steadily(3 * time.Second)
			s.join(s.provers[0])
			s.reset()
			s.steadily(20*prompt.Deadline, 1, 0)
			if t.Log(s); 4*s.refused[0] > 3*s.offered[0] {
				t.Errorf("%v of the small version's %v requests were refused", s.refused[0], s.offered[0])
			}
			s.provers[0].forge, s.provers[0].faults = nil, faults{}
			s.steadily(12*prompt.Deadline, 1, 0)
			s.expectNoneFailed()
		})
	}
}

// All the provers are away for ten seconds under a full queue. The slowest is the last that is found to be silent.
func TestAShortLossOfAllTheProversIsSoonMadeUp(t *testing.T) {
	t.Parallel()
	provers := append(separate(3, 8), separate(1, 1)...)
	provers[3].host.speed = 0.05
	s := newCluster(t, 1, brisk, provers[3:])
	s.commitTime = 500 * time.Millisecond
	s.mustPublish(inCuts(1, 2, 0.02, 2))
	s.join(provers[:3]...)
	s.steadily(time.Minute, 2000)
	s.kill(provers[:3]...)
	s.run(0, time.Second)
	s.kill(provers[3])
	s.run(0, 9*time.Second)
	s.join(provers...)
	s.run(0, 2*brisk.Deadline)
	if len(s.open) > 0 {
		t.Errorf("%d requests are still open, in %d batches: %v", len(s.open), len(s.recorded), s)
	}
}

// The batches that were cut for the large version must not fill the backlog. Here all the provers can hold both versions.
func TestBatchesThatNoProverCanProveTakeNoHeadroom(t *testing.T) {
	for name, harm := range map[string]func(*sim){
		"its prover is lost": func(s *sim) { s.kill(s.provers[0]) },
		"its prover cheats":  func(s *sim) { s.provers[0].faults.corrupt = 1 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := withALargeRequestOpen(t)
			for _, p := range s.provers[1:] {
				p.forge = func(o *fleet.Offer) { o.VersionMemory = 2 << 30 }
			}
			s.steadily(prompt.Deadline/2, 0, 500)
			for len(s.recorded) == 0 {
				s.steadily(step, 0, 500)
			}
			harm(s)
			s.steadily(4 * prompt.Deadline)
			if backlog := s.planner.Snapshot().Backlog; backlog > 0 || len(s.open) == 0 {
				t.Errorf("%d requests make a backlog of %.0f s", len(s.open), backlog)
			}
			s.reset()
			s.steadily(prompt.Deadline, 5, 0)
			if t.Log(s); s.refused[0] > 0 || s.quantile(0.99) > 2*prompt.Target.Seconds() {
				t.Error("the small version was refused or held up")
			}
			s.provers[0].faults = faults{}
			s.join(s.provers[0])
			s.steadily(3 * prompt.Deadline)
			s.expectNoneFailed()
		})
	}
}

func TestABatchOutlastsAShortSilenceOfItsOnlyProver(t *testing.T) {
	t.Parallel()
	s := withALargeRequestOpen(t)
	for len(s.recorded) == 0 {
		s.steadily(step)
	}
	b := s.planner.work.Batches[0]
	s.provers[0].dead = true
	if s.steadily(prompt.Deadline/2, 1, 0); b.Ended {
		t.Error("the batch was given up, with all that had been proved of it")
	}
	s.provers[0].dead = false
	s.expectNoneFailed()
}

func TestAVersionWhoseOnlyProverIsVerySlowShutsNoOtherOut(t *testing.T) {
	s := withALargeRequestOpen(t)
	s.provers[0].host.speed /= 1000
	s.steadily(2*prompt.Deadline, 1, 0)
	s.reset()
	s.steadily(2*prompt.Deadline, 1, 0)
	if s.refused[0] > 0 {
		t.Errorf("%v of the small version's %v requests were refused", s.refused[0], s.offered[0])
	}
}
