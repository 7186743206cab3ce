package results

// A large segment may take longer to read than any caller waits. If each attempt ended with its caller's time, none would succeed.
// So one read at a time outlasts that, and leaves its segment in the cache.

import (
	"context"
	"time"

	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// slowReadTime allows for the largest segment at 1 MiB a second.
const slowReadTime = store.MaxSegment >> 20 * time.Second

type storedRead struct {
	number  uint64
	done    chan struct{}
	segment *store.Segment
	err     error
}

// readStored gives up when ctx ends, and leaves its call running unless another has been left.
func (r *Reader) readStored(ctx context.Context, number uint64) (*store.Segment, error) {
	var earlierDone chan struct{}
	earlier := r.slow.Load()
	if earlier != nil && earlier.number == number {
		earlierDone = earlier.done
	}
	// The earlier call may hang for good, so this one is made as well.
	own := &storedRead{number: number, done: make(chan struct{})}
	reading, cancel := context.WithTimeout(context.WithoutCancel(ctx), slowReadTime)
	go func() {
		defer close(own.done)
		own.segment, own.err = r.Stores.Segment(reading, number)
	}()
	for {
		select {
		case <-earlierDone:
			if earlierDone = nil; earlier.err != nil {
				continue
			}
			cancel()
			return earlier.segment, nil
		case <-ctx.Done():
			if r.slow.CompareAndSwap(nil, own) {
				go r.finishSlowly(own, cancel)
				return nil, store.Unavailable(ctx.Err())
			}
		case <-own.done:
		}
		cancel()
		<-own.done
		return own.segment, own.err
	}
}

func (r *Reader) finishSlowly(read *storedRead, cancel func()) {
	defer r.slow.Store(nil)
	defer cancel()
	select {
	case <-r.Stopped:
	case <-read.done:
		if read.err == nil {
			r.readThroughCache(context.Background(), read.number)
		}
	}
}
