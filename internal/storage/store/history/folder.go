// Package history backs a cluster up and restores it. It sees storage only as a store.Ledger, store.Blobs and a store.Target,
// so a backup of either kind can be restored to either kind.
//
// A backup is in a bucket with Object Lock (bucket.go), or else is a folder:
//
//	manifest     what the backup holds, written last
//	state-HASH   the ledger's contents, as a snapshot of a built-in store's state
//	archive/     the segments up to their head, and the models, as a built-in store keeps them
//
// It promises that an interrupted backup leaves the previous one whole, and that a backup which Judge passes can be restored (judge.go).
// It imports packages store, fsck, locked and modelfile, and those below builtin that have these files' formats.
package history

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/durable"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/archive"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/checksummed"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/incarnation"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/state"
	"github.com/sliceproof/sliceproof/internal/storage/store/history/locked"
)

// A Manifest says what a backup holds. It is also the backup's store.Blobs.
type Manifest struct {
	Version     int
	Incarnation incarnation.Record
	Time        time.Time
	State       store.Digest // the hash of the snapshot
	Meta        state.Meta
	Inventory   archive.Inventory
	// FirstTokens are those of store.Contents.
	FirstTokens map[string]string `cbor:",omitempty"`

	// The backup is in the folder dir, unless it is Locked.
	dir    string
	Locked *locked.Backup `json:"-" cbor:"-"`
	// While it is being taken, lacksCard says that a published version has none, and carried names the versions whose files only the backup has.
	lacksCard bool
	carried   []string
	// EndedInNew may be set before a Restore into another cluster, to the hashes of that one's tokens that are to be revoked.
	EndedInNew map[string]bool `json:"-" cbor:"-"`
	// IssuedInNew may be set before such a Restore too, to the entries of that cluster's store.Tokens.Issued.
	IssuedInNew map[string]string `json:"-" cbor:"-"`
	// RestoredWithout has the backup's losses, once a Restore has gone on past them.
	RestoredWithout []string `json:"-" cbor:"-"`
}

const (
	// version rises with store.CurrentFormat, since an earlier release would pass over what it does not know. All versions are read alike.
	version      = 3
	manifestName = "manifest"
)

// Is reports whether dir is a backup or the beginning of one, and not a store's data folder.
func Is(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, manifestName))
	return err == nil || len(durable.Glob(dir, "state-*")) > 0
}

// Open reads a backup's manifest, and checks nothing else.
func Open(dir string) (*Manifest, error) {
	m := Manifest{dir: dir}
	if err := checksummed.Load(filepath.Join(dir, manifestName), &m); errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s is not a finished backup: %w", dir, err)
	} else if err != nil {
		return nil, err
	}
	if m.Version < 1 || m.Version > version {
		return nil, fmt.Errorf("%s is a backup of version %d, and this program reads none after %d", dir, m.Version, version)
	}
	return &m, nil
}

func (m *Manifest) statePath() string   { return filepath.Join(m.dir, fmt.Sprintf("state-%x", m.State)) }
func (m *Manifest) archivePath() string { return filepath.Join(m.dir, archive.Folder) }

// Get implements store.Blobs.
func (m *Manifest) Get(ctx context.Context, blob store.Blob) ([]byte, error) {
	if m.Locked != nil {
		return m.Locked.Get(ctx, blob)
	}
	return archive.FolderSource(m.archivePath(), m.Inventory.Keyring).Get(ctx, blob)
}

// Contents reads the backup's ledger. The open requests have their inputs only if those are asked for.
func (m *Manifest) Contents(inputs bool) (*store.Contents, error) {
	if m.Locked != nil {
		return m.Locked.Contents(inputs)
	}
	c, err := readState(m.statePath(), inputs)
	if err != nil {
		return nil, err
	}
	c.Cluster, c.Incarnation, c.Taken = m.Incarnation.Cluster, store.Incarnation{Counter: m.Incarnation.Counter, ID: m.Incarnation.Value}, m.Time
	c.FirstTokens = m.FirstTokens
	return c, nil
}

func readState(path string, inputs bool) (*store.Contents, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return state.ReadContents(f, inputs)
}

// Beyond returns the last segment in the backup's folder, if an interrupted update has left any after its head, or else zero.
func (m *Manifest) Beyond() uint64 {
	if m.Locked != nil {
		return 0
	} else if last, _ := archive.LastSound(m.archivePath()); last.Number > m.Inventory.Head.Number {
		return last.Number
	}
	return 0
}

func hashFile(path string) (store.Digest, error) {
	f, err := os.Open(path)
	if err != nil {
		return store.Digest{}, err
	}
	defer f.Close()
	h := sha256.New()
	_, err = io.Copy(h, f)
	return store.Digest(h.Sum(nil)), err
}
