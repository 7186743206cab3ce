package modelfile

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"testing"

	"github.com/sliceproof/sliceproof/internal/store"
)

// files holds one model's files, and fails once it has had so many puts.
type files struct {
	store.Models
	byName map[string][]byte
	puts   int
}

func (p *files) PutFile(_ context.Context, _ store.Digest, name string, data []byte) error {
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

func random(n int) []byte {
	data := make([]byte, n)
	rand.Read(data)
	return data
}

func TestAFileOfAnySizeIsReadInBoundedMemory(t *testing.T) {
	for _, size := range []int{0, 1, pieceSize, pieceSize + 1, CacheBytes + 2*pieceSize} {
		stores, want := &files{byName: map[string][]byte{}, puts: 100}, random(size)
		r := NewReader(stores)
		if _, err := r.Open(t.Context(), store.Digest{}); !errors.Is(err, store.ErrNotFound) {
			t.Fatal("before it is stored:", err)
		}
		if err := Put(t.Context(), stores, store.Digest{}, want); err != nil {
			t.Fatal(err)
		}
		f, _ := r.Open(t.Context(), store.Digest{})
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
	stores, first := &files{byName: map[string][]byte{}, puts: 3 + 1}, random(2*pieceSize)
	if Put(t.Context(), stores, store.Digest{}, first) != nil || Put(t.Context(), stores, store.Digest{}, random(2*pieceSize)) == nil {
		t.Fatal("only the second upload should fail")
	}
	r := NewReader(stores)
	f, _ := r.Open(t.Context(), store.Digest{})
	if got, err := r.All(t.Context(), f); !bytes.Equal(got, first) {
		t.Error("the file has changed:", err)
	}
}
