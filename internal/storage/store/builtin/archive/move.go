package archive

// This file moves old segments to the cold bucket. Each store does so by itself. All make the
// same packs, so the first writes each, and the others only read it back.
//
// Ten years of results don't fit on a store's disk, and an empty store would copy them for days. So a store keeps only a stub of
// each old segment: its header, hash, IDs and usage. The invariants are these:
//
//  1. A store deletes a sound file only after it has itself read the pack back, and has synced the stub.
//  2. A pack's name fixes its segments, since it ends in the last one's hash. So stores, and histories, that write one name write
//     the same chain, and none needs a lock. If their packs differ, some segments are stored twice.
//  3. Only a read of an old body needs the bucket. A stub has all that recovery, the index and the transparency log take from a
//     segment.
//  4. The ledger knows nothing of tiers. Recoveries and incarnations treat a stub as they do a file.
//  5. Only the bucket's own answer shows a loss, and a loss is a 503, never a 404.
//  6. A store writes a pack only once a majority have confirmed its incarnation, after it has read what is there. The write
//     replaces only the version that the store has read (cold.Tier.Write).
//  7. A store takes a stub that it can't follow only if no peer gives more, and is not sound while it knows of one (lost.go).
//
// Each store reads a random cold segment every few seconds, to notice a loss. It does not wait for a bucket that it knows to be
// silent, since a tenant's new results queue behind its old ones.

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/cold"
)

// duePack returns the first segments from one number to another that have files, are due by now and belong in one pack.
// It passes over what is damaged, and what release 0.1.0 left in the clear. The next pack begins at next, or later.
func (f folder) duePack(tier *cold.Tier, from, last uint64, now time.Time) (pack []kept, next uint64, _ error) {
	size := 0
	for number, err := range f.numbers("segments", slices.All) {
		if err != nil || number > last {
			return pack, from, err
		}
		if number < from {
			continue
		}
		if k, _ := f.walk().read(number); k.data != nil && !k.Format1 {
			size += len(k.data)
			if tier.Due(k.Time).After(now) || len(pack) > 0 && (size > cold.PackBytes || !joins(tier, pack[len(pack)-1], k)) {
				break
			}
			pack = append(pack, k)
		}
		from = number + 1
	}
	return pack, from, nil
}

func joins(tier *cold.Tier, before, k kept) bool {
	return k.Parent == before.Hash && k.Number%cold.Hundred != 0 && tier.Due(k.Time).Equal(tier.Due(before.Time))
}

// upload returns the stubs of some segments, once it has read from the bucket a pack that has all that they do, and
// nothing that the disposal deletes.
func upload(ctx context.Context, tier *cold.Tier, d store.Disposal, own []kept) ([]Stub, error) {
	p := cold.Pack{First: own[0].Number, Last: own[len(own)-1].Head()}
	there, err := tier.ReadPack(ctx, p)
	if err != nil && !errors.Is(err, store.ErrColdLost) {
		return nil, err
	}
	segments, stubs := make([][]byte, len(own)), make([]Stub, len(own))
	for i, k := range own {
		if segments[i], _ = d.Thin(k.data); there != nil && !bytes.Equal(there[i], segments[i]) {
			if theirs, _ := d.Thin(there[i]); partsLeft(theirs) > partsLeft(segments[i]) && (Held{Data: theirs}).Heading().Body == k.Body {
				segments[i] = theirs
			}
		}
		if stubs[i], err = newStub(segments[i], p); err != nil {
			return nil, err
		}
	}
	return stubs, tier.Write(ctx, p, segments)
}

// refillOthers is for a restore. The history that it undoes may have put the same segments in other packs, and thinned those. A store
// with an old disk can still have stubs that lead there.
func refillOthers(ctx context.Context, tier *cold.Tier, d store.Disposal, p cold.Pack, own []kept) error {
	listed, err := tier.List(ctx, p.First)
	for _, other := range listed {
		if other == p || other.First > p.Last.Number || other.Last.Number < p.First {
			continue
		}
		there, err := tier.ReadPack(ctx, other)
		for _, k := range own {
			data, _ := d.Thin(k.data)
			if i := k.Number - other.First; i < uint64(len(there)) && store.SegmentHash(there[i]) == k.Hash && partsLeft(data) > partsLeft(there[i]) {
				there[i] = data
			}
		}
		if there != nil { // even if it is the same, so that no late write replaces it
			err = tier.Write(ctx, other, there)
		}
		if err != nil && !errors.Is(err, store.ErrColdLost) {
			return err
		}
	}
	return err
}

