package copies

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/process"
)

// A loop keeps one part of the archive whole.
type loop struct {
	wake    chan struct{}
	working sync.Mutex   // held during an attempt
	failure atomic.Value // a string: why the last attempt failed
}

// run makes an attempt at each signal, and once a second, until ctx ends.
func (l *loop) run(ctx context.Context, log *slog.Logger, attempt func() error) {
	for ctx.Err() == nil {
		l.working.Lock()
		err := attempt()
		l.working.Unlock()
		if err != nil {
			if l.failure.Swap(err.Error()) != err.Error() && ctx.Err() == nil {
				log.Warn("the archive is incomplete", "error", err)
			}
			process.Sleep(ctx, 100*time.Millisecond)
			continue
		}
		l.failure.Store("")
		select {
		case <-l.wake:
		case <-time.After(time.Second):
		case <-ctx.Done():
		}
	}
}

func (l *loop) signal() {
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

func (l *loop) lastFailure() string {
	failure, _ := l.failure.Load().(string)
	return failure
}
