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

// CheckStopped returns an error if any of the cluster's stores or gateways answers, wherever it runs. A gateway would go on
// serving from its memory.
func CheckStopped(ctx context.Context, admin *cluster.Config) error {
	credentials, err := rpc.LoadCredentials(admin)
	if err != nil {
		return err
	}
	defer credentials.Close()
	calls, cancel := context.WithTimeout(ctx, stoppedAfter)
	defer cancel()
	stores := credentials.Stores()
	running := make([]error, len(stores)+len(admin.Gateways))
	var asking sync.WaitGroup
	for i, peer := range stores {
		asking.Go(func() {
			if _, err := builtin.HealthCall.Call(calls, credentials, peer, &builtin.None{}); err == nil {
				running[i] = fmt.Errorf("%s is running: stop every store first", peer.Name)
			}
		})
	}
	for i, peer := range admin.Gateways {
		asking.Go(func() {
			if _, err := rpc.PingCall.Call(calls, credentials, peer, &struct{}{}); err == nil {
				running[len(stores)+i] = fmt.Errorf("%s is running: stop every gateway first", peer.Name)
			}
		})
	}
	asking.Wait()
	return cmp.Or(append(running, ctx.Err())...)
}
