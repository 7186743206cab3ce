package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/process"
	"github.com/sliceproof/sliceproof/internal/rpc"
	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/store/builtin"
	"github.com/sliceproof/sliceproof/internal/store/builtin/incarnation"
	"github.com/sliceproof/sliceproof/internal/store/builtin/recovery"
)

// An operator is the command's part in a go-on's round.
//
// A gateway that reaches no majority serves results from its memory, and from any store that has kept running. It can't
// tell a go-on from the loss of the other stores. So it is the go-on that waits until it has told every gateway.
type operator struct {
	admin       *cluster.Config
	credentials *rpc.Credentials
	without     []string
	// storesOff says that no store that is left out is running. When one starts, it needs a majority before it answers.
	storesOff bool

	beginning, told bool // how far the round has got
}

const (
	// answerPatience is how long a node may take to answer one call.
	answerPatience = 5 * time.Second
	// restartPatience is how long a gateway may take to start afresh.
	restartPatience = time.Minute
)

func (o *operator) Beginning(in recovery.Incarnation) error {
	o.beginning = true
	return saveCounter(o.admin, in.Counter)
}

func (o *operator) Begun(ctx context.Context, in recovery.Incarnation) error {
	err := o.tell(ctx, incarnation.Record{Cluster: o.admin.Cluster, Incarnation: in}.Public())
	o.told = err == nil
	return err
}

// GoOnExternal does the same for a go-on of external storage, which goOn makes. It refuses beforehand if a gateway could miss
// that. One that is off needs no telling, since it compares the database with the bucket when it starts.
// goOn's counter must exceed the one that it is given, since the database and the bucket may both have forgotten an incarnation.
func GoOnExternal(ctx context.Context, admin *cluster.Config, without []string, goOn func(above uint64) (store.Incarnation, error)) error {
	credentials, err := rpc.LoadCredentials(admin)
	if err != nil {
		return err
	}
	defer credentials.Close()
	o := &operator{admin: admin, credentials: credentials, without: without, storesOff: true}
	if err := checkNames(admin, without); err != nil {
		return err
	}
	last, err := lastCounter(admin)
	if err != nil {
		return err
	}
	met, err := o.lastMet(ctx)
	if err != nil {
		return fmt.Errorf("not going on: %w", err)
	}
	begun, err := goOn(max(last, met, CounterByClock()))
	if err != nil {
		return err
	}
	saveCounter(admin, begun.Counter) // if the folder is read-only, the clock and the gateways must do
	if err := o.tell(ctx, begun); err != nil {
		return fmt.Errorf("the database has gone on, so stop that gateway at once, and check its database and bucket: %w", err)
	}
	return nil
}

func (o *operator) tell(ctx context.Context, begun store.Incarnation) error {
	return o.callGateways(ctx, restartPatience, func(ctx context.Context, gateway cluster.Peer) error {
		ctx, cancel := context.WithTimeout(ctx, answerPatience)
		defer cancel()
		_, err := builtin.BegunCall.Call(ctx, o.credentials, gateway, &begun)
		return err
	})
}

// lastMet returns the highest counter that a gateway has met. The operator's folder may be too old to know of it, and so
// may every store that takes part. It fails if a gateway could miss the go-on, and gives one that is restarting a moment.
func (o *operator) lastMet(ctx context.Context) (last uint64, _ error) {
	var mu sync.Mutex
	err := o.callGateways(ctx, answerPatience, func(ctx context.Context, gateway cluster.Peer) error {
		ctx, cancel := context.WithTimeout(ctx, answerPatience)
		defer cancel()
		met, err := builtin.MetCall.Call(ctx, o.credentials, gateway, &builtin.None{})
		if err == nil {
			mu.Lock()
			defer mu.Unlock()
			last = max(last, *met)
		}
		return err
	})
	return last, err
}

func (o *operator) ping(ctx context.Context, node cluster.Peer) error {
	ctx, cancel := context.WithTimeout(ctx, answerPatience)
	defer cancel()
	_, err := rpc.PingCall.Call(ctx, o.credentials, node, &struct{}{})
	return err
}

// isOff reports whether a call failed because the node is not running. Its host says so, whereas silence may be a partition.
func isOff(err error) bool { return errors.Is(err, syscall.ECONNREFUSED) }

// callGateways repeats a call until it succeeds at each gateway that could serve what is undone, or patience ends.
func (o *operator) callGateways(ctx context.Context, patience time.Duration, call func(context.Context, cluster.Peer) error) error {
	start := time.Now()
	return onEach(o.admin.Gateways, func(gateway cluster.Peer) error {
		for {
			err := call(ctx, gateway)
			if err == nil || o.storesOff && isOff(err) || slices.Contains(o.without, gateway.Name) {
				return nil
			}
			if time.Since(start) >= patience || !process.Sleep(ctx, 100*time.Millisecond) {
				return fmt.Errorf("%s can't be told, and might serve what is undone: start it, "+
					"or switch off both it and the stores that are left out, and name it too, with --without: %w", gateway.Name, err)
			}
		}
	})
}
