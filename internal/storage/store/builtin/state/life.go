package state

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
)

func (t *txn) life(model store.Digest) (l store.Life) {
	t.decode(lifeTable.ofModel(model, ""), &l)
	return l
}

// mentioning decodes the values of a table that have a model's digest among their bytes, which spares decoding all the open requests.
func mentioning[T any](t *txn, in table, model store.Digest) (found []T) {
	t.each(in, func(value []byte) {
		if bytes.Contains(value, model[:]) {
			found = append(found, *new(T))
			_, err := store.CutGeneration(value, &found[len(found)-1])
			t.fail(err)
		}
	})
	return found
}

func (t *txn) changeLife(c *store.LifeChange) error {
	catalog := store.Catalog{Published: inOrder(mentioning[publication](t, publishedTable, c.Model)), Active: store.Active{}}
	catalog.Lives = map[store.Digest]store.Life{c.Model: t.life(c.Model)}
	for name := range catalog.Published {
		maps.Copy(catalog.Active, t.activeOf(name))
	}
	verdictKey := verdictTable.key(fmt.Sprintf("%x", c.ID()))
	_, refused := t.get(verdictKey)
	isNew, verdict := catalog.CheckLife(*c, refused, nil, nil) // which spares a search of an active version's many requests
	if isNew {
		var ring store.Keyring
		t.decode(keyringTable.key(""), &ring)
		open, jobs := t.openFor(c.Model)
		isNew, verdict = catalog.CheckLife(*c, refused, open, jobs, ring.Disposal.Erased...)
	}
	if c.MustRecord(verdict) {
		t.set(verdictKey, []byte(wasRefused))
	}
	if !isNew {
		return verdict
	}
	t.set(lifeTable.ofModel(c.Model, ""), codec.Marshal(c.Next))
	for _, list := range mentioning[builtin.FileBlobs](t, fileTable, c.Model) {
		if list.File.Model == c.Model && c.Next.Drops(list.File.Name) {
			t.unlink(list.File)
		}
	}
	t.meta.Files = t.meta.Applied.Index
	t.meta.Promises++
	return nil
}

// openFor returns some open requests and jobs, among which are all that a model has.
func (t *txn) openFor(model store.Digest) (open []store.Header, jobs []store.JobStatus) {
	for _, s := range mentioning[summary](t, summaryTable, model) {
		open = append(open, s.Header)
	}
	for _, key := range t.after(openJobTable.key("")) {
		value, _ := t.get(jobTable.key(key))
		t.fail(appendDecoded(&jobs, value))
	}
	return open, jobs
}

// unlink takes a file away, if it is there, and notes its blobs. The archives can't tell those from blobs that are about to be linked.
func (t *txn) unlink(file store.ModelKey) {
	var list builtin.FileBlobs
	if t.decode(fileKey(file), &list) {
		t.delete(fileKey(file))
		t.set(unlinkedTable.ofModel(file.Model, fmt.Sprintf("%s %x", file.Name, list.Blobs)), codec.Marshal(list))
	}
}

// DroppedBlobs lists those that only the retired versions' weights have had. Release 0.1.0 encrypted nothing, so its versions may share one.
func (v *View) DroppedBlobs() ([]store.Digest, error) {
	var c store.Catalog
	if err := v.each(lifeTable, c.AddLife); err != nil || c.Lives == nil {
		return nil, err
	}
	unlinked, unread := decodeAll[builtin.FileBlobs](v, unlinkedTable)
	files, err := v.Files()
	if err := cmp.Or(unread, err); err != nil {
		return nil, err
	}
	dropped := map[store.Digest]bool{}
	for _, list := range unlinked {
		for _, hash := range list.Blobs {
			if c.Lives[list.File.Model].Drops(list.File.Name) {
				dropped[hash] = true
			}
		}
	}
	for _, list := range files {
		for _, hash := range list.Blobs {
			delete(dropped, hash)
		}
	}
	return slices.Collect(maps.Keys(dropped)), nil
}
