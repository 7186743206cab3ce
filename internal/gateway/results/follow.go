package results

import (
	"context"
	"time"

	"github.com/sliceproof/sliceproof/internal/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/process"
	"github.com/sliceproof/sliceproof/internal/store"
)

// maxLag is the number of unread segments beyond which it is cheaper for the
// waiters to read again, as when the gateway has just started.
const maxLag = 32

// Follow wakes the waiters as their outcomes are committed, until ctx ends.
func (r *Reader) Follow(ctx context.Context) {
	var seen uint64
	for ctx.Err() == nil {
		head, err := r.nextHead(ctx, seen)
		if err != nil {
			// Their own reads will fail too, and send the callers to another gateway.
			if ctx.Err() == nil {
				r.waiters.wakeAll()
			}
			process.Sleep(ctx, time.Second)
			continue
		}
		if head < seen {
			r.forget(head)
		}
		// A call joins before it reads, so one that joins later sees these segments.
		r.noteHead(head)
		for n := seen + 1; n <= head && !r.waiters.empty(); n++ {
			if head-n > maxLag || !r.wakeFor(ctx, n) {
				r.waiters.wakeAll()
				break
			}
		}
		seen = head
	}
}

// forget is for a log that has gone back to head, as when the stores are restored from a
// backup. The later segments' numbers, and their requests' IDs, will be used again.
func (r *Reader) forget(head uint64) {
	r.Log.Warn("the stores have gone back to an older log", "segments", head, "had", r.head.Swap(head))
	r.DropCaches()
	r.waiters.wakeAll()
}

func (r *Reader) noteHead(head uint64) {
	for known := r.head.Load(); head > known && !r.head.CompareAndSwap(known, head); {
		known = r.head.Load()
	}
}

// nextHead waits a while for the log to change. Silence may also mean that the
// gateway is cut off, or hears only from a store that is, so it then asks a majority.
func (r *Reader) nextHead(ctx context.Context, seen uint64) (uint64, error) {
	const silence = 3 * time.Second
	quiet, cancel := context.WithTimeout(ctx, silence)
	defer cancel()
	if head, err := r.Stores.WaitHead(quiet, seen); err == nil {
		return head, nil
	}
	if r.waiters.empty() {
		return seen, nil
	}
	asking, cancel := context.WithTimeout(ctx, limit.StoreTime)
	defer cancel()
	return r.Stores.Head(asking)
}

func (r *Reader) wakeFor(ctx context.Context, number uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, limit.StoreTime)
	defer cancel()
	segment, err := r.segment(ctx, number)
	if err == nil {
		r.waiters.wake(segment)
	}
	return err == nil
}

// Head returns the number of the last segment that this gateway knows of.
func (r *Reader) Head() uint64 { return r.head.Load() }

// Cursor returns Head, and whether a majority of the stores has ever been asked for it.
func (r *Reader) Cursor() (after uint64, known bool) {
	known = r.asked.Load()
	return r.head.Load(), known
}

// AskHead stands in for a follower that has lost track of the log, or has yet to find it.
// If the gateway is cut off it fails too, and sends the caller to another.
func (r *Reader) AskHead(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, limit.StoreTime)
	defer cancel()
	head, err := r.asking.Fresh(ctx)
	if err == nil {
		r.noteHead(head)
		r.asked.Store(true)
	}
	return err
}

// Locate returns the log's length, and a request's status since then.
func (r *Reader) Locate(ctx context.Context, key store.Key) (uint64, store.Status, error) {
	if err := r.AskHead(ctx); err != nil {
		return 0, store.Status{}, err
	}
	head := r.head.Load()
	status, err := r.read(ctx, key)
	return head, status, err
}
