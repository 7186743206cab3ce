package main

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/storage/keyring"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/archive"
)

func TestFsckFindsASegmentWhoseKeyTheKeyringLacks(t *testing.T) {
	first := keyring.New(false)
	undone, kept := first.Renewed(), first.Renewed()
	s := store.Segment{Number: 1, Period: kept.Period(time.Now())}
	s.Root = s.Leaves().Root()
	data, head := s.Encode()
	for ring, problems := range map[*keyring.Ring]int{kept: 0, undone: 1} {
		dir, want := t.TempDir(), archive.Inventory{Head: head, Keyring: ring.Wrap(keyring.NoMaster)}
		copied := archive.Copy{Dir: dir, From: func(context.Context, archive.Item) ([]byte, error) { return data, nil }}
		uncopied := copied.Extend(t.Context(), want)
		f, err := archive.Check(t.Context(), dir, archive.Inventory{}, false, archive.Scope{})
		if err := errors.Join(uncopied, err); err != nil {
			t.Fatal(err)
		}
		if checkKeys(f, nil); len(f.Problems) != problems {
			t.Errorf("it found %q, and should find %d problems", f.Problems, problems)
		}
	}
}
