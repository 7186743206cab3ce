package backup

import (
	"context"
	"errors"
	"maps"
	"os"
	"slices"

	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/store/builtin"
	"github.com/sliceproof/sliceproof/internal/store/builtin/archive"
	"github.com/sliceproof/sliceproof/internal/store/builtin/state"
)

// Lacks reports whether a running cluster lacks something that a backup holds, whatever else it has confirmed.
func Lacks(ctx context.Context, from Cluster, held *Manifest) (bool, error) {
	f, err := os.CreateTemp("", "sliceproof-state-")
	if err != nil {
		return false, err
	}
	defer os.Remove(f.Name())
	_, err = from.Snapshot(ctx, f)
	if err := errors.Join(err, f.Close()); err != nil {
		return false, err
	}
	var now Manifest
	if err := now.describe(f.Name()); err != nil {
		return false, err
	}
	return now.lacks(ctx, f.Name(), held, from)
}

// lacks reports whether the cluster, of which m describes a snapshot, lacks something that an earlier backup holds.
func (m *Manifest) lacks(ctx context.Context, snapshot string, held *Manifest, from Cluster) (bool, error) {
	files := map[store.ModelKey]bool{}
	for _, list := range m.Inventory.Files {
		files[list.File] = true
	}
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
		before = state.Promised{} // a state that is lost or damaged holds nothing
	}
	for change := range before.Lasting {
		if !now.Lasting[change] {
			return true, nil
		}
	}
	maps.DeleteFunc(before.Open, func(h store.Header, _ bool) bool { return now.Open[h] })
	follows, err := decides(ctx, from, held.Inventory.Head, m.Inventory.Head, before.Open)
	return !follows, err
}

func promisedIn(snapshot string) (state.Promised, error) {
	f, err := os.Open(snapshot)
	if err != nil {
		return state.Promised{}, err
	}
	defer f.Close()
	return state.SnapshotPromised(f)
}

// decides reports whether the cluster's log leads from one head to another, and decides some requests on the way.
// It deletes those that it finds.
func decides(ctx context.Context, from Cluster, first, last store.Head, requests map[store.Header]bool) (bool, error) {
	if last.Number <= first.Number {
		return last == first && len(requests) == 0, nil
	}
	for number := first.Number + 1; number <= last.Number; number++ {
		data, err := from.Fetch(ctx, archive.Item{Number: number})
		if err != nil {
			return false, err
		}
		segment, err := store.ParseSegment(data)
		if err != nil || number == first.Number+1 && segment.Parent != first.Hash {
			return false, err
		}
		for _, o := range segment.Outcomes {
			delete(requests, o.Header)
		}
		if len(requests) == 0 {
			break
		}
	}
	return len(requests) == 0, nil
}
