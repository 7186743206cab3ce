package state

// This file turns a snapshot into store.Contents, which any kind of storage can take, and back.

import (
	"errors"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/sliceproof/sliceproof/internal/codec"
	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/store/builtin"
	"github.com/sliceproof/sliceproof/internal/store/builtin/kv"
)

// limitsChange begins the name, among the contents' switches, of a change of a tenant's limits.
const limitsChange = "limits of "

// SnapshotContents returns what a snapshot holds, but for the files and the segments.
func SnapshotContents(r io.Reader) (*store.Contents, error) {
	db, err := kv.InMemory()
	if err != nil {
		return nil, err
	}
	defer db.Close()
	if _, err := LoadSnapshot(db, r); err != nil {
		return nil, err
	}
	v, err := NewView(db)
	if err != nil {
		return nil, err
	}
	defer v.Close()
	c := &store.Contents{Head: v.Meta.Head, Time: v.Meta.Time, Cached: map[store.ModelKey][]byte{}}
	var errs [6]error
	c.Open, errs[0] = decodeAll[store.Request](v, recordTable)
	c.Catalog, errs[1] = v.Catalog()
	c.Tokens, errs[2] = v.Tokens()
	errs[3] = v.each(cachedTable, func(key, value []byte) error {
		model := store.Digest(key)
		c.Cached[store.ModelKey{Model: model, Name: string(key[len(model):])}] = slices.Clone(value)
		return nil
	})
	errs[4] = v.each(switchTable, func(name, verdict []byte) error {
		if string(verdict) != switchRefused {
			c.Switches = append(c.Switches, string(name))
		}
		return nil
	})
	errs[5] = v.each(limitsTable, func(change, _ []byte) error {
		c.Switches = append(c.Switches, limitsChange+string(change))
		return nil
	})
	return c, errors.Join(errs[:]...)
}

// WriteContents writes the snapshot of a state that holds c, and whose models' files are in those blobs. Its bytes depend on
// nothing else, so stores that are restored on different hosts agree.
func WriteContents(to io.Writer, c *store.Contents, files []builtin.FileBlobs) error {
	db, err := kv.InMemory()
	if err != nil {
		return err
	}
	defer db.Close()
	if err := Found(db); err != nil {
		return err
	}
	empty, err := NewView(db)
	if err != nil {
		return err
	}
	defer empty.Close()
	t := &txn{view: empty, written: map[string]write{}, meta: empty.Meta}
	t.load(c, files)
	if err := t.save(db); err != nil {
		return err
	}
	full, err := NewView(db)
	if err != nil {
		return err
	}
	defer full.Close()
	return full.WriteSnapshot(to)
}

// load leaves every decided request to the archives, and its last entry after every publication and switch.
func (t *txn) load(c *store.Contents, files []builtin.FileBlobs) {
	t.meta.Head, t.meta.Time, t.meta.Horizon, t.meta.Promises = c.Head, c.Time, c.Head.Number, c.Head.Number
	for _, list := range files {
		t.link(&Link{List: list})
	}
	for name, data := range c.Cached {
		t.set(cachedTable.ofModel(name.Model, name.Name), data)
	}
	for _, name := range slices.Sorted(maps.Keys(c.Catalog.Published)) {
		for _, model := range c.Catalog.Published[name] {
			t.meta.Applied.Index++
			t.publish(&builtin.CatalogUpdate{Name: name, Model: model})
		}
	}
	for name, version := range c.Catalog.Active {
		t.set(activeTable.key(name), codec.Marshal(version))
		t.meta.Applied.Index = max(t.meta.Applied.Index, uint64(version.Since))
	}
	for _, name := range c.Switches {
		if !strings.HasPrefix(name, limitsChange) {
			t.promise(switchTable.key(name), nil)
		}
	}
	t.changeTokens(&c.Tokens)
	for _, r := range c.Open {
		t.record(NewCandidate(&builtin.Submission{Request: r}))
	}
}
