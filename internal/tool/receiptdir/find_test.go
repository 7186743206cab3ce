package receiptdir

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/sliceproof/sliceproof/receipt"
)

func TestAClaimIsFoundWithOrWithoutAnIndex(t *testing.T) {
	const lines, inBatch = 30, 7
	dir, seals := t.TempDir(), []*receipt.Shared{receipt.Share([]byte("a")), receipt.Share([]byte("b"))}
	w, err := Open(t.Context(), dir, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer w.Close()
	var items []Item
	for i := range lines {
		own := append(fmt.Append(nil, i), bytes.Repeat([]byte{byte(i / inBatch)}, 4*wordSize)...)
		items = append(items, Item{Key: Key{"id", fmt.Sprint("night.0/", i)}, Parts: receipt.Parts{Start: seals[0], Own: own, Seal: seals[i/inBatch%2]}})
	}
	lone := Item{Key: Key{"id", "lone"}, Parts: items[0].Parts}
	if err := errors.Join(w.Pack(t.Context(), "night", func(add func([]Item) error) error { return add(items) }), w.Add(t.Context(), lone)); err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(dir, "night"+PackedSuffix)
	whole, _ := os.ReadFile(path)
	if !indexLacks(path, "30") {
		t.Error("the index does not spare a search")
	}
	damaged := bytes.Clone(whole)
	damaged[len(damaged)-9] ^= 1
	for name, file := range map[string][]byte{"whole": whole, "of an earlier release": whole[:len(whole)-16-4*lines], "damaged": damaged} {
		if err := os.WriteFile(path, file, 0o600); err != nil {
			t.Fatal(err)
		}
		for i, item := range append(items, lone) {
			for _, id := range []string{item.ID, ownID(item.ID)} {
				found, err := Look(dir).Find("", id)
				if err != nil || len(found) != 1 || found[0].Key != item.Key || !bytes.Equal(found[0].Own, item.Own) || found[0].Line != i%lines+1 {
					t.Fatalf("%s: %s is %v, %v", name, id, found, err)
				}
			}
		}
		for _, id := range []string{"30", "other.0/1"} {
			if found, err := Look(dir).Find("", id); found != nil || err != nil {
				t.Errorf("%s: %s is %v, %v", name, id, found, err)
			}
		}
	}
}
