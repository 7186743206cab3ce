package proof

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/receipt"
)

// ErrOtherCard means that a card is not one that Compile makes of its model.
var ErrOtherCard = errors.New("the card is not the one that its model compiles to")

// A KeyTooLarge is the bytes that a slice's key needs while it is made.
type KeyTooLarge int64

func (k KeyTooLarge) Error() string {
	return fmt.Sprintf("one slice's key takes %d MiB to make", k>>20+1)
}

// Recompile returns the manifest that a card names, and believes nothing of the card but its choice of cuts and its columns' names.
// It makes no key that takes over so many bytes.
func Recompile(ctx context.Context, m *model.Model, card *receipt.Card, keyBytes int64) (*Manifest, error) {
	if !m.Matches(card) {
		return nil, model.ErrOtherModel
	}
	m.Inputs = card.Inputs
	sameShape := func(a, b receipt.Class) bool { return a.Rows == b.Rows && a.Cut() == b.Cut() }
	for _, cuts := range cutsFor(card) {
		d, err := newDraft(ctx, m, cuts, sizeClasses)
		if err != nil {
			return nil, err
		} else if !slices.EqualFunc(cardClasses(d.plans), card.Classes, sameShape) {
			continue
		} else if need := d.keyBytes(); need > keyBytes {
			return nil, KeyTooLarge(need)
		}
		manifest, err := d.finish(ctx, nil)
		if err != nil || manifest.card.Commitment() == card.Commitment() {
			return manifest, err
		}
		break
	}
	return nil, ErrOtherCard
}

// cutsFor lists the arguments of Compile that may have made a card. A cut that was pruned is not on the card, and may have pruned another's class.
func cutsFor(card *receipt.Card) (candidates [][]int) {
	var listed []int
	for _, c := range card.Classes {
		listed = append(listed, c.Slices)
	}
	listed = slices.Compact(slices.Sorted(slices.Values(listed)))
	finest := listed[len(listed)-1]
	for _, cuts := range [][]int{listed, Cuts(finest), {finest}} {
		if len(cuts) <= len(coarseCuts)+1 && !slices.ContainsFunc(candidates, func(c []int) bool { return slices.Equal(c, cuts) }) {
			candidates = append(candidates, cuts)
		}
	}
	return candidates
}

// A key that would take over mostWholeKey bytes is made a part at a time.
func mostWholeKey() int64 { return min(512<<20, localMemory()/2) }

// keyBytes allows for the largest slice's constants, of two bytes each, and for making their root.
func (d *draft) keyBytes() (most int64) {
	for _, p := range d.plans {
		for node := range p.Slices {
			key := class{p, p.Classes[0]}.sliceKey(node)
			for _, layout := range key.KeyLayouts(key.KeyOpening.LogRows) {
				making := layout.KeptBytes(key.KeyOpening)
				if making > mostWholeKey() {
					making = layout.RootBytes(key.KeyOpening)
				}
				most = max(most, making+2*int64(layout.Columns)<<layout.LogRows)
			}
		}
	}
	return most
}
