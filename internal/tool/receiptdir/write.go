package receiptdir

import (
	"bytes"
	"context"
	"encoding/json/v2"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/gofrs/flock"

	"github.com/sliceproof/sliceproof/internal/base/durable"
	"github.com/sliceproof/sliceproof/receipt"
)

const (
	lockFile = ".lock"
	// asideFile collects the lines that were taken out of the list.
	asideFile = "set-aside.txt"
)

// A Writer adds receipts to a folder, which it has locked. It is safe for concurrent use.
//
// A shared part is durable before any line names it, and lines are only appended. So a
// crash or a full disk can damage only lines that were not yet synced. Open takes
// those out of the list, and the caller fetches their receipts again.
type Writer struct {
	lock *flock.Flock

	sharing sync.Mutex // is held to write a shared part

	mu     sync.Mutex
	reader *Reader
	latest map[Key]*Entry
	list   *os.File
	// failed is the first error of an append. Another append would join the torn line.
	failed error
}

// Open makes the folder if need be, and locks it. If another Writer holds the lock,
// Open calls waiting and waits.
func Open(ctx context.Context, dir string, waiting func()) (*Writer, error) {
	if err := durable.MakeDir(filepath.Join(dir, sharedDir)); err != nil {
		return nil, err
	}
	w := &Writer{lock: flock.New(filepath.Join(dir, lockFile)), latest: map[Key]*Entry{}}
	locked, err := w.lock.TryLock()
	if err == nil && !locked {
		waiting()
		_, err = w.lock.TryLockContext(ctx, 5*time.Millisecond)
	}
	if err != nil {
		return nil, err
	}
	if err := w.load(dir); err != nil {
		return nil, errors.Join(err, w.Close())
	}
	return w, nil
}

// Begun reports whether a folder has ever been opened.
func Begun(dir string) bool {
	_, err := os.Stat(filepath.Join(dir, sharedDir))
	return err == nil
}

func (w *Writer) load(dir string) (err error) {
	if err := errors.Join(removePartial(dir), removePartial(filepath.Join(dir, sharedDir))); err != nil {
		return err
	}
	w.reader, err = Read(dir)
	if errors.Is(err, fs.ErrNotExist) {
		w.reader, err = newReader(dir), nil
	}
	if err != nil {
		return err
	}
	for _, e := range w.reader.Entries {
		if !e.damaged {
			w.latest[e.Key] = e
		}
	}
	return w.compact()
}

// removePartial removes the files that a killed writer did not finish.
func removePartial(dir string) error {
	files, err := os.ReadDir(dir)
	for _, file := range files {
		if strings.HasPrefix(file.Name(), durable.TempPrefix) {
			err = errors.Join(err, os.Remove(filepath.Join(dir, file.Name())))
		}
	}
	return err
}

// compact rewrites the list if any of its lines is damaged or was replaced. Such lines
// are set aside, in case someone wants to know what they were.
func (w *Writer) compact() error {
	if len(w.latest) == len(w.reader.Entries) {
		return nil
	}
	asidePath := filepath.Join(w.reader.dir, asideFile)
	aside, err := os.ReadFile(asidePath)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	var kept []*Entry
	var list []byte
	for _, e := range w.reader.Entries {
		if w.latest[e.Key] == e {
			kept, list = append(kept, e), append(list, e.text...)
		} else {
			aside = append(aside, strings.TrimSuffix(string(e.text), "\n")+"\n"...)
		}
	}
	if err := durable.WriteFile(asidePath, aside); err != nil {
		return err
	}
	if err := durable.WriteFile(filepath.Join(w.reader.dir, ListFile), list); err != nil {
		return err
	}
	w.reader.Entries = kept
	return nil
}

// Receipt returns the receipt that is kept for a request, and its inclusion file. Each is nil
// if it can't be read.
func (w *Writer) Receipt(ctx context.Context, key Key) (file, inclusion []byte) {
	w.mu.Lock()
	e := w.latest[key]
	w.mu.Unlock()
	if e == nil {
		return nil, nil
	}
	file, _ = w.reader.Receipt(ctx, e) // Add repairs whatever is wrong
	inclusion, _ = w.reader.Inclusion(ctx, e)
	return file, inclusion
}

