// Package builtin is the client of the built-in stores, and the calls that they answer. The stores themselves
// are in the packages below it.
//
// It promises that its Client, a store.Store, survives the loss of any minority of the stores. Outcomes, segments
// and models can be read from it while no store votes, too. docs/design/storage.md gives the argument. It imports
// packages store, coalesce, rpc, pki and cluster, and no database.
package builtin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/pulse"
	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/coalesce"
)

// A Client is a store.Store. Each of its calls keeps trying, on whichever store answers, until its context ends.
type Client struct {
	credentials *rpc.Credentials
	data        string // the node's data folder
	fence       *fence
	preferred   atomic.Int32 // the store that is asked first; see near.go
	homing      homing

	confirmations sync.Map // by a store's name, its last *Confirmation

	expired  atomic.Uint64 // the last Answer.Expired
	accepts  *coalesce.Coalescer[[]Submission, []Answer]
	reads    *coalesce.Coalescer[store.Key, store.Status]
	archived *coalesce.Coalescer[store.Key, store.Status]
}

var _ store.Store = (*Client)(nil)

// NewClient returns a client of the stores in config. It needs no closing.
func NewClient(config *cluster.Config, credentials *rpc.Credentials) *Client {
	c := &Client{credentials: credentials, data: config.Data, fence: &fence{dialer: credentials}}
	// Gateways begin with different stores, to spread the load.
	c.preferred.Store(int32(int(config.Name[len(config.Name)-1]) % len(config.Stores)))
	c.accepts = &coalesce.Coalescer[[]Submission, []Answer]{
		Size: codesIn, Count: func(set []Submission) int { return len(set) }, Patience: acceptPatience, Send: c.sendAccepts,
		Within: func(set []Submission) time.Duration { return set[0].Request.Due.Sub(set[0].Request.Accepted) },
	}
	c.reads = &coalesce.Coalescer[store.Key, store.Status]{
		Size: func(store.Key) int { return 0 },
		Send: func(ctx context.Context, group []store.Key) (*[]store.Status, error) {
			return ask(ctx, c, ReadCall, &group, quick)
		},
		Within: coalesce.AsUrgent,
	}
	c.archived = &coalesce.Coalescer[store.Key, store.Status]{Size: c.reads.Size, Send: c.askArchives}
	return c
}

// DialWith must come before any call.
func (c *Client) DialWith(d rpc.Dialer) { c.fence.dialer = d }

// How long a call may take before a second store is asked as well.
const (
	quick = 500 * time.Millisecond
	bulky = 2 * time.Second
)

// readPatience is for a bulky read that any one store can answer. It reaches the last store in half of a gateway's time.
func (c *Client) readPatience() time.Duration {
	return 2 * bulky / time.Duration(max(2, len(c.credentials.Stores())-1))
}

// acceptPatience outlasts an election among the stores, and leaves a gateway time to read the ID.
const acceptPatience = 3 * time.Second

// PollTime is the longest that a store holds a call while it has no news.
const PollTime = time.Second

// ask returns the first answer from any store.
func ask[Request, Reply any](ctx context.Context, c *Client, m rpc.Method[Request, Reply], request *Request, patience time.Duration) (*Reply, error) {
	return hedge(ctx, c, m, m, request, patience)
}

// value is for a reply that is not to be returned as a pointer.
func value[T any](reply *T, err error) (none T, _ error) {
	if err != nil {
		return none, err
	}
	return *reply, nil
}

// hedge makes the call first on one store. A store that is paused or cut off never answers, so whenever patience runs out, or
// every store that has the call is suspected, hedge makes the call again on one more. It leaves the earlier calls open, since
// those stores may only be slow.
func hedge[Request, Reply any](
	ctx context.Context, c *Client, first, again rpc.Method[Request, Reply], request *Request, patience time.Duration,
) (*Reply, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	m, body := first, rpc.Encode(request) // now, since an attempt may outlive this function
	type attempt struct {
		store int
		reply *Reply
		err   error
	}
	n := len(c.credentials.Stores())
	done, asking, tried := make(chan attempt, n), make([]bool, n), make([]bool, n)
	next, failures, last := int(c.preferred.Load())%n, 0, errors.New("no answer")
	askedFirst := next
	defer c.returnToNearStore()
	var cold error
	var silent <-chan int
	timer := time.NewTimer(0)
	defer timer.Stop()
	beats := time.Tick(pulse.Every / 2)
	for {
		select {
		case <-beats:
			if suspected := c.credentials.Suspects(c.credentials.Stores()); allAmong(asking, suspected) {
				timer.Reset(0)
			}
		case <-timer.C:
			suspected := c.credentials.Suspects(c.credentials.Stores())
			for range n {
				i := next
				next = (next + 1) % n
				// A suspected store is asked only once every other has been, since the suspicion may be wrong.
				if !asking[i] && (!suspected[i] || !anyLeft(asking, tried, suspected)) {
					asking[i] = true
					go func(m rpc.Method[Request, Reply]) {
						reply, err := m.Send(ctx, c.fence, c.credentials.Stores()[i], body)
						done <- attempt{i, reply, err}
					}(m)
					m = again
					break
				}
			}
			timer.Reset(patience)
		case a := <-done:
			if a.err == nil {
				c.prefer(a.store, askedFirst, tried[askedFirst])
				return a.reply, nil
			}
			if final(a.err) {
				return nil, a.err
			}
			asking[a.store], tried[a.store] = false, true
			if inBucket := errors.Is(a.err, store.ErrCold) || errors.Is(a.err, store.ErrColdLost); inBucket || store.IsPrompt(ctx) && store.IsLoss(a.err) {
				if cold = a.err; silent == nil {
					if inBucket {
						c.preferred.Store(int32(a.store))
					}
					silent = c.silentStores(ctx)
				}
			}
			if ctx.Err() == nil {
				last = a.err
			}
			if failures++; failures%n == 0 {
				timer.Reset(100 * time.Millisecond)
			} else {
				timer.Reset(0)
			}
		case i := <-silent:
			tried[i] = true
		case <-ctx.Done():
			return nil, store.Unavailable(last)
		}
		// Waiting for the cold bucket, or for a store that is silent, would hold up the caller's newer reads.
		if cold != nil && !slices.Contains(tried, false) {
			return nil, fmt.Errorf("%w: %w", store.ErrUnavailable, cold)
		}
	}
}

