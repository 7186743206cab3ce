package scheduler

import (
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/starvation"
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

func TestALockThatStaysTakenIsStarvation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var meter starvation.Meter
		go meter.Watch(t.Context(), impatiently(func() { <-t.Context().Done() }), func() {})
		if time.Sleep(time.Second + time.Millisecond); meter.Starved(time.Now()) {
			t.Error("a second is enough")
		}
		if time.Sleep(2 * time.Second); !meter.Starved(time.Now()) {
			t.Error("three seconds are not enough")
		}
	})
}
