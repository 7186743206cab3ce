package archive

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/sliceproof/sliceproof/internal/base/durable"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/checksummed"
)

// AsideFolder is where a store keeps the segments that the cluster went on without. It is beside the archive.
const AsideFolder = "set-aside"

// makeWayFor sets aside the file in a segment's place, unless that is the same segment or is known to be damaged.
// It may be the last copy of some outcomes.
func (a *Archive) makeWayFor(h Item) error {
	path := a.dir.segment(h.Number)
	_, hash, err := segmentFile.Read(path)
	if err == nil && hash == h.Hash || err != nil && !unreadable(err) {
		return nil
	}
	// A file that can't be read is named by the zero hash. Only the first is kept, or a failing disk would fill up.
	aside := a.dir.join("..", AsideFolder, "replaced", fmt.Sprintf("%09d-%x.seg", h.Number, hash))
	if _, err := os.Lstat(aside); err == nil && hash == (store.Digest{}) {
		return nil
	}
	a.log.Warn("setting aside a file that is in a segment's place", "segment", h.Number, "file", aside)
	if err := durable.MakeDir(filepath.Dir(aside)); err != nil {
		return err
	}
	return errors.Join(os.Rename(path, aside), durable.SyncDir(filepath.Dir(aside)))
}

// Rewind moves the segments after number keep into the folder aside, and returns how many there were.
// It is for segments that the cluster went on without. If the index held any, it is emptied, for
// Advance to fill again. Like Advance, it belongs to one goroutine at a time.
func (a *Archive) Rewind(keep uint64, aside string) (moved int, _ error) {
	defer a.beginFiling()()
	// The index goes first. After a crash it must not lead to segments that have been moved.
	if head, _ := a.Head(); head.Number > keep || a.index != nil && a.index.hasAfter(keep) {
		if err := a.emptyIndex(oldIndex); err != nil {
			return 0, err
		}
		os.RemoveAll(a.dir.join(oldIndex))
	}
	stubFile := ""
	for number, err := range a.dir.after(keep) {
		path := a.dir.segment(number)
		if err := cmp.Or(err, durable.MakeDir(aside)); err != nil {
			return moved, err
		}
		if stubFile != a.dir.stubFile(number) {
			stubFile = a.dir.stubFile(number)
			stubs, err := a.dir.rewindStubs(number, keep, aside)
			if moved += stubs; err != nil {
				return moved, err
			}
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

// rewindStubs is Rewind for the stubs of a segment's hundred. Their packs stay in the bucket.
func (f folder) rewindStubs(number, keep uint64, aside string) (moved int, _ error) {
	path := f.stubFile(number)
	stubs, err := f.stubs(number)
	stay, _ := findStub(stubs, keep+1)
	switch to := filepath.Join(aside, filepath.Base(path)); {
	case err == nil && stay == len(stubs):
		return 0, nil
	case stay == 0: // which it also is if the file can't be read
		return len(stubs), errors.Join(os.Rename(path, to), durable.SyncDir(aside), durable.SyncDir(filepath.Dir(path)))
	default:
		if err := checksummed.Save(to, stubs[stay:]); err != nil {
			return 0, err
		}
		return len(stubs) - stay, f.saveStubs(stubs[:stay], nil)
	}
}

// FindAside returns a segment that has been set aside, or nil. A store sets aside all that lies beyond a file which it can't
// read just then, and the other stores' copies may be lost before it has fetched them again.
func (a *Archive) FindAside(segment Item) []byte {
	for _, path := range durable.Glob(a.dir.join("..", AsideFolder), fmt.Sprintf("*/%09d*.seg", segment.Number)) {
		if data, err := readExactly(path, segment); err == nil {
			return data
		}
	}
	return nil
}
