package archive

// A segment that has moved to the cold bucket leaves a stub. A hundred stubs share a file. Where a segment has both a
// file of its own and a stub, its own file counts. So a stub is written before that file is deleted, and is read after it.

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/klauspost/compress/zstd"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/checksummed"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/cold"
)

// A Stub has all of a segment that a store needs to recover, to rebuild its index and to sign for the log.
type Stub struct {
	store.Heading
	Pack    cold.Pack
	Entries []byte // compressed
	// Erased are the tenants whose sections had been deleted when it was made.
	Erased []string `cbor:",omitempty"`
	// Work is encoded. Release 0.2.0 leaves it out.
	Work []byte `cbor:",omitempty"`
	// Lost says that it was made of store.Remains.
	Lost bool `cbor:",omitempty"`
	// Backup says that the pack is not in the cold bucket, but in a locked backup (copyback.go).
	Backup *cold.BackupPack `cbor:",omitempty"`
}

// tier returns the one that has the stub's pack. own is the archive's, and may be nil.
func (s *Stub) tier(own *cold.Tier) (*cold.Tier, error) {
	switch {
	case s.Backup != nil:
		return s.Backup.Tier()
	case own != nil:
		return own, nil
	case s.Lost:
		return nil, s.errLost()
	}
	return nil, errNoTier
}

// size is about its bytes.
func (s *Stub) size() int { return 400 + len(s.Entries) + len(s.Work) }

// These fail only for a wrong option.
var (
	compressor, _   = zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1))
	decompressor, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1))
)

func newStub(data []byte, p cold.Pack) (Stub, error) {
	h, unparsed := store.ParseHeading(data)
	s, err := store.ParseSegment(data)
	if err := cmp.Or(unparsed, err); err != nil {
		return Stub{}, err
	}
	stub := Stub{Heading: h, Pack: p, Entries: compressor.EncodeAll(codec.Marshal(entriesOf(s)), nil), Work: codec.Marshal(workOf(s))}
	owners := slices.CompactFunc(slices.Clone(s.Listed()), func(a, b store.Outcome) bool { return a.Header.Key.Tenant == b.Header.Key.Tenant })
	for i := 0; i < min(len(owners), len(s.Sections)) && !s.Expired(); i++ {
		if s.Sections[i] == nil {
			stub.Erased = append(stub.Erased, owners[i].Header.Key.Tenant)
		}
	}
	return stub, nil
}

// stubFile has the stubs of a segment's hundred, and is named by the hundred's first number.
func (f folder) stubFile(number uint64) string {
	hundred := number / cold.Hundred
	return f.join("stubs", fmt.Sprintf("%06d", hundred/1000), fmt.Sprintf("%09d.stubs", hundred*cold.Hundred))
}

// stubs returns those of a segment's hundred, in order. There may be gaps.
func (f folder) stubs(number uint64) (stubs []Stub, _ error) {
	if err := checksummed.Load(f.stubFile(number), &stubs); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return stubs, nil
}

func findStub(stubs []Stub, number uint64) (int, bool) {
	return slices.BinarySearchFunc(stubs, number, func(s Stub, number uint64) int { return cmp.Compare(s.Number, number) })
}

// saveStubs writes a hundred's file. The new stubs take the place of any old ones with their numbers.
func (f folder) saveStubs(old, new []Stub) error {
	all := slices.Concat(new, old)
	slices.SortStableFunc(all, func(a, b Stub) int { return cmp.Compare(a.Number, b.Number) })
	return checksummed.Save(f.stubFile(all[0].Number), slices.CompactFunc(all, func(a, b Stub) bool { return a.Number == b.Number }))
}

// lastStub returns the highest number that has a stub. If the last file can't be read, it returns the highest that
// could be in it, unless a segment's own file shows how far that hundred has come.
func (f folder) lastStub(lastFile uint64) (uint64, error) {
	for first, err := range f.numbers("stubs", slices.Backward) {
		if err != nil {
			return 0, err
		}
		if stubs, err := f.stubs(first); len(stubs) > 0 {
			return stubs[len(stubs)-1].Number, nil
		} else if err != nil && lastFile < max(first, 1) {
			return first + cold.Hundred - 1, nil
		}
	}
	return 0, nil
}

// A kept is a segment as a folder has it: its data, or else its stub.
type kept struct {
	store.Heading
	data []byte
	stub *Stub
}

func (k kept) entries() (e entries, _ error) {
	if k.stub == nil {
		s, err := store.ParseSegment(k.data)
		if err != nil {
			return e, err
		}
		return entriesOf(s), nil
	}
	data, err := decompressor.DecodeAll(k.stub.Entries, nil)
	if err != nil {
		return e, err
	}
	return e, codec.Unmarshal(data, &e)
}

// A walk reads neighbouring segments, and their stubs' file only once.
type walk struct {
	dir   folder
	stubs []Stub
}

func (f folder) walk() *walk { return &walk{dir: f} }

// read returns whichever sound segment is in a number's place.
func (w *walk) read(number uint64) (kept, error) {
	path := w.dir.segment(number)
	data, hash, err := segmentFile.Read(path)
	if errors.Is(err, fs.ErrNotExist) {
		stub, unread := w.stub(number)
		if stub == nil {
			return kept{}, cmp.Or(unread, err)
		}
		return kept{Heading: stub.Heading, stub: stub}, nil
	} else if err != nil {
		return kept{}, err
	}
	h, err := store.ParseHeading(data)
	if err != nil || h.Head() != (store.Head{Number: number, Hash: hash}) {
		return kept{}, fmt.Errorf("%s is not segment %d", path, number)
	}
	return kept{Heading: h, data: data}, nil
}

// readExactly is read for a segment whose hash is known.
func (w *walk) readExactly(want store.Head) (kept, error) {
	k, err := w.read(want.Number)
	if err == nil && k.Hash != want.Hash {
		return kept{}, fmt.Errorf("%s holds something else", w.dir.segment(want.Number))
	}
	return k, err
}

// stub returns nil if there is none.
func (w *walk) stub(number uint64) (_ *Stub, err error) {
	if _, found := findStub(w.stubs, number); !found {
		w.stubs, err = w.dir.stubs(number)
	}
	if i, found := findStub(w.stubs, number); found {
		return &w.stubs[i], nil
	}
	return nil, err
}

// chainTo returns a stub that has just been read, after as many of its ancestors as its file has.
func (w *walk) chainTo(number uint64) []Stub {
	last, _ := findStub(w.stubs, number)
	first := last
	for first > 0 && w.stubs[first-1].Hash == w.stubs[first].Parent {
		first--
	}
	return w.stubs[first : last+1]
}
