package admin

import (
	"cmp"
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/rpc"
	"github.com/sliceproof/sliceproof/internal/store/builtin"
)

// stoppedAfter is how long a node that neither answers nor refuses the connection is waited for. It may only be slow.
const stoppedAfter = 20 * time.Second

// checkStopped returns an error if any of those stores or gateways answers, wherever it runs. A gateway would go on
// serving from its memory.
func checkStopped(ctx context.Context, credentials *rpc.Credentials, stores, gateways []cluster.Peer) error {
	calls, cancel := context.WithTimeout(ctx, stoppedAfter)
	defer cancel()
	running := make([]error, len(stores)+len(gateways))
	var asking sync.WaitGroup
	for i, peer := range stores {
		asking.Go(func() {
			if _, err := builtin.HealthCall.Call(calls, credentials, peer, &builtin.None{}); err == nil {
				running[i] = fmt.Errorf("%s is running: with --accept-loss, stop every store first", peer.Name)
			}
		})
	}
	for i, peer := range gateways {
		asking.Go(func() {
			if _, err := rpc.PingCall.Call(calls, credentials, peer, &struct{}{}); err == nil {
				running[len(stores)+i] = fmt.Errorf("%s is running: stop every gateway first", peer.Name)
			}
		})
	}
	asking.Wait()
	return cmp.Or(append(running, ctx.Err())...)
}
