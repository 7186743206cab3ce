package parallel

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
)

// A heldLoop has calls that each wait for a value of ends.
type heldLoop struct {
	running atomic.Int32
	ends    chan struct{}
}

func newHeldLoop() *heldLoop { return &heldLoop{ends: make(chan struct{})} }

func (l *heldLoop) run() {
	For(100, func(int) {
		l.running.Add(1)
		defer l.running.Add(-1)
		<-l.ends
	})
}

// endEach ends as many calls as are under way, which are then the oldest.
func (l *heldLoop) endEach() {
	for range l.running.Load() {
		l.ends <- struct{}{}
		synctest.Wait()
	}
}

func (l *heldLoop) expect(t *testing.T, calls int32, why string) {
	t.Helper()
	if synctest.Wait(); l.running.Load() != calls {
		t.Errorf("%d calls are under way, and not %d: %s", l.running.Load(), calls, why)
	}
}

func (l *heldLoop) finish() { close(l.ends) }

func TestALimitBoundsTheHelpersOfAllLimitedWork(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(8))
	synctest.Test(t, func(t *testing.T) {
		var limit, otherLimit Limit
		limited, other, free := newHeldLoop(), newHeldLoop(), newHeldLoop()
		defer limited.finish()
		defer other.finish()
		defer free.finish()
		go limit.Do(limited.run)
		limited.expect(t, 1, "a loop's caller is never held back")
		limit.Set(5)
		limited.expect(t, 6, "helpers come when the limit rises")
		limit.Set(2)
		limited.endEach()
		limited.expect(t, 3, "helpers leave after one call when the limit falls")
		otherLimit.Set(3)
		go otherLimit.Do(other.run)
		other.expect(t, 2, "the helpers under all limits count together")
		go free.run()
		free.expect(t, 8, "other work has no limit")
	})
}

func TestALimitBindsLoopsWithinBodiesAndGoroutines(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(8))
	synctest.Test(t, func(t *testing.T) {
		var limit Limit
		inner := newHeldLoop()
		defer inner.finish()
		go limit.Do(func() {
			done := make(chan struct{})
			go func() {
				defer close(done)
				For(2, func(int) { inner.run() })
			}()
			<-done
		})
		inner.expect(t, 1, "a goroutine has the limit of the work that started it")
		limit.Set(1) // The helper is started here, where there is no limit. It joins the newest loop.
		inner.expect(t, 2, "there is one helper")
	})
	synctest.Test(t, func(t *testing.T) {
		var limit Limit
		inner, blocked := newHeldLoop(), make(chan struct{})
		defer close(blocked)
		defer inner.finish()
		go limit.Do(func() { For(2, func(i int) { []func(){func() { <-blocked }, inner.run}[i]() }) })
		synctest.Wait()
		limit.Set(1)
		inner.expect(t, 1, "a helper's own loop has the limit of the loop that it has joined")
	})
}

func TestALimitIsLiftedWhileOtherWorkWaitsForItsOnce(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	var limit Limit
	var once Once
	started, met := make(chan struct{}), make(chan struct{})
	go limit.Do(func() {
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
	<-started
	once.Do(func() { t.Error("it was done twice") })
}

func TestNoLoopTakesTheSpareThreads(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	AddSpareThreads(2)
	defer AddSpareThreads(-2)
	synctest.Test(t, func(t *testing.T) {
		loop := newHeldLoop()
		defer loop.finish()
		go loop.run()
		if loop.expect(t, 4, "the cores are as many as before"); runtime.GOMAXPROCS(0) != 6 {
			t.Error("the runtime has no more threads")
		}
	})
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
