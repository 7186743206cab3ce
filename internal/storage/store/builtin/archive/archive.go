// Package archive is one store's copy of the log of outcomes, and of the models.
//
// It promises that what it returns has just been checked against its hash, that what it has been given is on disk
// when the call returns, and that Lookup is exact for the head that it names. It records what it finds damaged, and
// leaves fetching a sound copy to its owner. It imports packages store, builtin, cold, diskspace, fsck, kv, checksummed and rpc.
package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/durable"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/checksummed"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/cold"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/kv"
)

// ErrMissing means that the archive has no sound copy of what was asked for.
var ErrMissing error = &rpc.Error{Code: store.MissingCode, Message: "not in this store's archive"}

// An Archive is safe for concurrent use, except that only one goroutine may call
// Advance, Mend and Close.
type Archive struct {
	// Only, which may be set before Advance, says that no other store has the segments.
	Only bool

	dir folder
	log *slog.Logger

	mu       sync.RWMutex // held for writing only to change the fields below
	index    *index       // nil if it could not be made anew
	progress progress
	grown    chan struct{} // closed when the head moves

	announced *announcements

	damageMu sync.Mutex
	damage   map[Item]bool

	pieces sync.Map // the hashes of those that it has

	scrubbed  scrubCursor
	gathering gathering
	// These copy the headings of the segments that enter the index, and of those that the scrub reads.
	newHeadings, oldHeadings headingCopier

	keyring atomic.Pointer[store.Keyring] // as it was last saved
	plain   atomic.Uint64                 // the last segment of format 1 that has entered the index
	wrong   wrongForms
	aging   sync.Mutex  // held while a segment is given the form that the keyring calls for
	strays  strays      // which need that lock
	entered atomic.Bool // a new incarnation, since those were listed

	tier    *cold.Tier // may be nil
	filing  sync.Mutex
	moved   atomic.Uint64 // the last segment that has a stub
	unmoved atomic.Uint64 // Move has dealt with the segments before it
	trouble troubles
	back    copyingBack
}

// Folder is the archive's name in a store's data folder, and in a backup.
const Folder = "archive"

// An Item is a segment or, if its Number is zero, a blob.
type Item = store.Blob

// Open opens or creates the archive in dir. tier may be nil. Call Advance until it returns false.
func Open(dir string, tier *cold.Tier, log *slog.Logger) (*Archive, error) {
	a := &Archive{dir: folder(dir), tier: tier, log: log, grown: make(chan struct{}), announced: newAnnouncements(), damage: map[Item]bool{}}
	if err := durable.MakeDir(dir); err != nil {
		return nil, err
	}
	a.wrong.full, a.wrong.thin = map[uint64]bool{}, map[Item]gap{}
	a.trouble.lost = map[cold.Pack]loss{}
	a.scrubbed.listAgain.Store(true)
	a.keyring.Store(new(a.dir.keyring()))
	a.trouble.excuse(a.Keyring().GivenUp)
	a.dir.dropPartial()
	a.findMoved()
	checksummed.Load(a.dir.join(inBackupFile), &a.back.last)
	err := a.findPieces()
	if err != nil {
		return nil, err
	}
	a.index, a.progress, err = openIndex(a.dir.join("index"), false, log)
	a.announced.follow(a.progress.Head)
	if errors.Is(err, kv.ErrDisk) && durable.Probe(dir) == nil { // or else Mend would set it aside for an error that has passed
		err = a.reopenIndex()
	}
	if err != nil {
		log.Warn("the archive's index can't be opened", "error", err)
		return a, a.Mend()
	}
	return a, a.emptyUncounted()
}

// Dir returns the folder that the archive was opened in.
func (a *Archive) Dir() string { return string(a.dir) }

// Close saves the index, if that is quick: on a full disk it would never end.
func (a *Archive) Close() error {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.closeIndex()
}

// closeIndex needs a.mu.
func (a *Archive) closeIndex() error {
	if a.index == nil {
		return nil
	}
	if flushed, err := a.index.db.AsyncFlush(); err == nil {
		select {
		case <-flushed:
		case <-time.After(3 * time.Second):
		}
	}
	err := a.index.db.Close()
	a.index = nil
	return err
}

// withIndex calls f while the index can't be closed.
func (a *Archive) withIndex(f func(*index) error) error {
	a.mu.RLock()
	defer a.mu.RUnlock()
	if a.index == nil || !a.index.sound() {
		return ErrMissing
	}
	return f(a.index)
}

