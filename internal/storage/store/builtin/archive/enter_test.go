package archive

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/sliceproof/sliceproof/internal/base/durable"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

func TestTheTwinsOfAnotherMigrationAreSetAside(t *testing.T) {
	a, heads := filled(t)
	twin := store.Segment{Number: 1, Was: heads[1].Hash}
	data, _ := twin.Encode()
	if err := errors.Join(a.Put(1, data), a.SaveKeyring(store.Keyring{ID: 1, Serial: 2})); err != nil {
		t.Fatal(err)
	}
	moved, err := a.Enter(History{Shared: 3, Keyring: store.Keyring{ID: 2, Serial: 1}, OtherTwins: true}, a.dir.join("..", AsideFolder, "now"))
	if _, missing := a.Get(heads[1]); moved != 1 || err != nil || missing == nil || a.FindAside(heads[1]) != nil || !a.dir.keyring().IsNone() {
		t.Errorf("it moved %d segments, and has the keyring %+v: %v", moved, a.dir.keyring(), err)
	}
}

func TestAStrayFileWithAHugeNumberTakesNoTime(t *testing.T) {
	a, heads := filled(t)
	const huge = 1 << 60
	for _, path := range []string{a.dir.segment(huge), filepath.Join(filepath.Dir(a.dir.segment(1)), filepath.Base(a.dir.segment(huge/2)))} {
		if err := durable.WriteFile(path, []byte("stray")); err != nil {
			t.Fatal(err)
		}
	}
	if last, err := a.Last(); last != heads[3] || err != nil || a.LastOf(store.Incarnation{}, 0).Number != 0 {
		t.Errorf("the last segment is %d: %v", last.Number, err)
	}
	if moved, err := a.Rewind(2, t.TempDir()); moved != 2 || err != nil {
		t.Errorf("it set aside %d files: %v", moved, err)
	}
}
