package archive

// The index is sorted by ID, so finding the IDs of a lost segment takes a pass over all of it. With billions of IDs that outlasts any
// call. So each call takes the pass a little further, and one pass serves all the lost segments of a hundred.

import (
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// One call takes gatherSteps steps, of gatherStep entries each. No segment can enter the index during a step. Tests lower the second.
const gatherSteps = 1 << 8

var gatherStep = 1 << 14

type gathering struct {
	mu sync.Mutex
	// found has the IDs of each segment that a pass has sought, until the segment is buried.
	found map[store.Head][]store.Key
	pass  *indexPass // the one in progress
}

type indexPass struct {
	index *index
	// sought has the lost segments by their numbers, and keys has their IDs so far.
	sought map[uint64]store.Head
	keys   map[store.Head][]store.Key
	// next is where the pass goes on, or nil once it has ended.
	next []byte
}

func (g *gathering) forget(segment store.Head) {
	g.mu.Lock()
	defer g.mu.Unlock()
	delete(g.found, segment)
}

// gather adds the IDs and the jobs that the index has from a segment. It reports false if it must be called again.
func (a *Archive) gather(r *store.Remains) (done bool, _ error) {
	g, segment := &a.gathering, r.Heading.Head()
	g.mu.Lock()
	defer g.mu.Unlock()
	for range gatherSteps {
		if r.Keys, done = g.found[segment]; done {
			return true, a.gatherFiled(r)
		}
		if g.pass == nil {
			g.pass = a.newPass(segment)
		}
		if err := a.withIndex(g.pass.step); err != nil {
			g.pass = nil
			return false, err
		}
		if g.pass.next == nil {
			maps.Copy(g.pass.keys, g.found)
			g.found, g.pass = g.pass.keys, nil
		}
	}
	return false, nil
}

// newPass seeks a segment, and the others of its hundred that the index has and the folder lacks.
func (a *Archive) newPass(segment store.Head) *indexPass {
	p := &indexPass{sought: map[uint64]store.Head{}, keys: map[store.Head][]store.Key{}, next: []byte("r")}
	a.withIndex(func(x *index) error { p.index = x; return nil })
	first := segment.Number - segment.Number%store.LossPage
	for w, number := a.dir.walk(), max(first, 1); number < first+store.LossPage; number++ {
		if h, unindexed := a.Find(number); unindexed == nil {
			if _, err := w.readExactly(h); err != nil || h == segment {
				p.sought[number], p.keys[h] = h, nil
			}
		}
	}
	return p
}

func (p *indexPass) step(x *index) error {
	if x != p.index {
		return errors.New("the index has been replaced during the search")
	}
	it, err := x.db.NewIter(&pebble.IterOptions{LowerBound: p.next, UpperBound: []byte("s")})
	if err != nil {
		return err
	}
	it.First()
	for left := gatherStep; left > 0 && it.Valid() && err == nil; left-- {
		var e entry
		err = codec.Unmarshal(it.Value(), &e)
		if segment, lost := p.sought[uint64(e)]; lost {
			length, width := binary.Uvarint(it.Key()[1:])
			name := it.Key()[1+width:]
			p.keys[segment] = append(p.keys[segment], store.Key{Tenant: string(name[:length]), ID: string(name[length:])})
		}
		it.Next()
	}
	if p.next = nil; it.Valid() {
		p.next = slices.Clone(it.Key())
	}
	return errors.Join(err, it.Close())
}

func (a *Archive) gatherFiled(r *store.Remains) error {
	if !r.Heading.MayFile() {
		return nil
	}
	return a.withIndex(func(x *index) error {
		return x.eachJob([]byte("j"), []byte("k"), func(f filedJob) bool {
			if f.Segment == r.Heading.Number {
				r.Filed = append(r.Filed, f.Record)
			}
			return true
		})
	})
}
