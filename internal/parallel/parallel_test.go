package parallel

import (
	"fmt"
	"runtime"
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
