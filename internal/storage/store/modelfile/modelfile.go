// Package modelfile keeps a version's two large files in the stores: the compiled model, which provers load, and the ONNX
// file that it was made of. They are in pieces, so that one of any size can be passed on in a fixed amount of memory.
//
// It promises that a reader sees the whole of one upload, even if another is interrupted or runs at the
// same time: a piece is named by a hash, and the list of the pieces is written last.
//
// An upload that a retirement has overtaken may still replace that list, with one whose pieces are deleted. So an upload after a
// retirement also keeps its list under the life's Floor, where no earlier upload writes.
package modelfile

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sliceproof/sliceproof/internal/base/cache"
	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

const (
	pieceSize = 4 << 20
	// CacheBytes is what a Reader holds, so that provers that load a version together share the stores' answers.
	CacheBytes = 64 << 20

	// putAtOnce pieces are on their way together, since each waits for a few round trips and syncs.
	putAtOnce = 4

	loadTime = time.Minute
	putTime  = 20 * time.Second
)

// A File lists the pieces of one file.
type File struct {
	Model  store.Digest
	Size   int
	Pieces []store.Digest
	// Serial is that of the model's store.Life when the pieces were stored.
	Serial uint64 `cbor:",omitempty"`
}

// A List has the files of one upload. Release 0.1.0 stored only the first.
type List struct {
	File     // the ONNX file
	Compiled File
}

func (l *List) pieces() []store.Digest { return slices.Concat(l.Pieces, l.Compiled.Pieces) }

func (f *File) pieceName(hash store.Digest) string { return store.WeightsFile(hash, f.Serial) }

// listAt names the list of the weights that were stored under a Floor. It is deleted with them.
func listAt(floor uint64) string { return store.WeightsFile(store.Digest{}, floor) }

// readList returns the list of the weights that a life keeps.
func readList(life store.Life, read func(name string) ([]byte, error)) (*List, error) {
	for _, name := range []string{store.ONNXFile, listAt(life.Floor)} {
		data, err := read(name)
		if err != nil {
			return nil, err
		}
		var list List
		whole := func(f *File) bool { return f.Size >= 0 && len(f.Pieces) == (f.Size+pieceSize-1)/pieceSize }
		if codec.Unmarshal(data, &list) != nil || !whole(&list.File) || !whole(&list.Compiled) {
			break
		}
		if list.Serial >= life.Floor {
			return &list, nil
		}
	}
	return nil, fmt.Errorf("%w: the list of the file's pieces is malformed", store.ErrNotFound)
}

func lifeOf(ctx context.Context, stores store.Models, model store.Digest) (store.Life, error) {
	ctx, cancel := context.WithTimeout(ctx, putTime)
	defer cancel()
	catalog, err := stores.Catalog(ctx)
	if err != nil {
		return store.Life{}, err
	}
	return catalog.Lives[model], nil
}

// Put stores a version's files, and replaces any that it had. encode writes the compiled model.
// It bounds the time for each piece, since a small ONNX file may compile to large tables.
func Put(ctx context.Context, stores store.Models, model store.Digest, onnx []byte, encode func(io.Writer) error) error {
	return PutFrom(ctx, stores, model, bytes.NewReader(onnx), encode)
}

// PutFrom is Put for an ONNX file that is not in memory. It has read all of that when it calls encode.
func PutFrom(ctx context.Context, stores store.Models, model store.Digest, onnx io.Reader, encode func(io.Writer) error) error {
	name := func(_ context.Context, piece []byte) (store.Digest, error) { return sha256.Sum256(piece), nil }
	if encrypting, ok := stores.(Namer); ok {
		name = encrypting.NamePiece
	}
	stores = impatient{stores, putTime}
	life, err := lifeOf(ctx, stores, model)
	if err != nil {
		return err
	}
	puts, putting := errgroup.WithContext(ctx)
	puts.SetLimit(putAtOnce)
	source := writer{ctx: putting, stores: stores, name: name, puts: puts, file: File{Model: model, Serial: life.Serial}}
	compiled := source
	if _, err = io.Copy(&source, onnx); err == nil {
		err = encode(&compiled)
	}
	if err == nil {
		err = errors.Join(source.flush(), compiled.flush())
	}
	if err := cmp.Or(puts.Wait(), err); err != nil {
		return err
	}
	list := codec.Marshal(List{source.file, compiled.file})
	if life.Floor > 0 {
		if err := stores.PutFile(ctx, model, listAt(life.Floor), list); err != nil {
			return err
		}
	}
	return stores.PutFile(ctx, model, store.ONNXFile, list)
}

// A Namer is stores that encrypt the pieces. A plain hash in the list would confirm a guess at their weights.
type Namer interface {
	NamePiece(ctx context.Context, piece []byte) (store.Digest, error)
}

