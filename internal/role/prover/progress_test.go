package prover

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/parallel"
	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/role/proverapi"
)

func TestAnAttemptIsReportedOnlyOnceItStopsDrawingChallenges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxGap = 100 * time.Millisecond
		polls := 0
		n := &node{cores: newCores(8), attempts: map[uint64]context.CancelFunc{7: func() {}}, repoll: func() { polls++ }}
		a := &attempt{node: n, Order: proverapi.Order{Attempt: 7, MaxGap: maxGap}, watchdog: n.watch(7, maxGap)}
		reported := func(want ...uint64) bool {
			synctest.Wait()
			n.mu.Lock()
			defer n.mu.Unlock()
			return slices.Equal(n.stalled, want) && polls == len(want)
		}
		var paused time.Duration
		challenge := parallel.PauseOf(a.watched(parallel.WithPause(t.Context(), func() { time.Sleep(paused) })))
		for _, paused = range []time.Duration{0, 0, time.Minute, 0} {
			time.Sleep(maxGap - time.Millisecond)
			challenge()
		}
		if !reported() {
			t.Error("neither a slow proof nor a paused one has stalled")
		}
		for range 2 {
			if time.Sleep(maxGap); !reported(7) {
				t.Error("the stall should be reported at once, and once")
			}
			challenge()
		}
		a.watchdog.rest()
	})
}

func TestATaskThatInLineTasksHaveSlowedIsNotReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxGap = 100 * time.Millisecond
		reported := make(chan struct{}, 1)
		n := &node{cores: newCores(8), attempts: map[uint64]context.CancelFunc{7: func() {}}, repoll: func() { reported <- struct{}{} }}
		a := &attempt{node: n, Order: proverapi.Order{Attempt: 7, MaxGap: maxGap}, watchdog: n.watch(7, maxGap)}
		begin(t, n.cores, service.InLine, 8, 1)
		began := time.Now()
		a.watched(t.Context())
		if <-reported; time.Since(began) != coresPerWidth*maxGap {
			t.Error("it was reported after", time.Since(began))
		}
	})
}
