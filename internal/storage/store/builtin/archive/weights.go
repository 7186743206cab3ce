package archive

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/sliceproof/sliceproof/internal/base/durable"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// DeleteBlob deletes one that no file will name again, if it is there.
func (a *Archive) DeleteBlob(hash store.Digest) error {
	a.forgetDamage(Item{Hash: hash})
	if err := os.Remove(a.dir.blob(hash)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// setOtherBlobsAside moves those that only an earlier history names. No retirement in the present one could delete them.
func (a *Archive) setOtherBlobsAside(named []store.Digest, aside string) (moved int, _ error) {
	kept := map[string]bool{}
	for _, hash := range named {
		kept[a.dir.blob(hash)] = true
	}
	aside = filepath.Join(aside, "blobs")
	for _, path := range durable.Glob(a.dir.join("blobs"), "*") {
		if kept[path] {
			continue
		}
		if err := errors.Join(durable.MakeDir(aside), os.Rename(path, filepath.Join(aside, filepath.Base(path)))); err != nil {
			return moved, err
		}
		moved++
	}
	if moved == 0 {
		return 0, nil
	}
	return moved, errors.Join(durable.SyncDir(aside), a.SyncBlobs())
}
