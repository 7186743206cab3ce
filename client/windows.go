package client

// More submissions than a gateway works on at once would only queue there until they timed out, and be sent again. So the client
// queues them itself. Suppose that all shared one queue: a flood of standard requests would then have the client refuse live ones that
// admission would have taken, and one tenant's flood would have it refuse another's. So each tenant has a window for each lane, and
// a part of the gateway's whole window is kept for the in-line lane.

import (
	"context"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/base/turns"
)

const (
	// maxSubmitting bounds a tenant's submissions in one lane that one gateway has been sent and has not answered.
	// The next waits for queueTime, and is then not sent.
	maxSubmitting = 256
	queueTime     = time.Second
	// These bound the submissions of all tenants. They allow each lane 4,000 a second that take a quarter of a second between regions.
	sharedSubmitting, keptSubmitting = 4 * maxSubmitting, 4 * maxSubmitting
)

var errBacklog = &Error{
	RetryAfter: time.Second, byClient: true, Detail: "the gateway has yet to answer this client's earlier submissions, so this one was not sent",
}

// windows bound the submissions that are open at one gateway. They are safe for concurrent use.
type windows struct {
	whole *turns.Tokens

	mu      sync.Mutex
	senders map[sender]*window // only those in use
}

type sender struct {
	token string
	lane  service.Lane
}

type window struct {
	places chan struct{}
	users  int // who hold a place or wait for one
}

func newWindows() *windows {
	return &windows{whole: turns.NewTokens(sharedSubmitting, keptSubmitting), senders: map[sender]*window{}}
}

// enter waits for a place in the lane of ctx, but only for queueTime. Unless it fails, the caller must call leave once.
func (ws *windows) enter(ctx context.Context, token string) (leave func(), _ error) {
	ctx, cancel := context.WithTimeoutCause(ctx, queueTime, errBacklog)
	defer cancel()
	from := sender{token, service.LaneOf(ctx)}
	w := ws.use(from, 1)
	select {
	case w.places <- struct{}{}:
	case <-ctx.Done():
		ws.use(from, -1)
		return nil, context.Cause(ctx)
	}
	leaveOwn := func() { <-w.places; ws.use(from, -1) }
	leaveWhole, err := ws.whole.Take(ctx, 1)
	if err != nil {
		leaveOwn()
		return nil, err
	}
	return func() { leaveWhole(); leaveOwn() }, nil
}

// use changes the number of a window's users.
func (ws *windows) use(from sender, more int) *window {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	w := ws.senders[from]
	if w == nil {
		w = &window{places: make(chan struct{}, maxSubmitting)}
		ws.senders[from] = w
	}
	if w.users += more; w.users == 0 {
		delete(ws.senders, from)
	}
	return w
}

// full reports whether a sender's next submission would wait for its own earlier ones.
func (ws *windows) full(from sender) bool {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	w := ws.senders[from]
	return w != nil && w.users >= maxSubmitting
}
