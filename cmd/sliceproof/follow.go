package main

// This file is `backup` to a bucket.

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/internal/admin/access"
	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/archive"
	"github.com/sliceproof/sliceproof/internal/storage/store/connect"
	"github.com/sliceproof/sliceproof/internal/storage/store/history"
	"github.com/sliceproof/sliceproof/internal/storage/store/history/locked"
)

const defaultLock, defaultEvery = 35 * 24 * time.Hour, 30 * time.Second

func (c *backupCmd) openWriter(ctx context.Context, con *console) (*locked.Writer, error) {
	options := locked.Options{Lock: *cmp.Or(c.Lock, new(defaultLock)), Cache: c.Cache}
	if err := cluster.CheckPeriod("--lock", options.Lock); err != nil {
		return nil, usageError(err)
	}
	var err error
	if options.Cache == "" {
		if options.Cache, err = os.UserCacheDir(); err != nil {
			return nil, usageError(fmt.Errorf("%w: name a folder with --cache", err))
		}
		options.Cache = filepath.Join(options.Cache, "sliceproof-backups", fmt.Sprintf("%.8x", sha256.Sum256([]byte(c.Out))))
	}
	if options.Key, err = deploy.BackupKey(c.Dir); err != nil {
		return nil, err
	}
	if options.EarlierKeys, err = deploy.StandInKeys(c.Dir, filepath.Join(options.Cache, "keys")); err != nil {
		return nil, err
	}
	w, err := locked.NewWriter(ctx, c.Out, options)
	if err != nil {
		return nil, err
	}
	if w.Foreign {
		con.note("warning: a key that this folder lacks has signed the backup so far, so `restore` will ask for --as-of. " +
			"If an earlier copy of the folder has admin/backup.key, put that in this one, and run this again.")
	}
	warnOfMeddling(con, w.Backup)
	return w, nil
}

func warnOfMeddling(con *console, b *locked.Backup) {
	if !b.Meddled.IsZero() {
		con.note("warning: somebody else has written among the backup's manifests, from %s on. If an intruder may also have had the cluster, "+
			"restore with --as-of a time before that.", b.Meddled.UTC().Format(time.RFC3339))
	}
}

// toBucket brings the backup up to date once.
func (c *backupCmd) toBucket(ctx context.Context, con *console) error {
	w, err := c.openWriter(ctx, con)
	if err != nil {
		return err
	}
	var last history.Update
	err = c.withCluster(ctx, con, func(from followed) (err error) {
		last, err = history.CompleteBucket(ctx, w, from, history.Scope{AllObjects: c.Reread}, func(u history.Update) { noteProgress(con, u) })
		if err == nil {
			from.note(last)
		}
		return err
	})
	if err != nil {
		return err
	}
	if _, err := w.Sweep(ctx, last.Report); err != nil {
		con.note("warning: the versions whose locks have ended can't be deleted: %v", err)
	}
	if last.Losses != nil {
		return errors.Join(last.Losses, last.Trouble)
	} else if last.Trouble != nil {
		return fmt.Errorf("the backup is whole, but its index, its locks or its deletions are behind: %w", last.Trouble)
	}
	c.conclude(ctx, con, last.Manifest, last.LockedUntil)
	return nil
}

// follow ends only if it is stopped, or if the cluster's history no longer extends the backup's.
func (c *backupCmd) follow(ctx context.Context, con *console) error {
	con.neverBlock()
	every := min(*cmp.Or(c.Every, new(defaultEvery)), *cmp.Or(c.Lock, new(defaultLock))/4)
	awaitRetry := func(err error) bool {
		con.note("warning: the backup is not up to date: %v", err)
		return process.Sleep(ctx, min(every, 5*time.Second))
	}
	w, err := c.openWriter(ctx, con)
	for errors.Is(err, store.ErrUnavailable) && awaitRetry(err) {
		w, err = c.openWriter(ctx, con)
	}
	if err != nil {
		return err
	}
	upkeep := history.NewUpkeep(w, history.Scope{AllObjects: c.Reread}, func(err error) { con.note("warning: %v", err) })
	var background sync.WaitGroup
	defer background.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	background.Go(func() { upkeep.Run(ctx) })

	var last history.Update // that was finished
	keepUp := func(from followed) error {
		for ctx.Err() == nil {
			began := time.Now() // the manifest's time may be by another clock
			u, err := history.UpdateBucket(ctx, w, from)
			if err != nil {
				return err
			}
			u.Losses = cmp.Or(u.Losses, upkeep.Damage())
			if err := errors.Join(u.Trouble, u.Losses); err != nil {
				con.note("warning: %v", err)
			}
			if noteProgress(con, u); u.Unfinished {
				continue
			}
			last = u
			from.note(u)
			con.note("The backup has %d segments, and all from before %s.", u.Head.Number, u.Manifest.Time.Format(time.RFC3339))
			access.Remember(ctx, c.Dir) // or the next update does
			if upkeep.After(u); !u.ChoresLeft {
				awaitRestriction(ctx, from.stores, w.Held.Tokens, began.Add(every))
			}
		}
		return nil
	}
	for ctx.Err() == nil {
		switch err := c.withCluster(ctx, con, keepUp); {
		case errors.Is(err, history.ErrRefused), errors.Is(err, archive.ErrOtherHistory):
			return err
		case err != nil && ctx.Err() == nil:
			awaitRetry(err)
		}
	}
	if last.Manifest == nil {
		return errors.New("it was stopped before it had finished an update")
	} else if last.Losses != nil {
		return last.Losses
	}
	c.report(con, last.Manifest, last.LockedUntil)
	return nil
}

func noteProgress(con *console, u history.Update) {
	if u.Unfinished {
		con.note("Copied %d of %d segments.", u.Head.Number, u.Manifest.Inventory.Head.Number)
	}
}

// awaitRestriction returns at some time, or as soon as the cluster has a revocation or a limit that the backup lacks. A restore would undo that.
func awaitRestriction(ctx context.Context, stores store.Store, backedUp store.Tokens, until time.Time) {
	ctx, cancel := context.WithDeadline(ctx, until)
	defer cancel()
	for pause := time.Second; process.Sleep(ctx, pause); {
		began := time.Now()
		if tokens, err := stores.Tokens(ctx, store.Tokens{}); err == nil {
			if later := tokens.Beyond(backedUp); len(later.Revoked)+len(later.Limits) > 0 {
				return
			}
		}
		pause = max(time.Second, 20*time.Since(began)) // since there may be many tokens
	}
}

// A followed is the cluster that is being backed up to a bucket.
type followed struct {
	history.Storage
	stores store.Store
	// note tells the cluster of a finished update.
	note func(history.Update)
}

// withCluster reads the folder once, so the caller that repeats it hears of new stores and keys.
func (c *backupCmd) withCluster(ctx context.Context, con *console, use func(followed) error) error {
	operator, err := loadAdmin(c.Dir)
	if err != nil {
		return err
	}
	return withStorage(operator, func(storage history.Storage, credentials *rpc.Credentials) error {
		stores, closeStores, err := connect.Store(operator, credentials)
		if err != nil {
			return err
		}
		defer closeStores()
		return use(followed{withFirstTokens{storage, c.Dir}, stores, func(u history.Update) {
			if u.Losses == nil && u.Trouble == nil { // or else the alerts are to fire
				c.note(ctx, con, operator, credentials, u.Manifest.Time)
			}
		}})
	})
}
