// Package arena lends the prover its large buffers.
//
// A proof needs a gigabyte for a second. Taken from the Go heap, that memory would be zeroed, faulted
// in by small pages, and held twice over by the collector. An arena takes it from a shared pool of
// mappings instead, and gives it all back at once. The package promises that a buffer belongs to one
// arena until that arena gives it back. It imports only package parallel.
package arena

import (
	"sync"
	"unsafe"
)

const (
	// leastSpan is how much an arena takes from the pool at a time, at least.
	leastSpan = 4 * pageSize
	// skew separates neighbouring buffers by an odd number of cache lines, so that
	// columns whose lengths are powers of two don't compete for one cache set.
	skew = 5 * 64
)

// Size is what a buffer of so many bytes takes of an arena.
func Size(bytes int) int { return (bytes+63)&^63 + skew }

// Pages rounds bytes up to what Sized takes for them.
func Pages(bytes int64) int64 { return (bytes + pageSize - 1) / pageSize * pageSize }

// Sized returns an arena that starts with room for so many bytes, which must be more than zero. One that will
// last long then holds no more than it needs.
func Sized(bytes int64) *Arena {
	s := pool.get(int(bytes))
	return &Arena{spans: []span{s}, rest: s.bytes()}
}

// An Arena is a set of buffers that are released together. The zero value is
// ready, and safe for concurrent use.
type Arena struct {
	mu    sync.Mutex
	spans []span
	rest  []byte // of the last span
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
	size = Size(size)
	a.mu.Lock()
	defer a.mu.Unlock()
	if size > len(a.rest) {
		s := pool.get(max(size, leastSpan))
		// A span that adjoins the last continues it. Columns are a little over a power of two
		// in size, and would otherwise leave up to half of every span unused.
		if n := len(a.rest); n < cap(a.rest) && &a.rest[:n+1][n] == &s.bytes()[0] {
			a.rest = a.rest[:n+len(s.bytes())]
		} else {
			a.rest = s.bytes()
		}
		a.spans = append(a.spans, s)
	}
	buffer := unsafe.Pointer(&a.rest[0])
	a.rest = a.rest[size:]
	return buffer
}

// Bytes is what a has taken from the pool.
func (a *Arena) Bytes() (total int64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, s := range a.spans {
		total += int64(len(s.bytes()))
	}
	return total
}

// Release ends the life of every buffer made from a, which may be used again.
func (a *Arena) Release() {
	a.mu.Lock()
	defer a.mu.Unlock()
	pool.put(a.spans)
	a.spans, a.rest = nil, nil
}
