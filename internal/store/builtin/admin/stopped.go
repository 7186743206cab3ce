package admin

import (
	"context"
	"fmt"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/rpc"
	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/store/builtin"
)

// CheckStopped returns an error if any of the cluster's stores answers, wherever it runs.
func CheckStopped(ctx context.Context, admin *cluster.Config) error {
	credentials, err := rpc.LoadCredentials(admin)
	if err != nil {
		return err
	}
	defer credentials.Close()
	for _, s := range builtin.NewClient(admin, credentials).Health(ctx).Stores {
		if s.Phase != store.Unreachable {
			return fmt.Errorf("%s is running: stop every store first", s.Name)
		}
	}
	return ctx.Err()
}
