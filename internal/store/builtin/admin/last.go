package admin

import (
	"context"
	"errors"
	"fmt"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/rpc"
	"github.com/sliceproof/sliceproof/internal/store/builtin"
	"github.com/sliceproof/sliceproof/internal/store/builtin/backup"
)

// CheckLast succeeds if a backup is its cluster's last: no gateway runs, and the stores hold just what the backup does.
// Only running stores can show that, since a stopped store may have run from another disk since it left its folder.
func CheckLast(ctx context.Context, admin *cluster.Config, m *backup.Manifest) error {
	credentials, err := rpc.LoadCredentials(admin)
	if err != nil {
		return err
	}
	defer credentials.Close()
	err = onEach(admin.Gateways, func(gateway cluster.Peer) error {
		ctx, cancel := context.WithTimeout(ctx, answerPatience)
		defer cancel()
		if _, err := rpc.PingCall.Call(ctx, credentials, gateway, &struct{}{}); !isOff(err) {
			return fmt.Errorf("its %s may be running: stop it, and bring the backup up to date", gateway.Name)
		}
		return nil
	})
	if err != nil {
		return err
	}
	switch difference, err := backup.Compare(ctx, running{credentials, builtin.NewClient(admin, credentials)}, m); {
	case err != nil:
		return fmt.Errorf("its storage can't show that the backup lacks nothing (%v): start it", err)
	case difference.Lacks:
		return errors.New("its storage lacks what the backup holds, as when it runs from old disks: start it where it last ran")
	case difference.Adds:
		return errors.New("it has changed since the backup: bring that up to date")
	}
	return nil
}
