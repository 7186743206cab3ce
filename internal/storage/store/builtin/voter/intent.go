package voter

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/checksummed"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/recovery"
)

// intentFile holds a recovery.Intent, from a recovery's Confirm until the voter next starts. It lies beside the state, since a store with
// no log must keep it too.
const intentFile = "intent"

func (d *Disk) intentPath() string { return filepath.Join(filepath.Dir(d.dir), intentFile) }

// loadIntent takes a damaged file for none. Its store is then impaired, as by any other loss.
func (d *Disk) loadIntent() error {
	var intent recovery.Intent
	d.intent.Store(&intent)
	err := checksummed.Load(d.intentPath(), &intent)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, checksummed.ErrDamaged) {
		return nil
	}
	return err
}

// Intent covers all that NoteIntent has written since the voter last started. It comes from memory, so it outlasts a disk that goes back.
func (d *Disk) Intent() recovery.Intent { return *d.intent.Load() }

// NoteIntent adds to the Intent, durably.
func (d *Disk) NoteIntent(next recovery.Intent) error {
	next = next.With(d.Intent())
	err := checksummed.Save(d.intentPath(), next)
	if err == nil {
		d.intent.Store(&next)
	}
	return err
}

// dropIntent is for a voter whose term is on disk. A file that a crash brings back only makes the next recovery more careful.
func (d *Disk) dropIntent() {
	d.intent.Store(new(recovery.Intent))
	os.Remove(d.intentPath())
}
