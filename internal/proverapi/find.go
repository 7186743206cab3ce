package proverapi

import (
	"context"
	"time"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/process"
	"github.com/sliceproof/sliceproof/internal/rpc"
)

// TermCall asks a gateway for the number of the term that it is serving. Only the
// scheduler answers.
var TermCall = rpc.Method[None, int64]{
	Path: "/scheduler/term", Callers: []cluster.Role{cluster.Gateway, cluster.Prover}, MaxRequest: 16,
}

// None is an empty message.
type None struct{}

// Find waits until a gateway says that it is the scheduler. It asks all of them
// at once, so that one that is paused costs no time.
func Find(ctx context.Context, c *rpc.Credentials, gateways []cluster.Peer) (cluster.Peer, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	found := make(chan cluster.Peer, len(gateways))
	for _, g := range gateways {
		go func() {
			for ok := true; ok; ok = process.Sleep(ctx, 200*time.Millisecond) {
				call, cancel := context.WithTimeout(ctx, 5*time.Second)
				_, err := TermCall.Call(call, c, g, &None{})
				cancel()
				if err == nil {
					found <- g
					return
				}
			}
		}()
	}
	select {
	case g := <-found:
		return g, nil
	case <-ctx.Done():
		return cluster.Peer{}, ctx.Err()
	}
}
