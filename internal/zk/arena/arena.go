// Package arena lends the prover its large buffers.
//
// A proof needs a gigabyte for a second. Taken from the Go heap, that memory
// would be zeroed, faulted in by small pages, and held twice over by the
// collector. An arena takes it from a shared pool of mappings instead, and
// gives it all back at once. The package imports nothing of the project.
package arena

import (
	"sync"
	"time"
	"unsafe"
)

const (
	chunkSize = 256 << 20
	// skew parts neighbouring buffers by an odd number of cache lines, so that
	// columns whose lengths are powers of two don't compete for one cache set.
	skew = 5 * 64
	// linger is how long an unused chunk stays in the pool.
	linger = 30 * time.Second
)

// An Arena is a set of buffers that are released together. The zero value is
// ready, and safe for concurrent use.
type Arena struct {
	mu     sync.Mutex
	chunks [][]byte
	free   []byte
}

// Make returns n values with arbitrary contents, valid until a.Release. T must
// hold no pointers.
func Make[T any](a *Arena, n int) []T {
	if n == 0 {
		return nil
	}
	var t T
	return unsafe.Slice((*T)(a.take(n*int(unsafe.Sizeof(t)))), n)
}

// Zeros is Make, with the values cleared.
func Zeros[T any](a *Arena, n int) []T {
	s := Make[T](a, n)
	clear(s)
	return s
}

func (a *Arena) take(size int) unsafe.Pointer {
	size = (size+63)&^63 + skew
	a.mu.Lock()
	defer a.mu.Unlock()
	if size > len(a.free) {
		chunk := pool.get(size)
		a.chunks = append(a.chunks, chunk)
		if size > chunkSize {
			return unsafe.Pointer(&chunk[0])
		}
		a.free = chunk
	}
	p := unsafe.Pointer(&a.free[0])
	a.free = a.free[size:]
	return p
}

// Release ends the life of every buffer made from a, which may be used again.
func (a *Arena) Release() {
	a.mu.Lock()
	defer a.mu.Unlock()
	// In reverse, so that the next arena fills the same pages in the same order.
	for i := len(a.chunks) - 1; i >= 0; i-- {
		pool.put(a.chunks[i])
	}
	a.chunks, a.free = nil, nil
}

var pool chunkPool

// A chunkPool is a stack, so the chunks that demand doesn't reach grow old at
// its bottom.
type chunkPool struct {
	mu    sync.Mutex
	idle  []idleChunk
	timer *time.Timer
}

type idleChunk struct {
	memory []byte
	since  time.Time
}

func (p *chunkPool) get(size int) []byte {
	p.mu.Lock()
	defer p.mu.Unlock()
	if size > chunkSize || len(p.idle) == 0 {
		return reserve(max(size, chunkSize))
	}
	top := p.idle[len(p.idle)-1]
	p.idle = p.idle[:len(p.idle)-1]
	return top.memory
}

func (p *chunkPool) put(chunk []byte) {
	if len(chunk) > chunkSize {
		unreserve(chunk)
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.idle = append(p.idle, idleChunk{chunk, time.Now()})
	if p.timer == nil {
		p.timer = time.AfterFunc(linger, p.trim)
	}
}

func (p *chunkPool) trim() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for len(p.idle) > 0 && time.Since(p.idle[0].since) >= linger {
		unreserve(p.idle[0].memory)
		p.idle[0] = idleChunk{}
		p.idle = p.idle[1:]
	}
	p.timer = nil
	if len(p.idle) > 0 {
		p.timer = time.AfterFunc(linger/4, p.trim)
	}
}
