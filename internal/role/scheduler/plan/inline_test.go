package plan

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/role/scheduler/plan/report"
)

// An inLineSim has six small models that are asked for within some wait, the 60M model, and an encoder of notes.
type inLineSim struct {
	*sim
	within       time.Duration
	large, notes *simModel
	// asked and busy count the in-line calls.
	asked, busy int
}

const inLineModels = 6

func newInLineSim(t *testing.T, seed uint64, within time.Duration) *inLineSim {
	return newInLineSimInCut(t, seed, within, 2, faults{stall: 0.005})
}

// newQuickSim has small models of one slice, and provers that report their stalls.
func newQuickSim(t *testing.T, seed uint64) *inLineSim {
	return newInLineSimInCut(t, seed, time.Second, 1, faults{stall: 0.005, reports: true})
}

func newInLineSimInCut(t *testing.T, seed uint64, within time.Duration, cut int, f faults) *inLineSim {
	provers := with(f, separate(6, 5))
	for i, p := range provers {
		p.zone, p.taskCores = fmt.Sprint(i%3), 4
	}
	s := &inLineSim{sim: newCluster(t, seed, prompt, provers), within: within, large: sixtyMillion(10), notes: stacked(11, 1.5, 1.5, 6, 2, 4, 8)}
	s.sealTime, s.sealers, s.commitTime = 120*time.Millisecond, make([]time.Time, 3), 20*time.Millisecond
	for id := range byte(inLineModels) {
		m := stacked(id, 0.05, 0.0004, 1, cut)
		m.Resident = 2 << 20
		s.mustPublish(m)
	}
	s.mustPublish(s.large, s.notes)
	return s
}

// anyOf draws one of n, the first most often.
func (s *sim) anyOf(n int) int { return int(math.Pow(float64(n+1), s.rand.Float64())) - 1 }

// serve offers 300 in-line calls a second from the first half of the tenants, and calls beside at every step.
func (s *inLineSim) serve(d time.Duration, beside func()) {
	for end := s.now.Add(d); s.now.Before(end); s.advance() {
		for range s.arrivals(300) {
			if s.asked++; s.submitAs(s.anyOf(tenants/2), s.models[s.anyOf(inLineModels)], service.Live, s.within) == nil {
				s.busy++
			}
		}
		beside()
	}
}

func (s *inLineSim) inLine() waits {
	return s.waits(func(k kind) bool { return k.model < inLineModels })
}

// flood returns what offers more of a model than the cluster can prove, from the tenants that a function draws.
func (s *inLineSim) flood(m *simModel, class service.Class, within time.Duration, tenant func() int) func() {
	rate := map[*simModel]float64{s.notes: 60, s.large: 6000}[m]
	return func() {
		for range s.arrivals(rate) {
			s.submitAs(tenant(), m, class, within)
		}
	}
}

func (s *inLineSim) sameTenants() int  { return s.anyOf(tenants / 2) }
func (s *inLineSim) otherTenants() int { return tenants/2 + s.rand.IntN(tenants/2) }

// mustKeep ends a run. No in-line call may have been refused, their p99 must be within a limit, and the other work must
// have been on time.
func (s *inLineSim) mustKeep(p99 float64) {
	s.Helper()
	s.drain()
	dear := s.waits(func(k kind) bool { return k.model >= inLineModels })
	if s.busy > 0 || s.inLine().p99 > p99 || dear.slowest > deadline.Seconds() {
		s.Errorf("%d of %d in-line calls were refused, and p99 should be within %.1f s: %v; the dearer work: %v", s.busy, s.asked, p99, s.inLine(), dear)
	}
}

func TestInLineCallsKeepTheirWaitAndAdmissionBesideDearerWork(t *testing.T) {
	t.Parallel()
	eachSeed(t, func(t *testing.T, seed uint64) {
		alone := newInLineSim(t, seed, time.Second)
		alone.serve(time.Minute, func() {})
		for name, flood := range map[string]func(*inLineSim) func(){
			"live notes from the busiest tenant": func(s *inLineSim) func() {
				return s.flood(s.notes, service.Live, prompt.Target, func() int { return 0 })
			},
			"live notes from the same tenants": func(s *inLineSim) func() { return s.flood(s.notes, service.Live, 10*time.Second, s.sameTenants) },
			"live notes from other tenants":    func(s *inLineSim) func() { return s.flood(s.notes, service.Live, prompt.Target, s.otherTenants) },
			"standard notes":                   func(s *inLineSim) func() { return s.flood(s.notes, service.Standard, deadline, s.sameTenants) },
			"a dear model that is in line too": func(s *inLineSim) func() { return s.flood(s.large, service.Live, 2*time.Second, s.sameTenants) },
		} {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				s := newInLineSim(t, seed, time.Second)
				s.serve(90*time.Second, flood(s))
				if s.coreSeconds < 0.7*30*90 {
					t.Error("the provers were left idle:", s.sim)
				}
				s.mustKeep(1.15 * alone.inLine().p99)
			})
		}
	})
}

