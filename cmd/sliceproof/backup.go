package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/sliceproof/sliceproof/internal/deploy"
	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/store/builtin/admin"
	"github.com/sliceproof/sliceproof/internal/store/builtin/backup"
)

func init() {
	commands = append(commands, &struct {
		Backup backupCmd `cmd:"" logged:"" group:"operators" help:"Write or update a backup of the stores, while they run."`
	}{}, &struct {
		Restore restoreCmd `cmd:"" logged:"" group:"operators" help:"Restore a backup to the stopped stores on this host, or move to external storage."`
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
	if m.Meta.Sealed {
		return fmt.Errorf("%s holds what the stores have, but nothing that was confirmed since a move to external storage sealed them: "+
			"run that `sliceproof restore` again to finish it", c.Out)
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

func noteBeyond(con *console, m *backup.Manifest) {
	if last := m.Beyond(); last > 0 {
		con.note("warning: the backup's folder also has segments up to %d, from an update that was interrupted. They were not restored, "+
			"and may be the last copies of their results: keep the folder, and write later backups to a new one.", last)
	}
}

type restoreCmd struct {
	Backup  string   `arg:"" type:"path" placeholder:"B" help:"The backup's folder."`
	Dir     string   `required:"" type:"path" placeholder:"D" help:"The folder that holds the stores' own folders."`
	Stores  []string `placeholder:"STORE" help:"The stores to restore. Default: those on this host."`
	Without []string `placeholder:"NODE" help:"The gateways and other stores that the command asks you to name. Make sure that they are switched off."`
	// AcceptLoss lets a restore go over stores that hold more than the backup, which is a gain that has no figure. It is off because
	// that undoes confirmed results. Turn it on when the stores' present state is worse than the backup. See journal/incarnations.md
	// and journal/bugs/S2-a-refused-restore-undid-results.md.
	AcceptLoss bool `help:"Confirm that whatever the stores did after the backup is to be undone."`

	externalFlags
}

func (c *restoreCmd) Run(ctx context.Context, con *console) error {
	operator, _ := deploy.LoadAdmin(c.Dir) // a store's host need not have the operator's folder
	if c.externalFlags != (externalFlags{}) || operator != nil && operator.External != nil {
		return c.toExternal(ctx, con)
	}
	if err := checkNotMoved(c.Dir); err != nil {
		return err
	}
	stores, err := deploy.StoresHere(c.Dir, c.Stores)
	if err != nil {
		return usageError(err)
	}
	for _, s := range stores {
		if len(c.Stores) == 0 && deploy.InDoubt(c.Dir, s) {
			return usageError(fmt.Errorf("%s has no data in %s, and its address, %s, is not this host's. Restore each store on its own "+
				"host, or name those that do run here with --stores", s.Name, c.Dir, s.Addr))
		}
	}
	done, err := admin.Restore(ctx, operator, c.Backup, stores, c.AcceptLoss, c.Without...)
	if errors.Is(err, backup.ErrNewer) {
		return fmt.Errorf("%w, or can't be read: add --accept-loss to undo that", err)
	}
	if err != nil {
		return err
	}
	var names []string
	for _, s := range stores {
		names = append(names, s.Name)
		if aside := done.Aside[s.Name]; aside != "" {
			con.note("The old data of %s is in %s.", s.Name, aside)
		}
	}
	if err := deploy.CountRestore(c.Dir, names, done.Aside); err != nil {
		con.note("warning: `up` may refuse this folder as an old copy: %v", err)
	}
	con.note("warning: all that came after %s is undone. Check the active versions. IDs used since then are free, and tokens revoked since then work again unless a gateway has kept its data.",
		done.Time.Format(time.RFC3339))
	noteBeyond(con, done.Manifest)
	result := describeBackup(done.Manifest)
	result["stores"], result["old_data"] = names, done.Aside
	con.result(result, "Restored %s, with %d segments. Restore the stores on any other hosts, and then start every node.",
		strings.Join(names, ", "), done.Inventory.Head.Number)
	return nil
}
