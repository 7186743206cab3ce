// Package backup writes and checks backups of the built-in stores, and restores them.
//
// A backup is a folder:
//
//	manifest     what the backup holds, written last
//	state-HASH   a snapshot of the replicated state
//	archive/     the segments up to that snapshot's head, and the models
//
// It promises that an interrupted backup leaves the previous one whole, that a backup which
// Check passes can be restored, and that a restore deletes nothing.
// It imports packages store, builtin, archive, state, voter, incarnation, checksummed and cluster.
package backup

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/sliceproof/sliceproof/internal/durable"
	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/store/builtin/archive"
	"github.com/sliceproof/sliceproof/internal/store/builtin/checksummed"
	"github.com/sliceproof/sliceproof/internal/store/builtin/incarnation"
	"github.com/sliceproof/sliceproof/internal/store/builtin/state"
	"github.com/sliceproof/sliceproof/internal/store/builtin/voter"
)

// A Manifest says what a backup holds.
type Manifest struct {
	Version     int
	Incarnation incarnation.Record
	Time        time.Time
	State       store.Digest // the hash of the snapshot
	Meta        state.Meta
	Inventory   archive.Inventory

	dir string // the folder that it was read from
}

const (
	version      = 1
	manifestName = "manifest"
)

func (m *Manifest) statePath(dir string) string {
	return filepath.Join(dir, fmt.Sprintf("state-%x", m.State))
}

// Is reports whether dir is a backup or the beginning of one, and not a store's data folder.
func Is(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, manifestName))
	return err == nil || len(durable.Glob(dir, "state-*")) > 0
}

// stateFiles matches the names that statePath gives, and nothing else that the folder may hold.
var stateFiles = "state-" + strings.Repeat("[0-9a-f]", 2*sha256.Size)

// ReadManifest checks nothing else of the backup.
func ReadManifest(dir string) (*Manifest, error) {
	m := Manifest{dir: dir}
	if err := checksummed.Load(filepath.Join(dir, manifestName), &m); errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s is not a finished backup: %w", dir, err)
	} else if err != nil {
		return nil, err
	}
	if m.Version != version {
		return nil, fmt.Errorf("%s is a backup of version %d, and this program reads version %d", dir, m.Version, version)
	}
	return &m, nil
}

// A Cluster is the running stores, as a backup sees them.
type Cluster interface {
	// Snapshot writes a state that has all that was acknowledged before the call. It may
	// empty the file and begin again.
	Snapshot(context.Context, *os.File) (incarnation.Record, error)
	// Fetch is an archive.Source.
	Fetch(context.Context, archive.Item) ([]byte, error)
}

// Take writes a backup to dir, or brings the one there up to date.
func Take(ctx context.Context, dir string, from Cluster) (*Manifest, error) {
	if _, err := incarnation.Load(dir); !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s is a store's data folder, or can't be read", dir)
	}
	lock, err := durable.LockFolder(dir)
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	previous, err := ReadManifest(dir)
	if errors.Is(err, fs.ErrNotExist) {
		previous, err = &Manifest{}, nil
	}
	if err != nil {
		return nil, fmt.Errorf("%w: write the backup to a new folder", err)
	}
	// Whatever segments are there may be the last copies, so they too must be of the cluster's history.
	had, err := archive.LastSound(filepath.Join(dir, archive.Folder))
	if err != nil {
		return nil, fmt.Errorf("%w: write the backup to a new folder", err)
	}
	if had.Number <= previous.Inventory.Head.Number {
		had = previous.Inventory.Head
	}
	m, err := takeState(ctx, dir, previous, from)
	if err != nil {
		return nil, err
	}
	err = archive.Copy(ctx, filepath.Join(dir, archive.Folder), had, m.Inventory, from.Fetch)
	if errors.Is(err, archive.ErrOtherHistory) {
		return nil, fmt.Errorf("%s holds outcomes that the cluster has since gone on without: keep it, and use a new folder", dir)
	}
	if err != nil {
		return nil, err
	}
	if err := checksummed.Save(filepath.Join(dir, manifestName), m); err != nil {
		return nil, err
	}
	for _, path := range durable.Glob(dir, stateFiles) {
		if path != m.statePath(dir) {
			os.Remove(path)
		}
	}
	return m, nil
}

