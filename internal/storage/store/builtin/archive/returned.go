package archive

// Suppose that a segment is given up with its IDs, which so become free, and that somebody then puts its file back on one store. Every
// index has passed the segment's stub, and would never read the file. Its requests would stay unknown, and could get second outcomes.
// So each store looks out for such a file, on its own disk and on the others', and enters the IDs that have not been used again.
// The same goes for a segment that was given up with its counts, which would stay out of the listings and the usage.

import (
	"cmp"
	"context"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2"

	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// soughtAtOnce bounds the segments that one call of EnterReturned asks the other stores for.
const soughtAtOnce = 16

// EnterReturned gives the index the segments that were given up, and have come back. copies may be nil.
// Entering a segment twice changes nothing, so nothing on disk says which have been, and each start enters them again.
func (a *Archive) EnterReturned(ctx context.Context, copies func(Item) []Held) (failure error) {
	ring, w := a.Keyring(), a.dir.walk()
	var lost []kept
	for number := range ring.GivenUp.All() {
		var entered bool
		a.withIndex(func(x *index) error { _, entered = x.returned.Load(number); return nil })
		if head, _ := a.Head(); entered || number > head.Number {
			continue
		}
		switch k, err := a.committed(w, number); {
		case err != nil || ring.Disposal.Expires(k.SegmentHeader):
		case k.stub != nil && k.stub.Lost:
			if e, _ := k.entries(); ring.GivenUp.Frees(number) || len(e.Usage) == 0 { // otherwise the stub has told the index all
				lost = append(lost, k)
			}
		default:
			failure = cmp.Or(failure, a.enterAgain(k))
		}
	}
	rand.Shuffle(len(lost), func(i, j int) { lost[i], lost[j] = lost[j], lost[i] })
	for i := 0; i < min(len(lost), soughtAtOnce) && copies != nil; i++ {
		for _, held := range copies(lost[i].Head()) {
			if last := len(held.Stubs) - 1; last >= 0 && !held.Stubs[last].Lost { // that store has moved it to the cold bucket since
				held.Data, _ = fetchCold(ctx, a.tier, &held.Stubs[last])
			}
			if data, _ := a.Keyring().Disposal.Thin(held.Data); len(data) > 0 && !a.dir.hasFile(lost[i].Number) {
				failure = cmp.Or(failure, a.rewrite(lost[i].Head(), data), a.enterAgain(kept{Heading: lost[i].Heading, data: data}))
			}
		}
	}
	return failure
}

func (a *Archive) enterAgain(k kept) error {
	a.aging.Lock() // so that the segment's entries are not deleted for their age in between
	defer a.aging.Unlock()
	e, err := k.entries()
	if err != nil || e.Expired || a.Keyring().Disposal.Expires(k.SegmentHeader) {
		return err
	}
	return a.withIndex(func(x *index) error {
		if err := x.countIfUncounted(k.Heading, e); err != nil {
			return err
		}
		if err := x.remember(expiry{k.Heading, e}); err != nil {
			return err
		}
		x.returned.Store(k.Number, true)
		return nil
	})
}

// countIfUncounted is for a segment that has not expired. The index lists such a segment exactly if it has counted it.
func (x *index) countIfUncounted(s store.Heading, e entries) error {
	if len(e.Usage) == 0 {
		return nil
	}
	x.writing.Lock()
	defer x.writing.Unlock()
	if _, closer, err := x.db.Get(positionKey(e.Usage[0].Tenant, store.PositionAt(s.Time, s.Number))); err == nil {
		return closer.Close()
	} else if err != pebble.ErrNotFound {
		return err
	}
	batch := x.db.NewBatch()
	defer batch.Close()
	if err := x.count(batch, s, e); err != nil {
		return err
	}
	return batch.Commit(pebble.NoSync)
}
