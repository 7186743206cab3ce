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

// TermCall asks a scheduler for the number of the term that it is serving. Only the elected one answers.
var TermCall = rpc.Method[None, int64]{
	Path: "/scheduler/term", Callers: []cluster.Role{cluster.Gateway, cluster.Prover}, MaxRequest: 16,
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

// Find waits until a scheduler says that it is the elected one. It asks all of them
// at once, so that one that is paused costs no time. It asks often at first, since a handover is quick.
func Find(ctx context.Context, c *rpc.Credentials, schedulers Schedulers) (cluster.Peer, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	found, began := make(chan cluster.Peer), time.Now()
	go schedulers.each(ctx, func(ctx context.Context, s cluster.Peer) {
		for ok := true; ok; ok = process.Sleep(ctx, min(20*time.Millisecond+time.Since(began)/10, 200*time.Millisecond)) {
			call, cancel := context.WithTimeout(ctx, 5*time.Second)
			_, err := TermCall.Call(call, c, s, &None{})
			cancel()
			if err == nil {
				select {
				case found <- s:
				case <-ctx.Done():
				}
				return
			}
		}
	})
	select {
	case s := <-found:
		return s, nil
	case <-ctx.Done():
		return cluster.Peer{}, ctx.Err()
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

// Attend is Greet for a node that has nothing to say.
func Attend(ctx context.Context, c *rpc.Credentials, schedulers Schedulers) {
	Greet(ctx, schedulers, func(ctx context.Context, s cluster.Peer) { TermCall.Call(ctx, c, s, &None{}) })
}
