package archive

// This file is one archive's part in giving up a segment (store/losses.go). A cold segment's stub is its remains already. Any other gets a stub.

import (
	"context"
	"errors"
	"slices"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
)

// Lacking returns the segments from first to last, in one hundred, that are neither in this archive nor in their packs.
// It fails if a file or the bucket can't say.
//
// A segment that has just been committed is still staged, and the archive has no heading to tell it from a rival. It is not listed then.
func (a *Archive) Lacking(ctx context.Context, first, last uint64) (lacking []store.LostSegment, _ error) {
	var stubs []Stub
	staged := a.dir.stagedByNumber() // first, since a concurrent Promote moves a file from there
	for w, number := a.dir.walk(), first; number <= last; number++ {
		k, err := w.read(number)
		committed, unindexed := a.Find(number)
		switch sound := err == nil && (unindexed != nil || k.Head() == committed); {
		case unreadable(err):
			return nil, whyMissing(err)
		case sound && k.stub != nil:
			stubs = append(stubs, *k.stub)
		case !sound:
			lost := store.LostSegment{Number: number}
			if h, copied := a.copiedHeading(number); copied {
				lost.Heading = &h
			}
			if lost.Heading != nil || staged[number] == nil {
				lacking = append(lacking, lost)
			}
		}
	}
	unlisted, err := a.missing(ctx, stubs)
	if err != nil {
		return nil, noVerdict(err)
	}
	for _, s := range stubs {
		if !slices.Contains(a.trouble.lostPacks(), s.Pack) && !slices.ContainsFunc(unlisted, func(other Stub) bool { return other.Pack == s.Pack }) {
			continue
		}
		if _, err := a.readCold(ctx, &s); errors.Is(err, store.ErrColdLost) {
			lacking = append(lacking, store.LostSegment{Number: s.Number, Heading: &s.Heading, Buried: true})
		} else if err != nil {
			return nil, err
		}
	}
	return lacking, nil
}

// lacksPack is true only by the bucket's own word.
func (a *Archive) lacksPack(ctx context.Context, s *Stub) bool {
	_, err := a.readCold(ctx, s)
	return errors.Is(err, store.ErrColdLost)
}

// Salvage looks everywhere that a segment's hash leads: among the staged, those set aside, and the other packs of its hundred. If it finds no copy,
// it returns what the archive knows of the segment. Unless the segment has a stub, that takes a pass over the whole index, and may take several calls.
func (a *Archive) Salvage(ctx context.Context, h store.Heading) (s builtin.Salvage, _ error) {
	held, err := a.Get(h.Head())
	if err != nil && !errors.Is(err, ErrMissing) {
		return s, err
	}
	if s.HasCopy = held.Data != nil || a.FindAside(h.Head()) != nil; s.HasCopy {
		return s, nil
	}
	if s.HasCopy, err = a.isInAnyPack(ctx, h.Head()); s.HasCopy || err != nil {
		return s, err
	}
	if len(held.Stubs) > 0 {
		k := kept{Heading: h, stub: &held.Stubs[len(held.Stubs)-1]}
		e, _ := k.entries()
		s.Remains, err = k.remains()
		s.Complete = !k.stub.Lost || e.Expired || !e.LacksIDs && len(e.Keys)+len(e.Usage)+len(e.Filed) > 0
		return s, err
	}
	s.Remains = store.Remains{Heading: h, Usage: a.dir.copiedHeadings(h.Number)[h.Head()].usage()}
	if indexed, _ := a.Find(h.Number); indexed != h.Head() {
		return s, nil
	}
	s.Complete, err = a.gather(&s.Remains)
	s.Pending = !s.Complete
	return s, err
}

func (a *Archive) isInAnyPack(ctx context.Context, segment Item) (bool, error) {
	if a.tier == nil {
		return false, nil
	}
	packs, err := a.tier.List(ctx, segment.Number)
	for _, p := range packs {
		if p.First <= segment.Number && segment.Number <= p.Last.Number {
			segments, err := a.tier.ReadPack(ctx, p)
			if err != nil && !errors.Is(err, store.ErrColdLost) {
				return false, noVerdict(err)
			} else if err == nil && store.SegmentHash(segments[segment.Number-p.First]) == segment.Hash {
				return true, nil
			}
		}
	}
	return false, noVerdict(err)
}

// Bury gives a segment a stub, unless the archive has a sound file or stub of it.
func (a *Archive) Bury(r store.Remains) error {
	a.gathering.forget(r.Heading.Head())
	return a.PutStubs([]Stub{lostStub(r.Heading, entriesLeft(r, a.Keyring().Disposal))})
}