// partsLeft tells which of two copies of a segment has been thinned less. Their lengths don't, since a part may be shorter than its hash.
func partsLeft(data []byte) int {
	s, err := store.ParseSegment(data)
	if err != nil || s.Expired() || s.Format1 {
		return 0
	}
	return 1 + len(slices.DeleteFunc(s.Sections, func(section []byte) bool { return section == nil }))
}

// leave puts the stubs of a pack in the place of its segments' files.
func (f folder) leave(stubs []Stub) error {
	old, err := f.stubs(stubs[0].Number)
	if unreadable(err) { // whereas the stubs of a damaged file are fetched again
		return err
	}
	if err := f.saveStubs(old, stubs); err != nil {
		return err
	}
	for _, s := range stubs {
		if err := os.Remove(f.segment(s.Number)); err != nil && !os.IsNotExist(err) {
			return err
		}
		if dir := filepath.Dir(f.segment(s.Number)); dir != filepath.Dir(f.segment(s.Number+1)) {
			os.Remove(dir) // unless something was passed over
		}
		if (s.Number+1)%cold.Hundred == 0 {
			os.Remove(f.headingFile(s.Number)) // and the scrub copies again the heading of any that was passed over
		}
	}
	return nil
}

// moveAll is Move for a folder that no store is using. It goes on until no more is due.
func (f folder) moveAll(ctx context.Context, tier *cold.Tier, d store.Disposal, from *uint64, last uint64) error {
	for {
		pack, next, err := f.duePack(tier, *from, last, time.Now())
		if *from = next; len(pack) == 0 || err != nil {
			return err
		}
		stubs, err := upload(ctx, tier, d, pack)
		if err == nil {
			err = refillOthers(ctx, tier, d, stubs[0].Pack, pack)
		}
		if err == nil {
			err = f.leave(stubs)
		}
		if err != nil {
			return err
		}
	}
}

// Move moves one pack to the cold bucket, and reports whether any was due. Only one goroutine may call it.
func (a *Archive) Move(ctx context.Context, now time.Time) (bool, error) {
	a.aging.Lock()
	defer a.aging.Unlock()
	head, _ := a.Head()
	from := a.unmoved.Swap(head.Number + 1)
	pack, next, err := a.dir.duePack(a.tier, from, head.Number, now)
	if len(pack) > 0 && err == nil {
		err = a.move(ctx, pack)
	}
	if a.trouble.noteMove(err); err != nil {
		next = from
	}
	a.mayMove(next)
	return len(pack) > 0, err
}

func (a *Archive) move(ctx context.Context, pack []kept) error {
	stubs, err := upload(ctx, a.tier, a.Keyring().Disposal, pack)
	if err != nil {
		return err
	}
	if (Held{Stubs: stubs}).TooThin(store.Disposal{}) { // an earlier attempt may have left a fuller pack under another name
		defer a.thinAgain(stubs[0].Number)
	}
	return a.replace(stubs[0].Pack.Last, func() error { return a.dir.leave(stubs) })
}

// replace changes how a segment is kept, unless the archive has been rewound since it was read.
func (a *Archive) replace(segment store.Head, change func() error) error {
	defer a.beginFiling()()
	if now, err := a.Find(segment.Number); now != segment {
		return errors.Join(fmt.Errorf("the archive no longer has segment %d", segment.Number), err)
	}
	defer a.mayMove(segment.Number)
	return change()
}

// mayMove has Move look at a segment, even if it has passed that.
func (a *Archive) mayMove(number uint64) {
	for from := a.unmoved.Load(); number < from && !a.unmoved.CompareAndSwap(from, number); {
		from = a.unmoved.Load()
	}
}
