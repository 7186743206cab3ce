package archive

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"slices"

	"github.com/sliceproof/sliceproof/internal/base/durable"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/kv"
)

func (a *Archive) recordDamage(item Item, err error) {
	a.damageMu.Lock()
	defer a.damageMu.Unlock()
	if !a.damage[item] {
		a.log.Warn("the archive is damaged", "error", err)
		a.damage[item] = true
	}
}

func (a *Archive) forgetDamage(item Item) {
	a.damageMu.Lock()
	defer a.damageMu.Unlock()
	delete(a.damage, item)
}

// SetAside gives up a blob that nothing names, if it is gone or its contents are wrong. One that merely can't be read
// is kept.
func (a *Archive) SetAside(blob Item) error {
	path := a.dir.blob(blob.Hash)
	switch _, err := readExactly(path, blob); {
	case unreadable(err):
		return err
	case err != nil:
		a.log.Warn("setting aside a damaged blob that no file names", "file", path)
		if err := os.Rename(path, path+damagedSuffix); err != nil && !os.IsNotExist(err) {
			return err
		}
	}
	a.forgetDamage(blob)
	return nil
}

// Damage lists the items that were found damaged, and have not been Put or read whole since.
func (a *Archive) Damage() []Item {
	a.damageMu.Lock()
	defer a.damageMu.Unlock()
	return slices.Collect(maps.Keys(a.damage))
}

// Sound reports whether no damage is known, to an item, the index or a pack. A segment that is too thin counts, unless no store has more of it.
func (a *Archive) Sound() bool {
	if len(a.gaps(func(g gap) bool { return !g.sought })) > 0 {
		return false
	}
	a.mu.RLock()
	defer a.mu.RUnlock()
	return a.index != nil && a.index.sound() && len(a.Damage()) == 0 && a.trouble.anyLost() == 0
}

// damagedSuffix ends the name of what has been set aside.
const damagedSuffix = ".damaged"

// Mend sets a damaged index aside, and makes an empty one for Advance to fill again. One that has only met errors of the
// disk is opened again once they have passed, and is read as it is until then.
func (a *Archive) Mend() error {
	x := a.index
	if x != nil && x.sound() {
		return nil
	}
	if err := durable.Probe(string(a.dir)); err != nil {
		if x != nil && x.broken.Load() {
			x.suspect.Store(true)
			x.broken.Store(false) // real damage will be met again
		}
		return fmt.Errorf("%w: %w", kv.ErrDisk, err)
	}
	if x != nil && !x.broken.Load() && a.reopenIndex() == nil {
		return nil
	}
	a.log.Warn("rebuilding the archive's index from its segments")
	return a.emptyIndex("index" + damagedSuffix)
}

func (a *Archive) reopenIndex() error {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.closeIndex()
	return a.loadIndex()
}

// loadIndex needs a.mu.
func (a *Archive) loadIndex() error {
	x, saved, err := openIndex(a.dir.join("index"), false, a.log)
	a.index = x
	a.setProgress(saved)
	return err
}

// emptyIndex gives the index's folder another name, and makes a new one.
func (a *Archive) emptyIndex(aside string) error { return a.replaceIndex(aside, durable.MakeDir) }

// oldIndex is the name of one that is about to be deleted.
const oldIndex = "index.old"

func (a *Archive) replaceIndex(aside string, makeNew func(dir string) error) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.index != nil {
		a.index.db.Close()
		a.index = nil
	}
	a.setProgress(progress{})
	// Renamed, so that a crash can't leave part of an index to be opened. The latest is kept.
	dir, old := a.dir.join("index"), a.dir.join(aside)
	os.RemoveAll(old)
	if err := os.Rename(dir, old); err != nil && !os.IsNotExist(err) {
		return err
	}
	if err := cmp.Or(makeNew(dir), durable.SyncDir(string(a.dir))); err != nil {
		return err
	}
	return a.loadIndex()
}
