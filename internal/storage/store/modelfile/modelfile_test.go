package modelfile

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"io"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// files holds one model's files, and fails once it has had so many puts.
type files struct {
	store.Models
	byName map[string][]byte
	puts   int
	mu     sync.Mutex // of the puts
}

func (p *files) PutFile(_ context.Context, _ store.Digest, name string, data []byte) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.puts == 0 {
		return store.ErrUnavailable
	}
	p.puts--
	p.byName[name] = data[:len(data):len(data)]
	return nil
}

func (p *files) File(_ context.Context, _ store.Digest, name string) ([]byte, error) {
	if data, ok := p.byName[name]; ok {
		return data, nil
	}
	return nil, store.ErrNotFound
}

func (*files) Catalog(context.Context) (*store.Catalog, error) { return new(store.Catalog), nil }

func random(n int) []byte {
	data := make([]byte, n)
	rand.Read(data)
	return data
}

// inDribs writes data in parts that don't divide a piece.
func inDribs(data []byte) func(io.Writer) error {
	return func(w io.Writer) error {
		for part := range slices.Chunk(data, 65521) {
			if _, err := w.Write(part); err != nil {
				return err
			}
		}
		return nil
	}
}

func TestAFileOfAnySizeIsReadInBoundedMemory(t *testing.T) {
	for _, size := range []int{0, 1, pieceSize, pieceSize + 1, CacheBytes + 2*pieceSize} {
		stores, want := &files{byName: map[string][]byte{}, puts: 100}, random(size)
		r := NewReader(stores)
		if _, err := r.Open(t.Context(), store.Digest{}); !errors.Is(err, store.ErrNotFound) {
			t.Fatal("before it is stored:", err)
		}
		if err := Put(t.Context(), stores, store.Digest{}, []byte("onnx"), inDribs(want)); err != nil {
			t.Fatal(err)
		}
		list, _ := r.Open(t.Context(), store.Digest{})
		f := &list.Compiled
		got, err := r.All(t.Context(), f)
		if err != nil || !bytes.Equal(got, want) || r.pieces.Size() > CacheBytes {
			t.Errorf("%d bytes came as %d, and %d are held: %v", size, len(got), r.pieces.Size(), err)
		}
		for _, offset := range []int{-1, size - 1, size} {
			rest, _ := r.From(t.Context(), f, offset)
			if inside := offset >= 0 && offset < size; inside && !bytes.Equal(rest, want[offset:]) || !inside && len(rest) > 0 {
				t.Errorf("%d bytes follow offset %d of %d", len(rest), offset, size)
			}
		}
	}
}

func TestAnInterruptedUploadLeavesTheLastOneWhole(t *testing.T) {
	stores, first := &files{byName: map[string][]byte{}, puts: 4 + 3}, random(2*pieceSize)
	put := func(onnx []byte) error { return Put(t.Context(), stores, store.Digest{}, onnx, inDribs(onnx[:9])) }
	if put(first) != nil || put(random(2*pieceSize)) == nil {
		t.Fatal("only the second upload should fail")
	}
	r := NewReader(stores)
	list, _ := r.Open(t.Context(), store.Digest{})
	for f, want := range map[*File][]byte{&list.File: first, &list.Compiled: first[:9]} {
		if got, err := r.All(t.Context(), f); !bytes.Equal(got, want) {
			t.Error("a file has changed:", err)
		}
	}
}

func TestAVersionThatLacksAPieceOfItsCompiledModelIsNotComplete(t *testing.T) {
	stores := &files{byName: map[string][]byte{store.CardFile: {}, store.ManifestFile: {}}, puts: 100}
	Put(t.Context(), stores, store.Digest{}, []byte("onnx"), inDribs([]byte("compiled")))
	for _, want := range []bool{true, false} {
		complete, _ := Complete(store.Life{}, func(name string) bool { return stores.byName[name] != nil }, func(name string) ([]byte, error) { return stores.byName[name], nil })
		if lost := Unreadable(t.Context(), stores, store.Digest{}, time.Minute); complete != want || (len(lost) == 0) != want {
			t.Errorf("complete is %v, and %v is unreadable", complete, lost)
		}
		delete(stores.byName, new(File).pieceName(sha256.Sum256([]byte("compiled"))))
	}
}
