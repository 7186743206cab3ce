package client

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/base/service"
)

// A client is behind once so many results have each been in its hands for behindTime. A few may only be waiting for one bad gateway.
const behindResults, behindTime = 64, 3 * time.Second

var errBehind = &Error{
	RetryAfter: time.Second, byClient: true, Detail: "this client is seconds behind with verifying its results, so the submission was not sent",
}

// A backlog counts the results that the client has been told of, and has yet to verify.
//
// Suppose that the client's link or cores can collect 1,000 results a second, and that the network accepts 2,000. The network would never
// be busy, and the client would fall behind without bound. So a client that is behind sends no ordinary work.
type backlog struct{ overdue atomic.Int64 }

// collect counts some results until done is called.
func (b *backlog) collect(results int) (done func()) {
	late := time.AfterFunc(behindTime, func() { b.overdue.Add(int64(results)) })
	return func() {
		if !late.Stop() {
			b.overdue.Add(-int64(results))
		}
	}
}

// holdsBack reports whether work in the lane of ctx should not be sent now.
func (b *backlog) holdsBack(ctx context.Context) bool {
	return service.LaneOf(ctx) == service.Ordinary && b.overdue.Load() >= behindResults
}

// await waits until holdsBack is false.
func (b *backlog) await(ctx context.Context) error {
	for b.holdsBack(ctx) {
		if !process.Sleep(ctx, jitter(behindTime/30)) {
			return fmt.Errorf("%w: %w", ErrUnreachable, ctx.Err())
		}
	}
	return nil
}
