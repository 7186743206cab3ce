package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/store/builtin/admin"
	"github.com/sliceproof/sliceproof/internal/store/builtin/backup"
)

func init() {
	commands = append(commands, &struct {
		Backup backupCmd `cmd:"" logged:"" group:"operators" help:"Write or update a backup of the stores, while they run."`
	}{})
}

type backupCmd struct {
	clusterDir
	Out string `required:"" type:"path" placeholder:"B" help:"The backup's folder. An earlier backup there is brought up to date."`
}

func (c *backupCmd) Run(ctx context.Context, con *console) error {
	operator, err := loadAdmin(c.Dir)
	if err != nil {
		return err
	}
	if operator.External != nil {
		return errors.New("this cluster has no stores: back up its database and its bucket with their own tools")
	}
	m, err := admin.Backup(ctx, operator, c.Out)
	if errors.Is(err, store.ErrUnavailable) {
		return unreachableError(err)
	}
	if err != nil {
		return err
	}
	con.result(describeBackup(m), "%s holds %d segments, and all else that was acknowledged before %s.",
		c.Out, m.Inventory.Head.Number, m.Time.Format(time.RFC3339))
	return nil
}

func describeBackup(m *backup.Manifest) map[string]any {
	head := m.Inventory.Head
	return map[string]any{
		"cluster": m.Incarnation.Cluster, "incarnation": m.Incarnation.Counter, "time": m.Time,
		"segments": head.Number, "head": fmt.Sprintf("%x", head.Hash),
	}
}
