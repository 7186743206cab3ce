package archive

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/sliceproof/sliceproof/internal/storage/store"
)

func segment(parent store.Head, id string) ([]byte, store.Head) {
	outcome := store.Outcome{Header: store.Header{Key: store.Key{Tenant: "insurer-01", ID: id}}}
	s := store.Segment{Number: parent.Number + 1, Parent: parent.Hash, Outcomes: []store.Outcome{outcome}}
	s.Root = s.Leaves().Root()
	return s.Encode()
}

// filled returns an open archive of three segments, and the four heads that it has had.
func filled(t *testing.T) (*Archive, []store.Head) {
	a, err := Open(t.TempDir(), nil, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { a.Close() })
	heads := []store.Head{{}}
	for i := range 3 {
		data, head := segment(heads[i], fmt.Sprint(i))
		if err := a.Put(head.Number, data); err != nil {
			t.Fatal(err)
		}
		if advanced, err := a.Advance(); !advanced {
			t.Fatal(err)
		}
		heads = append(heads, head)
	}
	return a, heads
}

// These files all match their hashes, so only the chain, the index or the cluster's
// head can give them away. Plain damage is drilled in package server.
func TestCheckFindsForgeries(t *testing.T) {
	put := func(a *Archive, parent store.Head, id string) {
		data, head := segment(parent, id)
		a.Put(head.Number, data)
	}
	for _, c := range []struct {
		name, want string
		withIndex  bool
		forge      func(*Archive, []store.Head)
	}{
		{"nothing", "", true, func(*Archive, []store.Head) {}},
		{"a middle segment", "3 does not follow", false, func(a *Archive, h []store.Head) { put(a, h[1], "x") }},
		{"the last segment", "not the one that was committed", false, func(a *Archive, h []store.Head) { put(a, h[2], "x") }},
		{"the last segment, by the index", "index disagrees", true, func(a *Archive, h []store.Head) { put(a, h[2], "x") }},
		{"a second outcome", "a second time", false, func(a *Archive, h []store.Head) { put(a, h[3], "0") }},
		{"a shorter log", "segment 3:", false, func(a *Archive, _ []store.Head) { os.Remove(a.dir.segment(3)) }},
		{"an extra index entry", "does not hold the 3", true, func(a *Archive, _ []store.Head) { a.index.db.Set([]byte("rx"), nil, pebble.NoSync) }},
	} {
		t.Run(c.name, func(t *testing.T) {
			a, heads := filled(t)
			c.forge(a, heads)
			a.Close()
			f, err := Check(t.Context(), string(a.dir), Inventory{Head: heads[3]}, c.withIndex, Scope{})
			if err != nil {
				t.Fatal(err)
			}
			if got := strings.Join(f.Problems, "\n"); !strings.Contains(got, c.want) || c.want == "" && got != "" {
				t.Errorf("found %q, want %q", got, c.want)
			}
		})
	}
}

func TestOnlyTheCommittedChainIsServed(t *testing.T) {
	a, heads := filled(t)
	staged, head := segment(heads[3], "staged")
	orphan, _ := segment(store.Head{Number: 3}, "orphan")
	if a.Stage(4, staged) != nil || a.Put(4, orphan) != nil {
		t.Fatal("can't write")
	}
	if advanced, _ := a.Advance(); advanced {
		t.Error("the head moved to a segment with another parent")
	}
	if _, err := a.Segment(t.Context(), 4); err == nil {
		t.Error("a staged segment was served by number")
	}
	a.DropStaged()
	if _, err := a.Get(head); err != nil {
		t.Errorf("a staged segment was dropped before the log had passed it: %v", err)
	}
}

func TestADamagedIndexNeverSaysAbsent(t *testing.T) {
	a, heads := filled(t)
	a.Close()
	tables, _ := filepath.Glob(a.dir.join("index", "*.sst"))
	table, _ := os.ReadFile(tables[0])
	keys := []store.Key{{Tenant: "insurer-01", ID: "1"}, {Tenant: "insurer-01", ID: "10"}}
	image := t.TempDir()
	os.CopyFS(image, os.DirFS(string(a.dir)))
	for offset := 0; offset < len(table); offset += 41 {
		dir := t.TempDir()
		os.CopyFS(dir, os.DirFS(image))
		table[offset] ^= 1
		os.WriteFile(filepath.Join(dir, "index", filepath.Base(tables[0])), table, 0o600)
		table[offset] ^= 1
		a, err := Open(dir, nil, slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		if got, head, err := a.Lookup(keys); err == nil && head == heads[3] && got[0].State != store.Decided {
			t.Errorf("with byte %d flipped, an outcome is lost", offset)
		}
		a.Mend()
		for more := true; more; {
			more, _ = a.Advance()
		}
		if got, _, err := a.Lookup(keys); err != nil || got[0].State != store.Decided || got[1].State != store.Absent {
			t.Errorf("with byte %d flipped, after mending: %v, %v", offset, got, err)
		}
		a.Close()
	}
}

func TestAReadErrorLeavesNoMark(t *testing.T) {
	a, heads := filled(t)
	data, staged := segment(heads[3], "staged")
	a.Stage(4, data)
	a.Put(0, data)
	paths := []string{a.dir.segment(2), a.dir.staged(staged), a.dir.blob(store.BlobOf(0, data).Hash)}
	for _, path := range paths {
		os.Rename(path, path+".kept")
		os.Mkdir(path, 0o700)
	}
	if a.Scrub(t.Context()); a.Sound() {
		t.Error("an archive that can't be read is sound")
	}
	for _, path := range paths {
		if err := errors.Join(os.Remove(path), os.Rename(path+".kept", path)); err != nil {
			t.Errorf("a file was set aside: %v", err)
		}
	}
	if a.Scrub(t.Context()); !a.Sound() {
		t.Errorf("it is still taken for damaged: %v", a.Damage())
	}
}

func TestWhatWasIndexedBeyondAGapIsUndoneByARewind(t *testing.T) {
	a, heads := filled(t)
	_, missing := segment(heads[3], "missing")
	data, beyond := segment(missing, "beyond")
	a.Put(beyond.Number, data)
	keys := []store.Key{{Tenant: "insurer-01", ID: "beyond"}}
	a.IndexBeyond(beyond)
	if got, head, err := a.Lookup(keys); err != nil || head != heads[3] || got[0].State != store.Decided {
		t.Fatalf("found %v up to %v: %v", got, head, err)
	}
	a.Rewind(3, t.TempDir())
	if got, _, err := a.Lookup(keys); err != nil || got[0].State != store.Absent {
		t.Errorf("after a rewind, found %v: %v", got, err)
	}
}

func TestABlobThatIsRetiredDuringACheckIsNoDamage(t *testing.T) {
	a, heads := filled(t)
	before := Inventory{Head: heads[3], Files: []store.FileBlobs{{Blobs: []store.Digest{{1}}}}, Pieces: []store.Digest{{2}}}
	for problems, now := range map[int]Inventory{0: {}, 2: before} {
		f, err := Check(t.Context(), a.Dir(), before, false, Scope{Named: func() (Inventory, error) { return now, nil }})
		if err != nil || len(f.Problems) != problems {
			t.Errorf("it found %+v, and should find %d problems: %v", f, problems, err)
		}
	}
}
