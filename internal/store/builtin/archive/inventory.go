package archive

import (
	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/store/builtin"
	"github.com/sliceproof/sliceproof/internal/store/builtin/checksummed"
)

// An Inventory says what an archive should hold.
type Inventory struct {
	Head  store.Head
	Files []builtin.FileBlobs
	// Revision tells a newer list of model files from an older one.
	Revision int64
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
