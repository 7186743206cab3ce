package history_test

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/history"
)

// A small cluster has three segments. It calls beforeGet, unless that is nil, as each is asked for.
type small struct {
	contents  store.Contents
	segments  [][]byte
	version   store.Digest // of the next result
	beforeGet func(number uint64) error
}

func header(number uint64) store.Header {
	return store.Header{Key: store.Key{Tenant: "t", ID: fmt.Sprint("claim-", number)}}
}

func newSmall(format1 bool) *small {
	c := &small{contents: store.Contents{Cluster: "c"}}
	if !format1 {
		c.contents.Keyring = store.Keyring{ID: 1, Serial: 1}
	}
	for range 3 {
		c.decide(format1)
	}
	return c
}

func (c *small) decide(format1 bool) {
	s := store.Segment{Number: c.contents.Head.Number + 1, Parent: c.contents.Head.Hash, Period: store.Period{Time: 1}, Format1: format1}
	s.Outcomes = []store.Outcome{{Header: header(s.Number)}}
	s.Outcomes[0].Header.Model = c.version
	s.Root = s.Leaves().Root()
	data, head := s.Encode()
	c.segments, c.contents.Head = append(c.segments, data), head
}

func (c *small) migrate() {
	for i, data := range c.segments {
		s, _ := store.ParseSegment(data)
		s.Format1, s.Was, s.Outcomes[0].Header.Key.ID = false, store.SegmentHash(data), fmt.Sprint("hashed-", i)
		s.Root, s.Period.Time = s.Leaves().Root(), 1
		c.segments[i], _ = s.Encode()
	}
	c.contents.Keyring = store.Keyring{ID: 1, Serial: 2, Disposal: store.Disposal{Converted: c.contents.Head.Number}}
}

func (c *small) Contents(context.Context) (*store.Contents, error) { return new(c.contents), nil }

func (*small) StopIfLacking(context.Context, *store.Contents) error { return nil }

func (c *small) Get(_ context.Context, item store.Blob) ([]byte, error) {
	if c.beforeGet != nil {
		if err := c.beforeGet(item.Number); err != nil {
			return nil, err
		}
	}
	data, _ := c.contents.Keyring.Disposal.Thin(c.segments[item.Number-1])
	return data, nil
}

func take(t *testing.T, dir string, c *small) {
	t.Helper()
	if _, err := history.Take(t.Context(), dir, c); err != nil {
		t.Fatal(err)
	}
}

// expectSegments requires a backup to be sound, and to give just those bytes.
func expectSegments(t *testing.T, dir string, want [][]byte) {
	t.Helper()
	if f, err := history.Fsck(t.Context(), dir, time.Time{}); err != nil || len(f.Problems) > 0 {
		t.Fatalf("fsck found %+v: %v", f, err)
	}
	m, _ := history.Open(dir)
	for i, segment := range want {
		segment, _ = m.Inventory.Keyring.Disposal.Thin(segment)
		if got, err := m.Get(t.Context(), store.Blob{Number: uint64(i + 1)}); !bytes.Equal(got, segment) {
			t.Errorf("segment %d is not in the form that the backup's keyring calls for: %v", i+1, err)
		}
	}
}

func TestAnUpdateAcrossTheMigrationLeavesOneBackupWhole(t *testing.T) {
	c, dir := newSmall(true), t.TempDir()
	take(t, dir, c)
	plain := slices.Clone(c.segments)
	c.migrate()
	// The update is interrupted just before it saves its manifest, and then just after.
	for _, step := range []struct {
		inTheWay string
		want     [][]byte
	}{{"archive/keyring", plain}, {"archive/segments/000000/000000002.seg", c.segments}} {
		path := filepath.Join(dir, step.inTheWay)
		c.beforeGet = func(number uint64) error {
			if number != 2 {
				return nil
			}
			os.Rename(path, path+".kept")
			return os.MkdirAll(filepath.Join(path, "x"), 0o700)
		}
		if _, err := history.Take(t.Context(), dir, c); err == nil {
			t.Fatal("the update was not interrupted")
		}
		os.RemoveAll(path)
		os.Rename(path+".kept", path)
		expectSegments(t, dir, step.want)
	}
	c.beforeGet = nil
	take(t, dir, c)
	expectSegments(t, dir, c.segments)
	filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
		if data, _ := os.ReadFile(path); bytes.Contains(data, []byte("claim-")) {
			t.Errorf("%s is still in the clear", path)
		}
		return nil
	})
}

