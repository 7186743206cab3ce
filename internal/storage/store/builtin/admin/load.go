package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/durable"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/archive"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/cold"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/incarnation"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/state"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/voter"
)

// Stopped stores are a store.Target. They take another cluster's backup only if they have never run. A load deletes nothing.
//
// It begins no incarnation itself, since it runs on each host separately. It marks the stores as restored, and their first recovery
// gives them all one new incarnation. Unless loss was accepted, the mark never outvotes a store that was not restored, since
// that store's host may have refused.
type Stopped struct {
	Stores []*cluster.Config
	// Counter is the highest incarnation counter that is known, which Load may raise. The new incarnation's will exceed it.
	Counter uint64
	// Aside names, after Load, the folder to which each store's data was moved, if it had any.
	Aside map[string]string
	// Tokens are, after Load, those that the stores have been given.
	Tokens store.Tokens

	// admin may be nil. So may announce, which is called once all is checked, and returns another counter to exceed.
	admin    *cluster.Config
	announce func(context.Context) (uint64, error)
}

// Load changes nothing until it has checked every store. It keeps the restrictions and erasures of any whose data can be read.
func (s *Stopped) Load(ctx context.Context, c *store.Contents, blobs store.Blobs, acceptLoss bool) error {
	s.Counter = max(s.Counter, c.Incarnation.Counter)
	var revoked store.Tokens
	for _, config := range s.Stores {
		lock, err := durable.LockFolder(config.Data)
		if err != nil {
			return err
		}
		defer lock.Close()
		old, _ := incarnation.Load(config.Data) // with no record, only the contents can tell
		s.Counter = max(s.Counter, old.Counter)
		if err := checkMayLoad(ctx, config, old, c, blobs, acceptLoss); err != nil {
			return err
		}
		revoked.Merge(restrictionsIn(config, c.Cluster == config.Cluster))
	}
	c.Tokens.Merge(revoked)
	s.Tokens = c.Tokens
	if s.announce != nil {
		counter, err := s.announce(ctx)
		if err != nil {
			return err
		}
		s.Counter = max(s.Counter, counter)
	}
	s.Aside = map[string]string{}
	for _, config := range s.Stores {
		record := incarnation.Record{Cluster: config.Cluster, Start: c.Head}
		record.Counter, record.MayUndo = s.Counter, acceptLoss
		aside, err := moveAside(config.Data)
		if err == nil && len(s.Stores) < len(config.Stores) {
			err = cluster.WriteJSON(filepath.Join(config.Data, builtin.RestrictionsFile), c.Tokens.Restrictions())
		}
		if err == nil {
			err = fill(ctx, config, c, blobs, record)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", config.Name, err)
		}
		if aside != "" {
			s.Aside[config.Name] = aside
		}
	}
	return saveCounter(s.admin, s.Counter+1)
}

// restrictionsIn returns those of a store's data, and of any that has been moved aside, as by a restore that was interrupted.
// It passes over data that has never run, which may be of a wrong backup, unless the cluster's own backup is to replace that.
func restrictionsIn(config *cluster.Config, own bool) (all store.Tokens) {
	for _, data := range append(durable.Glob(config.Data, asidePrefix+"*"), config.Data) {
		old, _ := incarnation.Load(data)
		if cmp.Or(old.Cluster, config.Cluster) != config.Cluster || !old.Begun() && !(own && data == config.Data) {
			continue
		}
		if promised, err := voter.Promised(data); err == nil {
			all.Merge(promised.Tokens.Restrictions())
			all.Merge(store.Tokens{Revoked: store.Erasing(promised.Keyring.Disposal.Erased...)})
		}
	}
	return all
}

func checkMayLoad(ctx context.Context, config *cluster.Config, old incarnation.Record, c *store.Contents, blobs store.Blobs, acceptLoss bool) error {
	if err := voter.CheckNotSealed(config.Data); err != nil {
		return fmt.Errorf("%s: %w", config.Name, err)
	}
	// A generation is the time of its replacement. Later results may be on the replaced machines alone.
	replaced := slices.IndexFunc(config.Stores, func(p cluster.Peer) bool { return int64(p.Generation) >= c.Taken.UnixMilli() })
	switch own := c.Cluster == config.Cluster; {
	case !own && !hasNeverRun(config.Data):
		return fmt.Errorf("the backup is of another cluster than that of %s, which may have run: "+
			"restore it into a new cluster, before that is first started", config.Name)
	case own && c.Sealed:
		return fmt.Errorf("the backup is of closed stores: %w", voter.ErrSealed)
	case !own || acceptLoss:
		return nil
	}
	switch promised, err := voter.Promised(config.Data); {
	case err == nil && promised.WentBack:
		return fmt.Errorf("%s: %w", config.Name, store.ErrMayLack)
	case err != nil || newer(ctx, config.Data, old, promised, c, blobs):
		return fmt.Errorf("%s %w, or can't be read: add --accept-loss to undo that", config.Name, store.ErrNewer)
	case replaced >= 0:
		return fmt.Errorf("%s has been replaced since, and its earlier machine perhaps %w: add --accept-loss to undo that",
			config.Stores[replaced].Name, store.ErrNewer)
	}
	return nil
}

