package archive

// This file takes an archive into another incarnation. A restore or a go-on forks the keyring, so a higher serial then means
// nothing, and what the old history has deleted or encrypted may be wrong for the new one under the very same hash.

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"slices"

	"github.com/sliceproof/sliceproof/internal/base/durable"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/cold"
)

// A History is what an archive needs to know of the incarnation that it enters.
type History struct {
	// Shared is how many of the archive's segments are on its chain.
	Shared  uint64
	Keyring store.Keyring
	// OtherTwins says that the archive may have twins from a migration which that history has not had.
	OtherTwins bool
	// Committed is all that the history has, if that is known.
	Committed *Inventory
	// Dropped are blobs that it has retired. They stay where the store will delete them.
	Dropped []store.Digest
}

// Enter moves all that is not of a history into the folder aside, and returns how many segments or files of stubs that was. It leaves
// the archive no other keyring than the history's. Like Advance, it belongs to one goroutine at a time. It may be repeated after a crash.
func (a *Archive) Enter(h History, aside string) (moved int, err error) {
	own := a.Keyring()
	_, neverThinned := os.Stat(a.dir.join(thinnedFile))
	undone := !h.Keyring.Disposal.Covers(own.Disposal) || own.Serial == 0 && neverThinned == nil
	a.entered.Store(true)
	if undone || h.OtherTwins {
		a.aging.Lock()
		defer a.aging.Unlock()
		if moved, err = a.setOtherFormsAside(h, undone, aside); err != nil {
			return moved, err
		}
	}
	later, err := a.Rewind(h.Shared, aside)
	var blobs int
	if err == nil && h.Committed != nil {
		blobs, err = a.setOtherBlobsAside(append(h.Committed.Blobs(), h.Dropped...), aside)
	}
	if moved += later; err == nil && moved+blobs > 0 { // which nothing else can read
		err = folder(aside).saveKeyring(own)
	}
	if err != nil || own.Serial > 0 && reflect.DeepEqual(own, h.Keyring) {
		return moved, err
	}
	if err := a.dir.remove(keyringFile); err != nil {
		return moved, err
	}
	a.keyring.Store(new(store.Keyring))
	return moved, nil
}

// setOtherFormsAside uses a folder in which FindAside does not look, since these copies must not come back.
func (a *Archive) setOtherFormsAside(h History, undone bool, aside string) (moved int, _ error) {
	aside = filepath.Join(aside, "other-forms")
	var paths []string
	for w, number := a.dir.walk(), uint64(1); number <= h.Shared; number++ {
		k, err := w.read(number)
		if err != nil || h.Keyring.Disposal.Covers(k.deleted()) && !(h.OtherTwins && k.Twin()) { // what can't be read is fetched again
			continue
		}
		if k.stub == nil {
			paths = append(paths, a.dir.segment(number))
		} else if path := a.dir.stubFile(number); !slices.Contains(paths[max(0, len(paths)-cold.Hundred):], path) {
			paths = append(paths, path)
		}
	}
	// The index goes first. It lacks the IDs that had expired, and after a crash it must not lead to what has been moved.
	if undone || len(paths) > 0 {
		if err := errors.Join(a.emptyIndex(oldIndex), os.RemoveAll(a.dir.join(oldIndex))); err != nil {
			return 0, err
		}
	}
	for _, path := range paths {
		if err := durable.MakeDir(aside); err != nil {
			return moved, err
		}
		err := os.Rename(path, filepath.Join(aside, filepath.Base(path)))
		if moved++; moved == len(paths) || filepath.Dir(paths[moved]) != filepath.Dir(path) {
			err = errors.Join(err, durable.SyncDir(aside), durable.SyncDir(filepath.Dir(path)))
		}
		if err != nil {
			return moved, err
		}
	}
	return moved, a.dir.remove(thinnedFile)
}

// remove durably deletes one of the folder's own files, if it is there.
func (f folder) remove(name string) error {
	err := os.Remove(f.join(name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return errors.Join(err, durable.SyncDir(string(f)))
}
