package sealer

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/parallel"
)

func TestWorkGivesWayButIsNotStarved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var urgent atomic.Int32
		pause := parallel.PauseOf(givingWay(t.Context(), &urgent))
		compute := func(steps int) time.Duration {
			began := time.Now()
			for range steps {
				pause()
				time.Sleep(5 * time.Millisecond)
			}
			return time.Since(began)
		}
		if took := compute(200); took != time.Second {
			t.Errorf("alone, a second's work takes %v", took)
		}
		urgent.Add(1)
		time.AfterFunc(61*time.Millisecond, func() { urgent.Add(-1) })
		if took := compute(1); took < 61*time.Millisecond || took > 70*time.Millisecond {
			t.Errorf("beside a seal of 61 ms, a step takes %v", took)
		}
		urgent.Add(1)
		if took := compute(200); took < 2*time.Second || took > 4*time.Second {
			t.Errorf("beside endless seals, a second's work takes %v", took)
		}
	})
}
