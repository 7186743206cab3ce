package state

// This file turns a state into store.Contents, which any kind of storage can take, and back.

import (
	"bytes"
	"cmp"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/kv"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/recovery"
)

// A collector gathers a state's contents from its keys and values.
type collector struct {
	store.Contents
	inputs       bool // whether to keep those of the open requests, which may take 1 GiB
	publications []publication
}

func newCollector(inputs bool) *collector {
	c := &collector{inputs: inputs}
	c.Catalog.Active, c.Cached = map[string]store.Version{}, map[store.ModelKey][]byte{}
	c.Tokens.Merge(store.Tokens{})
	return c
}

func appendDecoded[T any](all *[]T, value []byte) error {
	*all = append(*all, *new(T))
	return codec.Unmarshal(value, &(*all)[len(*all)-1])
}

func (c *collector) add(key, value []byte) (err error) {
	switch name := string(key[1:]); table(key[0]) {
	case recordTable:
		if err = appendDecoded(&c.Open, value); !c.inputs {
			c.Open[len(c.Open)-1].Codes = nil
		}
	case jobTable:
		err = appendDecoded(&c.Jobs, value)
	case keyringTable:
		err = codec.Unmarshal(value, &c.Keyring)
	case fileTable:
		err = appendDecoded(&c.Files, value)
	case publishedTable:
		err = appendDecoded(&c.publications, value)
	case activeTable:
		var active store.Version
		err = codec.Unmarshal(value, &active)
		c.Catalog.Active[name] = active
	case lifeTable:
		err = c.Catalog.AddLife(key[1:], value)
	case verdictTable:
		if string(value) != wasRefused {
			c.Changes = append(c.Changes, name)
		}
	case cachedTable:
		var model store.Digest
		name = name[copy(model[:], name):]
		c.Cached[store.ModelKey{Model: model, Name: name}] = bytes.Clone(value)
	case issuedTable:
		c.Tokens.Issued[name] = string(value)
	case revokedTable:
		c.Tokens.Revoked[name] = true
	case limitsTable:
		var limits store.Limits
		tenant, _, _ := strings.Cut(name, " ")
		err = codec.Unmarshal(value, &limits)
		c.Tokens.Merge(store.Tokens{Limits: map[string]store.Limits{tenant: limits}})
		c.Changes = append(c.Changes, store.LimitsChange(tenant, limits.Serial))
	}
	return err
}

func (c *collector) finish(m Meta) *store.Contents {
	c.Term, c.Index, c.Promises, c.Sealed, c.Head, c.Time = m.Applied.Term, m.Applied.Index, m.Promises, m.Sealed, m.Head, m.Time
	c.Branch, c.Format, c.JobCounts = m.Branch, m.Format, store.JobCounts{Last: m.Jobs, Reach: m.Reach}
	c.Catalog.Published, c.WentBack, c.Expired = inOrder(c.publications), m.Stop != Stop{}, m.Expired
	slices.SortFunc(c.Jobs, func(a, b store.JobStatus) int { return cmp.Compare(a.Number, b.Number) })
	return &c.Contents
}

// ReadContents checks a snapshot, and returns what it holds. That does not include its cluster and its incarnation.
func ReadContents(r io.Reader, inputs bool) (*store.Contents, error) {
	c := newCollector(inputs)
	meta, err := readSnapshot(r, c.add)
	return c.finish(meta), err
}

// ContentsAfter returns what the state will hold once it has applied the next entries, with no inputs. It writes nothing.
func (v *View) ContentsAfter(next []Entry) (*store.Contents, error) {
	t, c := v.after(next), newCollector(false)
	err := v.scan(firstKey, afterLastKey, func(key, value []byte) error {
		if _, changed := t.written[string(key)]; changed {
			return nil
		}
		return c.add(key, value)
	})
	t.drain(c.add)
	return c.finish(t.meta), cmp.Or(t.err, err)
}

// drain passes on the keys that the transaction has set, in order, and forgets them.
func (t *txn) drain(f func(key, value []byte) error) {
	for _, key := range slices.Sorted(maps.Keys(t.written)) {
		if w := t.written[key]; !w.deleted {
			t.fail(f([]byte(key), w.value))
		}
	}
	clear(t.written)
}

// WriteContents writes the snapshot of a state that holds c, and returns its Meta. The bytes depend on nothing else, so
// stores that are restored on different hosts agree.
func WriteContents(to io.Writer, c *store.Contents) (Meta, error) {
	db, err := kv.InMemory()
	if err != nil {
		return Meta{}, err
	}
	defer db.Close()
	if err := Found(db); err != nil {
		return Meta{}, err
	}
	empty, err := NewView(db)
	if err != nil {
		return Meta{}, err
	}
	defer empty.Close()
	t, w := &txn{view: empty, written: map[string]write{}, meta: empty.Meta}, newSnapshotWriter(to)
	t.load(c)
	for _, j := range c.Jobs {
		t.putJob(&j)
	}
	t.drain(w.add)
	for _, r := range c.Open {
		t.record(NewCandidate(&builtin.Submission{Request: r}))
		t.drain(w.add)
	}
	t.meta.Branch, t.meta.Promises = c.Branch, c.Promises
	t.fail(w.add(metaTable.key(""), codec.Marshal(t.meta)))
	return t.meta, cmp.Or(t.err, w.end(t.meta))
}

// load sets all but the open requests. It leaves every decided one, and every filed job, to the archives.
func (t *txn) load(c *store.Contents) {
	t.meta.Format = c.Format.Restored()
	t.meta.Head, t.meta.Time, t.meta.Horizon, t.meta.Expired = c.Head, c.Time, c.Head.Number, c.Expired
	if t.meta.Jobs, t.meta.Reach = c.JobCounts.Last, c.JobCounts.Reach; t.meta.Reach > 0 {
		t.meta.Filed = c.Head.Number
	}
	for _, name := range slices.Sorted(maps.Keys(c.Catalog.Published)) {
		for _, model := range c.Catalog.Published[name] {
			t.meta.Applied.Index++ // which orders the publications
			t.publish(&builtin.CatalogUpdate{Name: name, Model: model})
		}
	}
	t.meta.Applied = recovery.Position{Term: max(c.Term, 1), Index: max(c.Index, t.meta.Applied.Index)}
	for name, version := range c.Catalog.Active {
		t.set(activeTable.key(name), codec.Marshal(version))
	}
	for model, life := range c.Catalog.Lives {
		t.set(lifeTable.ofModel(model, ""), codec.Marshal(life))
	}
	for _, list := range c.Files {
		t.link(&Link{List: list})
	}
	for name, data := range c.Cached {
		t.set(cachedTable.ofModel(name.Model, name.Name), data)
	}
	for _, name := range c.Changes {
		t.promise(verdictTable.key(name), nil)
	}
	t.changeTokens(&c.Tokens)
	t.offerKeyring(&c.Keyring)
}
