package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/peers"
)

// NewStopped returns some stopped stores, for a restore. admin is nil on a host that does not have
// the operator's folder. A load refuses while any store could go on serving what is undone. without names the other stores
// that the operator knows to be switched off.
func NewStopped(admin *cluster.Config, stores []*cluster.Config, without ...string) (*Stopped, error) {
	if err := checkNames(stores[0], without); err != nil {
		return nil, err
	}
	last, err := lastCounter(admin)
	if err != nil {
		return nil, err
	}
	announce := func(ctx context.Context) (uint64, error) { return checkStopped(ctx, stores, without) }
	return &Stopped{Stores: stores, Counter: max(last, CounterByClock()), admin: admin, announce: announce}, nil
}

// checkStopped makes sure that no store is serving. One that is off needs a majority when it starts.
// It returns the highest counter that a gateway has met.
func checkStopped(ctx context.Context, restored []*cluster.Config, without []string) (met uint64, _ error) {
	config := restored[0]
	credentials, err := rpc.LoadCredentials(config)
	if err != nil {
		return 0, err
	}
	defer credentials.Close()
	err = onEach(config.Stores, func(peer cluster.Peer) error {
		here := slices.ContainsFunc(restored, func(c *cluster.Config) bool { return c.Name == peer.Name })
		ctx, cancel := context.WithTimeout(ctx, answerPatience)
		defer cancel()
		switch report, err := peers.ReportCall.Call(ctx, credentials, peer, &builtin.None{}); {
		case err == nil && here: // the lock is that of another folder
			return fmt.Errorf("%s is running, from another folder or on another host: stop it, and restore it there", peer.Name)
		case err == nil && report.Incarnation.Begun():
			return fmt.Errorf("%s is running, and would go on serving what is undone: stop it", peer.Name)
		case err == nil || isOff(err) || slices.Contains(without, peer.Name):
			return nil
		default:
			return errSilent(peer, err)
		}
	})
	if err != nil {
		return 0, err
	}
	return lastMet(ctx, credentials, config.Gateways), ctx.Err()
}

func errSilent(node cluster.Peer, err error) error {
	return fmt.Errorf("%s does not answer, and might go on serving what is undone: "+
		"make sure that it is switched off, and name it with --without: %w", node.Name, err)
}

// onEach calls f for all the nodes at once.
func onEach(nodes []cluster.Peer, f func(cluster.Peer) error) error {
	failures := make([]error, len(nodes))
	var wg sync.WaitGroup
	for i, node := range nodes {
		wg.Go(func() { failures[i] = f(node) })
	}
	wg.Wait()
	return errors.Join(failures...)
}
