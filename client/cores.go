package client

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/parallel"
)

// cores spreads the work on jobs' lines over the processor. Go lets a goroutine keep its core for 10 ms, and an in-line call passes
// through a dozen goroutines. If jobs took every core, the call would wait at each. So while the client has in-line calls, all its
// jobs together leave them a quarter of the cores.
type cores struct {
	forJobs chan struct{} // holds a token for each core in use
	// inLineAt is when the last in-line call began, in Unix nanoseconds.
	inLineAt atomic.Int64
}

func newCores() *cores {
	return &cores{forJobs: make(chan struct{}, max(1, 3*runtime.GOMAXPROCS(0)/4))}
}

func (c *cores) keepForInLine() { c.inLineAt.Store(time.Now().UnixNano()) }

// ranges is parallel.Ranges. That would not do beside in-line calls, since its helpers are shared, and none may block.
func (c *cores) ranges(lines, grain int, do func(lo, hi int)) {
	if !recent(c.inLineAt.Load()) {
		parallel.Ranges(lines, grain, do)
		return
	}
	var working sync.WaitGroup
	for lo := 0; lo < lines; lo += grain {
		c.forJobs <- struct{}{}
		working.Go(func() {
			defer func() { <-c.forJobs }()
			do(lo, min(lo+grain, lines))
		})
	}
	working.Wait()
}

// each calls do for each line.
func (c *cores) each(lines int, do func(i int)) {
	// A piece is long enough to be worth a goroutine, unless the lines are so few that each may be large.
	c.ranges(lines, min(32, 1+lines/256), func(lo, hi int) {
		for i := lo; i < hi; i++ {
			do(i)
		}
	})
}
