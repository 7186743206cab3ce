package limit

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
)

func TestJobsLeaveAQuarterOfTheCores(t *testing.T) {
	cores := runtime.GOMAXPROCS(0)
	var working atomic.Int64
	var jobs sync.WaitGroup
	for range 8 * cores {
		jobs.Go(func() {
			OnBulkCore(func() {
				defer working.Add(-1)
				if n := int(working.Add(1)); n > cores-cores/4 {
					t.Errorf("%d work at once on %d cores", n, cores)
				}
				for range 100 {
					runtime.Gosched()
				}
			})
		})
	}
	jobs.Wait()
}
