// Package twin encrypts the segments of release 0.1.0 for a migration, and checks them for an audit.
//
// It promises that a twin has its segment's hash, entry, outcomes, receipts and leaves. It imports translog, vault and store.
package twin

// A twin is the byte 3, a mask of 32 bytes, and a segment of format 2. The mask turns its hash into the old one, which its child
// and earlier audits have kept. Anyone can make a mask, so a twin also holds the original, under all its tenants' keys, and an
// audit makes the twin again from that. Once one of those keys is gone, only a checkpoint vouches for the twin. So it may have no
// notice, and no outcome whose leaf is not in its tree. An audit then can't tell whose its other leaves were, or how many were
// padding.
//
// A tenant whose only row in the original was overtaken has no outcome in the twin, but the original needs its key too. In a twin
// that release 0.2.0 made it does not, so that row outlasts the tenant's erasure. It is only withheld from then on.

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/sliceproof/sliceproof/internal/storage/body"
	"github.com/sliceproof/sliceproof/internal/storage/keyring"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/translog"
	"github.com/sliceproof/sliceproof/internal/storage/vault"
	"github.com/sliceproof/sliceproof/receipt"
)

// Make returns the twin of a segment of format 1, in a generation. It is the same each time, and lacks what has been erased or has expired.
func Make(ctx context.Context, keys *vault.Keys, generation uint32, old *store.Segment, cards translog.Cards) (*store.Segment, error) {
	return makeTwin(ctx, keys, generation, old, cards, true)
}

func makeTwin(ctx context.Context, keys *vault.Keys, generation uint32, old *store.Segment, cards translog.Cards, withUnlisted bool) (*store.Segment, error) {
	ring, noRing := keys.RingWith(ctx, generation)
	block, noCard := translog.NewBlock(ctx, old, cards)
	b, err := keys.Open(ctx, old)
	var card *receipt.Card
	if i := slices.IndexFunc(old.Outcomes, func(o store.Outcome) bool { return o.Failure == "" }); i >= 0 && err == nil {
		card, err = cards(ctx, old.Outcomes[i].Header.Model)
	}
	if err := cmp.Or(noRing, noCard, err); err != nil {
		return nil, err
	}
	records, positions := block.Records()
	var unlisted []string
	if withUnlisted {
		unlisted = b.Unlisted()
	}
	s, err := b.MakeTwin(ring, generation, card, records, positions, unlisted)
	for i := 0; err == nil && i < len(s.Outcomes); i++ {
		o := &s.Outcomes[i]
		if err = keys.Hide(ctx, o); errors.Is(err, keyring.ErrErased) { // so nobody will look for its ID
			h := o.Header
			o.Header = store.Header{Key: store.Key{Tenant: h.Key.Tenant, ID: string(o.Leaf[:])}, ModelName: h.ModelName, Model: h.Model}
			o.Generation, err = 0, nil
		}
	}
	if err != nil {
		return nil, err
	}
	data, _ := s.Encode()
	if data, thinned := ring.Record().Disposal.Thin(data); thinned {
		return store.ParseSegment(data)
	}
	return s, nil
}

// Overtake makes a twin decide none of the requests that another segment does. Release 0.1.0 gave those a second outcome,
// if it ran on storage that had been migrated.
func Overtake(ctx context.Context, stores store.Store, s *store.Segment) error {
	if s.Expired() {
		return nil
	}
	listed := s.Outcomes
	s.Outcomes, s.Overtaken = nil, map[int]store.Outcome{}
	for i, o := range listed {
		if status, err := stores.Read(ctx, o.Header.Key); err != nil {
			return err
		} else if status.Known() && status.Segment != s.Number {
			s.Overtaken[i] = o
		} else {
			s.Outcomes = append(s.Outcomes, o)
		}
	}
	return nil
}

// ErrFalse rejects a twin that was not made of the segment whose hash it has.
var ErrFalse = errors.New("it is not the encryption of the segment that it stands for")

// Check ties a twin to its hash, by making it again. That needs the keys of all its tenants, so it may return keyring.ErrErased,
// a body.ErasedRow or store.ErrExpired.
func Check(ctx context.Context, keys *vault.Keys, b *body.Body, cards translog.Cards) error {
	if b.Expired() {
		return store.ErrExpired
	}
	if len(b.Overtaken) > 0 {
		return fmt.Errorf("%w, since it leaves out %d of its rows. A migration does that with a second outcome from release 0.1.0", ErrFalse, len(b.Overtaken))
	}
	ring, err := keys.RingWith(ctx, b.Period.Generation)
	if err != nil {
		return err
	}
	old, err := b.Original(ring)
	if err != nil || !old.Format1 {
		return cmp.Or(err, ErrFalse)
	}
	again, err := makeTwin(ctx, keys, b.Period.Generation, old, cards, b.Unlisted() != nil)
	if err != nil {
		return err
	}
	want, _ := again.Encode()
	if got, _ := b.Encode(); !bytes.Equal(got, want) {
		return ErrFalse
	}
	return nil
}