// flush makes all that the index holds durable.
func (a *Archive) flush(ctx context.Context) error {
	var flushed <-chan struct{}
	if err := a.withIndex(func(x *index) (err error) { flushed, err = x.db.AsyncFlush(); return err }); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute) // since the index may be closed meanwhile
	defer cancel()
	select {
	case <-flushed:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Head returns the last segment up to which the archive is complete, and a channel
// that is closed when that changes. It falls back if the index has to be rebuilt.
func (a *Archive) Head() (store.Head, <-chan struct{}) {
	a.mu.RLock()
	defer a.mu.RUnlock()
	return a.progress.Head, a.grown
}

// Last is Head, or the last sound segment if that lies beyond a gap. Nothing vouches for such a file, which may be of
// another history. If a file that can't be read may be a later one, or the next one is of another history than the
// head, it returns Head and an error.
func (a *Archive) Last() (store.Head, error) {
	head, _ := a.Head()
	if next, err := a.dir.walk().read(head.Number + 1); err == nil && next.Parent != head.Hash {
		return head, errTwoHistories(next.Number)
	}
	last, err := a.dir.lastSound(head.Number)
	if last.Number == 0 {
		return head, err
	}
	return last, nil
}

// LastOf returns the last sound segment beyond the head and start that was made in an incarnation, or the zero Head. A segment
// is put in its place only once it is committed, so that incarnation has committed it. If a later file can't be read,
// LastOf returns that file's number with no hash.
func (a *Archive) LastOf(in store.Incarnation, start uint64) store.Head {
	head, _ := a.Head()
	w := a.dir.walk()
	for number := range a.dir.after(max(head.Number, start)) { // a folder that can't be listed names no file to wait for
		switch s, err := w.read(number); {
		case unreadable(err):
			return store.Head{Number: number}
		case err == nil && s.Incarnation == in:
			return s.Head()
		}
	}
	return store.Head{}
}

func errTwoHistories(number uint64) error {
	return fmt.Errorf("segment %d does not follow segment %d: move aside the files that are of another history", number, number-1)
}

// Outcomes returns how many lone requests the archive has decided.
func (a *Archive) Outcomes() uint64 {
	a.mu.RLock()
	defer a.mu.RUnlock()
	return a.progress.Outcomes
}

// Lookup returns each key's outcome. The keys that are Absent had none when the
// log ended at the head returned.
func (a *Archive) Lookup(keys []store.Key) ([]store.Status, store.Head, error) {
	a.mu.RLock()
	defer a.mu.RUnlock()
	if a.index == nil {
		return nil, store.Head{}, ErrMissing
	}
	statuses, err := a.index.lookup(keys)
	return statuses, a.progress.Head, err
}

// Find returns the head that the log had when it was number segments long.
func (a *Archive) Find(number uint64) (store.Head, error) {
	a.mu.RLock()
	defer a.mu.RUnlock()
	h := store.Head{Number: number}
	if number == 0 {
		return h, nil
	}
	if a.index == nil {
		return h, ErrMissing
	}
	found, err := a.index.get(hashKey(number), &h.Hash)
	if err == nil && !found {
		err = ErrMissing
	}
	return h, err
}

// Segment returns the bytes of a committed segment. If the cold bucket does not give them, the error is store.ErrCold.
func (a *Archive) Segment(ctx context.Context, number uint64) ([]byte, error) {
	k, err := a.committed(a.dir.walk(), number)
	if k.stub != nil {
		return a.readCold(ctx, k.stub)
	}
	return k.data, err
}

func (a *Archive) committed(w *walk, number uint64) (kept, error) {
	h, err := a.Find(number)
	if err != nil || number == 0 {
		return a.readAnnounced(number)
	}
	k, err := w.readExactly(h)
	if err != nil {
		if now, _ := a.Find(number); now == h { // otherwise Rewind has just moved the file, which is not damage
			a.recordDamage(h, err)
		}
		return kept{}, ErrMissing
	}
	a.forgetDamage(h)
	return k, nil
}

// Headings returns those of some committed segments.
func (a *Archive) Headings(first uint64, count int) ([]store.Heading, error) {
	headings, w := make([]store.Heading, count), a.dir.walk()
	for i := range headings {
		number := first + uint64(i)
		headings[i] = a.dir.peek(number)
		if h, err := a.Find(number); err != nil || h != headings[i].Head() {
			k, err := a.committed(w, number)
			if err != nil {
				var copied bool
				if k.Heading, copied = a.copiedHeading(number); !copied {
					return nil, err
				}
			}
			headings[i] = k.Heading
		}
	}
	return headings, nil
}

// HasBlob reports whether the blob's file is there, without reading it.
func (a *Archive) HasBlob(hash store.Digest) bool {
	_, err := os.Stat(a.dir.blob(hash))
	return err == nil
}

// Stage keeps a segment that may or may not be committed, until the log has
// passed its number. With number zero it keeps a blob, until DeleteBlob.
func (a *Archive) Stage(number uint64, data []byte) error {
	if number == 0 {
		return a.Put(0, data)
	}
	item := store.BlobOf(number, data)
	return checksummed.Write(a.dir.staged(item), data, item.Hash)
}

// Put keeps a segment that is known to be committed or, with number zero, a
// blob. It replaces a damaged copy.
func (a *Archive) Put(number uint64, data []byte) error {
	item := store.BlobOf(number, data)
	path := a.dir.segment(number)
	if number == 0 {
		path = a.dir.blob(item.Hash)
	} else if err := a.makeWayFor(item); err != nil {
		return err
	}
	if err := checksummed.Write(path, data, item.Hash); err != nil {
		return err
	}
	a.forgetDamage(item)
	if number > 0 {
		a.mayMove(number)
	}
	return nil
}

// Promote is Put for a segment that is staged, at the cost of a rename.
func (a *Archive) Promote(h store.Head) error {
	path := a.dir.segment(h.Number)
	if _, err := os.Stat(a.dir.staged(h)); err != nil {
		return err
	}
	if err := errors.Join(durable.MakeDir(filepath.Dir(path)), a.makeWayFor(h)); err != nil {
		return err
	}
	if err := os.Rename(a.dir.staged(h), path); err != nil {
		return err
	}
	if err := durable.SyncDir(filepath.Dir(path)); err != nil {
		return errors.Join(err, os.Rename(path, a.dir.staged(h))) // or Advance would take it for durable
	}
	return nil
}

// SyncBlobs makes durable the blobs that can be read. A Put that failed may have left one that is not.
func (a *Archive) SyncBlobs() error { return durable.SyncDir(a.dir.join("blobs")) }

// Advance moves the head on, if a sound child of it has been Put. It takes a file of stubs at once.
func (a *Archive) Advance() (advanced bool, _ error) {
	for w := a.dir.walk(); ; advanced = true {
		old, _ := a.Head()
		k, err := w.read(old.Number + 1)
		if err != nil || k.Parent != old.Hash {
			return advanced, nil
		}
		if err := a.advanceTo(k); err != nil {
			return false, err
		}
		if _, more := findStub(w.stubs, k.Number+1); !more {
			return true, nil
		}
	}
}

func (a *Archive) advanceTo(k kept) error {
	e, err := k.entries()
	if err == nil && k.Format1 {
		err = a.notePlain(k.Number)
	}
	if err != nil || a.index == nil {
		return cmp.Or(err, ErrMissing)
	}
	// Lookups go on meanwhile. They may find more than the head that they name,
	// which is harmless: it is committed.
	m := progress{k.Head(), a.progress.Outcomes + uint64(len(e.Keys))}
	if err := a.index.add(k.Heading, e, m); err != nil {
		return err
	}
	// An only store can't index a damaged segment again after a crash. So it saves the index as often as that is cheap.
	if a.Only && k.Number%(1+m.Outcomes/outcomesPerFlush) == 0 {
		a.index.db.AsyncFlush() // or else a later one does
	}
	a.mayMove(k.Number)
	defer a.noteForm(k)
	defer a.newHeadings.copy(a.dir, k, func() (entries, error) { return e, nil }) // once the readers have been woken
	a.mu.Lock()
	defer a.mu.Unlock()
	a.setProgress(m)
	return nil
}

// IndexBeyond lets a committed segment be found though an earlier one is damaged, if it is in its place. The head stays
// before the gap, so nothing is said to be absent beyond it. It belongs to the goroutine that calls Advance.
func (a *Archive) IndexBeyond(committed store.Head) error {
	if indexed, _ := a.Find(committed.Number); indexed == committed || a.index == nil {
		return nil
	}
	k, unsound := a.dir.walk().readExactly(committed)
	e, err := k.entries()
	if unsound != nil || err != nil {
		return nil
	}
	return a.index.add(k.Heading, e, a.progress)
}

// IndexBefore is IndexBeyond for the segments before a committed one that is damaged. It follows their hashes back
// for as long as the damage has spared them, or their copies. Damage can't turn a hash into that of another segment.
func (a *Archive) IndexBefore(committed store.Head) error {
	for head, _ := a.Head(); committed.Number > head.Number; {
		parent, found := store.SalvageParent(segmentFile.Salvage(a.dir.segment(committed.Number), committed.Hash))
		if _, err := a.dir.walk().readExactly(committed); err != nil {
			if h, copied := a.dir.copiedHeadings(committed.Number)[committed]; copied { // so the archive once had it
				a.recordDamage(committed, err)
				parent, found = h.Parent, true
			}
		}
		if !found || committed.Number == head.Number+1 {
			break
		}
		committed = store.Head{Number: committed.Number - 1, Hash: parent}
		if err := a.IndexBeyond(committed); err != nil {
			return err
		}
	}
	return nil
}

func (a *Archive) setProgress(m progress) {
	close(a.grown)
	a.progress, a.grown = m, make(chan struct{})
	a.announced.follow(m.Head)
}

// DropStaged deletes the staged segments that the log has passed.
func (a *Archive) DropStaged() {
	head, _ := a.Head()
	for number, paths := range a.dir.stagedByNumber() {
		for i := 0; i < len(paths) && number <= head.Number; i++ {
			os.Remove(paths[i])
		}
	}
}
