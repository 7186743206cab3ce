package builtin

import (
	"context"
	"fmt"
	"net/http"
	"sync"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/rpc"
	"github.com/sliceproof/sliceproof/internal/store"
)

// IncarnationHeader carries the incarnation of the store that makes or answers a call. Its value
// is the incarnation's counter, and its ID in hex.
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

// Incarnation implements store.Store.
func (c *Client) Incarnation(ctx context.Context) (store.Incarnation, error) {
	if known := c.fence.current(); known.Counter > 0 {
		return known, nil
	}
	_, err := c.Head(ctx)
	return c.fence.current(), err
}

// A fence drops answers from an earlier incarnation. A store that was left out of a restore or a go-on may not
// know that yet, and would answer from the abandoned history.
type fence struct {
	dialer rpc.Dialer

	mu     sync.Mutex
	newest store.Incarnation // of those that have answered
	end    context.CancelCauseFunc
}

func (f *fence) Client(to cluster.Peer) *http.Client {
	client := f.dialer.Client(to)
	client.Transport = fenced{client.Transport, f}
	return client
}

func (f *fence) current() store.Incarnation {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.newest
}

func (f *fence) admit(from store.Incarnation) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	switch {
	case from.Counter < f.newest.Counter:
		return fmt.Errorf("the answer is from incarnation %d, and the cluster is in %d", from.Counter, f.newest.Counter)
	case from != f.newest && f.newest.Counter > 0 && f.end != nil:
		f.end(store.ErrNewIncarnation)
		return store.ErrNewIncarnation
	}
	f.newest = from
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
	var from store.Incarnation
	if _, err := fmt.Sscanf(response.Header.Get(IncarnationHeader), "%d %x", &from.Counter, &from.ID); err != nil {
		return response, nil // a refusal, or a report of health
	}
	if err := f.fence.admit(from); err != nil {
		response.Body.Close()
		return nil, err
	}
	return response, nil
}
