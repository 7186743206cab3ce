package locked

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/durable"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/archive"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/cold"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/state"
)

// A Backup is what one manifest names. It is a store.Blobs.
type Backup struct {
	// Meddled is when somebody other than the backup's Writer first wrote among the manifests, or zero.
	Meddled time.Time

	reader
	manifest
	// The rest are what the manifest's files have.
	snapshot    []byte
	firstTokens map[string]string
	hundreds    []hundred
	blobs       map[store.Digest]ref
	index       index

	segments archive.Source
}

// Open reads the newest backup at a URL. Unless asOf is zero, it passes over all that was written later.
func Open(ctx context.Context, url string, asOf time.Time) (*Backup, error) {
	b, l, err := open(ctx, url)
	if err != nil {
		return nil, err
	}
	m, err := l.choose(ctx, asOf)
	if err != nil {
		return nil, err
	}
	b.Meddled = l.meddled
	return b, b.load(ctx, m)
}

// open returns an empty backup.
func open(ctx context.Context, url string) (*Backup, *listing, error) {
	objects, err := cold.OpenBackup(url)
	if err != nil {
		return nil, nil, err
	}
	if err := objects.Check(ctx); err != nil {
		return nil, nil, unavailableIfOutage(err)
	}
	b := &Backup{reader: reader{url, objects}, blobs: map[store.Digest]ref{}}
	b.segments = archive.StubSource(func(ctx context.Context, number uint64) ([]archive.Stub, error) {
		if hundredOf(number) >= len(b.hundreds) {
			return nil, nil
		}
		return b.stubs(ctx, b.hundreds[hundredOf(number)])
	})
	l, err := list(ctx, objects)
	return b, l, err
}

func (b *Backup) load(ctx context.Context, m *manifest) error {
	if b.manifest = *m; m.Format != format {
		return fmt.Errorf("the bucket has a backup of format %d, and this program reads only format %d", m.Format, format)
	}
	var blobs []ref
	pages := make([][]hundred, len(m.Pages))
	var snapshot bytes.Buffer
	err := together(ctx,
		func(ctx context.Context) error { return b.copyFile(ctx, &snapshot, m.State) },
		func(ctx context.Context) error { return b.decode(ctx, m.Blobs, &blobs) },
		func(ctx context.Context) error { return b.decode(ctx, m.Index, &b.index) },
		func(ctx context.Context) error { return b.decode(ctx, m.FirstTokens, &b.firstTokens) },
		func(ctx context.Context) error {
			return inParallel(ctx, len(pages), atOnce, func(ctx context.Context, i int) error { return b.decode(ctx, m.Pages[i:i+1], &pages[i]) })
		})
	for _, blob := range blobs {
		b.blobs[blob.Hash] = blob
	}
	b.snapshot, b.hundreds = snapshot.Bytes(), slices.Concat(pages...)
	return err
}

// Contents reads the backup's ledger. The open requests have their inputs only if those are asked for.
func (b *Backup) Contents(inputs bool) (*store.Contents, error) {
	c, err := state.ReadContents(bytes.NewReader(b.snapshot), inputs)
	if err != nil {
		return nil, err
	}
	c.Cluster, c.Incarnation, c.Taken, c.FirstTokens = b.Cluster, b.Incarnation, b.Taken, b.firstTokens
	return c, nil
}

// Get implements store.Blobs.
func (b *Backup) Get(ctx context.Context, blob store.Blob) ([]byte, error) {
	if blob.Number > 0 {
		return b.segments(ctx, blob)
	} else if object, has := b.blobs[blob.Hash]; has {
		return b.get(ctx, object)
	}
	return nil, archive.ErrMissing
}

// Lacks names the first segment that lacks something which the keyring can read, or returns "".
func (b *Backup) Lacks() string {
	for _, h := range b.hundreds {
		if h.Lacks != "" {
			return h.Lacks
		}
	}
	return ""
}

// head is that of the hundreds.
func (b *Backup) head() store.Head {
	if len(b.hundreds) == 0 {
		return store.Head{}
	}
	return b.hundreds[len(b.hundreds)-1].Last
}

// stubs returns a hundred's, with the backup's URL in them.
func (r reader) stubs(ctx context.Context, h hundred) (stubs []archive.Stub, _ error) {
	err := r.decode(ctx, file{h.Stubs}, &stubs)
	return leadingTo(r.url, stubs), err
}

func leadingTo(url string, stubs []archive.Stub) []archive.Stub {
	stubs = slices.Clone(stubs)
	for i, s := range stubs {
		if s.Backup != nil {
			stubs[i].Backup = &cold.BackupPack{URL: url, Version: s.Backup.Version}
		}
	}
	return stubs
}

// FetchIndex writes the stubs and the index into an archive's folder, and leaves the segments in the bucket.
// The index may lack the last segments, which the store enters as it starts.
func (b *Backup) FetchIndex(ctx context.Context, dir string, want archive.Inventory) error {
	to, tables := archive.Restorer{Dir: dir}, len(b.index.Files)
	err := inParallel(ctx, tables+len(b.hundreds), atOnce, func(ctx context.Context, i int) error {
		if i < tables {
			return b.download(ctx, to.Index(), b.index.Files[i])
		}
		stubs, err := b.stubs(ctx, b.hundreds[i-tables])
		if err != nil {
			return err
		}
		return to.PutStubs(stubs)
	})
	if err != nil {
		return err
	}
	return to.Finish(want)
}

func (r reader) download(ctx context.Context, dir string, f indexFile) error {
	return durable.Replace(filepath.Join(dir, filepath.Base(f.Name)), func(w io.Writer) error { return r.copyFile(ctx, w, f.Parts) })
}
