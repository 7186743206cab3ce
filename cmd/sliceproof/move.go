package main

// This file is the move from the built-in stores to external storage. At most one storage confirms anything at any time:
//
//  1. The backup is copied to the database and the bucket, which get a name, and serve nobody.
//  2. The stores are sealed for that name. That decides the move, and no command takes it back.
//  3. The database is opened.
//  4. The configurations are changed.
//
// A move that is run again does what is left of these, and only on the storage that the seal names.

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/deploy"
	"github.com/sliceproof/sliceproof/internal/durable"
	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/store/builtin/admin"
	"github.com/sliceproof/sliceproof/internal/store/builtin/backup"
	"github.com/sliceproof/sliceproof/internal/store/external"
)

const finishThatMove = "run this with that move's --database and --blobs; or if that database is lost, " +
	"or to undo all that was done there, stop the stores and add --accept-loss"

func (c *restoreCmd) move(
	ctx context.Context, con *console, operator *cluster.Config, m *backup.Manifest, contents *store.Contents, to *cluster.External,
) error {
	if m.Incarnation.Cluster != operator.Cluster {
		return fmt.Errorf("%s is a backup of another cluster", c.Backup)
	}
	// With --accept-loss there is no seal to decide between two moves.
	lock, err := durable.LockFolder(filepath.Join(c.Dir, string(cluster.Admin)))
	if err != nil {
		return fmt.Errorf("is another move running? %w", err)
	}
	defer lock.Close()
	if now, err := loadAdmin(c.Dir); err != nil || now.External != nil {
		return errors.Join(err, errors.New("another move has ended meanwhile"))
	}
	gateways, err := deploy.MovedGateways(c.Dir)
	if err != nil {
		return err
	}
	maps.DeleteFunc(gateways, func(_ string, has *cluster.External) bool {
		return has.Database == to.Database && has.Blobs == to.Blobs
	})
	if len(gateways) > 0 && !c.AcceptLoss {
		return fmt.Errorf("an earlier move has put %s on other external storage: %s", slices.Min(slices.Collect(maps.Keys(gateways))), finishThatMove)
	}
	// There may be no store here. But with --accept-loss, one that is overlooked could be started again.
	here, err := deploy.StoresHere(c.Dir, c.Stores)
	if c.AcceptLoss && err != nil && (len(c.Stores) > 0 || !errors.Is(err, deploy.ErrNoStores)) {
		return err
	}
	here = slices.DeleteFunc(here, func(s *cluster.Config) bool { return len(c.Stores) == 0 && deploy.InDoubt(c.Dir, s) })
	move := admin.Move{Admin: operator, Backup: m, Without: c.Without, AcceptLoss: c.AcceptLoss, Here: here}
	d := &destination{contents: contents, con: con, operator: operator, earlier: gateways, acceptLoss: c.AcceptLoss}
	err = withExternal(on(operator, to), func(s *external.Store) error {
		d.storage = s
		return move.Run(ctx, d)
	})
	if errors.Is(err, admin.ErrSealedForOther) {
		return fmt.Errorf("%w: %s", err, finishThatMove)
	}
	if err != nil {
		return err
	}
	if err := deploy.MoveToExternal(c.Dir, to); err != nil {
		return fmt.Errorf("the move is not complete, so run it again: %w", err)
	}
	if d.lost {
		return fmt.Errorf("the configurations now name this storage, and nothing was loaded, since %w", external.ErrLost)
	}
	return nil
}

// A destination is an admin.Destination.
type destination struct {
	storage    *external.Store
	contents   *store.Contents
	con        *console
	operator   *cluster.Config
	earlier    map[string]*cluster.External // of each gateway that an earlier move has put elsewhere
	acceptLoss bool

	name string
	lost bool                        // whether the cluster has served from the bucket, and the database no longer shows that
	open func(context.Context) error // nil if an earlier run has opened it
}

func (d *destination) Load(ctx context.Context, sealedFor string) (_ string, err error) {
	if d.name, err = d.storage.Name(ctx); err != nil {
		return "", err
	}
	if sealedFor != "" && d.name != sealedFor {
		return "", admin.ErrSealedForOther
	}
	d.open, err = stage(ctx, d.con, d.storage, d.contents, (*external.Store).StageOnce)
	if errors.Is(err, external.ErrLost) {
		switch opened, failure := d.storage.WasOpened(ctx); {
		case failure != nil:
			return "", failure
		case !opened:
			return "", errors.New("the bucket has segments that the backup lacks, from a move that was given up: use another folder of it")
		case !d.acceptLoss:
			return "", fmt.Errorf("%w, after stopping the stores and running this with --accept-loss", err)
		}
		d.lost = true // which go-on mends, once the configurations lead there
		return d.name, nil
	}
	if err != nil {
		return "", err
	}
	if d.name, err = d.storage.Name(ctx); err == nil && d.name == "" {
		err = errors.New("the database or the bucket has been emptied meanwhile")
	}
	return d.name, err
}

func (d *destination) Open(ctx context.Context) error {
	for gateway, storage := range d.earlier {
		err := withExternal(on(d.operator, storage), func(s *external.Store) error { return s.GiveUp(ctx, d.name) })
		if err != nil { // as is likely, if its loss is the reason for this move
			d.con.note("warning: the database that %s was on could not be stopped (%v). Drop it, or a gateway with an old configuration may serve from it.", gateway, err)
		}
	}
	if d.open == nil {
		return nil
	}
	if err := d.open(ctx); err != nil {
		return fmt.Errorf("the move is not complete, so run it again: %w", err)
	}
	return nil
}

// on returns a configuration with other storage.
func on(config *cluster.Config, storage *cluster.External) *cluster.Config {
	changed := *config
	changed.External = storage
	return &changed
}

// checkNotMoved refuses to start the stores afresh beside a gateway that a move has taken from them. That matters if the
// stores which the command relies on have missed the seal, or have lost their disks.
func checkNotMoved(dir string) error {
	name, err := deploy.GatewayOnExternal(dir)
	if name != "" {
		return fmt.Errorf("%s has left the stores: %w", name, backup.ErrMoved)
	}
	return err
}
