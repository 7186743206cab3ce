package history_test

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/durable"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/history"
)

// A target does something in the middle of a restore, and then reads every segment.
type target func()

func (meanwhile target) Load(ctx context.Context, c *store.Contents, blobs store.Blobs, _ bool) (err error) {
	meanwhile()
	for number := uint64(1); number <= c.Head.Number && err == nil; number++ {
		_, err = blobs.Get(ctx, store.Blob{Number: number})
	}
	return err
}

func restore(t *testing.T, dir string, acceptLoss bool, to target) error {
	m, err := history.Open(dir)
	if err != nil {
		t.Fatal(err)
	}
	return m.Restore(t.Context(), "c", to, acceptLoss)
}

func TestNobodyPassesABackupWithNoKeyring(t *testing.T) {
	c, dir := newSmall(false), t.TempDir()
	c.contents.Keyring = store.Keyring{}
	_, untaken := history.Take(t.Context(), dir, c)
	f, err := history.Fsck(t.Context(), dir, time.Time{})
	if err != nil {
		t.Fatal(err)
	}
	for _, err := range []error{untaken, errors.New(strings.Join(f.Problems, "")), restore(t, dir, true, func() {})} {
		if err == nil || !strings.Contains(err.Error(), "no keyring") {
			t.Errorf("a command ends with %v", err)
		}
	}
}

func TestARestoreOfEmptiedSegmentsNeedsConsent(t *testing.T) {
	c, dir := newSmall(false), t.TempDir()
	c.segments[0], _ = store.Disposal{Before: 2}.Thin(c.segments[0])
	history.Take(t.Context(), dir, c)
	if unasked, accepted := restore(t, dir, false, func() {}), restore(t, dir, true, func() {}); unasked == nil || accepted != nil {
		t.Errorf("it ends with %v, and with consent %v", unasked, accepted)
	}
}

func TestNoUpdateChangesAFolderUnderARestore(t *testing.T) {
	c, dir, original := newSmall(false), t.TempDir(), t.TempDir()
	take(t, dir, c)
	opened, _ := history.Open(dir)
	c.contents.Keyring = store.Keyring{ID: 1, Serial: 2, Disposal: store.Disposal{Before: 2}}
	take(t, original, c)
	if err := restore(t, dir, false, func() {
		if _, err := history.Take(t.Context(), dir, c); !errors.Is(err, durable.ErrLocked) {
			t.Errorf("the update ends with %v", err)
		}
	}); err != nil {
		t.Error(err)
	}
	const segment = "archive/segments/000000/000000002.seg"
	mirror := func() { os.Rename(filepath.Join(original, segment), filepath.Join(dir, segment)) }
	if err := restore(t, dir, true, mirror); err == nil {
		t.Error("a restore took a segment that a mirror had emptied meanwhile")
	}
	take(t, dir, c)
	if err := opened.Restore(t.Context(), "c", target(func() {}), true); err == nil || !strings.Contains(err.Error(), "has been updated") {
		t.Errorf("the restore of a manifest that is gone ends with %v", err)
	}
}

func TestAnUpdateMendsADamagedManifest(t *testing.T) {
	c, dir := newSmall(false), t.TempDir()
	earlier := *c
	c.decide(false)
	take(t, dir, c)
	if err := os.WriteFile(filepath.Join(dir, "manifest"), bytes.Repeat([]byte("damaged "), 20), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := history.Take(t.Context(), dir, &earlier); !errors.Is(err, history.ErrRefused) {
		t.Errorf("an update from a cluster that has gone back ends with %v", err)
	}
	take(t, dir, c)
	expectSegments(t, dir, c.segments)
}
