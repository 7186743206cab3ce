package history

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/sliceproof/sliceproof/internal/base/durable"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/archive"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/checksummed"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/incarnation"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/state"
)

// Storage is a running cluster's.
type Storage interface {
	store.Ledger
	store.Blobs
	// StopIfLacking is given a ledger that the storage may have lost. If it has, within its present incarnation, the storage
	// may stop as it does for a gateway's mark, and then returns store.ErrWentBack.
	StopIfLacking(ctx context.Context, earlier *store.Contents) error
}

// tries is how often a backup reads the ledger. What the cluster deletes during the copy, a later ledger does not need, and each try has less left to copy.
const tries = 5

// Take writes a backup to dir, or brings the one there up to date. It reads all that is there again, and mends it.
func Take(ctx context.Context, dir string, from Storage) (*Manifest, error) {
	if _, err := incarnation.Load(dir); !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s is a store's data folder, or can't be read", dir)
	}
	lock, err := durable.LockFolder(dir)
	if errors.Is(err, durable.ErrLocked) {
		return nil, fmt.Errorf("%w, which updates it or restores it: run this again once that has ended", err)
	} else if err != nil {
		return nil, err
	}
	defer lock.Close()
	previous, err := Open(dir)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, checksummed.ErrDamaged) && len(statesIn(dir)) > 0 { // the states show what it held
		previous, err = &Manifest{dir: dir}, nil
	}
	if err != nil {
		return nil, fmt.Errorf("%w: write the backup to a new folder", err)
	}
	// Whatever segments are there may be the last copies, so they too must be of the cluster's history.
	last, err := archive.LastSound(previous.archivePath())
	if err != nil {
		return nil, fmt.Errorf("%w: write the backup to a new folder", err)
	}
	copied := archive.Copy{Dir: previous.archivePath(), From: from.Get, Last: previous.Inventory.Head}
	if last.Number > copied.Last.Number {
		copied.Last = last
	}
	var m *Manifest
	var losses []string
	for range tries {
		if m, err = takeState(ctx, previous, from, copied.Lost); err != nil {
			return nil, err
		}
		err = copied.Extend(ctx, m.Inventory)
		if losses = copied.Forms.Losses(m.Inventory.Keyring); !errors.Is(err, archive.ErrNoPiece) && (err != nil || losses == nil) {
			break
		}
	}
	if errors.Is(err, archive.ErrOtherHistory) {
		return nil, fmt.Errorf("%s holds outcomes that the cluster has since gone on without: keep it, and use a new folder", dir)
	}
	if err != nil {
		return nil, err
	}
	if losses != nil && copied.ReplacesOriginals() {
		return nil, fmt.Errorf("%s is from before the migration, and may hold what the cluster has lost: %s. Keep it, and use a new folder", dir, strings.Join(losses, "; "))
	}
	if err := checksummed.Save(filepath.Join(dir, manifestName), m); err != nil {
		return nil, err
	}
	for _, path := range statesIn(dir) {
		if path != m.statePath() {
			os.Remove(path)
		}
	}
	archive.Prune(m.archivePath(), m.Inventory)
	if err := copied.Finish(ctx); err != nil {
		return nil, fmt.Errorf("the backup is whole, but still has bytes that have expired, or been erased or encrypted: %w", err)
	}
	scope := Scope{copied: &copied}
	if m.lacksCard { // which is a loss only while a result needs it
		scope.copied = nil
	}
	verdict, err := m.Judge(ctx, scope)
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(errLosses(verdict.All()), errCarried(m.carried)); err != nil {
		return nil, err
	}
	return m, nil
}

// errLosses returns nil if there are none.
func errLosses(losses []string) error {
	if len(losses) == 0 {
		return nil
	}
	return fmt.Errorf("the backup is written, but the cluster gave it less than it should hold: %s. Run this again, and see `sliceproof fsck`",
		strings.Join(losses, "; "))
}

// errCarried takes takeLedger's lines, and returns nil if there are none.
func errCarried(lacking []string) error {
	if len(lacking) == 0 {
		return nil
	}
	return fmt.Errorf("the backup is written, and keeps files that the cluster has lost. In the cluster, %s", strings.Join(lacking, "; "))
}

// statesIn lists the files that have a name like statePath's, and nothing else that the folder may hold.
func statesIn(dir string) []string {
	return durable.Glob(dir, "state-"+strings.Repeat("[0-9a-f]", 2*sha256.Size))
}

// takeState writes the ledger's contents beside the previous ones, and returns the manifest to go with them. It leaves out
// the files that have lost a blob.
func takeState(ctx context.Context, previous *Manifest, from Storage, lost []store.Digest) (*Manifest, error) {
	partial := filepath.Join(previous.dir, "state-partial")
	if _, err := readState(partial, false); unreadable(err) {
		return nil, err
	} else if err == nil { // an interrupted update had finished writing it
		if err := (&Manifest{dir: previous.dir}).nameState(partial); err != nil {
			return nil, err
		}
	}
	held, err := previous.ledgers()
	if err != nil {
		return nil, err
	}
	c, lacking, isCarried, err := takeLedger(ctx, from, previous.dir, held)
	if err != nil {
		return nil, err
	}
	leaveOutLost(c, lost, held...)
	m := manifestOf(c)
	if m.dir, m.lacksCard = previous.dir, lacksCard(c); isCarried {
		m.carried = lacking
	}
	f, err := os.OpenFile(partial, os.O_CREATE|os.O_TRUNC|os.O_WRONLY, 0o600)
	if err != nil {
		return nil, err
	}
	defer os.Remove(partial)
	m.Meta, err = state.WriteContents(f, c)
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return nil, fmt.Errorf("the backup can't be written: %w", err)
	}
	if _, err := readState(partial, false); err != nil { // since Judge compares only its hash
		return nil, err
	}
	return m, m.nameState(partial)
}

func lacksCard(c *store.Contents) bool {
	has := map[store.ModelKey]bool{}
	for _, file := range c.Files {
		has[file.File] = true
	}
	for _, versions := range c.Catalog.Published {
		if slices.ContainsFunc(versions, func(v store.Digest) bool { return !has[store.ModelKey{Model: v, Name: store.CardFile}] }) {
			return true
		}
	}
	return false
}

// nameState makes a sound snapshot the manifest's.
func (m *Manifest) nameState(path string) (err error) {
	if m.State, err = hashFile(path); err != nil {
		return err
	}
	return errors.Join(os.Rename(path, m.statePath()), durable.SyncDir(m.dir))
}

// ledgers returns all that an update would delete: the state, and any sound one that an interrupted update has left.
func (m *Manifest) ledgers() ([]*store.Contents, error) {
	// The manifest shows this much even if its state is lost.
	held := []*store.Contents{{Cluster: m.Incarnation.Cluster, Promises: m.Meta.Promises, Head: m.Inventory.Head, Files: m.Inventory.Files}}
	held[0].Incarnation, held[0].Branch = store.Incarnation{Counter: m.Incarnation.Counter, ID: m.Incarnation.Value}, m.Meta.Branch
	for _, path := range statesIn(m.dir) {
		if earlier, err := readState(path, false); unreadable(err) {
			return nil, err
		} else if err == nil {
			held = append(held, earlier)
		}
	}
	return held, nil
}

// unreadable reports whether a file that failed may yet be sound.
func unreadable(err error) bool {
	_, fromDisk := errors.AsType[*fs.PathError](err)
	return fromDisk && !errors.Is(err, fs.ErrNotExist)
}
