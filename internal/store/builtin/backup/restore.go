package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/durable"
	"github.com/sliceproof/sliceproof/internal/store/builtin/archive"
	"github.com/sliceproof/sliceproof/internal/store/builtin/incarnation"
	"github.com/sliceproof/sliceproof/internal/store/builtin/state"
	"github.com/sliceproof/sliceproof/internal/store/builtin/voter"
)

// ErrNewer means that a restore would undo something that a store holds.
var ErrNewer = errors.New("holds something newer than the backup")

// A Restore puts a backup in place of some stopped stores' data. The backup is their cluster's, unless they have never run.
//
// It begins no incarnation itself, since it runs on each host separately. It marks the stores as
// restored, and their first round gives them all one new incarnation. Without AcceptLoss the mark never outvotes
// a store that was not restored, since that store's host may have refused.
type Restore struct {
	Backup string
	Stores []*cluster.Config
	// Counter is the highest incarnation counter that the operator knows of, or zero. The new incarnation's will
	// exceed it.
	Counter    uint64
	AcceptLoss bool
	// Announce, unless it is nil, is called once all is checked and before anything is changed. It returns another
	// counter to exceed.
	Announce func(context.Context) (uint64, error)
}

// Restored is the result of a Restore.
type Restored struct {
	*Manifest
	// Aside names, for each store that had data, the folder to which that was moved.
	Aside map[string]string
	// Counter is the one that the new incarnation will exceed.
	Counter uint64
}

// Run changes nothing until it has checked the backup and every store.
func (r Restore) Run(ctx context.Context) (*Restored, error) {
	m, err := checked(ctx, r.Backup)
	if err != nil {
		return nil, err
	}
	record := incarnation.Record{Cluster: r.Stores[0].Cluster, Start: m.Inventory.Head}
	isOwn := record.Cluster == m.Incarnation.Cluster
	if isOwn && m.Meta.Sealed {
		return nil, fmt.Errorf("%s: %w", r.Backup, voter.ErrSealed)
	}
	snapshot, err := m.stateFor(isOwn)
	if err != nil {
		return nil, err
	}
	record.Counter, record.MayUndo = max(r.Counter, m.Incarnation.Counter), r.AcceptLoss
	for _, config := range r.Stores {
		if config.Cluster != record.Cluster {
			return nil, fmt.Errorf("%s and %s are of different clusters", r.Stores[0].Name, config.Name)
		}
		lock, err := durable.LockFolder(config.Data)
		if err != nil {
			return nil, err
		}
		defer lock.Close()
		if !isOwn && !hasNeverRun(config.Data) {
			return nil, fmt.Errorf("%s is a backup of another cluster than that of %s, which may have run: "+
				"restore it into a new cluster, before that is first started", r.Backup, config.Name)
		}
		if err := voter.CheckNotSealed(config.Data); err != nil {
			return nil, fmt.Errorf("%s: %w", config.Name, err)
		}
		old, _ := incarnation.Load(config.Data) // with no record, only the contents can tell
		record.Counter = max(record.Counter, old.Counter)
		if isOwn && !r.AcceptLoss && newer(ctx, config.Data, old, m) {
			return nil, fmt.Errorf("%s %w", config.Name, ErrNewer)
		}
		// A generation is the time of its replacement. Later results may be on the replaced machines alone.
		i := slices.IndexFunc(config.Stores, func(p cluster.Peer) bool { return int64(p.Generation) >= m.Time.UnixMilli() })
		if !r.AcceptLoss && i >= 0 {
			return nil, fmt.Errorf("%s has been replaced since, and its earlier machine perhaps %w", config.Stores[i].Name, ErrNewer)
		}
	}
	if r.Announce != nil {
		counter, err := r.Announce(ctx)
		if err != nil {
			return nil, err
		}
		record.Counter = max(record.Counter, counter)
	}
	done := &Restored{Manifest: m, Aside: map[string]string{}, Counter: record.Counter}
	for _, config := range r.Stores {
		aside, err := moveAside(config.Data)
		if err == nil {
			err = r.fill(ctx, config, m, snapshot, record)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", config.Name, err)
		}
		if aside != "" {
			done.Aside[config.Name] = aside
		}
	}
	return done, nil
}

func checked(ctx context.Context, dir string) (*Manifest, error) {
	m, findings, err := Check(ctx, dir)
	if err == nil && len(findings.Problems) > 0 {
		err = fmt.Errorf("the backup is damaged:\n%s", strings.Join(findings.Problems, "\n"))
	}
	return m, err
}

// stateFor returns the snapshot for the backup's own cluster, or for a new one.
func (m *Manifest) stateFor(own bool) ([]byte, error) {
	if own {
		return os.ReadFile(m.statePath(m.dir))
	}
	c, err := m.contents()
	if err != nil {
		return nil, err
	}
	c.ForNewCluster()
	var snapshot bytes.Buffer
	err = state.WriteContents(&snapshot, c, m.Inventory.Files)
	return snapshot.Bytes(), err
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
func newer(ctx context.Context, data string, old incarnation.Record, m *Manifest) bool {
	// A lower counter proves nothing, since whoever began that incarnation may not have known of the backup's.
	if old.Begun() && old.Incarnation != m.Incarnation.Incarnation && old.Counter >= m.Incarnation.Counter {
		return true
	}
	last, err := archive.LastSound(filepath.Join(data, archive.Folder))
	if err != nil || last.Number > m.Inventory.Head.Number || !archive.Holds(filepath.Join(m.dir, archive.Folder), last) {
		return true
	}
	if reader, err := archive.NewReader(filepath.Join(data, archive.Folder)); err == nil && reader.Last > m.Inventory.Head.Number {
		return true // though it is damaged
	}
	promised, err := voter.Promised(data)
	if err != nil {
		return true
	}
	holds, _ := m.holds(ctx, promised)
	return !holds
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

func (r Restore) fill(ctx context.Context, config *cluster.Config, m *Manifest, snapshot []byte, record incarnation.Record) error {
	source := archive.FolderSource(filepath.Join(r.Backup, archive.Folder))
	err := archive.Copy(ctx, filepath.Join(config.Data, archive.Folder), archive.Item{}, m.Inventory, source)
	if err != nil {
		return err
	}
	disk, err := voter.OpenDisk(config, record.ID(), 0, slog.New(slog.DiscardHandler))
	if err != nil {
		return err
	}
	seed, err := disk.Download(bytes.NewReader(snapshot))
	if err != nil {
		return err
	}
	defer seed.Discard()
	if err := disk.Install(seed); err != nil {
		return err
	}
	return record.Save(config.Data)
}