// Checkpoints returns those of the kept inclusion files that can be read, each once.
func (w *Writer) Checkpoints(ctx context.Context) (signed [][]byte) {
	w.mu.Lock()
	defer w.mu.Unlock()
	seen := map[receipt.Digest]bool{{}: true}
	for e, err := range w.reader.All() {
		if err != nil || seen[e.Log] {
			continue
		}
		seen[e.Log] = true
		if in, err := w.reader.sharedInclusion(ctx, e.Log); err == nil {
			signed = append(signed, in.Checkpoint)
		}
	}
	return signed
}

// Add keeps a receipt, and any inclusion file, in place of those that the request had.
// They are durable after Sync.
func (w *Writer) Add(ctx context.Context, item Item) error {
	r, err := w.record(ctx, item)
	if err != nil {
		return err
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.inherit(ctx, &r, w.latest[r.Key])
	text, err := json.Marshal(r)
	if err != nil {
		return err
	}
	e := &Entry{record: r, text: append(text, '\n')}
	if old := w.latest[e.Key]; old != nil && string(old.text) == string(e.text) {
		return nil // only a shared part was missing
	}
	if w.failed == nil {
		w.failed = w.append(e)
	}
	return w.failed
}

// record makes an item's record, once its shared parts are durable.
func (w *Writer) record(ctx context.Context, item Item) (record, error) {
	r := record{Key: item.Key, Start: item.Start.Sum(), Own: bytes.Clone(item.Own), Proof: item.Seal.Sum()}
	parts := []*receipt.Shared{item.Start, item.Seal}
	if item.Inclusion != nil {
		shared, leaf := item.Inclusion.Split()
		r.Log, r.Leaf, parts = shared.Sum(), leaf, append(parts, shared)
	}
	for _, part := range parts {
		if err := w.share(ctx, part); err != nil {
			return r, err
		}
	}
	return r, nil
}

// inherit gives a record with no inclusion file that of an earlier line for the same receipt, if that is sound. Its dates hang on it.
func (w *Writer) inherit(ctx context.Context, r *record, old *Entry) {
	if r.Leaf != nil || old == nil || old.Leaf == nil || old.Start != r.Start || old.Proof != r.Proof || !bytes.Equal(old.Own, r.Own) {
		return
	}
	if _, err := w.reader.part(ctx, old.Log); err == nil {
		r.Log, r.Leaf = old.Log, old.Leaf
	}
}

// share writes a shared part, unless it is there and whole.
func (w *Writer) share(ctx context.Context, part *receipt.Shared) error {
	w.sharing.Lock()
	defer w.sharing.Unlock()
	if _, err := w.reader.part(ctx, part.Sum()); err == nil || ctx.Err() != nil {
		return err
	}
	return durable.WriteFile(w.reader.partPath(part.Sum()), part.Bytes())
}

func (w *Writer) append(e *Entry) error {
	if err := w.openList(); err != nil {
		return err
	}
	if _, err := w.list.Write(e.text); err != nil {
		return err
	}
	w.latest[e.Key], w.reader.Entries = e, append(w.reader.Entries, e)
	return nil
}

func (w *Writer) openList() (err error) {
	if w.list == nil {
		w.list, err = os.OpenFile(filepath.Join(w.reader.dir, ListFile), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	}
	return err
}

// Sync makes every receipt in the folder durable, those of a killed writer included,
// and leaves one line for each request.
func (w *Writer) Sync() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.failed != nil || len(w.latest) == 0 {
		return w.failed
	}
	if err := w.openList(); err != nil {
		return err
	}
	w.failed = errors.Join(w.list.Sync(), w.list.Close())
	w.list = nil
	if w.failed != nil {
		return w.failed
	}
	dir := w.reader.dir
	return errors.Join(durable.SyncDir(filepath.Join(dir, sharedDir)), durable.SyncDir(dir), w.compact())
}

// Close unlocks the folder.
func (w *Writer) Close() error {
	if w.list != nil {
		w.list.Close() // only Sync promises anything
	}
	return w.lock.Unlock()
}
