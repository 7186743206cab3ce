package archive

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// Pebble takes a cut in its manifest for the end. It may then keep its tables and forget their sequence numbers.
func TestAManifestThatIsCutAnywhere(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	a, heads := filled(t)
	check(a.Close())
	a, err := Open(string(a.dir), nil, slog.New(slog.DiscardHandler)) // which begins a new manifest
	check(err)
	check(a.Close())
	manifests, _ := filepath.Glob(a.dir.join("index", "MANIFEST-*"))
	manifest := manifests[len(manifests)-1]
	info, err := os.Stat(manifest)
	check(err)
	for size := info.Size() - 1; size >= 0; size -= 3 {
		dir := filepath.Join(t.TempDir(), fmt.Sprint(size))
		check(os.CopyFS(dir, os.DirFS(string(a.dir))))
		check(os.Truncate(filepath.Join(dir, "index", filepath.Base(manifest)), size))
		cut, err := Open(dir, nil, slog.New(slog.DiscardHandler))
		check(err)
		for more := true; more; {
			more, err = cut.Advance()
			check(err)
		}
		check(cut.index.db.Compact(t.Context(), []byte("a"), []byte("z"), false))
		statuses, head, err := cut.Lookup([]store.Key{{Tenant: "insurer-01", ID: "2"}})
		if err != nil || head != heads[3] || statuses[0].State != store.Decided {
			t.Errorf("cut to %d bytes, the index is at segment %d and gives %v, %v", size, head.Number, statuses, err)
		}
		check(cut.Close())
	}
}