func TestABackupWithTwinsAndNoKeyringIsNotRestored(t *testing.T) {
	c, dir, later := newSmall(true), t.TempDir(), t.TempDir()
	take(t, dir, c)
	c.migrate()
	take(t, later, c)
	const segment = "archive/segments/000000/000000001.seg"
	os.Rename(filepath.Join(later, segment), filepath.Join(dir, segment))
	m, _ := history.Open(dir)
	if f, err := m.Check(t.Context()); err != nil || !strings.Contains(fmt.Sprint(f.Problems), "no keyring") {
		t.Errorf("the check found %+v: %v", f, err)
	}
}

func TestABackupWithOpenRequestsIsUpdatedAfterTheMigration(t *testing.T) {
	c, dir, other := newSmall(true), t.TempDir(), t.TempDir()
	c.contents.Open = []store.Request{{Header: header(4)}}
	take(t, dir, c)
	c.contents.Open = append(c.contents.Open, store.Request{Header: header(5)})
	take(t, other, c)
	c.contents.Open = nil
	c.decide(true)
	c.migrate()
	take(t, dir, c)
	if _, err := history.Take(t.Context(), other, c); err == nil {
		t.Error("an update dropped a request that has no outcome")
	}
}

func TestABackupThatOverlapsAnExpiryHasItsKeyring(t *testing.T) {
	c, dir := newSmall(false), t.TempDir()
	expire := sync.OnceFunc(func() { c.contents.Keyring = store.Keyring{ID: 1, Serial: 2, Disposal: store.Disposal{Before: 2}} })
	c.beforeGet = func(uint64) error { expire(); return nil }
	take(t, dir, c)
	expectSegments(t, dir, c.segments)
}

func TestABackupOfEmptiedSegmentsFailsUntilTheyAreBack(t *testing.T) {
	c, dir := newSmall(false), t.TempDir()
	whole := c.segments[0]
	c.segments[0], _ = store.Disposal{Before: 2}.Thin(whole)
	if _, err := history.Take(t.Context(), dir, c); err == nil {
		t.Error("the backup passed for whole")
	}
	if f, err := history.Fsck(t.Context(), dir, time.Time{}); err != nil || len(f.Problems) != 1 {
		t.Errorf("fsck found %+v: %v", f, err)
	}
	c.segments[0] = whole
	take(t, dir, c)
	expectSegments(t, dir, c.segments)
}

func TestABackupFailsWithoutTheCardOfAResult(t *testing.T) {
	c, dir := newSmall(false), t.TempDir()
	c.version = store.Digest{1}
	c.contents.Catalog.Published = map[string][]store.Digest{"fraud": {c.version}}
	c.contents.Catalog.Lives = map[store.Digest]store.Life{c.version: {Serial: 1, Floor: 1}}
	take(t, dir, c)
	c.decide(false)
	if _, err := history.Take(t.Context(), dir, c); err == nil || !strings.Contains(err.Error(), "lost their card") {
		t.Errorf("the backup ended with %v", err)
	}
}

func TestNoEmptiedTwinReplacesItsOriginal(t *testing.T) {
	c, dir := newSmall(true), t.TempDir()
	take(t, dir, c)
	plain := slices.Clone(c.segments)
	c.migrate()
	c.segments[0], _ = store.Disposal{Before: 2}.Thin(c.segments[0])
	if _, err := history.Take(t.Context(), dir, c); err == nil {
		t.Error("the update passed for whole")
	}
	expectSegments(t, dir, plain)
}
