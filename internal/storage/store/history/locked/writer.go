package locked

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/base/durable"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/archive"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/state"
)

// Options are a Writer's.
type Options struct {
	// Lock is how long each manifest, and all that it names, can't be deleted.
	Lock time.Duration
	// Key signs the manifests.
	Key ed25519.PrivateKey
	// Cache is a folder for the index, which is downloaded again if that is lost.
	Cache string
}

// A Writer brings a backup up to date: Copy takes a ledger and its blobs, and Commit writes their manifest.
// It keeps what it has copied if either fails. Only Sweep may be called beside another method.
type Writer struct {
	*Backup
	Options
	// Held is the last ledger that Copy was given, or else the manifest's. It is nil for a new backup. The next ledger must include it.
	Held *store.Contents
	// Lost are the models' blobs that Copy has found the cluster to lack.
	Lost []store.Digest

	locker locker
	// changed has the pages that differ from the manifest's.
	changed map[int]bool
	// expired is when all that had expired was last deleted.
	expired time.Time
}

// NewWriter goes on from the last manifest that its key has signed. If there is none, it goes on from the one that Open would read.
func NewWriter(ctx context.Context, url string, options Options) (*Writer, error) {
	b, l, err := open(ctx, url)
	if err == nil {
		err = cmp.Or(unavailableIfOutage(b.objects.CheckLocks(ctx)), durable.MakeDir(options.Cache))
	}
	if err != nil {
		return nil, err
	}
	own := signerOf(options.Key.Public().(ed25519.PublicKey))
	m, _, err := l.find(ctx, slices.Backward(l.candidates), func(c candidate) bool { return c.by == own }, always)
	if m == nil && err == nil {
		m, err = l.choose(ctx, time.Time{})
	}
	w := &Writer{Backup: b, Options: options, changed: map[int]bool{}}
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return w, nil
	case errors.Is(err, errTwoSigners):
		return nil, fmt.Errorf("%w, and none of this folder's: write the backup to a new folder in the bucket", errTwoSigners)
	case err == nil:
		err = b.load(ctx, m)
	}
	if err == nil {
		w.Held, err = b.Contents(false)
		b.snapshot = nil
	}
	if errors.Is(err, errGone) {
		err = fmt.Errorf("%w: write the backup to a new folder in the bucket", err)
	}
	b.Meddled = l.meddled
	return w, err
}

// turn bounds the time that Copy spends on the log, and that Commit spends on its chores. So a long backup saves its progress, and an
// erasure in ten years of results does not hold up the newest ones. Tests lower it.
var turn = time.Minute

// Copy fails with archive.ErrNoPiece if a blob can't be copied. It may leave the end of a long log for the next call.
// It moves the ledger's Taken back if this machine's clock is ahead of the bucket's.
func (w *Writer) Copy(ctx context.Context, c *store.Contents, from store.Blobs) error {
	now, err := w.objects.Time(ctx) // since a wrong clock here could lock the backup for years, or not at all
	if err != nil {
		return store.Unavailable(err)
	}
	if ahead := time.Since(now); ahead > 2*time.Second { // a late Taken would hide from the tenants some of what a restore loses
		c.Taken = c.Taken.Add(-ahead - time.Second)
	}
	w.locker, w.Held = w.reader.locker(now, w.Lock), c
	if err := w.copyBlobs(ctx, archive.InventoryOf(c), from); err != nil {
		return err
	}
	return w.copyLog(ctx, from)
}

// copyBlobs begins with the pieces, since a running cluster deletes a job's soon after its lines are decided. It goes on past
// a blob that is gone, so that the next ledger has only new ones to copy.
func (w *Writer) copyBlobs(ctx context.Context, want archive.Inventory, from store.Blobs) error {
	all := slices.Concat(want.Pieces, want.Blobs())
	objects, gone := make([]ref, len(all)), make([]error, len(all))
	err := inParallel(ctx, len(all), atOnce/2, func(ctx context.Context, i int) error {
		object, err := w.copyBlob(ctx, all[i], from)
		if err == nil {
			objects[i] = object
		} else if errors.Is(err, archive.ErrNoPiece) && (store.IsLoss(err) || !errors.Is(err, store.ErrUnavailable)) {
			gone[i], err = err, nil
		}
		return err
	})
	if err = cmp.Or(err, cmp.Or(gone...)); err == nil {
		clear(w.blobs)
	}
	for i, hash := range all {
		if objects[i].Version != "" {
			w.blobs[hash] = objects[i]
		} else if i >= len(want.Pieces) && errors.Is(gone[i], archive.ErrMissing) {
			w.Lost = append(w.Lost, hash)
		}
	}
	return err
}

