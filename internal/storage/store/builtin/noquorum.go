package builtin

// This file reads from the stores' archives while they have no quorum.

import (
	"context"
	"iter"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
)

// orCopy makes a call that needs a quorum. While that is slow it looks for a copy too, and returns whichever comes first.
func orCopy[T any](ctx context.Context, call func(context.Context) (T, error), look func(context.Context) (T, bool)) (T, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	copies := make(chan T, 1)
	defer time.AfterFunc(quick, func() {
		// The one store that has it may be slow, or just starting.
		for pause := 2 * quick; ctx.Err() == nil; pause = min(2*pause, 8*quick) {
			if copied, found := look(ctx); found {
				copies <- copied
				cancel()
			}
			process.Sleep(ctx, pause)
		}
	}).Stop()
	answer, err := call(ctx)
	if err != nil && len(copies) > 0 {
		return <-copies, nil
	}
	return answer, err
}

// askAll calls every store once, and yields the replies that come soon.
func askAll[Request, Reply any](ctx context.Context, c *Client, m rpc.Method[Request, Reply], request *Request) iter.Seq[Reply] {
	return func(yield func(Reply) bool) {
		ctx, cancel := context.WithTimeout(ctx, 2*quick)
		defer cancel()
		stores, call := c.credentials.Stores(), m.Prepare(request)
		replies := make(chan *Reply, len(stores))
		for _, peer := range stores {
			go func() {
				reply, _ := call(ctx, c.fence, peer)
				replies <- reply
			}()
		}
		for range stores {
			if reply := <-replies; reply != nil && !yield(*reply) {
				return
			}
		}
	}
}
