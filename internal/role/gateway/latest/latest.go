// Package latest lets many callers share the readings of a value that changes.
//
// It promises that a fresh value was read after its caller asked, and that the number of readings does
// not grow with the number of callers.
package latest

import (
	"context"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/internal/role/gateway/limit"
)

// maxReadings may run at once. A database commits them in turn with every other call, so if it is
// slow, more would only delay those.
const maxReadings = 2

// A Value is a value that the stores may change at any time. However many
// callers want it afresh, it is read at most once in each interval.
type Value[V any] struct {
	interval time.Duration
	read     func(context.Context) (V, error)
	running  chan struct{} // holds a token for each reading

	mu    sync.Mutex
	value V
	begun time.Time   // when the last reading began
	known time.Time   // when the reading of value began
	next  *reading[V] // not yet begun, so a caller may still join it
}

type reading[V any] struct {
	done  chan struct{}
	value V
	err   error
}

// New returns a Value that has not been read yet.
func New[V any](interval time.Duration, read func(context.Context) (V, error)) *Value[V] {
	return &Value[V]{interval: interval, read: read, running: make(chan struct{}, maxReadings)}
}

// Cached returns the newest value read, or the zero value.
func (l *Value[V]) Cached() V {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.value
}

// Fresh returns a value whose reading began after the call did, and so is as
// linearizable as read is.
func (l *Value[V]) Fresh(ctx context.Context) (value V, err error) {
	r := l.readSoon()
	select {
	case <-r.done:
		return r.value, r.err
	case <-ctx.Done():
		return value, ctx.Err()
	}
}

// RenewAfter begins a reading in the background, if the last one began longer ago than age.
func (l *Value[V]) RenewAfter(age time.Duration) {
	l.mu.Lock()
	old := time.Since(l.begun) > age
	l.mu.Unlock()
	if old {
		l.readSoon()
	}
}

// readSoon returns a reading that has yet to begin.
func (l *Value[V]) readSoon() *reading[V] {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.next == nil {
		l.next = &reading[V]{done: make(chan struct{})}
		time.AfterFunc(l.interval-time.Since(l.begun), l.refresh)
	}
	return l.next
}

func (l *Value[V]) refresh() {
	l.running <- struct{}{}
	defer func() { <-l.running }()
	l.mu.Lock()
	r, begun := l.next, time.Now()
	l.next, l.begun = nil, begun
	l.mu.Unlock()
	defer close(r.done)

	ctx, cancel := context.WithTimeout(context.Background(), limit.StoreTime)
	defer cancel()
	r.value, r.err = l.read(ctx)

	l.mu.Lock()
	defer l.mu.Unlock()
	if r.err == nil && begun.After(l.known) {
		l.value, l.known = r.value, begun
	}
}