// takeState writes a snapshot beside the previous one, and returns the manifest to go with it.
func takeState(ctx context.Context, dir string, previous *Manifest, from Cluster) (*Manifest, error) {
	partial := filepath.Join(dir, "state-partial")
	if err := keepIfWhole(dir, partial); err != nil {
		return nil, err
	}
	f, err := os.OpenFile(partial, os.O_CREATE|os.O_TRUNC|os.O_WRONLY, 0o600)
	if err != nil {
		return nil, err
	}
	defer os.Remove(f.Name())
	m := &Manifest{Version: version, Time: time.Now().UTC()}
	m.Incarnation, err = from.Snapshot(ctx, f)
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return nil, err
	}
	if previous.Version != 0 && previous.Incarnation.Cluster != m.Incarnation.Cluster {
		return nil, fmt.Errorf("%s is a backup of another cluster", dir)
	}
	if err := m.describe(f.Name()); err != nil {
		return nil, err
	}
	if m.Meta.Sealed { // they lack all that the cluster has confirmed since
		return nil, voter.ErrSealed
	}
	held, err := statesIn(dir, previous)
	if err != nil {
		return nil, err
	}
	for _, earlier := range held {
		if lacks, err := m.lacks(ctx, f.Name(), earlier, from); err != nil {
			return nil, err
		} else if lacks {
			return nil, fmt.Errorf("%s holds something that the cluster has since gone on without: keep it, and use a new folder", dir)
		}
	}
	if m.State, err = hashFile(f.Name()); err != nil {
		return nil, err
	}
	return m, errors.Join(os.Rename(f.Name(), m.statePath(dir)), durable.SyncDir(dir))
}

// keepIfWhole gives its name to a state that an interrupted update had finished writing.
func keepIfWhole(dir, partial string) (err error) {
	var m Manifest
	if err = m.describe(partial); err == nil {
		if m.State, err = hashFile(partial); err == nil {
			return os.Rename(partial, m.statePath(dir))
		}
	}
	if unreadable(err) {
		return err
	}
	return nil
}

// statesIn describes the states that an update would delete: the manifest's, and any sound one that an interrupted update has left.
func statesIn(dir string, previous *Manifest) (held []*Manifest, _ error) {
	if previous.Version != 0 {
		held = append(held, previous)
	}
	for _, path := range durable.Glob(dir, stateFiles) {
		m := &Manifest{dir: dir}
		hex.Decode(m.State[:], []byte(strings.TrimPrefix(filepath.Base(path), "state-")))
		if m.State == previous.State {
			continue
		}
		if err := m.describe(path); err == nil {
			held = append(held, m)
		} else if unreadable(err) {
			return nil, err
		}
	}
	return held, nil
}

// unreadable reports whether a file that failed may yet be sound.
func unreadable(err error) bool {
	_, fromDisk := errors.AsType[*fs.PathError](err)
	return fromDisk && !errors.Is(err, fs.ErrNotExist)
}

// Beyond returns the last segment in the backup's folder, if an interrupted update has left any after its head, or else zero.
func (m *Manifest) Beyond() uint64 {
	if last, _ := archive.LastSound(filepath.Join(m.dir, archive.Folder)); last.Number > m.Inventory.Head.Number {
		return last.Number
	}
	return 0
}

// describe checks a snapshot, and records what it holds.
func (m *Manifest) describe(snapshot string) error {
	f, err := os.Open(snapshot)
	if err != nil {
		return err
	}
	defer f.Close()
	m.Meta, m.Inventory.Files, err = state.InspectSnapshot(f)
	m.Inventory.Head = m.Meta.Head
	return err
}

func hashFile(path string) (store.Digest, error) {
	f, err := os.Open(path)
	if err != nil {
		return store.Digest{}, err
	}
	defer f.Close()
	h := sha256.New()
	_, err = io.Copy(h, f)
	return store.Digest(h.Sum(nil)), err
}

// Check reads all of a backup. If it finds no problem, the backup can be restored.
func Check(ctx context.Context, dir string) (*Manifest, *archive.Findings, error) {
	m, err := ReadManifest(dir)
	if err != nil {
		return nil, nil, err
	}
	findings, err := archive.CheckCopy(ctx, filepath.Join(dir, archive.Folder), m.Inventory)
	if err != nil {
		return nil, nil, err
	}
	// These very bytes were checked when the backup was taken.
	if hash, err := hashFile(m.statePath(dir)); err != nil {
		findings.Problems = append(findings.Problems, "the state: "+err.Error())
	} else if hash != m.State {
		findings.Problems = append(findings.Problems, "the state does not match its hash")
	}
	return m, findings, nil
}
