package backup

import (
	"context"
	"encoding/binary"
	"os"
	"path/filepath"

	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/store/builtin/archive"
	"github.com/sliceproof/sliceproof/internal/store/builtin/state"
)

// Open checks a backup, and returns its contents for another kind of store.
func Open(ctx context.Context, dir string) (*Manifest, *store.Contents, error) {
	m, err := checked(ctx, dir)
	if err != nil {
		return nil, nil, err
	}
	c, err := m.contents()
	return m, c, err
}

func (m *Manifest) contents() (*store.Contents, error) {
	snapshot, err := os.Open(m.statePath(m.dir))
	if err != nil {
		return nil, err
	}
	defer snapshot.Close()
	c, err := state.SnapshotContents(snapshot)
	if err != nil {
		return nil, err
	}
	history := m.Incarnation
	if m.Meta.Sealed { // nothing has been confirmed in any later incarnation
		history.Incarnation = m.Meta.Seal.Incarnation
	}
	promised, err := promisedIn(m.statePath(m.dir))
	if err != nil {
		return nil, err
	}
	sum := promised.Sum() + binary.BigEndian.Uint64(promised.Head.Hash[:])
	c.Point, c.Incarnation = store.Point{History: history.ID(), Promises: m.Meta.Promises, Sum: sum}, m.Incarnation.Counter
	blobs := map[store.ModelKey][]store.Digest{}
	for _, list := range m.Inventory.Files {
		c.Files, blobs[list.File] = append(c.Files, list.File), list.Blobs
	}
	fetch := archive.FolderSource(filepath.Join(m.dir, archive.Folder))
	c.Segment = func(ctx context.Context, number uint64) ([]byte, error) {
		return fetch(ctx, archive.Item{Number: number})
	}
	c.File = func(ctx context.Context, name store.ModelKey) (data []byte, _ error) {
		for _, hash := range blobs[name] {
			blob, err := fetch(ctx, archive.Item{Hash: hash})
			if err != nil {
				return nil, err
			}
			data = append(data, blob...)
		}
		return data, nil
	}
	return c, nil
}
