package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/sliceproof/sliceproof/internal/admin/access"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/admin"
	"github.com/sliceproof/sliceproof/internal/storage/store/connect"
	"github.com/sliceproof/sliceproof/internal/storage/store/external"
	"github.com/sliceproof/sliceproof/internal/storage/store/history"
)

func init() {
	commands = append(commands, &struct {
		Backup backupCmd `cmd:"" logged:"" group:"operators" help:"Write or update a backup, while the cluster runs."`
	}{})
}

type backupCmd struct {
	clusterDir
	Out string `required:"" type:"path" placeholder:"B" help:"The backup's folder. An earlier backup there is brought up to date."`
	// Reread is taken for the scripts that give it. Every update reads all of the backup.
	Reread bool `hidden:""`
}

func (c *backupCmd) Run(ctx context.Context, con *console) error {
	operator, err := loadAdmin(c.Dir)
	if err != nil {
		return err
	}
	var m *history.Manifest
	err = withStorage(operator, func(storage history.Storage, credentials *rpc.Credentials) (err error) {
		if m, err = history.Take(ctx, c.Out, storage); err != nil {
			return err
		}
		if err := noteBackup(ctx, operator, credentials, m.Time); err != nil {
			con.note("the backup is whole, but the cluster's status will not show it: %v", err)
		}
		return nil
	})
	if errors.Is(err, store.ErrUnavailable) {
		return unreachableError(err)
	}
	if err != nil {
		return err
	}
	if err := access.Remember(ctx, c.Dir); err != nil {
		con.note("the backup is whole, but cluster.json lacks the latest revocations, which a restore of an earlier one would need: %v", err)
	}
	con.result(describeBackup(m), "%s holds %d segments, and all else that was acknowledged before %s.",
		c.Out, m.Inventory.Head.Number, m.Time.Format(time.RFC3339))
	return nil
}

func noteBackup(ctx context.Context, operator *cluster.Config, credentials *rpc.Credentials, at time.Time) error {
	stores, closeStores, err := connect.Store(operator, credentials)
	if err != nil {
		return err
	}
	defer closeStores()
	ctx, cancel := context.WithTimeout(ctx, operatorPatience)
	defer cancel()
	return store.NoteBackup(ctx, stores, at)
}

// withStorage reads a running cluster, on either kind of storage.
func withStorage(operator *cluster.Config, use func(history.Storage, *rpc.Credentials) error) error {
	credentials, err := rpc.LoadOperator(operator)
	if err != nil {
		return err
	}
	defer credentials.Close()
	if operator.External == nil {
		return use(admin.NewRunning(operator, credentials), credentials)
	}
	return withExternal(operator, func(s *external.Store) error { return use(external.NewReader(s), credentials) })
}

func describeBackup(m *history.Manifest) map[string]any {
	head := m.Inventory.Head
	return map[string]any{
		"cluster": m.Incarnation.Cluster, "incarnation": m.Incarnation.Counter, "time": m.Time,
		"segments": head.Number, "head": fmt.Sprintf("%x", head.Hash),
	}
}
