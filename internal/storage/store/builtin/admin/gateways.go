package admin

import (
	"context"
	"errors"
	"sync"
	"syscall"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
)

// answerPatience is how long a node may take to answer one call.
const answerPatience = 5 * time.Second

// GoOnExternal runs a go-on of external storage. goOn's counter must exceed the one that it is given, since the
// database and the bucket may both have forgotten an incarnation.
func GoOnExternal(ctx context.Context, admin *cluster.Config, without []string, goOn func(above uint64) (store.Incarnation, error)) error {
	credentials, err := rpc.LoadCredentials(admin)
	if err != nil {
		return err
	}
	defer credentials.Close()
	if err := checkNames(admin, without); err != nil {
		return err
	}
	last, err := lastCounter(admin)
	if err != nil {
		return err
	}
	begun, err := goOn(max(last, lastMet(ctx, credentials, admin.Gateways), CounterByClock()))
	if err == nil {
		saveCounter(admin, begun.Counter) // if the folder is read-only, the clock and the gateways must do
	}
	return err
}

// lastMet returns the highest counter that a gateway has met, among those that answer. The operator's folder may be too
// old to know of it, and so may the stores. A gateway that is silent has no lease in the new incarnation, so it is not waited for.
func lastMet(ctx context.Context, dialer rpc.Dialer, gateways []cluster.Peer) (last uint64) {
	ctx, cancel := context.WithTimeout(ctx, answerPatience)
	defer cancel()
	var mu sync.Mutex
	onEach(gateways, func(gateway cluster.Peer) error {
		met, err := builtin.MetCall.Call(ctx, dialer, gateway, &builtin.None{})
		if err == nil {
			mu.Lock()
			defer mu.Unlock()
			last = max(last, *met)
		}
		return err
	})
	return last
}

// isOff reports whether a call failed because the node is not running. Its host says so, whereas silence may be a partition.
func isOff(err error) bool { return errors.Is(err, syscall.ECONNREFUSED) }
