package proverapi

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
)

// An Office is what a scheduler says of its term. It is zero while the scheduler serves none.
type Office struct {
	Term int64
	// InDoubt says that the stores have not confirmed the term lately, so that another scheduler may have been elected.
	InDoubt bool
}

// outranks prefers a confirmed term to a later one that is in doubt, since terms are numbered afresh after a restore.
func (o Office) outranks(other Office) bool {
	if o.Term != 0 && other.Term != 0 && o.InDoubt != other.InDoubt {
		return other.InDoubt
	}
	return o.Term > other.Term
}

// OfficeCall sends the Office that the caller last heard from a scheduler. The scheduler answers with its Office as soon as
// that is another, and otherwise after GreetEvery.
var OfficeCall = rpc.Method[Office, Office]{
	Path: "/scheduler/term", Callers: []cluster.Role{cluster.Gateway, cluster.Prover}, MaxRequest: 64,
}

// None is an empty message.
type None struct{}

// Schedulers lists those that a node now knows of.
type Schedulers func() []cluster.Peer

// each runs f for every scheduler, from when it is first listed. f's context ends when it no longer is. each returns when ctx has ended.
func (list Schedulers) each(ctx context.Context, f func(context.Context, cluster.Peer)) {
	var running sync.WaitGroup
	defer running.Wait()
	stops := map[cluster.Peer]context.CancelFunc{}
	for ok := true; ok; ok = process.Sleep(ctx, GreetEvery) {
		listed := list()
		for _, s := range listed {
			if stops[s] == nil {
				var own context.Context
				own, stops[s] = context.WithCancel(ctx)
				running.Go(func() { f(own, s) })
			}
		}
		for s, stop := range stops {
			if !slices.Contains(listed, s) {
				stop()
				delete(stops, s)
			}
		}
	}
}

const (
	// GreetEvery is how often every gateway, sealer and prover calls each scheduler, elected or not. The election goes by
	// whom each has heard in the last GreetingLasts.
	GreetEvery    = time.Second
	GreetingLasts = 3 * time.Second
)

// Greet makes a call to each scheduler every GreetEvery, and returns when ctx has ended.
func Greet(ctx context.Context, schedulers Schedulers, call func(context.Context, cluster.Peer)) {
	schedulers.each(ctx, func(ctx context.Context, s cluster.Peer) {
		for ok := true; ok; ok = process.Sleep(ctx, GreetEvery) {
			soon, cancel := context.WithTimeout(ctx, GreetingLasts)
			call(soon, s)
			cancel()
		}
	})
}

// A Finder knows which scheduler to follow. A scheduler that is frozen or cut off never says that its term is over, and provers
// that waited for their polls to time out would miss the start of the next term. So a Finder keeps a call open at every
// scheduler, and the successor answers that call as it takes over. The calls are also the node's greetings.
//
// The zero value is ready to Run. It is safe for concurrent use.
type Finder struct {
	mu      sync.Mutex
	offices map[cluster.Peer]Office
	best    cluster.Peer // zero while no scheduler serves
	// current ends when best changes.
	current context.Context
	end     context.CancelFunc
}

// retryEvery is the pause after a scheduler has failed to answer.
const retryEvery = 200 * time.Millisecond

// Run returns when ctx has ended.
func (f *Finder) Run(ctx context.Context, c *rpc.Credentials, schedulers Schedulers) {
	schedulers.each(ctx, func(ctx context.Context, s cluster.Peer) {
		defer f.hear(s, Office{})
		for known := (Office{Term: -1}); ctx.Err() == nil; { // which no scheduler has, so the first answer comes at once
			soon, cancel := context.WithTimeout(ctx, GreetEvery+GreetingLasts)
			office, err := OfficeCall.Call(soon, c, s, &known)
			cancel()
			if err != nil {
				office = &Office{}
			}
			known = *office
			if f.hear(s, known); err != nil {
				process.Sleep(ctx, retryEvery)
			}
		}
	})
}

func (f *Finder) hear(from cluster.Peer, office Office) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.offices == nil {
		f.offices = map[cluster.Peer]Office{}
	}
	if f.offices[from] = office; office.Term == 0 {
		delete(f.offices, from)
	}
	best := f.best
	if f.offices[best].Term == 0 {
		best = cluster.Peer{}
	}
	for s, office := range f.offices {
		if office.outranks(f.offices[best]) {
			best = s
		}
	}
	if best != f.best && f.end != nil {
		f.end()
	}
	f.best = best
}

// Find waits until some scheduler serves a term, and returns the one with the best claim. The context that Find returns has no
// parent, and ends when that scheduler no longer has the best claim.
func (f *Finder) Find(ctx context.Context) (cluster.Peer, context.Context, error) {
	for {
		f.mu.Lock()
		if f.current == nil || f.current.Err() != nil {
			f.current, f.end = context.WithCancel(context.Background())
		}
		best, current := f.best, f.current
		f.mu.Unlock()
		if best != (cluster.Peer{}) && ctx.Err() == nil {
			return best, current, nil
		}
		select {
		case <-current.Done():
		case <-ctx.Done():
			return cluster.Peer{}, nil, ctx.Err()
		}
	}
}
