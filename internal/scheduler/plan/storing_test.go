package plan

import (
	"testing"
	"time"
)

// commit has the stores take so long over each of a few batches.
func (s *story) commit(each time.Duration, batches int) {
	for range batches {
		s.m.Storing(s.now)
		s.wait(each)
		s.m.Stored(s.now)
	}
}

func TestSlowStoresGetFewerAndLargerBatches(t *testing.T) {
	batches := func(commitTime time.Duration, commits int) int {
		s := newStory(t, "a", "b", "c", "d")
		s.commit(commitTime, commits)
		for id := range 12 {
			s.accept(id)
			if len(s.m.batches) > 0 {
				s.finish()
			}
			s.wait(time.Second)
		}
		return len(commands[Open](s))
	}
	if quick, slow := batches(TickEvery, 3), batches(5*time.Second, 3); quick != 12 || slow > 3 {
		t.Errorf("a request a second made %d batches for quick stores, and %d for slow ones", quick, slow)
	}
	if n := batches(time.Minute, 1); n != 12 {
		t.Errorf("after one outage of the stores it made %d", n)
	}
}

func TestStoresThatFallBehindMeanBusy(t *testing.T) {
	s := newStory(t, "a", "b", "c", "d")
	s.commit(5*time.Second, 3)
	s.expect(s.room() > 0, "slow stores that keep up should leave room")
	const behind = int(deadline / (5 * time.Second))
	for range behind {
		s.m.Storing(s.now)
	}
	s.expect(s.room() <= 0, "a deadline's worth of batches waits for the stores")
	for range behind {
		s.wait(5 * time.Second)
		s.m.Stored(s.now)
	}
	s.expect(s.room() > 0, "there should be room once they have caught up")
}
