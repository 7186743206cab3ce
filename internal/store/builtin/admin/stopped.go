package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/rpc"
	"github.com/sliceproof/sliceproof/internal/store/builtin"
)

// stoppedAfter is how long a node that neither answers nor refuses the connection is waited for. It may only be slow.
const stoppedAfter = 20 * time.Second

// checkStopped returns an error if a gateway, or one of those stores, answers. A gateway would go on serving from its
// memory, so a silent one counts as stopped only on the operator's word.
func (m Move) checkStopped(ctx context.Context, credentials *rpc.Credentials, stores []cluster.Peer) error {
	gateways := m.Admin.Gateways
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
			switch _, err := rpc.PingCall.Call(calls, credentials, peer, &struct{}{}); {
			case err == nil:
				running[len(stores)+i] = fmt.Errorf("%s is running: stop every gateway first", peer.Name)
			case !isOff(err) && !slices.Contains(m.Without, peer.Name):
				running[len(stores)+i] = fmt.Errorf("%s does not answer, and may be running: switch it off, and name it with --without: %w", peer.Name, err)
			}
		})
	}
	asking.Wait()
	return cmp.Or(append(running, ctx.Err())...)
}
