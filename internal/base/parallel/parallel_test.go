package parallel

import (
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
)

func TestAPanicReachesTheCallerOnceAllCallsHaveEnded(t *testing.T) {
	const cores = 4
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(cores))
	var started sync.WaitGroup
	var running atomic.Int32
	started.Add(cores)
	defer func() {
		if p := recover(); !strings.Contains(fmt.Sprint(p), "length 0, at parallel_test.go:") || running.Load() > 0 {
			t.Errorf("the caller got %v while %d calls were running", p, running.Load())
		}
	}()
	For(cores, func(i int) {
		running.Add(1)
		defer running.Add(-1)
		// Every goroutine has one call.
		started.Done()
		started.Wait()
		for range 1000 * i {
			runtime.Gosched()
		}
		_ = []int{}[i]
	})
}

// Helpers move between loops, and yet each loop makes each call once, and never more at a time than there are cores.
func TestLoopsBesideAndWithinOneAnother(t *testing.T) {
	const cores, n = 4, 12
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(cores))
	var nest func(depth int)
	nest = func(depth int) {
		var calls [n]int
		var running atomic.Int32
		For(n, func(i int) {
			if running.Add(1) > cores {
				t.Error("a loop has more calls under way than there are cores")
			}
			defer running.Add(-1)
			if runtime.Gosched(); depth > 0 {
				nest(depth - 1)
			}
			calls[i]++
		})
		if slices.Min(calls[:]) != 1 || slices.Max(calls[:]) != 1 {
			t.Error("the body's calls number", calls)
		}
	}
	var all sync.WaitGroup
	for range 3 {
		all.Go(func() { nest(2) })
	}
	all.Wait()
}

func TestANarrowLoopHasJustSoManyCores(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(8))
	Narrow(3)
	defer Narrow(0)
	var running atomic.Int32
	var first sync.WaitGroup
	first.Add(3)
	For(1000, func(i int) {
		if running.Add(1) > 3 {
			t.Error("over three calls are under way")
		}
		defer running.Add(-1)
		if runtime.Gosched(); i < 3 {
			first.Done()
			first.Wait()
		}
	})
}

func TestALoopHasHelpersWhileAnotherIsBlocked(t *testing.T) {
	const cores = 4
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(cores))
	var blocked, met, ended sync.WaitGroup
	blocked.Add(cores)
	met.Add(cores)
	ended.Go(func() {
		For(cores, func(int) {
			blocked.Done()
			met.Wait()
		})
	})
	blocked.Wait()
	For(cores, func(int) {
		met.Done()
		met.Wait()
	})
	ended.Wait()
}
