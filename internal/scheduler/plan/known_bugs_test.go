package plan

import (
	"fmt"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/test/knownbug"
)

// Each test in this file shows a bug that is still open. When one is fixed, its test moves to its subject's file.

// One tenant sends 100 requests a second for a large model, which is a small part of what the provers can do.
// Each of the others asks for a small model of its own once in five seconds. One batch for each of the forty
// versions takes 48 s to seal, so all of it can be done within the deadline.
func TestSlowSealsOfManyVersionsShutNoLightTenantOut(t *testing.T) {
	knownbug.Expect(t, "W1")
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
			if refused > 0.1*offered {
				t.Error("light tenants are shut out of a cluster whose provers are idle")
			}
		})
	}
}

// Nobody can be blamed for a commitment that the scheduler has no memory to make, so the league is never banned.
func TestALeagueMakesNothingLateWhenTheBoundariesAreHuge(t *testing.T) {
	knownbug.Expect(t, "C8")
	playLeague(t, true)
}

// In this world no prover is lost, slowed or stalled, and yet 4% of the accepted requests are late.
func TestAWorldWithNoFaultIsOnTime(t *testing.T) {
	knownbug.Expect(t, "K9")
	playWorld(t, 2998)
}

// In these a light tenant is refused beside a flood, or a light load in the calm.
func TestWorldsAcceptALightLoad(t *testing.T) {
	knownbug.Expect(t, "K9")
	for _, seed := range []uint64{370, 497, 1953, 2220, 2522, 2697, 3227, 3499, 10230, 10545, 11243} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { playWorld(t, seed) })
	}
}

// In these a request waits past the target beside an idle prover. That breaks no promise but the planner's own.
func TestWorldsMeetTheTargetBesideAnIdleProver(t *testing.T) {
	knownbug.Expect(t, "K9")
	for _, seed := range []uint64{1018, 1955, 2165} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { playWorld(t, seed) })
	}
}

// This is TestAFloodFromColdOnNewMachines at the deadline that it leaves out. init accepts that deadline, so
// what can't be done in time must be answered busy.
func TestAFloodFromColdUnderAShortDeadline(t *testing.T) {
	knownbug.Expect(t, "K10")
	for _, speed := range []float64{0.8, 1, 1.25, 1.6, 2} {
		for seed := range uint64(12) {
			t.Run(fmt.Sprint(speed, ",", seed), func(t *testing.T) {
				t.Parallel()
				provers := separate(3, 1)
				for _, p := range provers {
					p.host.speed, p.host.paging = speed, 2.5*speed
				}
				s := newCluster(t, seed, Config{Deadline: 15 * time.Second, Target: 5 * time.Second}, provers)
				s.mustPublish(sixteenLayers())
				s.run(1500, 50*time.Second)
				s.expectOnTime()
			})
		}
	}
}

// One tenant floods a cluster that has just started. Another asks for a small part of its share, and must not be refused.
func TestAFloodUnderAShortDeadlineRefusesNoLightTenant(t *testing.T) {
	knownbug.Expect(t, "P8")
	for seed := range uint64(4) {
		provers := separate(3, 1)
		for _, p := range provers {
			p.host.paging = 2.5
		}
		s := newCluster(t, seed, Config{Deadline: 15 * time.Second, Target: 5 * time.Second}, provers)
		s.mustPublish(sixteenLayers())
		for end := s.now.Add(30 * time.Second); s.now.Before(end); s.advance() {
			for tenant, rate := range []float64{2000, 5} {
				for range s.arrivals(rate) {
					s.submit(tenant, s.models[0])
				}
			}
		}
		if 100*s.refused[1] > s.offered[1] {
			t.Errorf("seed %d: the light tenant had %d of %d refused, and the other had %d accepted", seed, s.refused[1], s.offered[1], s.offered[0]-s.refused[0])
		}
	}
}
