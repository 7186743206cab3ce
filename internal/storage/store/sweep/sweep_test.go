package sweep

import (
	"context"
	"maps"
	"slices"
	"testing"

	"github.com/sliceproof/sliceproof/internal/storage/store"
)

type fake struct {
	blobs map[store.Digest]bool
	named Named
	// between is called between the two readings of a pass.
	between func()
}

func (f *fake) ListPieces(context.Context) ([]store.Digest, error) {
	defer f.between()
	return slices.Collect(maps.Keys(f.blobs)), nil
}

func (f *fake) Named(context.Context) (Named, error) { return f.named, nil }

func (f *fake) DeletePiece(_ context.Context, hash store.Digest) error {
	delete(f.blobs, hash)
	return nil
}

func (f *fake) DropUpload(_ context.Context, u store.Upload) error {
	f.named.Uploads = slices.DeleteFunc(slices.Clone(f.named.Uploads), func(r store.UploadRecord) bool { return r.Upload == u })
	return nil
}

func TestOnlyWhatNothingNamesIsDeleted(t *testing.T) {
	decided, open, left := store.Digest{1}, store.Digest{2}, store.Digest{3}
	abandoned := store.UploadRecord{Upload: store.Upload{Number: 1}, Pieces: map[store.Digest]int{left: 1}}
	slow := store.UploadRecord{Upload: store.Upload{Number: 2}, Pieces: map[store.Digest]int{}}
	f := &fake{
		blobs: map[store.Digest]bool{decided: true, open: true, left: true},
		named: Named{[]store.Digest{open}, []store.UploadRecord{abandoned, slow}},
	}
	f.between = func() {
		piece := store.Digest{4, byte(len(slow.Pieces))}
		slow.Pieces[piece], f.blobs[piece] = 1, true
	}
	s := Sweeper{Storage: f}
	for pass := range int(store.UploadPatience/Period) + 3 {
		if f.blobs[decided] != (pass < 2) || !f.blobs[left] {
			t.Fatalf("before pass %d: %v", pass, f.blobs)
		}
		s.Pass(t.Context())
	}
	if !f.blobs[open] || f.blobs[left] || len(f.blobs) != 1+len(slow.Pieces) || len(f.named.Uploads) != 1 {
		t.Errorf("%d blobs and %d uploads are left", len(f.blobs), len(f.named.Uploads))
	}
}
