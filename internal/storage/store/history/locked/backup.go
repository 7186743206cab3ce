package locked

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/durable"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/archive"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/cold"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/state"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/bucket"
)

// A Backup is what one manifest names. It is a store.Blobs.
type Backup struct {
	// Meddled is when somebody other than the backup's Writer first wrote among the manifests, or zero.
	Meddled time.Time

	reader
	manifest
	// damagedHeir is the date of a damaged manifest that may have a later ledger, or zero.
	damagedHeir time.Time
	// The rest are what the manifest's files have. The value of a file that is gone is empty.
	snapshot    []byte
	firstTokens map[string]string
	hundreds    []hundred
	blobs       map[store.Digest]ref
	index       index

	segments archive.Source
}

// Open reads the latest backup at a URL. Unless asOf is zero, it passes over all that was written later. Only Check says whether it is whole.
func Open(ctx context.Context, url string, asOf time.Time) (*Backup, error) {
	l, err := open(ctx, url)
	if err != nil {
		return nil, err
	}
	chosen, err := l.choose(ctx, asOf)
	if err != nil {
		return nil, err
	}
	return l.load(ctx, chosen)
}

func open(ctx context.Context, url string) (*listing, error) {
	objects, err := cold.OpenBackup(url)
	if err != nil {
		return nil, err
	}
	if err := objects.Check(ctx); err != nil {
		return nil, unavailableIfOutage(err)
	}
	return reader{url, objects, new(tagSet)}.list(ctx)
}

// load returns an empty backup if it is given nil.
func (l *listing) load(ctx context.Context, c *candidate) (*Backup, error) {
	b := &Backup{Meddled: l.meddled, reader: l.reader, blobs: map[store.Digest]ref{}}
	isGone := func(s archive.Stub) bool { return b.gone.has(packTag(s)) }
	b.segments = archive.StubSource(isGone, func(ctx context.Context, number uint64) ([]archive.Stub, error) {
		if hundredOf(number) >= len(b.hundreds) {
			return nil, nil
		}
		return b.stubs(ctx, b.hundreds[hundredOf(number)])
	})
	if c == nil {
		return b, nil
	}
	if b.manifest = *c.manifest; b.Format < 1 || b.Format > format {
		return nil, fmt.Errorf("the bucket has a backup of format %d, and this program reads none after %d", b.Format, format)
	}
	for _, other := range l.candidates {
		if errors.Is(other.failure, bucket.ErrDamaged) && other.by == c.by && other.serial > c.serial && !other.Written.Before(c.Written) {
			b.damagedHeir = other.Written
		}
	}
	return b, b.readFiles(ctx)
}

// readFiles does without any that are gone, since a Writer can make them again, and a restore may not need them.
func (b *Backup) readFiles(ctx context.Context) error {
	var blobs []ref
	var snapshot bytes.Buffer
	pages := make([][]hundred, len(b.Pages))
	reads := []func(context.Context) error{
		func(ctx context.Context) error { return b.copyFile(ctx, &snapshot, b.State) },
		func(ctx context.Context) error { return b.decode(ctx, b.Blobs, &blobs) },
		func(ctx context.Context) error { return b.decode(ctx, b.Index, &b.index) },
		func(ctx context.Context) error { return b.decode(ctx, b.FirstTokens, &b.firstTokens) },
	}
	for i := range pages {
		reads = append(reads, func(ctx context.Context) error { return b.decode(ctx, b.Pages[i:i+1], &pages[i]) })
	}
	err := inParallel(ctx, len(reads), atOnce, func(ctx context.Context, i int) error { return unlessGone(reads[i](ctx)) })
	for _, blob := range blobs {
		b.blobs[blob.Hash] = blob
	}
	for i, page := range pages {
		for b.hundreds = append(b.hundreds, page...); i+1 < len(pages) && len(b.hundreds) < (i+1)*pageHundreds; {
			b.hundreds = append(b.hundreds, hundred{Last: store.Head{Number: uint64(len(b.hundreds)+1)*cold.Hundred - 1}}) // of a page that is gone
		}
	}
	b.snapshot = snapshot.Bytes()
	return err
}

func unlessGone(err error) error {
	if errors.Is(err, errGone) {
		return nil
	}
	return err
}

// Contents reads the backup's ledger. The open requests have their inputs only if those are asked for.
func (b *Backup) Contents(inputs bool) (*store.Contents, error) {
	if b.gone.hasAny(b.State...) {
		return nil, fmt.Errorf("%w its ledger of %s: update the backup, or name an earlier time with --as-of", errGone, stamp(b.Taken))
	}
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
// The index may lack the last segments, which the store enters as it starts. If a part of it is gone, the store enters them all.
func (b *Backup) FetchIndex(ctx context.Context, dir string, want archive.Inventory) error {
	to, tables := archive.Restorer{Dir: dir}, len(b.index.Files)
	err := inParallel(ctx, tables+len(b.hundreds), atOnce, func(ctx context.Context, i int) error {
		if i < tables {
			return unlessGone(b.download(ctx, to.Index(), b.index.Files[i]))
		}
		stubs, err := b.stubs(ctx, b.hundreds[i-tables])
		if err != nil {
			return err
		}
		return to.PutStubs(stubs)
	})
	if err == nil && b.gone.hasAny(b.index.parts()...) {
		err = os.RemoveAll(to.Index())
	}
	if err != nil {
		return err
	}
	return to.Finish(want)
}

func (r reader) download(ctx context.Context, dir string, f indexFile) error {
	return durable.Replace(filepath.Join(dir, filepath.Base(f.Name)), func(w io.Writer) error { return r.copyFile(ctx, w, f.Parts) })
}
