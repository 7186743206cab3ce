package state

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
)

// A View is the state as of one entry. It belongs to one goroutine, and must be closed.
type View struct {
	Meta Meta
	it   *pebble.Iterator
}

// NewView returns the latest state in a database.
func NewView(db *pebble.DB) (*View, error) {
	// Without the last level's filters, each new key would cost a read of one of its blocks.
	it, err := db.NewIter(&pebble.IterOptions{LowerBound: firstKey, UpperBound: afterLastKey, UseL6Filters: true})
	if err != nil {
		return nil, err
	}
	v := &View{it: it}
	_, err = v.decode(metaTable.key(""), &v.Meta)
	if err := cmp.Or(err, v.Meta.checkVersion()); err != nil {
		v.Close()
		return nil, err
	}
	return v, nil
}

func (m *Meta) checkVersion() error {
	if m.Version != version {
		return fmt.Errorf("the state is missing, or not of version %d", version)
	}
	return nil
}

// Close lets Pebble delete what only this view could see.
func (v *View) Close() error { return v.it.Close() }

// get returns a value, which is valid until the next read.
func (v *View) get(key []byte) (value []byte, found bool, err error) {
	if !v.it.SeekPrefixGE(key) {
		return nil, false, v.it.Error()
	}
	value, err = v.it.ValueAndErr()
	return value, err == nil, err
}

func (v *View) decode(key []byte, into any) (found bool, _ error) {
	value, found, err := v.get(key)
	if !found {
		return false, err
	}
	return true, codec.Unmarshal(value, into)
}

var errEnough = errors.New("the scan has had enough")

// scan calls f with each key and value from one key up to another, until f returns an error.
func (v *View) scan(from, before []byte, f func(key, value []byte) error) error {
	// Without the bound, the last step would pass over all the tombstones that follow, as of decided requests.
	v.it.SetBounds(from, before)
	defer v.it.SetBounds(firstKey, afterLastKey)
	for ok := v.it.First(); ok; ok = v.it.Next() {
		value, err := v.it.ValueAndErr()
		if err == nil {
			err = f(v.it.Key(), value)
		}
		if err != nil {
			return err
		}
	}
	return v.it.Error()
}

// each scans one table, and gives f the keys without their first byte.
func (v *View) each(t table, f func(name, value []byte) error) error {
	return v.scan(t.key(""), (t + 1).key(""), func(key, value []byte) error { return f(key[1:], value) })
}

func decodeAll[T any](v *View, t table) (all []T, _ error) {
	err := v.each(t, func(_, value []byte) error { return appendDecoded(&all, value) })
	return all, err
}

// Status returns what the state knows of a request. If that is Decided, only the Segment is set, and the
// archive has the rest. Absent means that the request is unknown or was decided by the horizon.
func (v *View) Status(key store.Key) (store.Status, error) {
	var e entry
	found, err := v.decode(entryKey(key), &e)
	switch {
	case err != nil || !found:
		return store.Status{}, err
	case e.Segment > 0:
		return store.Status{State: store.Decided, Segment: e.Segment}, nil
	}
	var s summary
	value, found, err := v.get(summaryTable.numbered(e.Sequence))
	if !found {
		return store.Status{}, cmp.Or(err, errInconsistent)
	}
	generation, err := store.CutGeneration(value, &s)
	return store.Status{State: store.Open, Header: s.Header, Accepted: s.Accepted, Generation: generation}, err
}

// Records returns the encoded open requests whose sequence numbers come after one, in order, until they
// add up to limit bytes. It also returns the sequence number that it has got to.
func (v *View) Records(after uint64, limit int) (records [][]byte, reached uint64, _ error) {
	err := v.scan(recordTable.numbered(after+1), (recordTable + 1).key(""), func(key, value []byte) error {
		if limit <= 0 {
			return errEnough
		}
		records, reached = append(records, bytes.Clone(value)), binary.BigEndian.Uint64(key[1:])
		limit -= len(value)
		return nil
	})
	if errors.Is(err, errEnough) {
		return records, reached, nil
	}
	return records, v.Meta.Sequence, err
}

// Batches returns the recorded batches, encoded.
func (v *View) Batches() (batches [][]byte, _ error) {
	err := v.each(batchTable, func(_, value []byte) error {
		batches = append(batches, bytes.Clone(value))
		return nil
	})
	return batches, err
}

// Files lists the files of all models.
func (v *View) Files() ([]builtin.FileBlobs, error) {
	return decodeAll[builtin.FileBlobs](v, fileTable)
}

// File returns a file's blobs, or store.ErrNotFound.
func (v *View) File(name store.ModelKey) ([]store.Digest, error) {
	var list builtin.FileBlobs
	found, err := v.decode(fileKey(name), &list)
	if err == nil && !found {
		err = fmt.Errorf("%w: model %x has no %s", store.ErrNotFound, name.Model, name.Name)
	}
	return list.Blobs, err
}

// Cached returns a cached value, or store.ErrNotFound.
func (v *View) Cached(name store.ModelKey) ([]byte, error) {
	value, found, err := v.get(cachedTable.ofModel(name.Model, name.Name))
	if err == nil && !found {
		err = store.ErrNotFound
	}
	return bytes.Clone(value), err
}

// ActiveFor is store.Active.For.
func (v *View) ActiveFor(name, tenant string) (store.Version, error) {
	t := txn{view: v}
	version := t.activeFor(name, tenant)
	return version, t.err
}

// Catalog returns the published and the active models.
func (v *View) Catalog() (store.Catalog, error) {
	c := store.Catalog{Active: map[string]store.Version{}}
	publications, err := decodeAll[publication](v, publishedTable)
	if err := cmp.Or(err, v.each(lifeTable, c.AddLife)); err != nil {
		return c, err
	}
	c.Published = inOrder(publications)
	return c, v.each(activeTable, func(name, value []byte) error {
		var active store.Version
		err := codec.Unmarshal(value, &active)
		c.Active[string(name)] = active
		return err
	})
}

func inOrder(publications []publication) map[string][]store.Digest {
	slices.SortFunc(publications, func(a, b publication) int { return cmp.Compare(a.Index, b.Index) })
	published := map[string][]store.Digest{}
	for _, p := range publications {
		published[p.Name] = append(published[p.Name], p.Model)
	}
	return published
}

// Tokens returns all the changes to the tokens.
func (v *View) Tokens() (store.Tokens, error) {
	t := store.Tokens{Issued: map[string]string{}, Revoked: map[string]bool{}}
	err := v.each(issuedTable, func(hash, tenant []byte) error {
		t.Issued[string(hash)] = string(tenant)
		return nil
	})
	err = errors.Join(err, v.each(limitsTable, func(key, value []byte) error {
		var limits store.Limits
		tenant, _, _ := strings.Cut(string(key), " ")
		err := codec.Unmarshal(value, &limits)
		t.Merge(store.Tokens{Limits: map[string]store.Limits{tenant: limits}})
		return err
	}))
	return t, errors.Join(err, v.each(revokedTable, func(hash, _ []byte) error {
		t.Revoked[string(hash)] = true
		return nil
	}))
}

// Leader returns the record of the scheduler's election.
func (v *View) Leader() (leader store.LeaderRecord, _ error) {
	_, err := v.decode(leaderTable.key(""), &leader)
	return leader, err
}

// Keyring returns the zero value if there is none.
func (v *View) Keyring() (k store.Keyring, _ error) {
	_, err := v.decode(keyringTable.key(""), &k)
	return k, err
}
