package builtin

import (
	"context"
	"fmt"
	"net/http"
	"sync"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/store"
)

// IncarnationHeader carries the incarnation of the store that makes or answers a call. Its value
// begins with the incarnation's counter.
const IncarnationHeader = "Sliceproof-Incarnation"

// UntilNewIncarnation binds the client to the first incarnation that it meets. When it meets a later
// one, the returned context ends with ErrNewIncarnation, and the client takes no answer from that one.
// It is for a caller that caches what it reads.
func (c *Client) UntilNewIncarnation(ctx context.Context) context.Context {
	c.fence.mu.Lock()
	defer c.fence.mu.Unlock()
	ctx, c.fence.end = context.WithCancelCause(ctx)
	return ctx
}

// A fence drops the answers of a store that the cluster went on without, which may not know that yet.
type fence struct {
	dialer cluster.Dialer

	mu      sync.Mutex
	counter uint64 // of the newest incarnation that has answered
	end     context.CancelCauseFunc
}

func (f *fence) Client(to cluster.Peer) *http.Client {
	client := f.dialer.Client(to)
	client.Transport = fenced{client.Transport, f}
	return client
}

func (f *fence) admit(counter uint64) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	switch {
	case counter < f.counter:
		return fmt.Errorf("the answer is from incarnation %d, and the cluster is in %d", counter, f.counter)
	case counter > f.counter && f.counter > 0 && f.end != nil:
		f.end(store.ErrNewIncarnation)
		return store.ErrNewIncarnation
	}
	f.counter = counter
	return nil
}

type fenced struct {
	next  http.RoundTripper
	fence *fence
}

func (f fenced) RoundTrip(r *http.Request) (*http.Response, error) {
	response, err := f.next.RoundTrip(r)
	if err != nil {
		return nil, err
	}
	var counter uint64
	if _, err := fmt.Sscan(response.Header.Get(IncarnationHeader), &counter); err != nil {
		return response, nil // a refusal, or a report of health
	}
	if err := f.fence.admit(counter); err != nil {
		response.Body.Close()
		return nil, err
	}
	return response, nil
}
