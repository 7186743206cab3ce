package parallel

import (
	"runtime"
	"sync"
	"testing"
	"time"
)

// A heldLoop has calls that last until the test ends them. A synctest bubble can't hold them, since any helper of the process may make one.
type heldLoop struct {
	t        *testing.T
	begun    chan chan struct{} // each call sends the channel that ends it
	underWay []chan struct{}
}

// startHeld calls start in a goroutine, which must run the loop once.
func startHeld(t *testing.T, start func(loop func())) *heldLoop {
	const n = 100
	l, over := &heldLoop{t: t, begun: make(chan chan struct{}, n)}, t.Context().Done()
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() {
		start(func() {
			For(n, func(int) {
				end := make(chan struct{})
				l.begun <- end
				select {
				case <-end:
				case <-over:
				}
			})
		})
	})
	return l
}

func (l *heldLoop) endCalls() {
	for _, end := range l.underWay {
		close(end)
	}
	l.underWay = nil
}

// expect waits until so many calls are under way, and then gives one more a moment to show itself.
func (l *heldLoop) expect(calls int, why string) {
	l.t.Helper()
	for len(l.underWay) < calls {
		l.underWay = append(l.underWay, <-l.begun)
	}
	if time.Sleep(2 * time.Millisecond); len(l.begun) > 0 {
		l.t.Fatalf("more than %d calls are under way: %s", calls, why)
	}
}

func unlimited(loop func()) { loop() }

func TestALimitBoundsTheHelpersOfAllLimitedWork(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(8))
	var limit, otherLimit Limit
	limited := startHeld(t, limit.Do)
	limited.expect(1, "the zero limit allows only the loop's caller")
	limit.Set(5)
	limited.expect(6, "helpers come when the limit rises")
	limit.Set(2)
	limited.endCalls()
	limited.expect(3, "helpers leave after one call when the limit falls")
	otherLimit.Set(3)
	startHeld(t, otherLimit.Do).expect(2, "the helpers under all limits count together")
	startHeld(t, unlimited).expect(8, "other work has no limit")
}

func TestALimitBindsTheGoroutinesThatItsWorkStarts(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(8))
	startHeld(t, func(loop func()) {
		new(Limit).Do(func() {
			var started sync.WaitGroup
			started.Go(loop)
			started.Wait()
		})
	}).expect(1, "the goroutine has no limit")
}

func TestALimitBindsTheLoopsOfItsHelpers(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(8))
	var limit Limit
	begun := make(chan struct{})
	inner := startHeld(t, func(loop func()) {
		bodies := []func(){func() { close(begun); <-t.Context().Done() }, loop}
		limit.Do(func() { For(2, func(i int) { bodies[i]() }) })
	})
	<-begun
	limit.Set(1) // The helper is started here, where there is no limit.
	inner.expect(1, "the helper's own loop has no limit")
}

func TestALimitIsLiftedWhileOtherWorkWaitsForItsOnce(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	var limit Limit
	var once Once
	started, met := make(chan struct{}), make(chan struct{})
	var first sync.WaitGroup
	defer first.Wait()
	first.Go(func() {
		limit.Do(func() {
			once.Do(func() {
				For(2, func(i int) { // which ends only if both calls are under way at once
					if i == 0 {
						close(started)
						<-met
					} else {
						close(met)
					}
				})
			})
		})
	})
	<-started
	once.Do(func() { t.Error("it was done twice") })
}

func TestNoLoopTakesTheSpareThreads(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	AddSpareThreads(2)
	defer AddSpareThreads(-2)
	if startHeld(t, unlimited).expect(4, "the cores should be as many as before"); runtime.GOMAXPROCS(0) != 6 {
		t.Error("the runtime has no more threads")
	}
}

func TestACallerThatWaitsForItsHelperLeavesItsCoreToAnotherLoop(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	var limit Limit
	var both sync.WaitGroup
	defer both.Wait()
	// start returns once the loop's caller is making the first call. So only a helper can make the second while the first lasts.
	start := func(first, second func()) {
		begun := make(chan struct{})
		body := []func(){func() { close(begun); first() }, second}
		both.Go(func() { limit.Do(func() { For(2, func(i int) { body[i]() }) }) })
		<-begun
	}
	helping, otherBegun, otherHelped := make(chan struct{}), make(chan struct{}), make(chan struct{})
	start(func() { <-otherBegun }, func() { close(helping); <-otherHelped })
	limit.Set(1)
	<-helping
	start(func() { <-otherHelped }, func() { close(otherHelped) })
	close(otherBegun)
}
