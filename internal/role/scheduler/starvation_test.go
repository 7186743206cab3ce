package scheduler

import (
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestASchedulerThatIsOnlyBusyDoesNotGiveWay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var hasProcessors atomic.Bool
		c, spent, last := new(Candidate), 0.0, time.Now()
		c.CoreSeconds = func() float64 {
			if hasProcessors.Load() {
				spent += float64(runtime.GOMAXPROCS(0)) * time.Since(last).Seconds()
			}
			last = time.Now()
			return spent
		}
		c.starvation.Prolong(time.Now().Add(time.Hour))
		hasProcessors.Store(true)
		go c.watchBusy(t.Context())
		if time.Sleep(30500 * time.Millisecond); c.givesWay() {
			t.Error("it gives way while it uses all its threads")
		}
		hasProcessors.Store(false)
		if time.Sleep(11 * time.Second); !c.givesWay() {
			t.Error("it keeps its office while it gets no processor")
		}
	})
}
