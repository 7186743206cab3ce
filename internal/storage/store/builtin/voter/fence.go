package voter

// Release 0.1.0 must not run on encrypted data. It looks for IDs in the clear, so it would deny each result, and take each ID again.
// It takes a state of another version for a lost one, and the only folder that it refuses is one with the name movedName in it.
// That release made a file of that name. A fence is a folder, so that no damage can turn one into the other.

import (
	"path/filepath"

	"github.com/sliceproof/sliceproof/internal/base/durable"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/state"
)

const fenceText = `This store has not moved. Its data is encrypted, and this folder keeps release 0.1.0 from running on it.
It stops 0.2.0 too. To go back to 0.2.0, stop the store and delete this folder.
`

// fence shuts release 0.1.0 out, if a state that the disk holds or is about to hold calls for that.
func (d *Disk) fence(view *state.View) error {
	ring, err := view.Keyring()
	if err != nil || ring.Serial == 0 {
		return err
	}
	if !ring.Fences(int(view.Meta.Open)) {
		if encrypted, err := view.HasEncryptedRequest(); !encrypted {
			return err
		}
	}
	return d.Fence()
}

// Fence shuts release 0.1.0 out. It is safe to call at any time.
func (d *Disk) Fence() error {
	d.fencing.Lock()
	defer d.fencing.Unlock()
	dir := filepath.Join(filepath.Dir(d.dir), movedName)
	if note := filepath.Join(dir, "README"); !exists(note) {
		if err := durable.MakeDir(dir); err != nil {
			return err
		}
		if err := durable.WriteFile(note, []byte(fenceText)); err != nil {
			return err
		}
	}
	d.fenced.Store(true)
	return nil
}

func (v *Voter) fence() error {
	_, err := Read(v, func(view *state.View) (struct{}, error) { return struct{}{}, v.disk.fence(view) })
	return err
}
