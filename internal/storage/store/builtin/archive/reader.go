package archive

import (
	"context"
	"fmt"
	"log/slog"
	"os"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/cold"
)

// A Reader reads an archive, or a copy of one, whether or not its store is running.
// It changes nothing.
type Reader struct {
	dir folder
	// Tier is where it reads the segments that have moved. The caller sets it.
	Tier *cold.Tier
	// Last is the highest segment that has a file or a stub.
	Last uint64
	// Indexed is a head that the index had reached, or zero if that can't be opened.
	Indexed store.Head
}

// NewReader returns an error that matches fs.ErrNotExist if dir is no archive.
func NewReader(dir string) (*Reader, error) {
	r := &Reader{dir: folder(dir)}
	if _, err := os.Stat(r.dir.join("segments")); err != nil {
		if _, err := os.Stat(r.dir.join("model-files")); err != nil {
			return nil, err
		}
	}
	if index, progress, err := openIndex(r.dir.join("index"), true, slog.New(slog.DiscardHandler)); err == nil {
		r.Indexed = progress.Head
		index.db.Close()
	}
	var err error
	r.Last, err = r.dir.lastSegment()
	return r, err
}

// LastSound returns the last segment in dir that is neither missing nor damaged, or the zero Head.
func LastSound(dir string) (store.Head, error) { return folder(dir).lastSound(0) }

func (f folder) lastSound(after uint64) (store.Head, error) {
	w := f.walk()
	for number, err := range f.after(after) {
		if err != nil {
			return store.Head{}, err
		}
		if k, err := w.read(number); err == nil || unreadable(err) {
			return k.Head(), err
		}
	}
	return store.Head{}, nil
}

// Segment returns a segment whose file matches its own hash.
func (r *Reader) Segment(ctx context.Context, number uint64) (*store.Segment, error) {
	k, err := r.dir.walk().read(number)
	if k.stub != nil {
		k.data, err = fetchCold(ctx, r.Tier, k.stub)
	}
	if err != nil {
		return nil, err
	}
	return store.ParseSegment(k.data)
}

// fetchCold is for an operator's command. Unless the pack is lost, its error is store.ErrUnavailable.
func fetchCold(ctx context.Context, own *cold.Tier, s *Stub) ([]byte, error) {
	tier, err := s.tier(own)
	if err != nil {
		return nil, noVerdict(err)
	}
	data, err := tier.Read(ctx, s.Pack, s.Head())
	return data, noVerdict(err)
}

// Headings implements store.Headings.
func (r *Reader) Headings(_ context.Context, first uint64, count int) ([]store.Heading, error) {
	headings, w := make([]store.Heading, count), r.dir.walk()
	for i := range headings {
		k, err := w.read(first + uint64(i))
		if err != nil {
			return nil, err
		}
		headings[i] = k.Heading
	}
	return headings, nil
}

// File returns one of a model's files.
func (r *Reader) File(_ context.Context, model store.Digest, name string) (data []byte, _ error) {
	for _, file := range r.dir.modelFiles() {
		if file.File != (store.ModelKey{Model: model, Name: name}) {
			continue
		}
		for _, hash := range file.Blobs {
			blob, err := readExactly(r.dir.blob(hash), Item{Hash: hash})
			if err != nil {
				return nil, err
			}
			data = append(data, blob...)
		}
		return data, nil
	}
	return nil, fmt.Errorf("%w in the archive", store.ErrNotFound)
}

// Keyring returns the archive's copy, and records nothing.
func (r *Reader) Keyring(context.Context, store.Keyring) (store.Keyring, error) {
	return r.dir.keyring(), nil
}
