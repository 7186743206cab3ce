package results

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/role/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// A change is the next thing of some kind that the follower has to tell.
type change struct {
	done chan struct{}
	// lost is set before done is closed. It says that the follower has lost track of the log.
	lost bool
}

// changes wakes all that wait for the next change.
type changes struct{ atomic.Pointer[change] }

func (cs *changes) tell(lost bool) {
	if c := cs.Swap(&change{done: make(chan struct{})}); c != nil {
		c.lost = lost
		close(c.done)
	}
}

// Follow wakes the waits as segments are committed, until ctx ends.
func (r *Reader) Follow(ctx context.Context) {
	ctx = service.WithLane(ctx, service.InLine)
	var seen uint64
	for ctx.Err() == nil {
		news, err := r.nextNews(ctx, seen)
		if err != nil || news.Head < seen { // stores that have gone back are about to stop
			// Their own reads will fail too, and send the callers to another gateway.
			if ctx.Err() == nil {
				r.unforeseen.tell(true)
			}
			process.Sleep(ctx, time.Second)
		} else if news.Head > seen {
			r.hear(news)
			seen = news.Head
		}
	}
}

// hear keeps the order of steps that watch.go asks for.
func (r *Reader) hear(news store.News) {
	announced := make([]*announcement, len(news.Announcements))
	for i, a := range news.Announcements {
		announced[i] = summarize(a)
		r.announced.add(announced[i])
		if r.OnHeading != nil {
			r.OnHeading(a.Heading)
		}
	}
	r.noteHead(news.Head)
	if !r.watches.ring(news.Head, announced) {
		r.unforeseen.tell(false)
	}
	r.grown.tell(false)
}

func (r *Reader) noteHead(head uint64) {
	for known := r.head.Load(); head > known && !r.head.CompareAndSwap(known, head); {
		known = r.head.Load()
	}
}

// nextNews waits a while for the log to change. Silence may also mean that the
// gateway is cut off, or hears only from a store that is, so it then asks a majority.
func (r *Reader) nextNews(ctx context.Context, seen uint64) (store.News, error) {
	const silence = 3 * time.Second
	quiet, cancel := context.WithTimeout(ctx, silence)
	defer cancel()
	if news, err := r.Stores.WaitHead(quiet, seen); err == nil {
		return news, nil
	}
	if r.Idle() {
		return store.News{Head: seen}, nil
	}
	asking, cancel := context.WithTimeout(ctx, limit.StoreTime)
	defer cancel()
	head, err := r.Stores.Head(asking)
	return store.News{Head: head}, err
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

// Reach is AskHead, unless the log is known to have a segment, or the follower hears of that segment first. A caller who has just had
// a result from a gateway in another region is about as quick as that news, which is quicker than asking a majority.
func (r *Reader) Reach(ctx context.Context, segment uint64) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	asked := make(chan error, 1)
	ask := sync.OnceFunc(func() { go func() { asked <- r.AskHead(ctx) }() })
	for next := r.grown.Load(); r.head.Load() < segment; next = r.grown.Load() {
		ask()
		select {
		case <-next.done:
		case err := <-asked:
			return err
		}
	}
	return nil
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
