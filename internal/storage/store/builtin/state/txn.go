package state

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"github.com/sliceproof/sliceproof/internal/base/codec"
)

// A txn is the writes of some commands, which are committed together. It reads its own writes, and
// keeps Meta.Sum true. It remembers its first error, so that the commands need not check each read.
type txn struct {
	view    *View
	written map[string]write
	meta    Meta
	err     error

	jobChanges []jobChange
}

type write struct {
	value   []byte
	deleted bool
	size    int // of the value that was deleted, which tells Pebble how much room a compaction would free
}

// after returns a transaction that has applied the next entries.
func (v *View) after(next []Entry) *txn {
	t := &txn{view: v, written: map[string]write{}, meta: v.Meta}
	for _, e := range next {
		t.applyEntry(e)
	}
	return t
}

func (t *txn) fail(err error) { t.err = cmp.Or(t.err, err) }

// get returns a value, which is valid until the next read.
func (t *txn) get(key []byte) ([]byte, bool) {
	if w, ok := t.written[string(key)]; ok {
		return w.value, !w.deleted
	}
	value, found, err := t.view.get(key)
	t.fail(err)
	return value, found
}

func (t *txn) decode(key []byte, v any) bool {
	value, found := t.get(key)
	if found {
		t.fail(codec.Unmarshal(value, v))
	}
	return found
}

// each gives f every value of a table, in no fixed order. f must not use the transaction's keys.
func (t *txn) each(of table, f func(value []byte)) { t.eachBefore(of, (of + 1).key(""), f) }

// eachBefore is each for the keys that come before one.
func (t *txn) eachBefore(of table, before []byte, f func(value []byte)) {
	t.fail(t.view.scan(of.key(""), before, func(key, value []byte) error {
		if _, changed := t.written[string(key)]; !changed {
			f(value)
		}
		return nil
	}))
	for key, w := range t.written {
		if table(key[0]) == of && key < string(before) && !w.deleted {
			f(w.value)
		}
	}
}

// after returns what follows a prefix in each key that has it, in no fixed order. That must not begin with 0xff.
func (t *txn) after(prefix []byte) (rests []string) {
	t.fail(t.view.scan(prefix, append(slices.Clip(prefix), 0xff), func(key, _ []byte) error {
		if _, changed := t.written[string(key)]; !changed {
			rests = append(rests, string(key[len(prefix):]))
		}
		return nil
	}))
	for key, w := range t.written {
		if rest, has := strings.CutPrefix(key, string(prefix)); has && !w.deleted {
			rests = append(rests, rest)
		}
	}
	return rests
}

// insert sets a key that has no value, and returns what that adds to the sum.
func (t *txn) insert(key, value []byte) uint64 {
	h := hash(key, value)
	t.meta.Sum += h
	t.written[string(key)] = write{value: value}
	return h
}

// delete takes a key away, if it is there.
func (t *txn) delete(key []byte) {
	if value, found := t.get(key); found {
		t.remove(key, value)
	}
}

// remove takes away a key that has that value.
func (t *txn) remove(key, value []byte) {
	t.meta.Sum -= hash(key, value)
	t.erase(key, len(value))
}

// erase takes away a key whose hash the caller has taken from the sum.
func (t *txn) erase(key []byte, size int) { t.written[string(key)] = write{deleted: true, size: size} }

func (t *txn) set(key, value []byte) {
	t.delete(key)
	t.insert(key, value)
}

// wrote reports whether the transaction has changed any of some tables.
func (t *txn) wrote(tables ...table) bool {
	for key := range t.written {
		if slices.Contains(tables, table(key[0])) {
			return true
		}
	}
	return false
}

// save writes the transaction, with no fsync: after a crash the Raft log brings it back.
func (t *txn) save(db *pebble.DB) error {
	if t.err != nil {
		return t.err
	}
	// Writing to a batch that has no index can't fail. Pebble takes keys faster in order.
	batch := db.NewBatch()
	for _, key := range slices.Sorted(maps.Keys(t.written)) {
		if w := t.written[key]; w.deleted {
			batch.DeleteSized([]byte(key), uint32(w.size), nil)
		} else {
			batch.Set([]byte(key), w.value, nil)
		}
	}
	batch.Set(metaTable.key(""), codec.Marshal(t.meta), nil)
	return errors.Join(batch.Commit(pebble.NoSync), batch.Close())
}
