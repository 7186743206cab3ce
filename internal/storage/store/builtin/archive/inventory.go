package archive

import (
	"reflect"
	"slices"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/checksummed"
)

// An Inventory says what an archive should hold.
type Inventory struct {
	Head  store.Head
	Files []builtin.FileBlobs
	// Pieces are those of the open jobs.
	Pieces  []store.Digest `cbor:",omitempty"`
	Keyring store.Keyring  `cbor:",omitzero"`
	// Revision tells newer model files, pieces and keyrings from older ones.
	Revision int64
}

// InventoryOf returns what an archive needs to go with a ledger's contents.
func InventoryOf(c *store.Contents) Inventory {
	return Inventory{Head: c.Head, Files: c.Files, Keyring: c.Keyring, Pieces: store.PiecesOf(c.Jobs)}
}

// Blobs lists the blobs of all the files.
func (i Inventory) Blobs() (blobs []store.Digest) {
	for _, file := range i.Files {
		blobs = append(blobs, file.Blobs...)
	}
	return blobs
}

// SaveFiles keeps a copy of the list of model files, for when the store is not voting.
func (a *Archive) SaveFiles(files []builtin.FileBlobs) error {
	return checksummed.Save(a.dir.join("model-files"), files)
}

// Files returns the list that was last saved, if it is sound.
func (a *Archive) Files() []builtin.FileBlobs { return a.dir.modelFiles() }

func (f folder) modelFiles() (files []builtin.FileBlobs) {
	if checksummed.Load(f.join("model-files"), &files) != nil {
		return nil
	}
	return files
}

// lists reports whether the saved list has all of some files, with just their blobs.
func (f folder) lists(files []builtin.FileBlobs) bool {
	saved := map[store.ModelKey][]store.Digest{}
	for _, file := range f.modelFiles() {
		saved[file.File] = file.Blobs
	}
	return !slices.ContainsFunc(files, func(file builtin.FileBlobs) bool {
		blobs, listed := saved[file.File]
		return !listed || !slices.Equal(blobs, file.Blobs)
	})
}

// SaveKeyring keeps a copy of the keyring, so that the archive can be read without the state. It writes only what differs.
func (a *Archive) SaveKeyring(k store.Keyring) error {
	if had := a.Keyring().Disposal.Converted; had > 0 && k.Disposal.Converted > had {
		if err := a.convertAgain(); err != nil {
			return err
		}
	}
	err := a.dir.saveKeyring(k)
	if err == nil && k.Serial > 0 {
		a.keyring.Store(&k)
		a.trouble.excuse(k.GivenUp)
	}
	return err
}

// Keyring returns the copy that was last saved, if it is sound.
func (a *Archive) Keyring() store.Keyring { return *a.keyring.Load() }

const keyringFile = "keyring"

func (f folder) saveKeyring(k store.Keyring) error {
	if k.Serial == 0 || reflect.DeepEqual(k, f.keyring()) {
		return nil
	}
	return checksummed.Save(f.join(keyringFile), k)
}

func (f folder) keyring() (k store.Keyring) {
	if checksummed.Load(f.join(keyringFile), &k) != nil {
		return store.Keyring{}
	}
	return k
}
