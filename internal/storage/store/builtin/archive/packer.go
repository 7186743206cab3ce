package archive

// This file makes the packs, the stubs and the index of a locked backup. They are those that a store would make, so that a restore
// has only to download them.

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/checksummed"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/cold"
)

// A Packer brings a backup's hundreds up to date. It never gives up a part of a segment that the keyring can still read, whatever
// the cluster now has.
type Packer struct {
	From Source
	// Keyring is the cluster's.
	Keyring store.Keyring
	// Disposal is what may be deleted from the packs. It may lag behind the Keyring's, since an index must first forget what expires.
	Disposal store.Disposal
	// SeekGivenUp asks for the segments that were given up too, since the cluster may have them again.
	SeekGivenUp bool
	// Write stores a pack's object.
	Write func(_ context.Context, name string, object []byte) (*cold.BackupPack, error)
}

// Update returns the stubs of the segments from first to last, in one hundred. It fetches those that the old stubs lack, or lack
// parts of. With thin it also deletes from the old packs what the Disposal does.
func (p Packer) Update(ctx context.Context, old []Stub, first, last uint64, thin bool) ([]Stub, error) {
	had := map[uint64]*Stub{}
	rewritten := map[cold.Pack][][]byte{}
	for i, s := range old {
		had[s.Number] = &old[i]
		if _, read := rewritten[s.Pack]; read || s.Lost || !(thin && p.mayBeTooFull(&s) || p.lacks(&s) != "") {
			continue
		}
		segments, err := s.Backup.ReadExactly(ctx, s.Pack)
		if err != nil && !errors.Is(err, store.ErrColdLost) { // whereas the segments of a lost pack are fetched again
			return nil, store.Unavailable(err)
		}
		rewritten[s.Pack] = segments
	}
	w := packWriter{Packer: p, had: had, rewritten: rewritten}
	for ; first <= last; first += copyWindow {
		window := make([]Held, min(copyWindow, last+1-first))
		group, fetching := errgroup.WithContext(ctx)
		for i := range window {
			group.Go(func() (err error) {
				number := first + uint64(i)
				if window[i], err = p.segment(fetching, number, had[number], rewritten); err != nil {
					return fmt.Errorf("segment %d: %w", number, err)
				}
				return nil
			})
		}
		if err := group.Wait(); err != nil {
			return nil, err
		}
		for _, held := range window {
			if err := w.add(ctx, held); err != nil {
				return nil, err
			}
		}
	}
	err := w.flush(ctx)
	return w.stubs, err
}

// mayBeTooFull also holds for a segment with rows that were overtaken, since a stub does not say whose those are.
func (p Packer) mayBeTooFull(s *Stub) bool {
	k := kept{Heading: s.Heading, stub: s}
	return k.tooFull(p.Disposal) || len(s.Overtaken) > 0 && len(p.Disposal.Erased) > 0 && k.deleted().Before == 0
}

// lacks says what a segment lacks that the keyring can read, or returns "".
func (p Packer) lacks(s *Stub) string {
	d := p.Keyring.Disposal
	switch {
	case s.Lost && !p.Keyring.GivenUp.Has(s.Number) && !d.Expires(s.SegmentHeader):
		return fmt.Sprintf("segment %d has no body: put it back, or record that with `store give-up`", s.Number)
	case !s.Lost && !d.Covers(kept{Heading: s.Heading, stub: s}.deleted()):
		return fmt.Sprintf("segment %d lacks outcomes that have not expired or been erased", s.Number)
	}
	return ""
}

// Lacks names the first of some segments that lacks something which the keyring can read, or returns "". A later keyring may account for that.
func (p Packer) Lacks(stubs []Stub) (first string) {
	for i := 0; i < len(stubs) && first == ""; i++ {
		first = p.lacks(&stubs[i])
	}
	return first
}

// segment returns the data for a new pack, or else the one stub that is to stand for the segment.
func (p Packer) segment(ctx context.Context, number uint64, had *Stub, rewritten map[cold.Pack][][]byte) (own Held, _ error) {
	if had != nil {
		switch segments, isRewritten := rewritten[had.Pack]; {
		case had.Lost && (kept{Heading: had.Heading, stub: had}).tooFull(p.Disposal):
			r, err := kept{Heading: had.Heading, stub: had}.remains()
			if err != nil {
				return own, err
			}
			own.Stubs = []Stub{lostStub(had.Heading, entriesLeft(r, p.Disposal))}
		case had.Lost || !isRewritten:
			own.Stubs = []Stub{*had}
		case segments != nil:
			own.Data, _ = p.Disposal.Thin(segments[number-had.Pack.First])
		}
		mayBeBack := p.SeekGivenUp && had.Lost && !p.Keyring.Disposal.Expires(had.SegmentHeader)
		if own.Size() > 0 && p.lacks(had) == "" && !mayBeBack {
			return own, nil
		}
	}
	data, err := p.From(ctx, Item{Number: number})
	if lost, isLost := errors.AsType[*store.LostBody](err); isLost && own.Size() == 0 {
		r, err := lost.Read(ctx)
		return Held{Stubs: []Stub{lostStub(r.Heading, entriesLeft(r, p.Keyring.Disposal))}}, err
	} else if err != nil && own.Size() > 0 {
		return own, nil
	} else if err != nil {
		return own, err
	}
	switch h, err := store.ParseHeading(data); {
	case err != nil || h.Head() != store.BlobOf(number, data):
		return own, checksummed.ErrDamaged
	case h.Format1:
		return own, errors.New("it came in the clear, from a store that has yet to encrypt it: try again later")
	case had != nil && h.Head() != had.Head():
		return own, ErrOtherHistory
	}
	if data, _ = p.Keyring.Disposal.Thin(data); own.Data != nil && partsLeft(own.Data) >= partsLeft(data) {
		return own, nil
	}
	return Held{Data: data}, nil
}

