package locked

// This file copies the log, a hundred at a time. It goes back to a hundred to renew its locks, to delete what has been erased or
// has expired, and to ask again for what the cluster could not give.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/archive"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/cold"
)

// hundredsAtOnce bounds the memory, since each hundred may hold some packs.
const hundredsAtOnce = 4

func (w *Writer) copyLog(ctx context.Context, from store.Blobs) error {
	lacking := w.hundredsWhere(func(h hundred) bool { return h.Lacks != "" })
	if err := w.reviseAll(ctx, from, lacking, 0); err != nil {
		return err
	}
	want := w.Held.Head
	for began := time.Now(); w.head().Number < want.Number; {
		first := hundredOf(w.head().Number + 1)
		next := make([]revised, min(4*hundredsAtOnce, hundredOf(want.Number)-first+1))
		err := inParallel(ctx, len(next), hundredsAtOnce, func(ctx context.Context, i int) (err error) {
			next[i], err = w.revise(ctx, from, first+i, min(want.Number, uint64(first+i+1)*cold.Hundred-1), 0)
			return err
		})
		for i := 0; i < len(next) && next[i].Last.Number > 0; i++ {
			if err := w.set(first+i, next[i]); err != nil {
				return err
			}
		}
		if err != nil || time.Since(began) > turn && w.head().Number < want.Number {
			return err
		}
	}
	if w.head() != want {
		return fmt.Errorf("segment %d is not the one that was committed", w.head().Number)
	}
	return nil
}

func (w *Writer) hundredsWhere(f func(hundred) bool) (indexes []int) {
	for i, h := range w.hundreds {
		if f(h) {
			indexes = append(indexes, i)
		}
	}
	return indexes
}

// reviseDue takes first the locks that end soonest.
func (w *Writer) reviseDue(ctx context.Context, from store.Blobs, deadline time.Time) (left bool, _ error) {
	due := w.hundredsWhere(func(h hundred) bool {
		return w.locker.isDue(h.Stubs) || !h.Tagged || h.Erasures != len(w.Held.Keyring.Disposal.Erased)
	})
	slices.SortStableFunc(due, func(a, b int) int { return cmp.Compare(w.hundreds[a].Stubs.Until, w.hundreds[b].Stubs.Until) })
	var failure error
	for some := range slices.Chunk(due, 4*hundredsAtOnce) {
		failure = cmp.Or(failure, w.reviseAll(ctx, from, some, 0)) // so that one bad hundred lets no other's lock end
		if ctx.Err() != nil || time.Now().After(deadline) {
			return some[len(some)-1] != due[len(due)-1], failure
		}
	}
	return false, failure
}

// reviseAll adds no segment, and goes on after a failure.
func (w *Writer) reviseAll(ctx context.Context, from store.Blobs, indexes []int, expireBefore int64) error {
	next, failures := make([]revised, len(indexes)), make([]error, len(indexes))
	err := inParallel(ctx, len(indexes), hundredsAtOnce, func(ctx context.Context, i int) error {
		next[i], failures[i] = w.revise(ctx, from, indexes[i], w.hundreds[indexes[i]].Last.Number, expireBefore)
		return nil
	})
	for i := range indexes {
		if next[i].Last.Number > 0 {
			failures[i] = w.set(indexes[i], next[i])
		}
	}
	return cmp.Or(err, cmp.Or(failures...))
}

// A revised is a hundred that has yet to take its place.
type revised struct {
	hundred
	parent store.Digest // of its first segment
}

func (w *Writer) set(i int, r revised) error {
	if i > 0 && w.hundreds[i-1].isKnown() && r.parent != w.hundreds[i-1].Last.Hash {
		return fmt.Errorf("segment %d does not follow the backup's", i*cold.Hundred)
	}
	if w.changed[i/pageHundreds] = true; i == len(w.hundreds) {
		w.hundreds = append(w.hundreds, hundred{})
	}
	if old := w.hundreds[i]; old.Last == r.Last && old.Entries < r.Entries && i <= hundredOf(w.index.Head.Number) {
		w.index = index{} // a lost segment has come back with more than its remains had
	}
	w.hundreds[i] = r.hundred
	return nil
}

