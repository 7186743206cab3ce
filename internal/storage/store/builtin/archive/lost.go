package archive

// A stub is a copy of its segment only while it leads to a pack in this store's bucket. A restore may change the bucket, or leave
// none, and a disk from before it still has its stubs. This file finds those that lead nowhere, and puts files in their place.

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/cold"
)

// listTime is a little more than it takes to find that the bucket is silent.
const listTime = 3 * time.Second

// missing returns those of one hundred's stubs whose packs are not there. It does not ask a bucket that is known to be down.
func (a *Archive) missing(ctx context.Context, stubs []Stub) ([]Stub, error) {
	stubs = slices.DeleteFunc(slices.Clone(stubs), func(s Stub) bool { return s.Backup != nil }) // CopyBack finds out about those
	if a.tier == nil || len(stubs) == 0 {
		return stubs, nil
	}
	if a.tier.Silent() || a.trouble.down() {
		return nil, errSilent
	}
	soon, cancel := context.WithTimeout(ctx, listTime)
	defer cancel()
	listed, err := a.tier.List(soon, stubs[0].Number)
	if err != nil {
		if ctx.Err() == nil {
			a.trouble.noteList(err)
		}
		return nil, err
	}
	return slices.DeleteFunc(stubs, func(s Stub) bool { return slices.Contains(listed, s.Pack) }), nil
}

// CanFollow reports whether the bucket says that it has the packs of all of a Held's stubs.
func (a *Archive) CanFollow(ctx context.Context, stubs []Stub) bool {
	missing, err := a.missing(ctx, stubs)
	return err == nil && len(missing) == 0
}

// Doubt is for stubs that are taken though they can't be followed. If the bucket gives no verdict now, the scrub asks it again.
func (a *Archive) Doubt(ctx context.Context, stubs []Stub) {
	a.noteMissing(ctx, stubs)
	a.scrubbed.listAgain.Store(true)
}

func (a *Archive) noteMissing(ctx context.Context, stubs []Stub) (found bool, _ error) {
	missing, err := a.missing(ctx, slices.DeleteFunc(slices.Clone(stubs), func(s Stub) bool { return s.isSpent() }))
	for _, s := range missing {
		if s.Lost {
			a.trouble.noteLoss(&s, s.errLost())
		} else if a.tier == nil {
			a.trouble.noteLoss(&s, fmt.Errorf("segment %d is cold, and %w", s.Number, errNoTier))
		} else {
			a.trouble.noteLoss(&s, cold.Missing(s.Pack))
		}
	}
	return len(missing) > 0, err
}

// scrubHundreds is how many hundreds a turn of the scrub lists. One with a loss does not count, or the archive could be mended
// as far as that, and seem sound until the next turn.
const scrubHundreds = 64

// scrubPacks looks for every stub's pack, newest first. Listings cost money, so it makes one lap, and leaves later losses to Probe.
func (a *Archive) scrubPacks(ctx context.Context, at *scrubCursor) (more bool) {
	if moved := a.moved.Load(); at.hundreds == 0 && moved > 0 && (at.listAgain.Swap(false) || a.tier == nil) {
		at.hundreds = moved/cold.Hundred + 1
	}
	for left := scrubHundreds; at.hundreds > 0 && left > 0 && ctx.Err() == nil; at.hundreds-- {
		// With no tier each turn makes a whole lap, which must not read years of a backup's stubs. A later lap follows CopyBack.
		if inBackup, _ := a.InBackup(); a.tier == nil && at.hundreds <= inBackup/cold.Hundred {
			at.hundreds = 0
			break
		}
		stubs, _ := a.dir.stubs((at.hundreds - 1) * cold.Hundred) // a damaged file is fetched again
		if found, err := a.noteMissing(ctx, stubs); err != nil {
			return false
		} else if !found && a.tier != nil {
			left--
		}
	}
	return at.hundreds > 0
}

// ReplaceLost gives a file to each segment whose pack is known to be lost, if one of its copies can be read. Move then makes a new pack.
func (a *Archive) ReplaceLost(ctx context.Context, copies func(Item) []Held) (failure error) {
	for _, p := range a.trouble.lostPacks() {
		if ctx.Err() == nil {
			failure = cmp.Or(failure, a.replacePack(ctx, p, copies))
		}
	}
	return failure
}

func (a *Archive) replacePack(ctx context.Context, p cold.Pack, copies func(Item) []Held) (failure error) {
	stubs, err := a.dir.stubs(p.First)
	if err != nil {
		return err
	}
	for _, s := range stubs {
		if s.Pack == p {
			failure = cmp.Or(failure, a.replaceStub(ctx, &s, copies))
		}
	}
	if failure != nil {
		return failure
	}
	// The stubs go too, or they would be handed on with their neighbours.
	defer a.beginFiling()()
	err = a.dir.dropStubs(p.First, func(s Stub) bool { return s.Pack == p && a.dir.hasFile(s.Number) })
	if err == nil {
		a.trouble.forgetLoss(p)
	}
	return err
}

func (f folder) hasFile(number uint64) bool {
	_, _, err := segmentFile.Read(f.segment(number))
	return err == nil
}

func (a *Archive) replaceStub(ctx context.Context, s *Stub, copies func(Item) []Held) error {
	if a.dir.hasFile(s.Number) || s.isSpent() {
		return nil
	}
	if _, err := a.readCold(ctx, s); (a.tier != nil || s.Backup != nil) && !errors.Is(err, store.ErrColdLost) { // the pack may have been put back
		return err
	}
	return a.takeFullest(ctx, s, a.otherCopies(ctx, s, copies))
}

// otherCopies looks for a segment wherever its own stub does not lead. Any of the copies may be nil.
func (a *Archive) otherCopies(ctx context.Context, s *Stub, copies func(Item) []Held) [][]byte {
	found := [][]byte{a.FindCold(ctx, s.Head())} // since a restore may divide the segments into other packs
	for _, held := range copies(s.Head()) {
		if last := len(held.Stubs) - 1; last >= 0 && !held.Stubs[last].leadsLike(s) {
			held.Data, _ = fetchCold(ctx, a.tier, &held.Stubs[last])
		}
		found = append(found, held.Data)
	}
	return found
}

func (s *Stub) leadsLike(other *Stub) bool {
	return s.Pack == other.Pack && reflect.DeepEqual(s.Backup, other.Backup)
}

// takeFullest gives a segment that has a stub a file again.
func (a *Archive) takeFullest(ctx context.Context, s *Stub, found [][]byte) error {
	a.aging.Lock()
	defer a.aging.Unlock()
	d, own := a.Keyring().Disposal, kept{Heading: s.Heading, stub: s}
	var fullest []byte
	for _, data := range found {
		if data, _ = d.Thin(data); data != nil && (Held{Data: data}).Heading().Body == s.Body && partsLeft(data) >= partsLeft(fullest) {
			fullest = data
		}
	}
	// Only the stub says which of the index's entries are its own, so it stays until this store's keyring lets those expire.
	if fullest == nil || partsLeft(fullest) == 0 && !d.Expires(s.SegmentHeader) {
		return fmt.Errorf("%w: no store has another copy of segment %d", store.ErrColdLost, s.Number)
	}
	if a.noteForm(own); d.Expires(s.SegmentHeader) && own.tooFull(d) {
		e, err := own.entries()
		if err := errors.Join(err, a.forget(ctx, []expiry{{s.Heading, e}})); err != nil {
			return err
		}
	}
	return a.rewrite(s.Head(), fullest)
}
