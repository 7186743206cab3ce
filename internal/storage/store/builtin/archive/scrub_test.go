package archive

import (
	"log/slog"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// shrinkTurns lets a turn read one small segment.
func shrinkTurns(t *testing.T) {
	usual := scrubBytes
	scrubBytes = 1
	t.Cleanup(func() { scrubBytes = usual })
}

func TestTheScrubBeginsWithTheNewestAndComesToAll(t *testing.T) {
	shrinkTurns(t)
	a, heads := filled(t)
	os.Remove(a.dir.segment(1))
	if a.Scrub(t.Context()); !a.Sound() {
		t.Error("the first turn went beyond its share")
	}
	if a.Scrub(t.Context()); a.Checked() {
		t.Error("it counts as checked before its oldest segment has been read")
	}
	if a.Scrub(t.Context()); !slices.Equal(a.Damage(), heads[1:2]) || !a.Checked() {
		t.Errorf("a lap has found %v", a.Damage())
	}
}

func TestACopyMendsAllOfAnEarlierOne(t *testing.T) {
	shrinkTurns(t)
	a, heads := filled(t)
	dir, want := t.TempDir(), Inventory{Head: heads[3]}
	for _, last := range []store.Head{{}, heads[3]} {
		os.Truncate(folder(dir).segment(1), 10)
		os.Remove(folder(dir).segment(2))
		os.Truncate(folder(dir).segment(3), 10)
		f, _ := CheckCopy(t.Context(), dir, want, time.Time{}, false)
		if last.Number > 0 && !slices.ContainsFunc(f.Problems, func(p string) bool { return strings.HasPrefix(p, "segment 1:") }) {
			t.Errorf("before the update, found %q", f.Problems)
		}
		err := (&Copy{Dir: dir, From: FolderSource(a.Dir(), store.Keyring{}), Last: last}).Extend(t.Context(), want)
		if f, _ := CheckCopy(t.Context(), dir, want, time.Time{}, false); err != nil || len(f.Problems) > 0 {
			t.Errorf("found %q: %v", f.Problems, err)
		}
	}
}

func TestACheckOfAPeriodReadsNoEarlierBody(t *testing.T) {
	a, _ := Open(t.TempDir(), nil, slog.New(slog.DiscardHandler))
	defer a.Close()
	var head store.Head
	for day := range 8 {
		s := store.Segment{Number: head.Number + 1, Parent: head.Hash, Time: time.Date(2027, 1, day+1, 0, 0, 0, 0, time.UTC)}
		s.Root = s.Leaves().Root()
		var data []byte
		data, head = s.Encode()
		a.Put(head.Number, data)
	}
	os.Remove(a.dir.segment(1))
	f, err := Check(t.Context(), a.Dir(), Inventory{Head: head}, false, Scope{From: time.Date(2027, 1, 7, 0, 0, 0, 0, time.UTC)})
	if err != nil || len(f.Problems) > 0 || f.Skipped != 6 {
		t.Errorf("found %+v: %v", f, err)
	}
}