// revise returns a hundred with all its segments up to the last, without the erased tenants or the periods before some time, and with its locks renewed
// if they were due. It copies again from the cluster whatever the bucket has lost.
func (w *Writer) revise(ctx context.Context, from store.Blobs, i int, last uint64, expireBefore int64) (none revised, err error) {
	ring, l := w.Held.Keyring, w.locker
	old := hundred{Stubs: ref{Until: l.given.Unix()}, Erasures: len(ring.Disposal.Erased)}
	var stubs []archive.Stub
	if i < len(w.hundreds) {
		old = w.hundreds[i]
		if stubs, err = w.stubs(ctx, old); errors.Is(err, errGone) {
			stubs, old.Stubs.Hash = nil, store.Digest{}
		} else if err != nil {
			return none, err
		}
	}
	packer := archive.Packer{
		From: from.Get, Keyring: ring, Disposal: store.Disposal{Erased: ring.Disposal.Erased, Before: expireBefore},
		Write: func(ctx context.Context, name string, object []byte) (*cold.BackupPack, error) {
			version, err := w.objects.PutLocked(ctx, name, object, l.given)
			return &cold.BackupPack{URL: w.url, Version: version}, verdict(name, err)
		},
	}
	update := func(thin bool) (err error) {
		stubs, err = packer.Update(ctx, stubs, max(1, uint64(i)*cold.Hundred), last, thin)
		return err
	}
	before := stubs
	if err := update(expireBefore > 0 || old.Erasures != len(ring.Disposal.Erased)); err != nil {
		return none, err
	}
	packsUntil := old.Stubs.Until
	if l.isDue(old.Stubs) { // only now, so that no lock of a pack with erased rows is renewed
		if stubs, err = w.keepPacks(ctx, stubs, before); err == nil {
			packer.SeekGivenUp = true
			err = update(false)
		}
		if packsUntil = l.given.Unix(); err != nil {
			return none, err
		}
	}
	if old.isKnown() && stubs[old.Last.Number-stubs[0].Number].Head() != old.Last {
		return none, archive.ErrOtherHistory
	}
	h := hundred{Last: stubs[len(stubs)-1].Head(), Erasures: len(ring.Disposal.Erased), Lacks: packer.Lacks(stubs), Tagged: true}
	for _, s := range packsOf(stubs) {
		h.Packs = append(h.Packs, packTag(s))
	}
	if h.Entries, h.Oldest, err = archive.Summarize(stubs); err == nil {
		h.Stubs, err = l.put(ctx, codec.Marshal(leadingTo("", stubs)), old.Stubs)
	}
	if h.Stubs.Until = min(h.Stubs.Until, packsUntil); err != nil {
		return none, err
	}
	return revised{h, stubs[0].Parent}, nil
}

// packsOf returns the first stub of each pack.
func packsOf(stubs []archive.Stub) []archive.Stub {
	return slices.DeleteFunc(slices.Clone(stubs), func(s archive.Stub) bool { return s.Backup == nil || s.Number != s.Pack.First })
}

func packTag(s archive.Stub) tag { return tagOf(s.Pack.String(), s.Backup.Version) }

// keepPacks renews the locks of the packs that some stubs have in common with the earlier ones. It leaves out the stubs of any pack that is gone.
func (w *Writer) keepPacks(ctx context.Context, stubs, earlier []archive.Stub) ([]archive.Stub, error) {
	packs := slices.DeleteFunc(packsOf(stubs), func(s archive.Stub) bool {
		return !slices.ContainsFunc(earlier, func(e archive.Stub) bool { return e.Backup != nil && *e.Backup == *s.Backup && e.Pack == s.Pack })
	})
	gone := make([]cold.Pack, len(packs))
	err := inParallel(ctx, len(packs), atOnce, func(ctx context.Context, i int) error {
		name := packs[i].Pack.String()
		err := errGone
		if !w.gone.has(packTag(packs[i])) {
			err = verdict(name, w.objects.Lock(ctx, name, packs[i].Backup.Version, w.locker.given))
		}
		if errors.Is(err, errGone) {
			gone[i], err = packs[i].Pack, nil
		}
		return err
	})
	return slices.DeleteFunc(stubs, func(s archive.Stub) bool { return slices.Contains(gone, s.Pack) }), err
}