// passingFlood is the p99 of calls that ask only for the cluster's target, beside a flood. Their batches then keep to a
// share of the time, and so grow a little.
const passingFlood = 6

func TestACheapVersionIsServedBesideItsOwnTenantsFlood(t *testing.T) {
	t.Parallel()
	eachSeed(t, func(t *testing.T, seed uint64) {
		s := newInLineSim(t, seed, prompt.Target)
		s.serve(90*time.Second, s.flood(s.notes, service.Live, prompt.Target, s.sameTenants))
		s.mustKeep(passingFlood)
	})
}

func TestAFloodOfOneVersionMakesNoOtherQuiet(t *testing.T) {
	t.Parallel()
	eachSeed(t, func(t *testing.T, seed uint64) {
		s := newInLineSim(t, seed, prompt.Target)
		s.serve(time.Minute, s.flood(s.large, service.Live, prompt.Target, s.otherTenants))
		s.mustKeep(passingFlood)
	})
}

// The zone takes a third of the provers, a sealer and the scheduler, and the provers that are left slow down.
func TestStandardWorkGivesWayFirstWhenAZoneIsLost(t *testing.T) {
	t.Parallel()
	eachSeed(t, func(t *testing.T, seed uint64) {
		loseAZoneBesideAFlood(newInLineSim(t, seed, time.Second)).mustKeep(3)
	})
}

func TestCallsAtTheClustersTargetPassStandardWorkThatHasFallenBehind(t *testing.T) {
	t.Parallel()
	eachSeed(t, func(t *testing.T, seed uint64) {
		loseAZoneBesideAFlood(newInLineSim(t, seed, prompt.Target)).mustKeep(passingFlood)
	})
}

func loseAZoneBesideAFlood(s *inLineSim) *inLineSim {
	flood := s.flood(s.large, service.Standard, deadline, s.sameTenants)
	s.serve(time.Minute, flood)
	s.kill(s.provers[0], s.provers[3])
	s.planner, s.sealers, s.bias = nil, s.sealers[:2], 1.3
	s.serve(2500*time.Millisecond, flood)
	s.elect()
	s.serve(5*time.Second, flood)
	s.reset()
	s.serve(time.Minute, flood)
	return s
}

// Asking for a second must not be a way around admission.
func TestAFloodOfAnInLineVersionIsRefusedRatherThanLate(t *testing.T) {
	t.Parallel()
	eachSeed(t, func(t *testing.T, seed uint64) {
		s := newInLineSim(t, seed, time.Second)
		s.serve(5*time.Second, func() {})
		for range 20_000 {
			s.submitAs(tenants-1, s.notes, service.Live, time.Second)
		}
		s.serve(time.Minute, s.flood(s.notes, service.Live, time.Second, s.otherTenants))
		if s.mustKeep(3); sum(s.refused) < 20_000 {
			t.Error("too few notes were refused:", s.sim)
		}
	})
}

func TestInLineCallsMeetATargetOfOneSecond(t *testing.T) {
	t.Parallel()
	eachSeed(t, func(t *testing.T, seed uint64) {
		for name, target := range map[string]time.Duration{"the name's": prompt.Target, "the cluster's": time.Second} {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				s := newQuickSim(t, seed)
				s.config.Target = target
				s.elect()
				s.serve(10*time.Second, func() {})
				s.reset()
				s.serve(time.Minute, func() {})
				if misses := s.planner.Summary().Misses; len(misses) > 0 {
					t.Error("the operator is told:", misses)
				}
				s.mustKeep(1)
			})
		}
	})
}

