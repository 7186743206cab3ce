package archive

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/sliceproof/sliceproof/internal/durable"
)

// Rewind moves the segments after number keep into the folder aside, and returns how many there were.
// It is for segments that the cluster went on without. If the index held any, it is emptied, for
// Advance to fill again. Like Advance, it belongs to one goroutine at a time.
func (a *Archive) Rewind(keep uint64, aside string) (moved int, _ error) {
	// The index goes first. After a crash it must not lead to segments that have been moved.
	if head, _ := a.Head(); head.Number > keep || a.index != nil && a.index.hasAfter(keep) {
		if err := a.emptyIndex("index.old"); err != nil {
			return 0, err
		}
		os.RemoveAll(a.dir.join("index.old"))
	}
	last, err := a.dir.lastSegment()
	if err != nil {
		return 0, err
	}
	for number := last; number > keep; number-- {
		path := a.dir.segment(number)
		if err := durable.MakeDir(aside); err != nil {
			return moved, err
		}
		err := os.Rename(path, filepath.Join(aside, filepath.Base(path)))
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err := errors.Join(err, durable.SyncDir(aside), durable.SyncDir(filepath.Dir(path))); err != nil {
			return moved, err
		}
		moved++
	}
	a.damageMu.Lock()
	defer a.damageMu.Unlock()
	for item := range a.damage {
		if item.Number > keep {
			delete(a.damage, item)
		}
	}
	return moved, nil
}
