package storetest

import (
	"context"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/storage/store"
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
	_, err = history.Take(ctx, dir, Bare{admin.NewRunning(operator, credentials)})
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

// Bare is storage that a test uses with no vault above it. Its outcomes may then have periods and no keyring, with which a real backup is refused.
// So its ledger gets a keyring that replaces no record.
type Bare struct{ history.Storage }

func (b Bare) Contents(ctx context.Context) (*store.Contents, error) {
	c, err := b.Storage.Contents(ctx)
	if err == nil && c.Keyring.IsNone() {
		c.Keyring = store.LatestKeyring
	}
	return c, err
}
