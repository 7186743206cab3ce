package voter

// Release 0.1.0 moved a cluster to external storage in place, and sealed its stores. Nothing makes a seal now, but a store
// that has one must never serve: whatever it confirmed would be missing from the storage that has taken its place.

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/consensus"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/kv"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/state"
)

// ErrSealed means that a store has a state.Seal, or a file that stands for one.
var ErrSealed = errors.New("the cluster has moved to external storage, and its stores are closed for good. " +
	"If that move was not finished, restore its backup into a new cluster")

const sealedName, movedName = "sealed", "moved-to-external-storage"

// CheckNoSealFile must succeed before a store runs. The files outlast the loss of the state.
func CheckNoSealFile(data string) error {
	if isFenced(data) {
		return nil
	}
	for _, name := range []string{sealedName, movedName} {
		if _, err := os.Stat(filepath.Join(data, name)); err == nil {
			return ErrSealed
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// CheckNotSealed is CheckNoSealFile, and also looks for a seal in a stopped store's state and log.
func CheckNotSealed(data string) error {
	sealed := false
	openToRead(stoppedFolder(data), func(db *kv.DB) error {
		view, err := state.NewView(db.DB)
		if err != nil {
			return err
		}
		defer view.Close()
		sealed = view.Meta.Sealed
		log, err := consensus.ReadLog(db.DB, view.Meta.Applied)
		if err != nil {
			return err
		}
		for _, data := range log.After(view.Meta.Applied.Index) {
			command, _ := state.ParseCommand(data)
			sealed = sealed || command.Seal != nil && command.Seal.Promises >= view.Meta.Promises
		}
		return nil
	})
	if sealed {
		return ErrSealed
	}
	return CheckNoSealFile(data)
}
