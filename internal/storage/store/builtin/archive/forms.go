package archive

// This file keeps track of the segments that have been met in another store.Form than the keyring's. Nothing of it is on disk,
// since each lap of the scrub meets them again.

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/cold"
)

// deleted is store.Deleted.
func (k kept) deleted() store.Disposal {
	if k.stub == nil {
		return store.Deleted(k.data)
	}
	if e, _ := k.entries(); e.Expired {
		return store.Disposal{Before: k.Period.Time + 1}
	}
	return store.Disposal{Erased: k.stub.Erased}
}

// tooFull is that of a store.Form. A stub speaks for its pack as that was when the stub was made.
func (k kept) tooFull(d store.Disposal) bool {
	if k.stub == nil {
		return d.FormOf(k.data).TooFull
	}
	if !d.Expires(k.SegmentHeader) && (len(d.Erased) == 0 || k.stub.Lost) {
		return false
	}
	e, _ := k.entries()
	return !e.Expired && (d.Expires(k.SegmentHeader) || slices.ContainsFunc(e.Usage, func(u store.Usage) bool {
		return slices.Contains(d.Erased, u.Tenant) && !slices.Contains(k.stub.Erased, u.Tenant)
	}))
}

type wrongForms struct {
	mu   sync.Mutex
	full map[uint64]bool // by the first number of their hundred
	thin map[Item]gap
}

// A gap is what a segment lacks.
type gap struct {
	deleted store.Disposal
	// sought says that no store had a fuller copy, and resting that the segment has not been met since.
	sought, resting bool
}

// noteForm must be called after the segment has been read. The keyring then accounts for all that this store has deleted.
func (a *Archive) noteForm(k kept) {
	d := a.Keyring().Disposal
	if k.stub != nil && k.stub.Backup != nil {
		a.noteInBackup(k.stub)
	} else if k.tooFull(d) {
		a.thinAgain(k.Number)
	}
	deleted := k.deleted()
	a.wrong.mu.Lock()
	defer a.wrong.mu.Unlock()
	if was, known := a.wrong.thin[k.Head()]; !d.Covers(deleted) {
		a.wrong.thin[k.Head()] = gap{deleted: deleted, sought: was.sought}
	} else if known && k.data != nil { // it has been put back
		a.wrong.thin[k.Head()] = gap{deleted: was.deleted}
	}
}

// Lossy returns the first segment that is known to be too thin on every store, or 0.
func (a *Archive) Lossy() (first uint64) {
	for _, segment := range a.gaps(func(g gap) bool { return g.sought }) {
		first = min(cmp.Or(first, segment.Number), segment.Number)
	}
	return first
}

// thinAgain has Thin go back to a segment's hundred.
func (a *Archive) thinAgain(number uint64) {
	a.wrong.mu.Lock()
	defer a.wrong.mu.Unlock()
	a.wrong.full[max(1, number-number%cold.Hundred)] = true
}

// takeFull returns the beginning of a hundred that is to be thinned again, or 0.
func (w *wrongForms) takeFull() uint64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	for first := range w.full {
		delete(w.full, first)
		return first
	}
	return 0
}

// gaps lists the segments that lack something which the keyring can read, and for which f holds.
func (a *Archive) gaps(f func(gap) bool) (segments []Item) {
	d := a.Keyring().Disposal
	a.wrong.mu.Lock()
	defer a.wrong.mu.Unlock()
	for segment, g := range a.wrong.thin {
		if d.Covers(g.deleted) { // it came from a store that was ahead
			delete(a.wrong.thin, segment)
		} else if f(g) {
			segments = append(segments, segment)
		}
	}
	return segments
}

// Refill replaces each segment that is too thin by the fullest of its copies, and gives the index its IDs. copies fails unless it has
// heard from every store. If none has more, the segment stays for the sake of its other rows. Refill belongs to the goroutine that calls Move.
func (a *Archive) Refill(ctx context.Context, copies func(Item) ([]Held, error)) error {
	for _, segment := range a.gaps(func(g gap) bool { return !g.resting }) {
		others, unheard := copies(segment)
		whole, err := a.refill(ctx, segment, others)
		if err != nil || !whole && unheard != nil {
			return cmp.Or(err, unheard)
		}
		a.wrong.mu.Lock()
		if g := a.wrong.thin[segment]; whole {
			delete(a.wrong.thin, segment)
		} else if a.wrong.thin[segment] = (gap{g.deleted, true, true}); !g.sought {
			a.log.Error("a segment lacks outcomes that have not expired or been erased, and no store has them", "segment", segment.Number)
		}
		a.wrong.mu.Unlock()
	}
	return nil
}

func (a *Archive) refill(ctx context.Context, segment Item, copies []Held) (whole bool, _ error) {
	a.aging.Lock()
	defer a.aging.Unlock()
	own, err := a.Get(segment)
	if errors.Is(err, ErrMissing) { // it has been set aside, or is fetched as damaged
		return true, nil
	}
	var fullest []byte
	var had int
	for i, held := range append([]Held{own}, copies...) {
		if len(held.Stubs) > 0 && err == nil {
			held.Data, err = fetchCold(ctx, a.tier, &held.Stubs[len(held.Stubs)-1])
		}
		if err != nil {
			return false, err
		}
		if data, _ := a.Keyring().Disposal.Thin(held.Data); i == 0 {
			fullest, had = data, partsLeft(data)
		} else if partsLeft(data) > partsLeft(fullest) {
			fullest = data
		}
	}
	if whole = !a.Keyring().Disposal.FormOf(fullest).TooThin; whole || partsLeft(fullest) > had {
		s, err := store.ParseSegment(fullest)
		if err == nil {
			err = a.withIndex(func(x *index) error { return x.remember(expiry{own.Heading(), entriesOf(s)}) })
		}
		if err := cmp.Or(err, a.flush(ctx)); err != nil { // the file comes last, since it shows that the index may lack something
			return false, err
		}
		if err := a.rewrite(segment, fullest); err != nil {
			return false, err
		}
	}
	return whole, nil
}

// rewrite gives a segment another form, unless the archive has been rewound since it was read.
func (a *Archive) rewrite(segment Item, data []byte) error {
	return a.replace(segment, func() error { return a.dir.writeSegment(segment, data) })
}
