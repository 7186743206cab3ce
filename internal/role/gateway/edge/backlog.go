package edge

import (
	"context"
	"io"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/sliceproof/sliceproof/internal/role/gateway/limit"
)

// A backlog is what net/http holds of one HTTP/2 connection's calls before any handler has been charged for it: the
// unpaid streams, and the bodies that have yet to be read. Most connections have paid for the largest backlog
// beforehand. One of limit.FirstConns has not, so it borrows from a pool, and is not read while that is empty.
type backlog struct {
	mu       sync.Mutex
	pool     *semaphore.Weighted // nil if it has paid
	borrowed int
	closed   bool

	unpaid int
	bodies int // counts the streams whose handlers may read more
	unread int // is too high if a body has been thrown away, until no body is open
}

// change calls count with the lock, and gives back what is then no longer needed. It returns how many bytes are lacking.
func (b *backlog) change(count func()) int {
	b.mu.Lock()
	defer b.mu.Unlock()
	count()
	b.unread = max(0, min(b.unread, limit.HTTP2Window, b.bodies*limit.HTTP2Window))
	needed := b.unpaid*limit.CallBytes + b.unread
	if b.pool == nil || b.closed {
		needed = 0
	}
	if needed < b.borrowed {
		b.pool.Release(int64(b.borrowed - needed))
		b.borrowed = needed
	}
	return needed - b.borrowed
}

// admit waits until there is room for some more streams, and bytes of bodies. Only the connection's reader calls it.
func (b *backlog) admit(ctx context.Context, streams, bytes int) error {
	lacking := b.change(func() { b.unpaid, b.bodies, b.unread = b.unpaid+streams, b.bodies+streams, b.unread+bytes })
	if lacking == 0 {
		return nil
	}
	err := b.pool.Acquire(ctx, int64(lacking))
	if err == nil {
		b.change(func() { b.borrowed += lacking })
	}
	return err
}

func (b *backlog) borrowFrom(pool *semaphore.Weighted) { b.change(func() { b.pool = pool }) }
func (b *backlog) settle()                             { b.change(func() { b.unpaid-- }) }
func (b *backlog) close()                              { b.change(func() { b.closed = true }) }

// A countedBody leaves its connection's backlog as it is read.
type countedBody struct {
	io.ReadCloser
	backlog *backlog
	left    int64 // of its stated length, or negative
	ended   sync.Once
}

func (b *countedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	b.backlog.change(func() { b.backlog.unread -= n })
	if b.left -= int64(n); b.left == 0 || err == io.EOF {
		b.end()
	}
	return n, err
}

func (b *countedBody) Close() error {
	defer b.end()
	return b.ReadCloser.Close()
}

func (b *countedBody) end() {
	b.ended.Do(func() { b.backlog.change(func() { b.backlog.bodies-- }) })
}
