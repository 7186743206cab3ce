package gateway

import (
	"context"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/internal/process"
	"github.com/sliceproof/sliceproof/internal/store"
)

// waiters are the calls that wait for an outcome. One goroutine follows the log
// for all of them, so a wait costs the stores one read, however long it lasts.
type waiters struct {
	mu    sync.Mutex
	byKey map[store.Key]*waiter
}

// anyKey is no request's. Who waits for it is woken by every segment.
var anyKey store.Key

type waiter struct {
	calls int
	woken chan struct{}
	// status is set before woken is closed. Unless it is Decided, the follower has
	// lost track of the log, and the calls must read again.
	status store.Status
}

func (ws *waiters) join(key store.Key) *waiter {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if ws.byKey == nil {
		ws.byKey = map[store.Key]*waiter{}
	}
	w := ws.byKey[key]
	if w == nil {
		w = &waiter{woken: make(chan struct{})}
		ws.byKey[key] = w
	}
	w.calls++
	return w
}

func (ws *waiters) leave(key store.Key, w *waiter) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if w.calls--; w.calls == 0 && ws.byKey[key] == w {
		delete(ws.byKey, key)
	}
}

func (ws *waiters) empty() bool {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	return len(ws.byKey) == 0
}

func (ws *waiters) wake(s *store.Segment) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	wake := func(key store.Key, o store.Outcome) {
		if w := ws.byKey[key]; w != nil {
			w.status = decided(s, o)
			close(w.woken)
			delete(ws.byKey, key)
		}
	}
	for _, o := range s.Outcomes {
		wake(o.Header.Key, o)
	}
	wake(anyKey, store.Outcome{})
}

func (ws *waiters) wakeAll() {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	for _, w := range ws.byKey {
		close(w.woken)
	}
	clear(ws.byKey)
}

// maxLag is the number of unread segments beyond which it is cheaper for the
// waiters to read again, as when the gateway has just started.
const maxLag = 32

// follow wakes the waiters as their outcomes are committed, until ctx ends.
func (g *gateway) follow(ctx context.Context) {
	var seen uint64
	for ctx.Err() == nil {
		head, err := g.nextHead(ctx, seen)
		if err != nil {
			// Their own reads will fail too, and send the callers to another gateway.
			if ctx.Err() == nil {
				g.waiters.wakeAll()
			}
			process.Sleep(ctx, time.Second)
			continue
		}
		if head < seen {
			g.forget(head)
		}
		// A call joins before it reads, so one that joins later sees these segments.
		g.noteHead(head)
		for n := seen + 1; n <= head && !g.waiters.empty(); n++ {
			if head-n > maxLag || !g.wakeFor(ctx, n) {
				g.waiters.wakeAll()
				break
			}
		}
		seen = head
	}
}

// forget is for a log that has gone back to head, as when the stores are restored from a
// backup. The later segments' numbers, and their requests' IDs, will be used again.
func (g *gateway) forget(head uint64) {
	g.log.Warn("the stores have gone back to an older log", "segments", head, "had", g.head.Swap(head))
	g.segments.Clear()
	g.indexes.Clear()
	g.batches.Clear()
	g.released.clear()
	g.waiters.wakeAll()
}

func (g *gateway) noteHead(head uint64) {
	for known := g.head.Load(); head > known && !g.head.CompareAndSwap(known, head); {
		known = g.head.Load()
	}
}

// nextHead waits a while for the log to change. Silence may also mean that the
// gateway is cut off, or hears only from a store that is, so it then asks a majority.
func (g *gateway) nextHead(ctx context.Context, seen uint64) (uint64, error) {
	const silence = 3 * time.Second
	quiet, cancel := context.WithTimeout(ctx, silence)
	defer cancel()
	if head, err := g.stores.WaitHead(quiet, seen); err == nil {
		return head, nil
	}
	if g.waiters.empty() {
		return seen, nil
	}
	asking, cancel := context.WithTimeout(ctx, storeTime)
	defer cancel()
	return g.stores.Head(asking)
}

func (g *gateway) wakeFor(ctx context.Context, number uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, storeTime)
	defer cancel()
	segment, err := g.segment(ctx, number)
	if err == nil {
		g.waiters.wake(segment)
	}
	return err == nil
}

// await returns the status that first finds, unless the request is open: then it
// waits up to c.wait for an outcome.
func (g *gateway) await(c *call, key store.Key, first func() (store.Status, error)) (store.Status, error) {
	find := func() (store.Status, error) {
		if f := first; f != nil {
			first = nil
			return f()
		}
		ctx, cancel := c.storeContext()
		defer cancel()
		return g.stores.Read(ctx, key)
	}
	if c.wait == 0 {
		return find()
	}
	timer := time.NewTimer(c.wait)
	defer timer.Stop()
	for {
		w := g.waiters.join(key)
		status, err := find()
		if err == nil && status.State == store.Open {
			select {
			case <-w.woken:
				if w.status.State != store.Decided {
					continue
				}
				status = w.status
			case <-timer.C:
			case <-g.stopping:
			case <-c.r.Context().Done():
			}
		}
		g.waiters.leave(key, w)
		return status, err
	}
}
