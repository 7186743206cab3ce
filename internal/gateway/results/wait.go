package results

import (
	"context"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/internal/gateway/limit"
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
	w.calls--
	if w.calls == 0 && ws.byKey[key] == w {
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

// A Watch hears of one request's outcome, if that is committed after the watch began.
type Watch struct {
	r      *Reader
	key    store.Key
	until  time.Time
	waiter *waiter // nil if the caller doesn't wait
}

// Watch begins a wait that lasts at most patience, which may be zero. The caller must Close it.
func (r *Reader) Watch(key store.Key, patience time.Duration) *Watch {
	w := &Watch{r: r, key: key, until: time.Now().Add(patience)}
	if patience > 0 {
		w.waiter = r.waiters.join(key)
	}
	return w
}

// Close ends the watch.
func (w *Watch) Close() {
	if w.waiter != nil {
		w.r.waiters.leave(w.key, w.waiter)
		w.waiter = nil
	}
}

// Await takes a status that was found after the watch began. While that is open, it waits for the outcome.
func (w *Watch) Await(ctx context.Context, status store.Status) (_ store.Status, err error) {
	defer w.Close()
	for w.waiter != nil && err == nil && status.State == store.Open && w.r.sleep(ctx, w.waiter, w.until) {
		if w.waiter.status.State == store.Decided {
			return w.waiter.status, nil
		}
		w.waiter = w.r.waiters.join(w.key)
		status, err = w.r.read(ctx, w.key)
	}
	return status, err
}

// Wait reads a request's status and, if it is open, waits up to patience for its outcome.
func (r *Reader) Wait(ctx context.Context, key store.Key, patience time.Duration) (store.Status, error) {
	w := r.Watch(key, patience)
	defer w.Close()
	status, err := r.read(ctx, key)
	if err != nil {
		return status, err
	}
	return w.Await(ctx, status)
}

// WaitAny waits up to patience for a segment later than after that decides any of a tenant's keys.
// It returns how far it searched, and what that segment decides.
func (r *Reader) WaitAny(
	ctx context.Context, tenant string, keys []Key, after uint64, patience time.Duration,
) (_ uint64, statuses []store.Status, err error) {
	until := time.Now().Add(patience)
	for {
		w := r.waiters.join(anyKey)
		head := r.head.Load() // a segment that comes later will wake w
		searching, cancel := context.WithTimeout(ctx, limit.StoreTime)
		after, statuses, err = r.Search(searching, tenant, keys, after, after+MaxSearch)
		cancel()
		woken := err == nil && len(statuses) == 0 && after >= head && r.sleep(ctx, w, until)
		r.waiters.leave(anyKey, w)
		if woken && w.status.State != store.Decided {
			err = r.AskHead(ctx)
		}
		if !woken || err != nil {
			return after, statuses, err
		}
	}
}

// sleep reports whether w was woken before the time was up, the caller left or the gateway stopped.
func (r *Reader) sleep(ctx context.Context, w *waiter, until time.Time) bool {
	select {
	case <-w.woken:
		return true
	case <-time.After(time.Until(until)):
	case <-r.Stopping:
	case <-ctx.Done():
	}
	return false
}
