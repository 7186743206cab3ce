package state

import (
	"cmp"
	"io"

	"github.com/sliceproof/sliceproof/internal/codec"
	"github.com/sliceproof/sliceproof/internal/store"
)

// Promised is what a state has confirmed. Counts can't tell a later state from a rival one, as stores make that have
// gone on from old disks. These can.
type Promised struct {
	// Head stands for the outcomes. A later state's log passes through it.
	Head store.Head
	// Lasting has the models' files, the publications, the switches and the changes to tokens, which every later state has too.
	Lasting map[string]bool
	// Open has the open requests. A later state has each open still, or in a later segment.
	Open map[store.Header]bool
}

func newPromised() Promised {
	return Promised{Lasting: map[string]bool{}, Open: map[store.Header]bool{}}
}

func (p *Promised) add(key, value []byte) error {
	switch table(key[0]) {
	case summaryTable:
		var s summary
		if err := codec.Unmarshal(value, &s); err != nil {
			return err
		}
		p.Open[s.Header] = true
	case publishedTable, fileTable: // whose values say only when, and in which pieces
		p.Lasting[string(key)] = true
	case issuedTable, revokedTable, limitsTable, switchTable:
		if table(key[0]) != switchTable || string(value) != switchRefused {
			p.Lasting[string(key)+string(value)] = true
		}
	}
	return nil
}

// Sum is a digest of all but the head, in any order.
func (p Promised) Sum() (sum uint64) {
	for change := range p.Lasting {
		sum += hash([]byte(change), nil)
	}
	for h := range p.Open {
		sum += hash(nil, codec.Marshal(h))
	}
	return sum
}

// SnapshotPromised checks a snapshot, and returns what it has confirmed.
func SnapshotPromised(r io.Reader) (Promised, error) {
	p := newPromised()
	meta, err := readSnapshot(r, p.add)
	p.Head = meta.Head
	return p, err
}

// Promised returns what the state will have confirmed once it has applied the next entries. It writes nothing.
func (v *View) Promised(next []Entry) (Promised, error) {
	t := &txn{view: v, written: map[string]write{}, meta: v.Meta}
	for _, e := range next {
		t.applyEntry(e)
	}
	p := newPromised()
	p.Head = t.meta.Head
	for key, w := range t.written {
		if !w.deleted {
			t.fail(p.add([]byte(key), w.value))
		}
	}
	err := v.scan(firstKey, afterLastKey, func(key, value []byte) error {
		if _, changed := t.written[string(key)]; changed {
			return nil
		}
		return p.add(key, value)
	})
	return p, cmp.Or(t.err, err)
}
