package archive

// This file replaces the segments of release 0.1.0 by their twins, whose IDs are hashed.

import (
	"errors"
	"os"

	"github.com/sliceproof/sliceproof/internal/base/durable"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// convertedFile is empty. It says that the archive has no such segment, and that its index has been made anew since it last had one.
const convertedFile = "converted"

// PurgedFile is beside the archive. It says that the store's state has been written afresh since then.
const PurgedFile = "purged"

// IsConverted reports whether Convert has finished for the archive in dir.
func IsConverted(dir string) bool {
	_, err := os.Stat(folder(dir).join(convertedFile))
	return err == nil
}

// PutTwin replaces the committed segment that has the twin's hash, unless that is encrypted already.
func (a *Archive) PutTwin(twin []byte) error {
	h, _, err := store.CutHeader(twin)
	if committed, _ := a.Find(h.Number); err != nil || h.Number == 0 || committed != store.BlobOf(h.Number, twin) {
		return ErrMissing
	}
	if plain, err := a.isPlain(h.Number); !plain {
		return err
	}
	return a.Put(h.Number, twin)
}

// isPlain reports whether a segment has a sound file of format 1.
func (a *Archive) isPlain(number uint64) (bool, error) {
	data, _, err := segmentFile.Read(a.dir.segment(number))
	if unreadable(err) {
		return false, err
	}
	h, _ := store.ParseHeading(data)
	return err == nil && h.Format1, nil
}

// Convert gets the twin of each such segment up to the last, and then empties the index for Advance to fill again. It belongs to
// the goroutine that calls that. It does nothing while release 0.1.0 has written a later one, which needs another migration.
func (a *Archive) Convert(last uint64, twinOf func(number uint64) ([]byte, error)) error {
	if last == 0 || IsConverted(a.Dir()) {
		return nil
	}
	if later := a.plain.Load(); later > last {
		if plain, err := a.isPlain(later); plain || err != nil {
			return err
		}
	}
	for number := uint64(1); number <= last; number++ {
		plain, err := a.isPlain(number)
		if plain {
			var twin []byte
			if twin, err = twinOf(number); err == nil {
				err = a.Put(number, twin)
			}
		}
		if err != nil {
			return err
		}
	}
	const aside = "index" + damagedSuffix // which would have the old IDs too
	if err := errors.Join(a.emptyIndex(aside), os.RemoveAll(a.dir.join(aside))); err != nil {
		return err
	}
	return durable.WriteFile(a.dir.join(convertedFile), nil)
}

// notePlain must come before a segment of format 1 enters the index, as one may that a store with an old disk has given.
func (a *Archive) notePlain(number uint64) error {
	a.plain.Store(number)
	return a.convertAgain()
}

func (a *Archive) convertAgain() error {
	if !IsConverted(a.Dir()) {
		return nil
	}
	return errors.Join(folder(a.dir.join("..")).remove(PurgedFile), a.dir.remove(convertedFile))
}
