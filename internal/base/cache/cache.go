// Package cache holds values that never change and are costly to fetch.
//
// It promises bounds on what it holds and on the loads in progress. It imports
// nothing of the project.
package cache

import (
	"container/list"
	"context"
	"sync"
	"time"
)

// maxLoads bounds the loads of Get that are in progress, and with them the memory and the
// cores that callers can take by asking for what the cache doesn't hold.
const maxLoads = 4

// A Cache holds values up to a total size, and evicts the one
// least recently used. Callers that miss together share one load.
type Cache[K comparable, V any] struct {
	capacity int
	loadTime time.Duration
	loads    chan struct{} // holds a token for each of Get's

	mu      sync.Mutex
	entries map[K]*entry[K, V]
	order   list.List // of the loaded entries, most recently used first
	size    int
}

type entry[K comparable, V any] struct {
	key     K
	loaded  chan struct{}
	value   V
	err     error
	size    int
	element *list.Element
}

// New returns a cache that gives each load loadTime, its wait for the other loads included. Zero is for loads that have a bound of their own.
func New[K comparable, V any](capacity int, loadTime time.Duration) *Cache[K, V] {
	return &Cache[K, V]{capacity: capacity, loadTime: loadTime, loads: make(chan struct{}, maxLoads), entries: map[K]*entry[K, V]{}}
}

// Get returns key's value, calling load for it and its size if need be. An error
// is not remembered.
func (c *Cache[K, V]) Get(ctx context.Context, key K, load func(context.Context) (V, int, error)) (value V, err error) {
	return c.get(ctx, c.loads, key, load)
}

// GetAtOnce is Get for a load that waits for no other. The load must itself bound what it takes, as by its bytes.
func (c *Cache[K, V]) GetAtOnce(ctx context.Context, key K, load func(context.Context) (V, int, error)) (value V, err error) {
	return c.get(ctx, nil, key, load)
}

// get shares any load of the key that has begun. A new load waits for room in queue, unless that is nil.
func (c *Cache[K, V]) get(ctx context.Context, queue chan struct{}, key K, load func(context.Context) (V, int, error)) (value V, err error) {
	c.mu.Lock()
	e := c.entries[key]
	switch {
	case e == nil:
		e = &entry[K, V]{key: key, loaded: make(chan struct{})}
		c.entries[key] = e
		go c.fill(e, queue, load)
	case e.element != nil:
		c.order.MoveToFront(e.element)
	}
	c.mu.Unlock()

	select {
	case <-e.loaded:
		return e.value, e.err
	case <-ctx.Done():
		return value, ctx.Err()
	}
}

// Put keeps a value that the caller has at hand, unless the key has one or is being loaded.
func (c *Cache[K, V]) Put(key K, value V, size int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.entries[key] == nil {
		e := &entry[K, V]{key: key, loaded: make(chan struct{}), value: value, size: size}
		close(e.loaded)
		c.entries[key] = e
		c.keep(e)
	}
}

// Held returns key's value if that is held, and otherwise the zero value.
func (c *Cache[K, V]) Held(key K) (value V) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if e := c.entries[key]; e != nil && e.element != nil {
		c.order.MoveToFront(e.element)
		value = e.value
	}
	return value
}

// Has reports whether key's value is held, or being loaded.
func (c *Cache[K, V]) Has(key K) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.entries[key] != nil
}

// Touch counts as a use of key's value, and returns its size. If the value is not held it returns zero.
func (c *Cache[K, V]) Touch(key K) (size int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	e := c.entries[key]
	if e == nil || e.element == nil {
		return 0
	}
	c.order.MoveToFront(e.element)
	return e.size
}

// fill has a context of its own, so that the first caller's hanging up doesn't
// fail the others.
func (c *Cache[K, V]) fill(e *entry[K, V], queue chan struct{}, load func(context.Context) (V, int, error)) {
	defer close(e.loaded)
	ctx, cancel := context.Background(), func() {}
	if c.loadTime > 0 {
		ctx, cancel = context.WithTimeout(ctx, c.loadTime)
	}
	defer cancel()
	if queue == nil {
		queue = make(chan struct{}, 1)
	}
	select {
	case queue <- struct{}{}:
		e.value, e.size, e.err = load(ctx)
		<-queue
	case <-ctx.Done():
		e.err = ctx.Err()
	}

	c.mu.Lock()
	defer c.mu.Unlock()
	if c.entries[e.key] != e { // it has been cleared
		return
	}
	if e.err != nil {
		delete(c.entries, e.key)
		return
	}
	c.keep(e)
}

func (c *Cache[K, V]) keep(e *entry[K, V]) {
	e.element = c.order.PushFront(e)
	for c.size += e.size; c.size > c.capacity && c.order.Len() > 1; {
		c.evict(c.order.Back())
	}
}

func (c *Cache[K, V]) evict(element *list.Element) {
	e := c.order.Remove(element).(*entry[K, V])
	delete(c.entries, e.key)
	c.size -= e.size
}

// Remove evicts key's value, if it is held.
func (c *Cache[K, V]) Remove(key K) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if e := c.entries[key]; e != nil && e.element != nil {
		c.evict(e.element)
	}
}

// Clear evicts every value. A load in progress goes on for the callers that it has, and its value is not kept.
func (c *Cache[K, V]) Clear() {
	c.mu.Lock()
	defer c.mu.Unlock()
	clear(c.entries)
	c.order.Init()
	c.size = 0
}

// Size is the sum of the sizes of the values held.
func (c *Cache[K, V]) Size() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.size
}
