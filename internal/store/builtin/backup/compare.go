package backup

import (
	"context"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/store/builtin"
	"github.com/sliceproof/sliceproof/internal/store/builtin/archive"
	"github.com/sliceproof/sliceproof/internal/store/builtin/state"
)

// A Difference says how a running cluster stands to a backup. Stores that have gone on from old disks may differ in both ways.
type Difference struct {
	Lacks bool // something that the backup holds
	Adds  bool // something that the backup lacks
}

// Compare takes a snapshot of a running cluster, and compares it with a backup.
func Compare(ctx context.Context, from Cluster, held *Manifest) (d Difference, _ error) {
	f, err := os.CreateTemp("", "sliceproof-state-")
	if err != nil {
		return d, err
	}
	defer os.Remove(f.Name())
	_, err = from.Snapshot(ctx, f)
	if err := errors.Join(err, f.Close()); err != nil {
		return d, err
	}
	var m Manifest
	if err := m.describe(f.Name()); err != nil {
		return d, err
	}
	if d.Lacks, err = m.lacks(ctx, f.Name(), held, from); err != nil {
		return d, err
	}
	now, err := promisedIn(f.Name())
	if err != nil {
		return d, err
	}
	holds, err := held.holds(ctx, now)
	d.Adds = !holds
	return d, err
}

// lacks reports whether the cluster, of which m describes a snapshot, lacks something that an earlier backup holds.
func (m *Manifest) lacks(ctx context.Context, snapshot string, held *Manifest, from Cluster) (bool, error) {
	files := map[store.ModelKey]bool{}
	for _, list := range m.Inventory.Files {
		files[list.File] = true
	}
	// The manifest shows this much even if its state is lost.
	if m.Meta.Promises < held.Meta.Promises ||
		slices.ContainsFunc(held.Inventory.Files, func(list builtin.FileBlobs) bool { return !files[list.File] }) {
		return true, nil
	}
	now, err := promisedIn(snapshot)
	if err != nil {
		return false, err
	}
	before, err := promisedIn(held.statePath(held.dir))
	if unreadable(err) {
		return false, err
	} else if err != nil {
		before = state.Promised{Head: held.Inventory.Head} // a state that is lost or damaged holds nothing
	}
	follows, err := includes(ctx, now, from.Fetch, before)
	return !follows, err
}

// holds reports whether the backup has all that a state has confirmed.
func (m *Manifest) holds(ctx context.Context, p state.Promised) (bool, error) {
	held, err := promisedIn(m.statePath(m.dir))
	if err != nil {
		return false, err
	}
	return includes(ctx, held, archive.FolderSource(filepath.Join(m.dir, archive.Folder)), p)
}

// includes reports whether one state, whose segments come from log, has all that another has confirmed.
// Every command that would put one state in another's place asks this.
func includes(ctx context.Context, one state.Promised, log archive.Source, other state.Promised) (bool, error) {
	for change := range other.Lasting {
		if !one.Lasting[change] {
			return false, nil
		}
	}
	requests := maps.Clone(other.Open)
	maps.DeleteFunc(requests, func(h store.Header, _ bool) bool { return one.Open[h] })
	segment := func(ctx context.Context, number uint64) ([]byte, error) {
		return log(ctx, archive.Item{Number: number})
	}
	return store.Decides(ctx, segment, other.Head, one.Head, requests)
}

func promisedIn(snapshot string) (state.Promised, error) {
	f, err := os.Open(snapshot)
	if err != nil {
		return state.Promised{}, err
	}
	defer f.Close()
	return state.SnapshotPromised(f)
}
