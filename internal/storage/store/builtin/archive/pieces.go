package archive

// Jobs' pieces are blobs that are deleted once their lines are decided. So they have a folder of their own, and one that
// is damaged simply counts as missing: it is fetched again only if it is still wanted.

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io/fs"
	"os"
	"slices"

	"github.com/sliceproof/sliceproof/internal/base/durable"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/checksummed"
)

func (f folder) piece(hash store.Digest) string { return f.join("pieces", hex.EncodeToString(hash[:])) }

// findPieces takes the files on disk to be sound until they are read. A write that failed may have left one that is not durable.
func (a *Archive) findPieces() error {
	found := a.ListPieces()
	if len(found) == 0 {
		return nil
	}
	for _, hash := range found {
		a.pieces.Store(hash, true)
	}
	return durable.SyncDir(a.dir.join("pieces"))
}

// ListPieces lists the pieces on disk, sound or not.
func (a *Archive) ListPieces() []store.Digest { return a.dir.hashes("pieces") }

// knownPieces lists those that are on disk or were, so that a scrub also finds the ones that have gone.
func (a *Archive) knownPieces() []store.Digest {
	known := slices.DeleteFunc(a.ListPieces(), a.HasPiece)
	for hash := range a.pieces.Range {
		known = append(known, hash.(store.Digest))
	}
	return known
}

// HasPiece reports whether a piece is on disk, and was sound when it was last read.
func (a *Archive) HasPiece(hash store.Digest) bool {
	_, has := a.pieces.Load(hash)
	return has
}

// PutPiece keeps a piece until DeletePiece. Get returns it, as it does any blob.
func (a *Archive) PutPiece(data []byte) error {
	hash := sha256.Sum256(data)
	err := checksummed.Write(a.dir.piece(hash), data, hash)
	if err == nil {
		a.pieces.Store(hash, true)
	}
	return err
}

// DeletePiece does nothing if the piece is not there.
func (a *Archive) DeletePiece(hash store.Digest) error {
	a.pieces.Delete(hash)
	defer a.pieces.Delete(hash) // which a read may have noted meanwhile
	if err := os.Remove(a.dir.piece(hash)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// notePiece records what came of reading one.
func (a *Archive) notePiece(hash store.Digest, err error) {
	if err == nil {
		if _, had := a.pieces.LoadOrStore(hash, true); !had && len(durable.Glob(a.dir.join("pieces"), hex.EncodeToString(hash[:]))) == 0 {
			a.pieces.Delete(hash) // it has been deleted since it was read
		}
	} else if _, had := a.pieces.LoadAndDelete(hash); had {
		a.log.Warn("the archive is damaged", "error", err)
	}
}

// Prune deletes the pieces and blobs that an inventory lacks from a folder that Copy wrote.
func Prune(dir string, keep Inventory) {
	kept := map[store.Digest]bool{}
	for _, hash := range append(keep.Blobs(), keep.Pieces...) {
		kept[hash] = true
	}
	for within, path := range map[string]func(store.Digest) string{"pieces": folder(dir).piece, "blobs": folder(dir).blob} {
		for _, hash := range folder(dir).hashes(within) {
			if !kept[hash] {
				os.Remove(path(hash)) // or else the next copy does
			}
		}
	}
}
