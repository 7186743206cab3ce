package locked

// Entering ten years of stubs into an index would keep a restored store from serving for days. So the backup has an index too. The Writer
// brings it up to date now and then, in a folder of its own, and uploads the files that are new. A store enters the later stubs itself.

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/durable"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/archive"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/checksummed"
)

// An index has the log up to its Head. The zero value has nothing.
type index struct {
	Head store.Head
	// HeadEntries is the part of the Entries of the Head's hundred that the index has.
	HeadEntries int
	Files       []indexFile
}

func (x index) parts() (all []ref) {
	for _, f := range x.Files {
		all = append(all, f.Parts...)
	}
	return all
}

type indexFile struct {
	Name  string
	Parts file
}

// isTable reports whether a file never changes once it has been written.
func (f indexFile) isTable() bool { return filepath.Ext(f.Name) == ".sst" }

func (f indexFile) isSameTable(other indexFile) bool {
	return f.isTable() && f.Name == other.Name && slices.EqualFunc(f.Parts, other.Parts, func(a, b ref) bool { return a.Hash == b.Hash })
}

// mostUnindexed bounds the entries that a restored store must enter before it serves, which takes it a second or two.
const mostUnindexed = 500_000

func (w *Writer) isIndexBehind() bool {
	all, unindexed := 0, -w.index.HeadEntries
	for i, h := range w.hundreds {
		if all += h.Entries; i >= hundredOf(w.index.Head.Number) {
			unindexed += h.Entries
		}
	}
	return unindexed > min(mostUnindexed, all/4)
}

// updateIndex also deletes what has expired. Only the stubs say which entries are theirs, so the index must forget those before the stubs do.
func (w *Writer) updateIndex(ctx context.Context, from store.Blobs, deadline time.Time) (left bool, _ error) {
	if err := w.keepIndex(ctx); err != nil {
		return false, err
	}
	d := w.Held.Keyring.Disposal
	var expiring []int
	if time.Since(w.expired) > min(w.Lock/16, time.Hour) {
		expiring = w.hundredsWhere(func(h hundred) bool { return h.Oldest > 0 && h.Oldest < d.Before })
	}
	if !w.isIndexBehind() && len(expiring) == 0 {
		return false, nil
	}
	var forgotten []int
	err := w.changeIndex(ctx, func(x *archive.Indexer, next *index) error {
		if err := w.enter(ctx, x, next, deadline); err != nil || next.Head != w.head() {
			return err
		}
		forgotten = expiring[:min(len(expiring), 4*hundredsAtOnce)]
		for _, i := range forgotten {
			stubs, err := w.stubs(ctx, w.hundreds[i])
			if err := cmp.Or(err, x.Forget(stubs, d)); err != nil {
				return err
			}
		}
		return nil
	})
	if err == nil {
		err = w.reviseAll(ctx, from, forgotten, d.Before)
	}
	if err == nil && len(forgotten) == len(expiring) && len(expiring) > 0 {
		w.expired = time.Now()
	}
	return err == nil && (w.index.Head != w.head() || len(forgotten) < len(expiring)), err
}

// keepIndex renews the locks that are due. If the bucket has lost a file, the index begins again.
func (w *Writer) keepIndex(ctx context.Context) error {
	err := inParallel(ctx, len(w.index.Files), atOnce, func(ctx context.Context, i int) error {
		for j, part := range w.index.Files[i].Parts {
			kept, err := w.locker.keep(ctx, part)
			if err != nil {
				return err
			}
			w.index.Files[i].Parts[j] = kept
		}
		return nil
	})
	if errors.Is(err, errGone) {
		w.index, err = index{}, nil
	}
	return err
}

// enter takes one hundred at least.
func (w *Writer) enter(ctx context.Context, x *archive.Indexer, next *index, deadline time.Time) error {
	for next.Head != w.head() {
		i := hundredOf(next.Head.Number + 1)
		stubs, err := w.stubs(ctx, w.hundreds[i])
		if err := cmp.Or(err, x.Enter(stubs)); err != nil {
			return err
		}
		if next.Head, next.HeadEntries = x.Head(), w.hundreds[i].Entries; time.Now().After(deadline) {
			break
		}
	}
	return nil
}

// changeIndex gives f the backup's index, and uploads what f makes of it. The cache may be in any state, or another Writer's:
// its list vouches for the tables that it has, and is gone while they may change.
func (w *Writer) changeIndex(ctx context.Context, f func(*archive.Indexer, *index) error) error {
	dir, list := filepath.Join(w.Cache, "index"), filepath.Join(w.Cache, "tables")
	if err := durable.MakeDir(dir); err != nil {
		return err
	}
	unlock, err := durable.LockDir(w.Cache)
	if err != nil {
		return err
	}
	defer unlock()
	if err := w.fillCache(ctx, dir, list); errors.Is(err, errGone) {
		w.index = index{}
		return err
	} else if err != nil {
		return err
	}
	x, err := archive.OpenIndexer(dir)
	if err != nil {
		return err
	}
	next := index{Head: w.index.Head, HeadEntries: w.index.HeadEntries}
	if x.Head() != next.Head {
		err = errors.New("the index is not the one that the manifest names")
	} else {
		err = f(x, &next)
	}
	if err := errors.Join(err, x.Close()); err != nil {
		return err
	}
	if next.Files, err = w.uploadIndex(ctx, dir); err != nil {
		return err
	}
	w.index = next
	return checksummed.Save(list, next.Files)
}

func byName(files []indexFile) map[string]indexFile {
	named := map[string]indexFile{}
	for _, f := range files {
		named[f.Name] = f
	}
	return named
}

func (w *Writer) fillCache(ctx context.Context, dir, list string) error {
	var listed []indexFile
	checksummed.Load(list, &listed) // or else all is downloaded
	if err := errors.Join(os.RemoveAll(list), durable.SyncDir(w.Cache)); err != nil {
		return err
	}
	cached, missing := byName(listed), byName(w.index.Files)
	for _, path := range durable.Glob(dir, "*") {
		if name := filepath.Base(path); cached[name].isSameTable(missing[name]) {
			delete(missing, name)
		} else if err := os.RemoveAll(path); err != nil {
			return err
		}
	}
	files := slices.Collect(maps.Values(missing))
	return inParallel(ctx, len(files), atOnce, func(ctx context.Context, i int) error { return w.download(ctx, dir, files[i]) })
}

func (w *Writer) uploadIndex(ctx context.Context, dir string) ([]indexFile, error) {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	files, had := make([]indexFile, len(entries)), byName(w.index.Files)
	return files, inParallel(ctx, len(entries), hundredsAtOnce, func(ctx context.Context, i int) error {
		name := entries[i].Name()
		if files[i] = had[name]; files[i].isTable() {
			return nil
		}
		from, err := os.Open(filepath.Join(dir, name))
		if err != nil {
			return err
		}
		defer from.Close()
		files[i].Name = name
		files[i].Parts, err = w.locker.putFile(ctx, from, had[name].Parts)
		return err
	})
}
