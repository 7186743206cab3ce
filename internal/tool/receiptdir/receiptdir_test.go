package receiptdir

import (
	"bytes"
	"encoding/json/v2"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/sliceproof/sliceproof/receipt"
)

// Each writer here dies in the middle of a line, and never syncs. The tests of submit
// cover the other kinds of damage.
func TestATornLineDoesNotSpoilTheNext(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	file, err := os.ReadFile("../../../receipt/testdata/example.receipt")
	check(err)
	dir, keys := t.TempDir(), []Key{{"alice", "a"}, {"alice", "A"}, {"bob", "a"}}
	for _, key := range keys {
		w, err := Open(t.Context(), dir, func() { t.Error("the folder is still locked") })
		check(err)
		parts, err := receipt.PartsOf(file)
		check(err)
		check(w.Add(t.Context(), Item{Key: key, Parts: parts}))
		_, err = w.list.WriteString(`{"tenant":"ali`)
		check(err)
		check(w.Close())
	}

	w, err := Open(t.Context(), dir, func() {})
	check(err)
	defer w.Close()
	for _, key := range keys {
		if got, _ := w.Receipt(t.Context(), key); !bytes.Equal(got, file) {
			t.Errorf("the receipt of %v was lost", key)
		}
	}
	shared, err := os.ReadDir(filepath.Join(dir, sharedDir))
	if err != nil || len(shared) != 2 {
		t.Errorf("one card and one proof take %d files: %v", len(shared), err)
	}
}

func TestAListThatIsWrittenAgainKeepsItsInclusionFiles(t *testing.T) {
	w := must(Open(t.Context(), t.TempDir(), nil))
	defer w.Close()
	part := receipt.Share([]byte("shared"))
	item := func(id string) Item {
		return Item{Key: Key{"acme", id}, Parts: receipt.Parts{Start: part, Own: []byte(id), Seal: part}}
	}
	old := must(w.record(t.Context(), item("b")))
	old.Log, old.Leaf = part.Sum(), []byte("leaf")
	packer := must(zstd.NewWriter(nil, zstd.WithWindowSize(window)))
	line := append(must(json.Marshal(new(newTails().pack(old)))), '\n')
	must(0, os.WriteFile(filepath.Join(w.reader.dir, "night"+PackedSuffix), packer.EncodeAll(line, nil), 0o600))
	must(0, w.Pack(t.Context(), "night", func(add func([]Item) error) error { return add([]Item{item("a"), item("b"), item("c")}) }))
	var leaves []string
	for e, err := range w.Reader().Packed("night") {
		leaves = append(leaves, string(must(e, err).Leaf))
	}
	if fmt.Sprintf("%q", leaves) != `["" "leaf" ""]` {
		t.Errorf("the leaves are %q", leaves)
	}
}

func TestAJobsListGivesBackWhatWasPacked(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	some := func(n uint64) []byte {
		b := make([]byte, random.Uint64()%n)
		random.Read(b)
		return b
	}
	seals, ends := []*receipt.Shared{receipt.Share(some(99)), receipt.Share(some(99))}, [][]byte{nil, some(2 * maxTailWords * 32)}
	var items []Item
	size := 0
	for i := range 3000 {
		own := append(some(100), ends[random.Uint64()%uint64(len(ends))]...)
		ends, size = append(ends, own), size+len(own)
		items = append(items, Item{Key: Key{"acme", fmt.Sprint(i)}, Parts: receipt.Parts{Start: seals[0], Own: own, Seal: seals[i/1000%2]}})
	}
	dir := t.TempDir()
	w, err := Open(t.Context(), dir, nil)
	if err == nil {
		defer w.Close()
		err = w.Pack(t.Context(), "night", func(add func([]Item) error) error { return errors.Join(add(items[:7]), add(nil), add(items[7:])) })
	}
	if info, unread := os.Stat(filepath.Join(dir, "night"+PackedSuffix)); err != nil || unread != nil || info.Size() > int64(size/3) {
		t.Fatalf("%d bytes were packed into %+v: %v", size, info, errors.Join(err, unread))
	}
	for e, err := range w.Reader().Packed("night") {
		if err != nil || e.Key != items[0].Key || !bytes.Equal(e.Own, items[0].Own) || e.Leaf != nil {
			t.Fatalf("got %+v and %v for %s", e, err, items[0].ID)
		}
		items = items[1:]
	}
	if _, ok := newTails().unpack(packedRecord{OwnTail: 1}); ok || len(items) > 0 {
		t.Errorf("%d were not read, or a tail was made up", len(items))
	}
}