// A writer starts to store each piece of a file once it is full.
type writer struct {
	ctx    context.Context // which ends when a piece has failed
	puts   *errgroup.Group
	stores store.Models
	name   func(context.Context, []byte) (store.Digest, error)
	file   File
	piece  []byte
}

func (w *writer) Write(data []byte) (written int, err error) {
	for written < len(data) && err == nil {
		n := min(len(data)-written, pieceSize-len(w.piece))
		w.piece, written = append(w.piece, data[written:][:n]...), written+n
		if len(w.piece) == pieceSize {
			err = w.flush()
		}
	}
	return written, err
}

func (w *writer) flush() error {
	if len(w.piece) == 0 {
		return nil
	}
	piece := w.piece
	hash, err := w.name(w.ctx, piece)
	if err != nil {
		return err
	}
	w.piece = nil // since a slow store may still be reading it when PutFile returns
	w.file.Size, w.file.Pieces = w.file.Size+len(piece), append(w.file.Pieces, hash)
	model, name := w.file.Model, w.file.pieceName(hash)
	w.puts.Go(func() error { return w.stores.PutFile(w.ctx, model, name, piece) })
	return w.ctx.Err()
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
	list, err := NewReader(stores).Open(ctx, model)
	if err == nil {
		for _, hash := range list.pieces() {
			if _, err = stores.File(ctx, model, list.pieceName(hash)); err != nil {
				break
			}
		}
	}
	if err != nil {
		failures[store.ONNXFile] = err
	}
	return failures
}

// Complete reports whether a version has all its files. It reads only the list of the pieces, which must be there if has says so.
func Complete(life store.Life, has func(name string) bool, read func(name string) ([]byte, error)) (bool, error) {
	if !has(store.CardFile) || !has(store.ManifestFile) || !has(store.ONNXFile) {
		return false, nil
	}
	list, err := readList(life, read)
	if life.Floor > 0 && errors.Is(err, store.ErrNotFound) && !has(listAt(life.Floor)) {
		return false, nil
	}
	return err == nil && !slices.ContainsFunc(list.pieces(), func(hash store.Digest) bool { return !has(list.pieceName(hash)) }), err
}

// impatient bounds each call about a file, since a store keeps trying.
type impatient struct {
	store.Models
	patience time.Duration
}

func (s impatient) File(ctx context.Context, model store.Digest, name string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, s.patience)
	defer cancel()
	return s.Models.File(ctx, model, name)
}

func (s impatient) PutFile(ctx context.Context, model store.Digest, name string, data []byte) error {
	ctx, cancel := context.WithTimeout(ctx, s.patience)
	defer cancel()
	return s.Models.PutFile(ctx, model, name, data)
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
func (r *Reader) Open(ctx context.Context, model store.Digest) (*List, error) {
	life, err := lifeOf(ctx, r.stores, model)
	if err != nil {
		return nil, err
	}
	return readList(life, func(name string) ([]byte, error) { return r.stores.File(ctx, model, name) })
}

// From returns the bytes from offset to the end of its piece, or none if offset is outside the file.
// The caller must not change them.
func (r *Reader) From(ctx context.Context, f *File, offset int) ([]byte, error) {
	if offset < 0 || offset >= f.Size {
		return nil, nil
	}
	hash := f.Pieces[offset/pieceSize]
	piece, err := r.pieces.Get(ctx, hash, func(ctx context.Context) ([]byte, int, error) {
		piece, err := r.stores.File(ctx, f.Model, f.pieceName(hash))
		if errors.Is(err, store.ErrNotFound) { // the version may have been retired and published again since f was opened
			if now, _ := r.Open(ctx, f.Model); now != nil && now.Serial != f.Serial {
				piece, err = r.stores.File(ctx, f.Model, now.pieceName(hash))
			}
		}
		return piece, cap(piece), err
	})
	return piece[min(offset%pieceSize, len(piece)):], err
}

// Section returns a file that is read from the stores as it is needed.
func (r *Reader) Section(ctx context.Context, f *File) *io.SectionReader {
	return io.NewSectionReader(section{ctx, r, f}, 0, int64(f.Size))
}

type section struct {
	ctx    context.Context
	reader *Reader
	file   *File
}

func (s section) ReadAt(to []byte, offset int64) (n int, _ error) {
	for n < len(to) {
		rest, err := s.reader.From(s.ctx, s.file, int(offset)+n)
		if err != nil || len(rest) == 0 {
			return n, cmp.Or(err, io.ErrUnexpectedEOF)
		}
		n += copy(to[n:], rest)
	}
	return n, nil
}

// All returns the whole file.
func (r *Reader) All(ctx context.Context, f *File) ([]byte, error) {
	data := make([]byte, f.Size)
	if _, err := (section{ctx, r, f}).ReadAt(data, 0); err != nil {
		return nil, err
	}
	return data, nil
}
