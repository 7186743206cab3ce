//go:build linux

package histories

// This file searches the raw bytes of files, tables and objects for what was erased, expired, retired or encrypted.
// Encrypted data can't be recognized, so it is remembered from the copies that were taken while it was there.

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/storage/keyring"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/modelfile"
	"github.com/sliceproof/sliceproof/test/e2e"
)

// An owner says when some bytes must go: when the segment or version of that name is deleted, or the tenant is erased.
type owner struct{ name, tenant string }

// A thief has a master key that was retired in some step, and the keyring of its time.
type thief struct {
	*keyring.Ring
	step int
}

type traces struct {
	owners  map[string]owner // by the last bytes of a ciphertext
	seen    map[string]int   // the first step whose copy had it, by a segment's name
	thieves []thief
	ringID  uint64 // in the last copy. A second migration draws another
}

func newTraces() traces { return traces{owners: map[string]owner{}, seen: map[string]int{}} }

func tail(ciphertext []byte) string { return string(ciphertext[len(ciphertext)-16:]) }

// A file may be a dump of the tables, or an object.
type file struct {
	path string
	data []byte
}

// setAside matches the folders that the guides leave for the operator to delete.
var setAside = regexp.MustCompile(`^(before-restore-.*|set-aside)$`)

func (w *world) readFiles(folder string) (files []file) {
	e2e.Check(w.t, filepath.WalkDir(folder, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && setAside.MatchString(entry.Name()) {
			return fs.SkipDir
		} else if err == nil && !entry.IsDir() && entry.Name() != "node.log" {
			files = append(files, file{strings.TrimPrefix(path, w.Dir), e2e.Must(os.ReadFile(path))})
		}
		return err
	}))
	return files
}

// contents leaves out the hash with which an archive's file or a bucket's object ends.
func (f file) contents() []byte {
	if strings.Contains(f.path, "/archive/") || strings.Contains(f.path, "/bucket/") {
		return f.data[:max(0, len(f.data)-sha256.Size)]
	}
	return f.data
}

// A segment's name is the hash of its body, which no deletion changes.
type segment struct {
	*store.Segment
	name    string
	tenants []string // of its Sections
}

// segment returns nil unless the file is an encrypted one, or the body of one.
func (f file) segment() *segment {
	data := f.contents()
	if hash := store.BodyHash(data); hash != (store.Digest{}) {
		plain, _ := new(store.Segment).Header(hash)
		twin, _ := (&store.Segment{Was: hash}).Header(hash)
		return cmp.Or(file{data: append(plain, data...)}.segment(), file{data: append(twin, data...)}.segment())
	}
	header, _, _ := store.CutHeader(data)
	parsed, err := store.ParseSegment(data)
	if err != nil || parsed.Format1 {
		return nil
	}
	s := &segment{Segment: parsed, name: fmt.Sprintf("%x", header.Body)}
	for _, o := range s.Listed() {
		if !slices.Contains(s.tenants, o.Header.Key.Tenant) {
			s.tenants = append(s.tenants, o.Header.Key.Tenant)
		}
	}
	return s
}

// keyring returns the zero value unless the file is one.
func (f file) keyring() (record store.Keyring) {
	if filepath.Base(f.path) == "keyring" {
		if rest, err := codec.UnmarshalFirst(f.data, new(string)); err == nil { // a bucket's begins with a fence
			f.data = rest
		}
		codec.UnmarshalFirst(f.data, &record)
	}
	return record
}

// learn remembers the ciphertexts in a copy of the storage, and returns the names of its segments.
func (w *world) learn(folder string) (segments []string) {
	for _, f := range w.readFiles(folder) {
		if s := f.segment(); s != nil {
			if segments = append(segments, s.name); w.seen[s.name] == 0 {
				w.seen[s.name] = w.steps
			}
			for i, section := range s.Sections {
				if section != nil {
					w.owners[tail(section)] = owner{s.name, s.tenants[i]}
				}
			}
		} else if record := f.keyring(); !record.IsNone() {
			w.ringID = record.ID
		}
	}
	return segments
}

// learnWeights remembers the pieces of a version's files, as the storage has them.
func (w *world) learnWeights(version string) {
	stores, closeStores := w.connect()
	defer closeStores()
	list, err := modelfile.NewReader(stores).Open(w.t.Context(), store.Digest(e2e.Must(hex.DecodeString(version))))
	e2e.Check(w.t, err)
	for _, piece := range slices.Concat(list.Pieces, list.Compiled.Pieces) {
		data, err := stores.File(w.t.Context(), list.Model, store.WeightsFile(piece, list.Serial))
		e2e.Check(w.t, err)
		w.owners[tail(data)] = owner{name: version}
	}
}