// No class of the 60M model can be on time. Its batches would take every prover if they closed as often as the small models' do.
func TestADearModelThatCannotMeetItsTargetDelaysNoOther(t *testing.T) {
	t.Parallel()
	eachSeed(t, func(t *testing.T, seed uint64) {
		s := newQuickSim(t, seed)
		dear := func() {
			for range s.arrivals(75) {
				s.submitAs(s.otherTenants(), s.large, service.Live, time.Second)
			}
		}
		s.serve(10*time.Second, dear)
		s.reset()
		s.serve(time.Minute, dear)
		if !slices.ContainsFunc(s.planner.Summary().Misses, func(m report.Miss) bool {
			return m.Model == s.large.digest
		}) {
			t.Error("the operator is told only:", s.planner.Summary().Misses)
		}
		s.mustKeep(1.2)
	})
}

func TestTheOperatorIsToldThatASealIsTooSlowForATarget(t *testing.T) {
	t.Parallel()
	eachSeed(t, func(t *testing.T, seed uint64) {
		s := newQuickSim(t, seed)
		s.sealTime = 700 * time.Millisecond
		s.serve(time.Minute, func() {})
		if misses := s.planner.Summary().Misses; len(misses) != inLineModels || !strings.Contains(misses[0].Why, "a longer target") {
			t.Error("the operator is told:", misses, s.sim)
		}
	})
}

func TestTheOperatorIsToldThatTooFewProversMissATarget(t *testing.T) {
	t.Parallel()
	eachSeed(t, func(t *testing.T, seed uint64) {
		s := newInLineSim(t, seed, time.Second)
		s.sealTime = 20 * time.Millisecond
		s.kill(s.provers[1:]...)
		s.serve(time.Minute, func() {})
		if misses := s.planner.Summary().Misses; len(misses) == 0 || !strings.Contains(misses[0].Why, "more provers") {
			t.Error("the operator is told:", misses, s.sim)
		}
		s.join(s.provers[1:]...)
		if s.serve(3*time.Minute, func() {}); len(s.planner.Summary().Misses) > 0 {
			t.Error("with all its provers back, the operator is still told:", s.planner.Summary().Misses)
		}
	})
}

// The new scheduler queues the flood before it knows any price.
func TestAFloodStillOverflowsAfterAnElection(t *testing.T) {
	t.Parallel()
	eachSeed(t, func(t *testing.T, seed uint64) {
		s := newInLineSim(t, seed, prompt.Target)
		flood := s.flood(s.large, service.Live, prompt.Target, s.otherTenants)
		s.serve(time.Minute, flood)
		s.planner = nil
		s.serve(2500*time.Millisecond, flood)
		s.elect()
		s.serve(30*time.Second, flood)
		if s.drain(); s.inLine().slowest > deadline.Seconds()/4 {
			t.Error("the other tenants waited for the flood:", s.inLine())
		}
	})
}

// The last scheduler had closed ten seconds of the flood's batches, and its record does not say that they had overflowed.
func TestAFloodsRecoveredBatchesHoldUpNoOtherLiveWork(t *testing.T) {
	t.Parallel()
	eachSeed(t, func(t *testing.T, seed uint64) {
		const election = 2500 * time.Millisecond
		s := newInLineSim(t, seed, prompt.Target)
		flood := s.flood(s.notes, service.Live, prompt.Target, s.otherTenants)
		s.serve(time.Minute, flood)
		s.planner = nil
		s.serve(election, flood)
		s.elect()
		s.reset()
		s.serve(time.Minute, flood)
		s.mustKeep(passingFlood + election.Seconds())
	})
}

func TestOneTenantsBurstLeavesAnotherInLine(t *testing.T) {
	t.Parallel()
	eachSeed(t, func(t *testing.T, seed uint64) {
		medianBesideAFloodOf := func(flooded int) float64 {
			s := newQuickSim(t, seed)
			for end := s.now.Add(10 * time.Second); s.now.Before(end); s.advance() {
				for range s.arrivals(5) {
					s.submitAs(0, s.models[0], service.Live, time.Second)
				}
				for range s.arrivals(15_000) {
					s.submitAs(1, s.models[flooded], service.Live, time.Second)
				}
			}
			s.drain()
			return s.waits(func(k kind) bool { return k.tenant == "0" }).p50
		}
		if same, twin := medianBesideAFloodOf(0), medianBesideAFloodOf(1); same > 1.5*twin {
			t.Errorf("the median is %.2f s beside a flood of the same version, and %.2f s beside one of its twin", same, twin)
		}
	})
}
