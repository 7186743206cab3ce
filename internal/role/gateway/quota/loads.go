package quota

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
)

// Loads lets each tenant have one thing loaded at a time, so that one's old results can't queue ahead of all the others'
// new ones. All who are waiting for the same thing share one load, which is made by the first of them to get its
// tenant's lock. So the longer the queues, the more calls each load answers. The zero value is ready to use.
type Loads[K comparable, V any] struct {
	lock TenantLock

	mu      sync.Mutex
	pending map[K]*pendingLoad[V]
}

type pendingLoad[V any] struct {
	waiting int
	begun   atomic.Bool
	done    chan struct{}
	value   V
	err     error
}

// Do returns what load does for key, in this call or another, unless ctx ends before this one has the lock.
// A load outlives a caller who hangs up, and so does its hold on the lock.
func (l *Loads[K, V]) Do(ctx context.Context, tenant string, key K, load func(context.Context) (V, error)) (value V, _ error) {
	p := l.join(key)
	defer l.leave(key, p)
	lock := l.lock.of(tenant)
	select {
	case lock <- struct{}{}:
		p.run(context.WithoutCancel(ctx), lock, load)
	case <-p.done:
	case <-ctx.Done():
		return value, ctx.Err()
	}
	<-p.done
	return p.value, p.err
}

var errPanicked = errors.New("the load that this call shared has panicked")

// run makes the load, unless another caller has begun to. It gives up the lock, and ends the others' waits, even in a panic.
func (p *pendingLoad[V]) run(ctx context.Context, lock chan struct{}, load func(context.Context) (V, error)) {
	defer func() { <-lock }()
	if p.begun.CompareAndSwap(false, true) {
		defer close(p.done)
		p.err = errPanicked // unless load returns
		p.value, p.err = load(ctx)
	}
}

func (l *Loads[K, V]) join(key K) *pendingLoad[V] {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.pending == nil {
		l.pending = map[K]*pendingLoad[V]{}
	}
	if l.pending[key] == nil {
		l.pending[key] = &pendingLoad[V]{done: make(chan struct{})}
	}
	l.pending[key].waiting++
	return l.pending[key]
}

// leave forgets a load that is over, or that nobody waits for.
func (l *Loads[K, V]) leave(key K, p *pendingLoad[V]) {
	l.mu.Lock()
	defer l.mu.Unlock()
	p.waiting--
	select {
	case <-p.done:
	default:
		if p.waiting > 0 {
			return
		}
	}
	if l.pending[key] == p {
		delete(l.pending, key)
	}
}
