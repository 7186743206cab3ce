package voter

// An earlier release must not run on a state of this release's store.Format. It would pass over what it does not know, and take a state
// that it can't read for a lost one. Earlier releases refuse only the folder of a sealed store, so the fence looks like a seal to each of
// them: it has both of a seal's files, with a text that they don't know.
//
// Either file's text shows the fence, so no damage to one of them can turn the fence into a seal.

import (
	"os"
	"path/filepath"
	"sync"

	"github.com/sliceproof/sliceproof/internal/base/durable"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/state"
)

const fenceText = `This store has not moved, and is not sealed. Its data is in the format of release 0.3.1 or later.
The files "sealed" and "moved-to-external-storage" keep earlier releases from running on it. Don't delete them.
`

// firstFenceText is in the file sealedName of release 0.3.0's fence, whose movedName is a folder.
const firstFenceText = `This store has not moved, and is not sealed. Its data is in the format of release 0.3.0 or later.
The file "sealed" and the folder "moved-to-external-storage" keep earlier releases from running on it. Don't delete them.
`

// fence shuts earlier releases out, if a state that the disk holds or is about to hold calls for that.
func (d *Disk) fence(m state.Meta) error {
	if m.Format < store.Migrating || d.fenced.Load() {
		return nil
	}
	err := Fence(filepath.Dir(d.dir))
	d.fenced.Store(err == nil)
	return err
}

// fencing keeps a store and the migration that runs it from writing one file at once.
var fencing sync.Mutex

// Fence shuts earlier releases out of a store's data folder. The store may be running.
func Fence(data string) error {
	fencing.Lock()
	defer fencing.Unlock()
	for _, name := range []string{sealedName, movedName} {
		path := filepath.Join(data, name)
		if hasText(path, fenceText) {
			continue
		}
		if isFolder(path) {
			if err := os.RemoveAll(path); err != nil {
				return err
			}
		}
		if err := durable.WriteFile(path, []byte(fenceText)); err != nil {
			return err
		}
	}
	return nil
}

func hasText(path, want string) bool {
	text, _ := os.ReadFile(path)
	return string(text) == want
}

func isFolder(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.IsDir()
}

// isFenced reports whether a data folder has either part of a fence.
func isFenced(data string) bool {
	sealed, moved := filepath.Join(data, sealedName), filepath.Join(data, movedName)
	return hasText(sealed, fenceText) || hasText(moved, fenceText) || hasText(sealed, firstFenceText) || isFolder(moved)
}
