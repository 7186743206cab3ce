// Package parallel spreads a loop over the processor's cores.
//
// It promises that how a loop is cut into pieces does not depend on the number of cores. It imports
// nothing of the project.
package parallel

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// For calls body(i) for every i below n, in any order, and returns when all
// calls have.
func For(n int, body func(i int)) {
	var next atomic.Int64
	work := func() {
		for i := int(next.Add(1)) - 1; i < n; i = int(next.Add(1)) - 1 {
			body(i)
		}
	}
	var wg sync.WaitGroup
	for range min(n, runtime.GOMAXPROCS(0)) - 1 {
		wg.Go(work)
	}
	work()
	wg.Wait()
}

// Ranges cuts [0, n) at the multiples of grain and calls body on each piece.
// The pieces don't depend on the number of cores.
func Ranges(n, grain int, body func(lo, hi int)) {
	For((n+grain-1)/grain, func(i int) { body(i*grain, min(n, (i+1)*grain)) })
}
