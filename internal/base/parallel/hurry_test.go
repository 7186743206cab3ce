package parallel

import (
	"runtime"
	"sync"
	"testing"
)

// Each loop ends only if all of its calls are under way at once. It counts on the helpers that linger from the loop before.
func TestLoopsInAHurryHaveAllTheirHelpersEvenWithinALimit(t *testing.T) {
	const cores = 4
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(cores))
	new(Limit).Do(func() {
		Hurry(func() {
			for range 500 {
				var met sync.WaitGroup
				met.Add(cores)
				For(cores, func(int) {
					met.Done()
					met.Wait()
				})
			}
		})
	})
}
