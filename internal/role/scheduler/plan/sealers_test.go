package plan

import (
	"testing"
	"time"
)

// Sixteen versions each have a light tenant, and a seal takes 1.2 s. One round of them takes two thirds of the deadline on one slot.
func TestMoreSealersServeMoreVersionsWithinTheTarget(t *testing.T) {
	s := newCluster(t, 1, Config{Deadline: 30 * time.Second, Target: 5 * time.Second}, separate(4, 4))
	s.sealTime, s.sealers = 1200*time.Millisecond, make([]time.Time, 8)
	var rates []float64
	for i := range 16 {
		m := inCuts(byte(i+1), 0.5, 0.0002, 2)
		m.Resident, rates = 1<<20, append(rates, 2)
		s.mustPublish(m)
	}
	s.steadily(2*time.Minute, rates...)
	if s.keptPromises(); s.quantile(0.99) > 1.5*s.config.Target.Seconds() {
		t.Error("the seals were not made side by side")
	}
}

func TestWithNoSealerTheAnswerIsBusy(t *testing.T) {
	s := newStory(t, "a")
	s.planner.SetSealers(0)
	s.expect(s.room() == 0, "there should be no room")
	s.planner.SetSealers(1)
	s.expect(s.room() > 0, "there should be room again")
}

func TestWhileSealsHangTheAnswerIsBusy(t *testing.T) {
	s := newStory(t, "a")
	s.storesStall = true
	s.accept(1)
	s.finish()
	s.wait(deadline)
	s.expect(s.room() == 0, "there should be no room")
}

func TestABatchThatGetsNoSealIsProvedAgain(t *testing.T) {
	s := newStory(t, "a")
	s.storesStall = true
	s.accept(1)
	s.finish()
	s.planner.Unsealed(s.now, s.planner.work.Sealing[0].Stack)
	s.wait(prompt.Target)
	s.finish()
	s.expect(len(s.planner.work.Sealing) == 1 && s.planner.work.Sealing[0].Requests() == 1, "its request should be in a new batch")
}
