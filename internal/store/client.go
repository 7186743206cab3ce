package store

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sliceproof/sliceproof/internal/cluster"
)

// A Client calls the stores. It is safe for concurrent use.
//
// Every method keeps trying, on whichever store answers, until its context ends,
// and then returns ErrUnavailable. So give each call a deadline.
type Client struct {
	credentials *cluster.Credentials
	fence       *fence
	preferred   atomic.Int32 // the store that answered last
	tokenNews   chan Digest  // from the reply to a bid

	accepts  *grouper[Submission, Answer]
	reads    *grouper[Key, Status]
	archived *grouper[Key, Status]
}

// NewClient returns a client of the stores in config. It needs no closing.
func NewClient(config *cluster.Config, credentials *cluster.Credentials) *Client {
	c := &Client{credentials: credentials, fence: &fence{dialer: credentials}, tokenNews: make(chan Digest, 1)}
	// Gateways begin with different stores, to spread the load.
	c.preferred.Store(int32(int(config.Name[len(config.Name)-1]) % len(config.Stores)))
	c.accepts = &grouper[Submission, Answer]{
		size:     func(s Submission) int { return len(s.Request.Codes) },
		patience: acceptPatience,
		send: func(ctx context.Context, group []Submission) (*[]Answer, error) {
			return ask(ctx, c, AcceptCall, &group, quick)
		},
	}
	c.reads = &grouper[Key, Status]{
		size: func(Key) int { return 0 },
		send: func(ctx context.Context, group []Key) (*[]Status, error) {
			return ask(ctx, c, ReadCall, &group, quick)
		},
	}
	c.archived = &grouper[Key, Status]{size: c.reads.size, send: c.askArchives}
	return c
}

// How long a call may take before a second store is asked as well.
const (
	quick = 500 * time.Millisecond
	bulky = 2 * time.Second
)

// acceptPatience outlasts an election among the stores, and leaves a gateway time to read the ID.
const acceptPatience = 3 * time.Second

// PollTime is the longest that a store holds a call while it has no news.
const PollTime = time.Second

// ask returns the first answer from any store. A store that is paused or cut off
// is silent, so after each spell of patience it asks one more, and never gives
// up on one that may be merely slow.
func ask[Request, Reply any](ctx context.Context, c *Client, m cluster.Method[Request, Reply], request *Request, patience time.Duration) (*Reply, error) {
	return askFrom(ctx, c, &c.preferred, m, request, patience)
}

// askFrom is ask for a caller that has its own preferred store.
func askFrom[Request, Reply any](ctx context.Context, c *Client, preferred *atomic.Int32, m cluster.Method[Request, Reply], request *Request, patience time.Duration) (*Reply, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	call := m.Prepare(request) // now, since an attempt may outlive this function
	type attempt struct {
		store int
		reply *Reply
		err   error
	}
	n := len(c.credentials.Stores())
	done, asking := make(chan attempt, n), make([]bool, n)
	next, failures, last := int(preferred.Load())%n, 0, errors.New("no answer")
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-timer.C:
			for range n {
				i := next
				next = (next + 1) % n
				if !asking[i] {
					asking[i] = true
					go func() {
						reply, err := call(ctx, c.fence, c.credentials.Stores()[i])
						done <- attempt{i, reply, err}
					}()
					break
				}
			}
			timer.Reset(patience)
		case a := <-done:
			if a.err == nil {
				preferred.Store(int32(a.store))
				return a.reply, nil
			}
			if final(a.err) {
				return nil, a.err
			}
			asking[a.store] = false
			if ctx.Err() == nil {
				last = a.err
			}
			if failures++; failures%n == 0 {
				timer.Reset(100 * time.Millisecond)
			} else {
				timer.Reset(0)
			}
		case <-ctx.Done():
			return nil, unavailable(last)
		}
	}
}

// final reports whether asking again would give the same error.
func final(err error) bool {
	return errors.Is(err, ErrNotFound) || errors.Is(err, ErrInvalid) || errors.Is(err, ErrFull) ||
		errors.Is(err, cluster.ErrForbidden) || errors.Is(err, cluster.ErrMalformed)
}

func unavailable(cause error) error { return fmt.Errorf("%w: %v", ErrUnavailable, cause) }

// Health asks every store how it is. It takes two seconds at most.
func (c *Client) Health(ctx context.Context) Health {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	stores := c.credentials.Stores()
	h := Health{Sound: true, Stores: make([]StoreHealth, len(stores))}
	var wg sync.WaitGroup
	for i, peer := range stores {
		wg.Go(func() {
			s, err := HealthCall.Call(ctx, c.credentials, peer, &None{})
			if err != nil {
				s = &StoreHealth{Name: peer.Name, Phase: Unreachable, Detail: err.Error()}
			}
			h.Stores[i] = *s
		})
	}
	wg.Wait()
	withRoom := 0
	for _, s := range h.Stores {
		h.Ready = h.Ready || s.Quorum && s.CaughtUp
		h.Sound = h.Sound && s.Quorum && s.CaughtUp && s.Sound
		if s.Phase != Unreachable && !s.Full {
			withRoom++
		}
	}
	h.Redundant = h.Sound && len(stores) > 1
	h.Ready = h.Ready && withRoom > len(stores)/2
	return h
}
