package archive

import (
	"context"
	"maps"
	"os"
	"slices"

	"github.com/sliceproof/sliceproof/internal/store"
)

func (a *Archive) noteDamage(item Item, err error) {
	a.damageMu.Lock()
	defer a.damageMu.Unlock()
	if !a.damage[item] {
		a.log.Warn("the archive is damaged", "error", err)
		a.damage[item] = true
	}
}

// Damage lists the items that were found damaged, and have not been Put since.
func (a *Archive) Damage() []Item {
	a.damageMu.Lock()
	defer a.damageMu.Unlock()
	return slices.Collect(maps.Keys(a.damage))
}

// Sound reports whether no damage is known, to an item or to the index.
func (a *Archive) Sound() bool {
	a.mu.RLock()
	defer a.mu.RUnlock()
	return a.index != nil && !a.index.broken.Load() && len(a.Damage()) == 0
}

// Mend replaces a damaged index with an empty one, for Advance to fill again.
func (a *Archive) Mend() error {
	if a.index != nil && !a.index.broken.Load() {
		return nil
	}
	a.log.Warn("rebuilding the archive's index from its segments")
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.index != nil {
		a.index.db.Close()
		a.index = nil
	}
	a.setMark(mark{})
	// Renamed first, so that a crash can't leave part of an index to be opened.
	dir, old := a.dir.join("index"), a.dir.join("index.old")
	os.RemoveAll(old)
	if err := os.Rename(dir, old); err != nil && !os.IsNotExist(err) {
		return err
	}
	os.RemoveAll(old)
	var err error
	a.index, _, err = openIndex(dir, false, a.log)
	return err
}

// Scrub reads the whole archive, so that any damage is noted. The first also fills what is kept in memory.
func (a *Archive) Scrub(ctx context.Context) {
	head, _ := a.Head()
	for number := head.Number; number > 0 && ctx.Err() == nil; number-- {
		if data, err := a.Segment(number); err == nil {
			a.shortcuts.enterOlder(number, data)
		}
	}
	for _, hash := range a.dir.chunks() {
		if ctx.Err() == nil {
			a.Get(store.Head{Hash: hash})
		}
	}
	a.mu.RLock()
	x := a.index
	a.mu.RUnlock()
	for from := []byte("r"); ctx.Err() == nil; {
		err := ErrMissing
		a.mu.RLock()
		if x != nil && x == a.index { // or else it has been closed
			_, from, err = x.scan(from, 10_000)
		}
		a.mu.RUnlock()
		if err != nil {
			return
		}
		if from == nil {
			x.filter.complete.Store(true)
			return
		}
	}
}
