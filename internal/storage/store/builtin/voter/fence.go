package voter

// An earlier release must not run on a state that has a store.Format. It would pass over what it does not know, and take a state that it
// can't read for a lost one. Earlier releases refuse only the folder of a sealed store, so the fence looks like a seal to each of them:
// 0.1.0 and 0.2.0 refuse anything with the name movedName, and 0.2.1 a file with the name sealedName.
//
// A real seal has a file as movedName, or none. So no damage to one of the fence's two parts can turn the fence into a seal.

import (
	"os"
	"path/filepath"
	"sync"

	"github.com/sliceproof/sliceproof/internal/base/durable"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/state"
)

const fenceText = `This store has not moved, and is not sealed. Its data is in the format of release 0.3.0 or later.
The file "sealed" and the folder "moved-to-external-storage" keep earlier releases from running on it. Don't delete them.
`

// fence shuts earlier releases out, if a state that the disk holds or is about to hold calls for that.
func (d *Disk) fence(m state.Meta) error {
	if m.Format == store.Unnumbered || d.fenced.Load() {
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
	if err := durable.MakeDir(filepath.Join(data, movedName)); err != nil {
		return err
	}
	for _, path := range []string{filepath.Join(data, movedName, "README"), filepath.Join(data, sealedName)} {
		if !hasFenceText(path) {
			if err := durable.WriteFile(path, []byte(fenceText)); err != nil {
				return err
			}
		}
	}
	return nil
}

func hasFenceText(path string) bool {
	text, _ := os.ReadFile(path)
	return string(text) == fenceText
}

// isFenced reports whether a data folder has either part of the fence.
func isFenced(data string) bool {
	moved, err := os.Stat(filepath.Join(data, movedName))
	return err == nil && moved.IsDir() || hasFenceText(filepath.Join(data, sealedName))
}