// A packWriter gathers consecutive segments into packs.
type packWriter struct {
	Packer
	had       map[uint64]*Stub
	rewritten map[cold.Pack][][]byte

	stubs []Stub // of all that was added, but for the pending
	head  store.Head

	pending [][]byte
	size    int
}

func (w *packWriter) add(ctx context.Context, held Held) error {
	h := held.Heading()
	if w.head.Number > 0 && h.Parent != w.head.Hash {
		return fmt.Errorf("segment %d does not follow segment %d", h.Number, w.head.Number)
	}
	had := w.had[h.Number]
	if held.Data == nil || w.size+len(held.Data) > cold.PackBytes || had != nil && had.Pack.First == h.Number {
		if err := w.flush(ctx); err != nil {
			return err
		}
	}
	if w.head, w.stubs = h.Head(), append(w.stubs, held.Stubs...); held.Data != nil {
		w.pending, w.size = append(w.pending, held.Data), w.size+len(held.Data)
	}
	if had != nil && had.Pack.Last == w.head {
		return w.flush(ctx)
	}
	return nil
}

// flush keeps the old object of a pack that was read, and has come out the same.
func (w *packWriter) flush(ctx context.Context) (err error) {
	if len(w.pending) == 0 {
		return nil
	}
	pack := cold.Pack{First: w.head.Number + 1 - uint64(len(w.pending)), Last: w.head}
	var where *cold.BackupPack
	if slices.EqualFunc(w.rewritten[pack], w.pending, bytes.Equal) {
		where = w.had[pack.First].Backup
	} else if where, err = w.Write(ctx, pack.String(), pack.Encode(w.pending)); err != nil {
		return err
	}
	for _, data := range w.pending {
		stub, err := newStub(data, pack)
		if err != nil {
			return err
		}
		stub.Backup = where
		w.stubs = append(w.stubs, stub)
	}
	w.pending, w.size = nil, 0
	return nil
}

// Summarize returns how many entries some segments give an index, and the earliest period that has yet to be deleted from them, or 0.
func Summarize(stubs []Stub) (count int, oldest int64, _ error) {
	for i := range stubs {
		e, err := kept{stub: &stubs[i]}.entries()
		if err != nil {
			return 0, 0, err
		}
		if period := stubs[i].Period.Time; period > 0 && !e.Expired {
			oldest = min(cmp.Or(oldest, period), period)
		}
		count += 1 + len(e.Keys) + 2*len(e.Usage) + 2*len(e.Filed)
	}
	return count, oldest, nil
}

// StubSource reads the segments of a locked backup, given the stubs of any segment's hundred. It keeps the last pack, for a caller that reads in order.
// It gives what it can of a pack that is known to be gone, and fails for any other that it can't read.
func StubSource(isGone func(Stub) bool, stubsOf func(_ context.Context, number uint64) ([]Stub, error)) Source {
	var mu sync.Mutex
	var stubs []Stub
	var pack cold.Pack
	var segments [][]byte
	return func(ctx context.Context, item Item) (_ []byte, err error) {
		mu.Lock()
		defer mu.Unlock()
		if _, found := findStub(stubs, item.Number); !found {
			if stubs, err = stubsOf(ctx, item.Number); err != nil {
				stubs = nil
				return nil, err
			}
		}
		i, found := findStub(stubs, item.Number)
		if !found {
			return nil, ErrMissing
		}
		s := &stubs[i]
		if s.Lost || isGone(*s) {
			return s.salvage(ctx)
		}
		if s.Pack != pack {
			read, err := s.Backup.ReadExactly(ctx, s.Pack)
			if err != nil {
				return nil, noVerdict(err)
			}
			pack, segments = s.Pack, read
		}
		return segments[s.Number-pack.First], nil
	}
}

// salvage reads a segment alone, since the damage may be elsewhere in its pack. Or else it returns the segment's remains.
func (s *Stub) salvage(ctx context.Context) ([]byte, error) {
	k := kept{Heading: s.Heading, stub: s}
	if !s.Lost {
		tier, err := s.tier(nil)
		if err != nil {
			return nil, err
		}
		data, err := tier.Read(ctx, s.Pack, s.Head())
		if err != nil && !errors.Is(err, store.ErrColdLost) {
			return nil, noVerdict(err)
		} else if err == nil && k.deleted().Covers(store.Deleted(data)) { // a later version of the pack may have fewer rows
			return data, nil
		}
	}
	remains, err := k.remains()
	return nil, cmp.Or[error](err, remains.Lost(s.errLost()))
}