// anyLeft reports whether some store that is not suspected has yet to be asked.
func anyLeft(asking, tried, suspected []bool) bool {
	for i := range asking {
		if !asking[i] && !tried[i] && !suspected[i] {
			return true
		}
	}
	return false
}

// allAmong reports whether some store is being asked, and every store that is being asked is suspected.
func allAmong(asking, suspected []bool) bool {
	for i := range asking {
		if asking[i] && !suspected[i] {
			return false
		}
	}
	return slices.Contains(asking, true)
}

// silentStores sends the index of each that does not soon answer a call which takes no work. A refusal is an answer too.
func (c *Client) silentStores(ctx context.Context) <-chan int {
	stores := c.credentials.Stores()
	silent := make(chan int, len(stores))
	for i, peer := range stores {
		go func() {
			ctx, cancel := context.WithTimeout(ctx, quick)
			defer cancel()
			if _, err := rpc.ClockCall.Call(ctx, c.credentials, peer, &struct{}{}); err != nil && ctx.Err() != nil {
				silent <- i
			}
		}()
	}
	return silent
}

// final reports whether asking again would give the same error.
func final(err error) bool {
	return errors.Is(err, store.ErrNotFound) || errors.Is(err, store.ErrInvalid) || errors.Is(err, store.ErrFull) ||
		errors.Is(err, store.ErrSwitched) || errors.Is(err, store.ErrTooMuch) || errors.Is(err, store.ErrInUse) ||
		errors.Is(err, rpc.ErrForbidden) || errors.Is(err, rpc.ErrMalformed)
}

func (c *Client) Elect(ctx context.Context, request store.ElectRequest) (store.LeaderRecord, error) {
	record, err := value(ask(service.WithLane(ctx, service.InLine), c, ElectCall, &request, quick))
	if elected := err == nil && request.Token != "" && record.Token == request.Token; elected {
		c.inviteLeader(record.Term)
	}
	return record, err
}

// Health asks every store how it is. It takes two seconds at most.
func (c *Client) Health(ctx context.Context) store.Health {
	return c.healthUntil(ctx, HealthQuery{SpotCheck: true}, func(store.Health) bool { return false })
}

func (c *Client) Ready(ctx context.Context) bool {
	return c.healthUntil(ctx, HealthQuery{}, func(h store.Health) bool { return h.Ready }).Ready
}

// healthUntil stops waiting for the other stores once the answers so far are enough.
func (c *Client) healthUntil(ctx context.Context, q HealthQuery, enough func(store.Health) bool) store.Health {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	type answer struct {
		store  int
		health store.StoreHealth
	}
	stores := c.credentials.Stores()
	known, answers := make([]store.StoreHealth, len(stores)), make(chan answer, len(stores))
	for i, peer := range stores {
		known[i] = store.StoreHealth{Name: peer.Name, Phase: store.Unreachable}
		go func() {
			s, err := HealthCall.Call(ctx, c.credentials, peer, &q)
			if err != nil {
				s = &store.StoreHealth{Name: peer.Name, Phase: store.Unreachable, Detail: err.Error()}
			}
			answers <- answer{i, *s}
		}()
	}
	for asked := 0; asked < len(stores) && !enough(summarize(known)); asked++ {
		a := <-answers
		known[a.store] = a.health
	}
	return summarize(known)
}

func summarize(stores []store.StoreHealth) store.Health {
	count := func(holds func(store.StoreHealth) bool) (n int) {
		for _, s := range stores {
			if s.Phase != store.Unreachable && holds(s) {
				n++
			}
		}
		return n
	}
	none := func(holds func(store.StoreHealth) bool) bool { return count(holds) == 0 }
	answering, majority := count(func(store.StoreHealth) bool { return true }), len(stores)/2+1
	whole := answering >= majority && none(func(s store.StoreHealth) bool { return !(s.Quorum && s.CaughtUp && s.Sound) })
	noPact := none(func(s store.StoreHealth) bool { return s.InPact })
	h := store.Health{Stores: stores, Sound: whole && noPact && answering == len(stores)}
	h.Redundant = h.Sound && len(stores) > 1 && none(func(s store.StoreHealth) bool { return s.Unchecked || s.Lossy })
	needsNoPact := answering > majority || len(stores)%2 == 0
	h.Restartable = whole && (noPact && needsNoPact || none(func(s store.StoreHealth) bool { return !s.Guarantor }))
	serves := func(s store.StoreHealth) bool { return s.Quorum && (s.CaughtUp || s.LacksOnlyLost) }
	h.Ready = !none(serves) && count(func(s store.StoreHealth) bool { return !s.Full }) >= majority
	return h
}