// hasNeverRun reports whether a store's data is as init left it, or as a restore has since.
func hasNeverRun(data string) bool {
	record, _ := incarnation.Load(data)
	return !record.Begun() && slices.ContainsFunc([]string{cluster.FoundingMarker, cluster.AwaitingMarker}, func(marker string) bool {
		return len(durable.Glob(data, marker))+len(durable.Glob(data, asidePrefix+"*/"+marker)) > 0
	})
}

// newer reports whether a store's data folder holds something that the backup lacks. Data that can't be read
// counts as newer.
func newer(ctx context.Context, data string, old incarnation.Record, promised, c *store.Contents, blobs store.Blobs) bool {
	// A lower counter proves nothing, since whoever began that incarnation may not have known of the backup's.
	if old.Begun() && old.Counter >= c.Incarnation.Counter && (store.Incarnation{Counter: old.Counter, ID: old.Value}) != c.Incarnation {
		return true
	}
	last, err := archive.LastSound(filepath.Join(data, archive.Folder))
	if extends, _ := c.Extends(ctx, blobs, last); err != nil || !extends {
		return true
	}
	if reader, err := archive.NewReader(filepath.Join(data, archive.Folder)); err == nil && reader.Last > c.Head.Number {
		return true // though it is damaged
	}
	includes, _ := c.Includes(ctx, blobs, promised)
	return !includes
}

const asidePrefix = "before-restore-"

// moveAside moves a store's data into a folder within the data folder, which may be a volume of its own.
// The record of the incarnation goes first. From then until fill has finished, the store counts as empty.
func moveAside(data string) (aside string, _ error) {
	entries, err := os.ReadDir(data)
	if err != nil {
		return "", err
	}
	names := []string{cluster.FoundingMarker, incarnation.FileName}
	for _, e := range entries {
		name := e.Name()
		if name != durable.LockName && name != "ballast" && name != "lost+found" && !strings.HasPrefix(name, asidePrefix) {
			names = append(names, name)
		}
	}
	for _, name := range names {
		if _, err := os.Lstat(filepath.Join(data, name)); errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if aside == "" {
			if aside, err = os.MkdirTemp(data, asidePrefix+time.Now().UTC().Format("20060102T150405Z-")); err != nil {
				return "", err
			}
		}
		err := os.Rename(filepath.Join(data, name), filepath.Join(aside, name))
		if err := errors.Join(err, durable.SyncDir(aside), durable.SyncDir(data)); err != nil {
			return "", err
		}
	}
	return aside, nil
}

// indexed blobs are those of a locked backup, from which a store needs no segment before it serves.
type indexed interface {
	// FetchIndex is an archive.Copy's Log.
	FetchIndex(ctx context.Context, dir string, want archive.Inventory) error
}

func fill(ctx context.Context, config *cluster.Config, c *store.Contents, blobs store.Blobs, record incarnation.Record) error {
	tier, err := cold.Open(config)
	if tier != nil {
		tier.Incarnation = record.ID
	}
	copied := archive.Copy{Dir: filepath.Join(config.Data, archive.Folder), From: blobs.Get, Tier: tier}
	if backup, isIndexed := blobs.(indexed); isIndexed {
		copied.Log = backup.FetchIndex
	}
	if err == nil {
		err = copied.Extend(ctx, archive.InventoryOf(c))
	}
	if err != nil {
		return err
	}
	disk, err := voter.OpenDisk(config, record.ID(), 0, slog.New(slog.DiscardHandler))
	if err != nil {
		return err
	}
	snapshot, writing := io.Pipe()
	defer snapshot.Close()
	go func() {
		_, err := state.WriteContents(writing, c)
		writing.CloseWithError(err)
	}()
	seed, err := disk.Download(snapshot)
	if err != nil {
		return err
	}
	defer seed.Discard()
	if err := disk.Install(seed); err != nil {
		return err
	}
	return record.Save(config.Data)
}
