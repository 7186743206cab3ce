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
	"sync/atomic"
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
	// Key signs the manifests. EarlierKeys may have signed some, and endorse it.
	Key         ed25519.PrivateKey
	EarlierKeys []ed25519.PrivateKey
	// Cache is a folder for the index, which is downloaded again if that is lost.
	Cache string
}

// A Writer brings a backup up to date: Copy takes a ledger and its blobs, and Commit writes their manifest.
// It keeps what it has copied if either fails. Only Sweep, Reopen and Heed may be called beside another method.
type Writer struct {
	*Backup
	Options
	// Held is the last ledger that Copy was given, or else the manifest's. It is nil for a new backup. The next ledger must include it.
	Held *store.Contents
	// Lost are the models' blobs and the jobs' pieces that Copy has found the cluster to lack.
	Lost []store.Digest
	// Foreign says that the Writer went on from the manifest of a key that it does not have.
	Foreign bool

	// signer is that of the Key, and earlier are those of its endorsements.
	signer       signer
	earlier      []signer
	endorsements []endorsement
	// rival is the ledger of the last backup that was heeded, which another run may have written.
	rival *store.Contents
	// heeded is what Heed was last given, until Prepare takes it.
	heeded atomic.Pointer[Findings]
	// noted has the versions whose notes the Writer has read or written.
	noted        tagSet
	notesWritten int

	locker locker
	// changed has the pages that differ from the manifest's.
	changed map[int]bool
	// expired is when all that had expired was last deleted.
	expired time.Time
}

