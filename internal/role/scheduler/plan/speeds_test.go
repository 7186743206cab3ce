package plan

import (
	"testing"
	"time"
)

// If each prover were judged against the fastest, all the others would count as slow beside one that is over twice as fast.
// The p99 is that of the few requests which overflow in a burst, on either fleet.
func TestOneFastProverMakesNoWaitLonger(t *testing.T) {
	t.Parallel()
	eachSeed(t, func(t *testing.T, seed uint64) {
		p90 := func(speed float64) float64 {
			provers := separate(24, 4)
			provers[0].host.speed = speed
			s := newCluster(t, seed, prompt, provers)
			s.mustPublish(sixtyMillion(0))
			s.run(3000, 20*time.Second)
			s.reset()
			s.run(3000, 30*time.Second)
			return s.quantile(0.9)
		}
		if beside, equal := p90(3), p90(1); beside > 1.25*equal {
			t.Errorf("the p90 is %.2f s beside a prover that is three times as fast, and %.2f s among equals", beside, equal)
		}
	})
}

// A prover's first tasks are twenty times too slow, as if its keys and memory were cold.
func TestAProverThatWasSlowSoonGetsItsShareAgain(t *testing.T) {
	t.Parallel()
	everySeed(t, func(t *testing.T, seed uint64) {
		provers := separate(24, 4)
		s := newCluster(t, seed, prompt, provers)
		cold := provers[3]
		cold.host.speed = 0.05
		s.mustPublish(sixtyMillion(0))
		s.run(3000, 8*time.Second)
		if speed := s.planner.meter.Sustained(cold.name); speed > s.planner.meter.Sustained(provers[0].name)/2 {
			t.Fatal("the prover never seemed slow")
		}
		cold.host.speed = 1
		s.run(3000, 15*time.Second)
		s.reset()
		cold.spent.other = 0
		s.run(3000, 10*time.Second)
		if share := cold.spent.other / s.coreSeconds * float64(len(provers)); share < 0.5 {
			t.Errorf("15 s later it does %.2f of its share", share)
		}
	})
}

// The provers seem very slow when they die, since their last tasks all lose to copies.
func TestProversThatComeBackAreTriedAgainByInLineWork(t *testing.T) {
	t.Parallel()
	everySeed(t, func(t *testing.T, seed uint64) {
		s := newInLineSim(t, seed, time.Second)
		s.kill(s.provers[1:]...)
		s.serve(10*time.Second, func() {})
		s.join(s.provers[1:]...)
		s.serve(20*time.Second, func() {})
		for _, p := range s.provers {
			if p.spent.inLine == 0 {
				t.Error(p.name, "has had no task")
			}
		}
	})
}