// steal takes the keyring from the copy that was made just before a master key was retired.
func (w *world) steal(master keyring.Key) {
	for _, f := range w.readFiles(w.copies[len(w.copies)-1].folder) {
		if ring, _, err := keyring.Open(f.keyring(), master); err == nil {
			w.thieves = append(w.thieves, thief{ring, w.steps})
			return
		}
	}
	w.t.Fatal("the storage had no copy of the keyring under the master key")
}

// logKeyrings shows how the stores' copies have changed, which explains most losses.
func (w *world) logKeyrings() {
	for _, node := range w.stores() {
		var disks, history []string
		for _, s := range w.copies {
			disks = append(disks, filepath.Join(s.folder, node.Name, "data"))
		}
		for _, disk := range append(disks, node.Data) {
			data, _ := os.ReadFile(disk + "/archive/keyring")
			ring := file{"keyring", data}.keyring()
			history = append(history, fmt.Sprintf("%d:%.2x", ring.Serial, ring.Wrapped))
		}
		w.t.Logf("the keyring of %s, before each step and now: %s", node.Name, history)
	}
}

// search gives the storage time, since it deletes in the background.
func (w *world) search() {
	if len(w.owners) == 0 {
		w.t.Fatal("no copy of the storage had a ciphertext that the search knows, so it would find nothing")
	}
	w.await(func() error {
		folder := w.Path("searched")
		e2e.Check(w.t, os.RemoveAll(folder))
		w.copyStorage(folder)
		return w.searchFiles(w.readFiles(folder))
	})
}

// searchBackup is for one that has just been updated.
func (w *world) searchBackup(folder string) {
	if w.release == *subject && w.allows(search) {
		w.search() // or else the guide asks for one more update
		w.must("backup", w.dir(), "--out", folder)
		e2e.Check(w.t, w.searchFiles(w.readFiles(folder)))
	}
}

func (w *world) mustGo(o owner) bool { return w.deleted[o.name] || slices.Contains(w.erased, o.tenant) }

func (w *world) searchFiles(files []file) (wrong error) {
	needles := map[string]string{idPrefix: "an ID in the clear"}
	for _, model := range e2e.Must(filepath.Glob(w.Path("*.onnx"))) {
		needles[string(e2e.Must(os.ReadFile(model)))] = "a model in the clear"
	}
	for trace, o := range w.owners {
		if w.mustGo(o) {
			needles[trace] = fmt.Sprintf("deleted data of %v", o)
		}
	}
	for _, t := range w.thieves {
		if master := t.Master(); master != keyring.NoMaster {
			needles[string(master[:])] = "a retired master key"
		}
	}
	for _, f := range files {
		for needle, what := range needles {
			if bytes.Contains(f.data, []byte(needle)) || bytes.Contains(f.data, hex.AppendEncode(nil, []byte(needle))) {
				wrong = errors.Join(wrong, fmt.Errorf("%s has %s", f.path, what))
			}
		}
		if err := errors.Join(w.checkSegment(f), w.checkKeyring(f.keyring())); err != nil {
			wrong = errors.Join(wrong, fmt.Errorf("%s: %w", f.path, err))
		}
	}
	return wrong
}

// checkSegment requires all that is kept, and that no thief can read what was written after its key had been retired.
func (w *world) checkSegment(f file) error {
	if header, _, err := store.CutHeader(f.contents()); err == nil {
		for _, t := range w.thieves {
			_, unknown := t.Generation(header.Period.Generation)
			if unknown == nil && header.Leaves > 0 && w.seen[fmt.Sprintf("%x", header.Body)] > t.step+1 && t.Record().ID == w.ringID {
				return fmt.Errorf("the master key that step %d retired reads it", t.step)
			}
		}
	}
	if s := f.segment(); s != nil {
		for i, section := range s.Sections {
			if section == nil && !w.mustGo(owner{s.name, s.tenants[i]}) {
				return fmt.Errorf("it lacks rows of %s, which have neither expired nor been erased", s.tenants[i])
			}
		}
	}
	return nil
}

func (w *world) checkKeyring(record store.Keyring) error {
	if record.IsNone() {
		return nil
	}
	ring, _, err := keyring.Open(record, w.masterKey.Key)
	if err != nil {
		return err
	}
	for _, tenant := range w.erased {
		if _, gone := ring.Tenant(tenant); gone == nil {
			return fmt.Errorf("it has the key of the erased tenant %s", tenant)
		}
	}
	return nil
}
