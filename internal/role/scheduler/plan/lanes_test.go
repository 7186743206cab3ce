package plan

import (
	"testing"
	"time"
)

func TestInLineCallsKeepTheirWaitBesideATrial(t *testing.T) {
	t.Parallel()
	p99 := func(publishing bool) float64 {
		s := newQuickSim(t, 1)
		s.kill(s.provers[2:]...)
		s.idle(10 * time.Second)
		large := stacked(20, 20, 0.05, 6, 8)
		if publishing {
			s.startPublishing(large)
		}
		s.serve(30*time.Second, func() {
			if publishing {
				s.planner.Try(s.now, large.digest)
			}
		})
		return s.inLine().p99
	}
	if beside, alone := p99(true), p99(false); beside > 1.25*alone {
		t.Errorf("their p99 is %.2f s beside trials of a large model, and %.2f s alone", beside, alone)
	}
}
