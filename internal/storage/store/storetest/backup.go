package storetest

import (
	"context"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/admin"
	"github.com/sliceproof/sliceproof/internal/storage/store/history"
)

// Backup is that command, for running built-in stores.
func Backup(ctx context.Context, operator *cluster.Config, dir string) error {
	credentials, err := rpc.LoadCredentials(operator)
	if err != nil {
		return err
	}
	defer credentials.Close()
	_, err = history.Take(ctx, dir, admin.NewRunning(operator, credentials))
	return err
}

// Restore is that command, for stopped built-in stores. operator may be nil.
func Restore(
	ctx context.Context, operator *cluster.Config, dir string, stores []*cluster.Config, acceptLoss bool, without ...string,
) (*admin.Stopped, error) {
	m, err := history.Open(dir)
	if err != nil {
		return nil, err
	}
	to, err := admin.NewStopped(operator, stores, without...)
	if err != nil {
		return nil, err
	}
	return to, m.Restore(ctx, stores[0].Cluster, to, acceptLoss)
}
