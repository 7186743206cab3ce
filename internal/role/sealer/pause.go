package sealer

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/parallel"
)

// A busy sealer is always making some seal, so work that gave way at each of its steps would take minutes. Work therefore earns
// its pauses: it may pause for pauseFactor times as long as it has computed, and for longestPause at a stretch.
const pauseFactor, longestPause = 2, 150 * time.Millisecond

// givingWay returns the context for work that pauses while some more urgent tasks are in progress.
func givingWay(ctx context.Context, urgent *atomic.Int32) context.Context {
	var mu sync.Mutex
	allowed, resumed := longestPause, time.Now()
	return parallel.WithPause(ctx, func() {
		mu.Lock()
		defer mu.Unlock()
		until := time.Now().Add(min(allowed+pauseFactor*time.Since(resumed), longestPause))
		for urgent.Load() > 0 && time.Now().Before(until) {
			time.Sleep(2 * time.Millisecond)
		}
		allowed, resumed = time.Until(until), time.Now()
	})
}
