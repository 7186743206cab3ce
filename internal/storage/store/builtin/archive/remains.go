package archive

// A backup keeps a segment's store.Remains as a stub that is marked as lost, and so do the stores that it is restored to. Its pack
// is made up, so a store looks for the segment in every other (lost.go). Once it has expired, nothing is amiss.

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/cold"
)

func lostStub(h store.Heading, e entries) Stub {
	return Stub{Heading: h, Pack: cold.Pack{First: h.Number, Last: h.Head()}, Entries: compressor.EncodeAll(codec.Marshal(e), nil), Lost: true}
}

// entriesLeft are those of a lost segment.
func entriesLeft(r store.Remains, d store.Disposal) entries {
	if d.Expires(r.Heading.SegmentHeader) {
		return entries{Usage: r.Usage, Expired: true}
	}
	return entries{Keys: r.Keys, Usage: r.Usage, Filed: r.Filed, LacksIDs: r.LacksIDs}
}

func (s *Stub) errLost() error {
	return fmt.Errorf("%w segment %d: put it back, or record that with `store give-up`", store.ErrColdLost, s.Number)
}

// isSpent reports whether the stub is of a lost segment that has expired.
func (s *Stub) isSpent() bool {
	return s.Lost && (kept{Heading: s.Heading, stub: s}).deleted().Before > 0
}

// spend deletes the IDs from a lost segment's stub.
func (f folder) spend(k kept) error {
	e, unread := k.entries()
	old, err := f.stubs(k.Number)
	if err := errors.Join(unread, err); err != nil {
		return err
	}
	return f.saveStubs(old, []Stub{lostStub(k.Heading, entries{Usage: e.Usage, Expired: true})})
}

// dropStubs deletes some of a segment's hundred.
func (f folder) dropStubs(number uint64, drop func(Stub) bool) error {
	stubs, err := f.stubs(number)
	switch left := slices.DeleteFunc(slices.Clone(stubs), drop); len(left) {
	case len(stubs):
		return err
	case 0:
		return os.Remove(f.stubFile(number))
	default:
		return f.saveStubs(left, nil)
	}
}

func (k kept) remains() (store.Remains, error) {
	e, err := k.entries()
	return store.Remains{Heading: k.Heading, Keys: e.Keys, Usage: e.Usage, Filed: e.Filed, LacksIDs: e.LacksIDs}, err
}

// Remains returns those of a committed segment.
func (a *Archive) Remains(number uint64) (store.Remains, error) {
	k, err := a.committed(a.dir.walk(), number)
	if err != nil {
		return store.Remains{}, err
	}
	return k.remains()
}