// NewWriter goes on from the latest manifest that its keys have signed. If there is none, it goes on from the one that Open would read.
func NewWriter(ctx context.Context, url string, options Options) (*Writer, error) {
	l, err := open(ctx, url)
	if err == nil {
		err = cmp.Or(unavailableIfOutage(l.objects.CheckLocks(ctx)), durable.MakeDir(options.Cache))
	}
	if err != nil {
		return nil, err
	}
	w := &Writer{Options: options, changed: map[int]bool{}, signer: signerOf(options.Key.Public().(ed25519.PublicKey))}
	if err := w.findKeys(ctx, l); err != nil {
		return nil, err
	}
	from, err := l.latest(ctx, w.isOwn, always)
	if from == nil && err == nil {
		from, err = l.choose(ctx, time.Time{})
	}
	if errors.Is(err, errTwoSigners) {
		return nil, fmt.Errorf("%w, and none of this folder's: write the backup to a new folder in the bucket", errTwoSigners)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if w.Backup, err = l.load(ctx, from); err != nil || from == nil {
		return w, err
	}
	if w.Held, err = w.Contents(false); errors.Is(err, errGone) { // the manifest shows this much
		w.Held, err = &store.Contents{Cluster: w.Cluster, Promises: w.Ledger.Promises, Head: w.head()}, nil
	}
	if err != nil {
		return nil, err
	}
	for _, c := range l.candidates {
		if c.manifest != nil && w.isOwn(c) {
			w.Serial = max(w.Serial, c.serial)
		}
	}
	w.snapshot, w.Foreign = nil, !w.isOwn(from)
	w.mend(nil)
	return w, nil
}

// findKeys gathers the endorsements of the Writer's key: those that it has had, and any that its earlier keys can make.
func (w *Writer) findKeys(ctx context.Context, l *listing) error {
	last, err := l.find(ctx, slices.Backward(l.candidates), w.isOwn, always)
	if last != nil {
		w.endorsements = last.manifest.Endorsements
	}
	w.earlier = endorsers(w.signer, w.endorsements)
	for _, key := range w.EarlierKeys {
		if by := signerOf(key.Public().(ed25519.PublicKey)); by != w.signer && !slices.Contains(w.earlier, by) {
			w.endorsements, w.earlier = append(w.endorsements, endorse(key, w.signer)), append(w.earlier, by)
		}
	}
	return err
}

func (w *Writer) isOwn(c *candidate) bool {
	return c.by == w.signer || slices.Contains(w.earlier, c.by)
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
	w.readNotes(ctx)
	if err := w.copyBlobs(ctx, archive.InventoryOf(c), from); err != nil {
		return err
	}
	return w.copyLog(ctx, from)
}

// copyBlobs begins with the pieces, since a running cluster deletes a job's soon after its lines are decided. It goes on past
// a blob that is gone, so that the next ledger has only new ones to copy. It does without a piece that was gone before the ledger was read.
func (w *Writer) copyBlobs(ctx context.Context, want archive.Inventory, from store.Blobs) error {
	all := slices.Concat(want.Pieces, want.Blobs())
	objects, gone := make([]ref, len(all)), make([]error, len(all))
	err := inParallel(ctx, len(all), atOnce/2, func(ctx context.Context, i int) error {
		object, err := w.copyBlob(ctx, all[i], from)
		if err == nil {
			objects[i] = object
		} else if errors.Is(err, archive.ErrNoPiece) && (store.IsLoss(err) || !errors.Is(err, store.ErrUnavailable)) {
			if isLost := i < len(want.Pieces) && errors.Is(err, archive.ErrMissing) && slices.Contains(w.Lost, all[i]); !isLost {
				gone[i] = err
			}
			return nil
		}
		return err
	})
	if err = cmp.Or(err, cmp.Or(gone...)); err == nil {
		clear(w.blobs)
	}
	for i, hash := range all {
		if objects[i].Version != "" {
			w.blobs[hash] = objects[i]
		} else if errors.Is(gone[i], archive.ErrMissing) {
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
	// Trouble is why a chore has failed. The manifest has the ledger and all that is new all the same.
	Trouble error

	ledger position
}

// Commit follows a Copy that has succeeded. It does a turn of the chores, and then writes a manifest.
func (w *Writer) Commit(ctx context.Context, from store.Blobs) (Report, error) {
	m, r, err := w.putFiles(ctx, from)
	if err == nil {
		err = w.putManifest(ctx, m)
	}
	if err == nil {
		r.LockedUntil = w.lockedUntil()
	}
	return r, err
}

// putFiles returns the manifest that names them.
func (w *Writer) putFiles(ctx context.Context, from store.Blobs) (m manifest, r Report, err error) {
	c, l := w.Held, w.locker
	r = Report{Head: w.head(), Unfinished: w.head() != c.Head, Written: l.now, ledger: positionOf(c)}
	deadline := time.Now().Add(turn)
	revisionsLeft, unrevised := w.reviseDue(ctx, from, deadline)
	indexingLeft, unindexed := w.updateIndex(ctx, from, deadline.Add(turn))
	r.ChoresLeft, r.Trouble = revisionsLeft || indexingLeft, errors.Join(unrevised, unindexed, w.writeNotes(ctx))

	m = manifest{Format: format, Serial: w.Serial + 1, Unfinished: r.Unfinished, Cluster: c.Cluster, Incarnation: c.Incarnation, Taken: c.Taken}
	m.Ledger, m.Endorsements = r.ledger, w.endorsements
	var snapshot bytes.Buffer
	if _, err := state.WriteContents(&snapshot, c); err != nil {
		return m, r, err
	} else if _, err := state.ReadContents(bytes.NewReader(snapshot.Bytes()), false); err != nil { // since a restore has no other copy
		return m, r, err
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
	return m, r, err
}

func (w *Writer) putManifest(ctx context.Context, m manifest) error {
	name, object := m.sign(w.Key)
	if _, err := w.objects.PutLocked(ctx, name, object, w.locker.needed); err != nil {
		return store.Unavailable(err)
	}
	w.manifest, w.changed, w.Lost, w.rival = m, map[int]bool{}, nil, nil
	for i := range w.Held.Open { // which may take 1 GiB
		w.Held.Open[i].Codes = nil
	}
	return nil
}

func (w *Writer) putPages(ctx context.Context) ([]ref, error) {
	pages := slices.Collect(slices.Chunk(w.hundreds, pageHundreds))
	refs := make([]ref, len(pages))
	copy(refs, w.Pages)
	return refs, inParallel(ctx, len(pages), atOnce, func(ctx context.Context, i int) (err error) {
		if w.changed[i] || w.locker.isDue(refs[i]) || w.gone.hasAny(refs[i]) {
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
	for _, part := range w.index.parts() {
		until = min(until, part.Until)
	}
	return time.Unix(until, 0).UTC()
}