func (w *Writer) copyBlob(ctx context.Context, hash store.Digest, from store.Blobs) (ref, error) {
	if had, has := w.blobs[hash]; has {
		if kept, err := w.locker.keep(ctx, had); !errors.Is(err, errGone) {
			return kept, err
		}
	}
	data, err := from.Get(ctx, store.Blob{Hash: hash})
	if err == nil && sha256.Sum256(data) != hash {
		err = errors.New("it does not match its hash")
	}
	if err != nil {
		return ref{}, fmt.Errorf("%w: blob %x: %w", archive.ErrNoPiece, hash, err)
	}
	return w.locker.put(ctx, data)
}

// A Report says how far a backup has come.
type Report struct {
	// Head is the last segment that has been copied. Unfinished says that the ledger has later ones, so the manifest can't be restored.
	Head       store.Head
	Unfinished bool
	// ChoresLeft says that something is still to be indexed, deleted or locked for longer.
	ChoresLeft bool
	// Written is the time of the update, and LockedUntil that until which all of the backup is locked. Both are by the bucket's clock.
	Written, LockedUntil time.Time
	// Trouble is why a chore has failed. The manifest is whole all the same.
	Trouble error
}

// Commit follows a Copy that has succeeded. It does a turn of the chores, and then writes a manifest.
func (w *Writer) Commit(ctx context.Context, from store.Blobs) (r Report, err error) {
	c, l := w.Held, w.locker
	r = Report{Head: w.head(), Unfinished: w.head() != c.Head, Written: l.now}
	deadline := time.Now().Add(turn)
	revisionsLeft, unrevised := w.reviseDue(ctx, from, deadline)
	indexingLeft, unindexed := w.updateIndex(ctx, from, deadline.Add(turn))
	r.ChoresLeft, r.Trouble = revisionsLeft || indexingLeft, errors.Join(unrevised, unindexed)

	m := manifest{Format: format, Serial: w.Serial + 1, Unfinished: r.Unfinished, Cluster: c.Cluster, Incarnation: c.Incarnation, Taken: c.Taken}
	var snapshot bytes.Buffer
	if _, err := state.WriteContents(&snapshot, c); err != nil {
		return r, err
	} else if _, err := state.ReadContents(bytes.NewReader(snapshot.Bytes()), false); err != nil { // since a restore has no other copy
		return r, err
	}
	blobs := slices.SortedFunc(maps.Values(w.blobs), func(a, b ref) int { return bytes.Compare(a.Hash[:], b.Hash[:]) })
	err = together(ctx,
		func(ctx context.Context) (err error) { m.State, err = l.putFile(ctx, &snapshot, w.State); return err },
		func(ctx context.Context) (err error) { m.Blobs, err = l.encode(ctx, blobs, w.Blobs); return err },
		func(ctx context.Context) (err error) { m.Pages, err = w.putPages(ctx); return err },
		func(ctx context.Context) (err error) { m.Index, err = l.encode(ctx, w.index, w.Index); return err },
		func(ctx context.Context) (err error) {
			m.FirstTokens, err = l.encode(ctx, c.FirstTokens, w.FirstTokens)
			return err
		})
	if err != nil {
		return r, err
	}
	name, object := m.sign(w.Key)
	if _, err := w.objects.PutLocked(ctx, name, object, l.needed); err != nil {
		return r, store.Unavailable(err)
	}
	w.manifest, w.changed, w.Lost = m, map[int]bool{}, nil
	for i := range c.Open { // which may take 1 GiB
		c.Open[i].Codes = nil
	}
	r.LockedUntil = w.lockedUntil()
	return r, nil
}

func (w *Writer) putPages(ctx context.Context) ([]ref, error) {
	pages := slices.Collect(slices.Chunk(w.hundreds, pageHundreds))
	refs := make([]ref, len(pages))
	copy(refs, w.Pages)
	return refs, inParallel(ctx, len(pages), atOnce, func(ctx context.Context, i int) (err error) {
		if w.changed[i] || w.locker.isDue(refs[i]) {
			refs[i], err = w.locker.put(ctx, codec.Marshal(pages[i]), refs[i])
		}
		return err
	})
}

// lockedUntil looks only at what the chores renew, since each update renews the rest.
func (w *Writer) lockedUntil() time.Time {
	until := w.locker.needed.Unix()
	for _, h := range w.hundreds {
		until = min(until, h.Stubs.Until)
	}
	for _, f := range w.index.Files {
		for _, part := range f.Parts {
			until = min(until, part.Until)
		}
	}
	return time.Unix(until, 0).UTC()
}
