package archive

import (
	"fmt"
	"log/slog"
	"os"
	"strings"
	"testing"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/store"
)

// A diary is an archive with room for 1,024 shortcuts, and what it should say.
type diary struct {
	*Archive
	t    *testing.T
	want []store.Status
}

func (d *diary) open(dir string) {
	a, err := Open(dir, slog.New(slog.DiscardHandler))
	if err != nil {
		d.t.Fatal(err)
	}
	d.t.Cleanup(func() { a.Close() })
	a.shortcuts, d.Archive = newShortcuts(a.dir, 1024, a.mark.Head.Number+1), a
	a.shortcuts.files.held = a.shortcuts.files.held[:min(2, len(a.shortcuts.files.held))]
}

func (d *diary) grow(count int) (data []byte) {
	head, _ := d.Head()
	s := store.Segment{Number: head.Number + 1, Parent: head.Hash, Payload: []byte("proof")}
	for range count {
		i := len(d.want)
		o := store.Outcome{Row: i * i, Failure: strings.Repeat("x", i%3*150), Header: store.Header{
			Key: store.Key{Tenant: "insurer-01", ID: fmt.Sprint(i)}, ModelName: "fraud",
			Model: store.Digest{1}, InputCommitment: store.Digest{2, byte(i)}, Fingerprint: store.Digest{3, byte(i)},
		}}
		s.Outcomes, d.want = append(s.Outcomes, o), append(d.want, entry{Segment: s.Number, Outcome: o}.status())
	}
	data, _ = s.Encode()
	d.Put(s.Number, data)
	if advanced, err := d.Advance(); !advanced {
		d.t.Fatal(err)
	}
	return data
}

// short checks every answer, and counts those from the given one on that have a shortcut.
func (d *diary) short(from int) (count int) {
	d.t.Helper()
	for i, want := range d.want {
		key := want.Header.Key
		got, _, err := d.Lookup([]store.Key{key, {Tenant: "insurer-02", ID: key.ID}})
		if err != nil || got[0] != want || got[1].State != store.Absent {
			d.t.Fatalf("got %+v, %v; want %+v", got, err, want)
		}
		if i >= from && d.shortcuts.follow(key) == want {
			count++
		}
	}
	return count
}

// A bucket overflows by chance, so a few outcomes may have no shortcut.
func TestShortcutsLeadToTheLatestOutcomes(t *testing.T) {
	d := &diary{t: t}
	d.open(t.TempDir())
	latest := func(when string) {
		if n := d.short(len(d.want) - 300); n < 280 {
			t.Errorf("%s, %d of the last 300 have a shortcut", when, n)
		}
	}
	for _, count := range []int{1, 7, 8, 9, 300, 1500, 1, 700, 100, 100} {
		d.grow(count)
	}
	latest("with the ring gone round twice")

	d.Close()
	d.open(string(d.dir))
	d.grow(50)
	d.short(0)
	d.Scrub(t.Context())
	d.Scrub(t.Context())
	d.grow(50)
	latest("after a restart")
}

func TestAShortcutBelievesNoDamagedByte(t *testing.T) {
	d := &diary{t: t}
	d.open(t.TempDir())
	data := d.grow(9)
	file, err := os.OpenFile(d.dir.segment(1), os.O_WRONLY, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	for offset, b := range data {
		file.WriteAt([]byte{b ^ 1}, int64(offset))
		d.short(0)
		file.WriteAt([]byte{b}, int64(offset))
	}
	if file.Truncate(0); d.short(0) != 0 {
		t.Error("an empty file gives outcomes")
	}
	if d.Put(1, data); d.short(0) != 9 {
		t.Error("a repaired file is not used")
	}
}

func FuzzCutter(f *testing.F) {
	for _, row := range []int{0, 23, 24, 255, 256, 1 << 16, 1<<31 - 1, -1} {
		data := cluster.Marshal(store.Outcome{Header: store.Header{Key: store.Key{Tenant: "t", ID: "\xff"}, Model: store.Digest{31: 1}}, Row: row})
		f.Add(data)
		f.Add(data[:len(data)-1])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		c := cutter{rest: data}
		if got := c.outcome(); !c.failed {
			var want store.Outcome
			if err := cluster.Unmarshal(c.since(data), &want); err != nil || got.parse() != want {
				t.Fatalf("got %+v, want %+v, %v", got.parse(), want, err)
			}
		}
	})
}
