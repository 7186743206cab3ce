// Package modelfile keeps a version's ONNX file in the stores in pieces, so that a gateway can pass a
// file of any size to provers in a fixed amount of memory.
//
// It promises that a reader sees the whole of one upload, even if another is interrupted or runs at the
// same time: a piece is named by its hash, and the list of the pieces is written last.
package modelfile

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/cache"
	"github.com/sliceproof/sliceproof/internal/codec"
	"github.com/sliceproof/sliceproof/internal/store"
)

const (
	pieceSize = 4 << 20
	// CacheBytes is what a Reader holds, so that provers that load a version together share the stores' answers.
	CacheBytes = 64 << 20

	loadTime = time.Minute
)

// A File lists the pieces of one upload.
type File struct {
	Model  store.Digest
	Size   int
	Pieces []store.Digest
}

func pieceName(hash store.Digest) string { return fmt.Sprintf("%s-%x", store.ONNXFile, hash[:]) }

// Put stores a version's file, and replaces any that it had.
func Put(ctx context.Context, stores store.Models, model store.Digest, data []byte) error {
	f := File{Model: model, Size: len(data)}
	for piece := range slices.Chunk(data, pieceSize) {
		hash := sha256.Sum256(piece)
		if err := stores.PutFile(ctx, model, pieceName(hash), piece); err != nil {
			return err
		}
		f.Pieces = append(f.Pieces, hash)
	}
	return stores.PutFile(ctx, model, store.ONNXFile, codec.Marshal(f))
}

// Unreadable reads all of a version's files, and returns the error of each that it can't, by its name. No read has longer than patience.
func Unreadable(ctx context.Context, stores store.Models, model store.Digest, patience time.Duration) map[string]error {
	stores = impatient{stores, patience}
	failures := map[string]error{}
	for _, name := range []string{store.CardFile, store.ManifestFile} {
		if _, err := stores.File(ctx, model, name); err != nil {
			failures[name] = err
		}
	}
	f, err := NewReader(stores).Open(ctx, model)
	for i := 0; err == nil && i < len(f.Pieces); i++ {
		_, err = stores.File(ctx, model, pieceName(f.Pieces[i]))
	}
	if err != nil {
		failures[store.ONNXFile] = err
	}
	return failures
}

// Complete reports whether a version has all its files. It reads only the list of the pieces, which must be there if has says so.
func Complete(has func(name string) bool, read func(name string) ([]byte, error)) (bool, error) {
	if !has(store.CardFile) || !has(store.ManifestFile) || !has(store.ONNXFile) {
		return false, nil
	}
	var f File
	list, err := read(store.ONNXFile)
	if err == nil {
		err = codec.Unmarshal(list, &f)
	}
	return err == nil && !slices.ContainsFunc(f.Pieces, func(hash store.Digest) bool { return !has(pieceName(hash)) }), err
}

// impatient bounds each read of a file, since a store keeps trying one that is damaged.
type impatient struct {
	store.Models
	patience time.Duration
}

func (s impatient) File(ctx context.Context, model store.Digest, name string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, s.patience)
	defer cancel()
	return s.Models.File(ctx, model, name)
}

// A Reader reads files through one cache of pieces. It is safe for concurrent use.
type Reader struct {
	stores store.Models
	pieces *cache.Cache[store.Digest, []byte]
}

// NewReader returns a Reader that holds nothing yet.
func NewReader(stores store.Models) *Reader {
	return &Reader{stores, cache.New[store.Digest, []byte](CacheBytes, loadTime)}
}

// Open returns the list that Put stored, or store.ErrNotFound.
func (r *Reader) Open(ctx context.Context, model store.Digest) (*File, error) {
	data, err := r.stores.File(ctx, model, store.ONNXFile)
	if err != nil {
		return nil, err
	}
	var f File
	if codec.Unmarshal(data, &f) != nil || f.Size < 0 || len(f.Pieces) != (f.Size+pieceSize-1)/pieceSize {
		return nil, fmt.Errorf("%w: the list of the file's pieces is malformed", store.ErrNotFound)
	}
	return &f, nil
}

// From returns the bytes from offset to the end of its piece, or none if offset is outside the file.
// The caller must not change them.
func (r *Reader) From(ctx context.Context, f *File, offset int) ([]byte, error) {
	if offset < 0 || offset >= f.Size {
		return nil, nil
	}
	hash := f.Pieces[offset/pieceSize]
	piece, err := r.pieces.Get(ctx, hash, func(ctx context.Context) ([]byte, int, error) {
		piece, err := r.stores.File(ctx, f.Model, pieceName(hash))
		return piece, cap(piece), err
	})
	return piece[min(offset%pieceSize, len(piece)):], err
}

// All returns the whole file.
func (r *Reader) All(ctx context.Context, f *File) ([]byte, error) {
	data := make([]byte, 0, f.Size)
	for i := range f.Pieces {
		piece, err := r.From(ctx, f, i*pieceSize)
		if err != nil {
			return nil, err
		}
		data = append(data, piece...)
	}
	return data, nil
}
