package submit

// A table is read by the card of one pinned version, and its derived IDs depend on that reading. So a folder keeps
// to that version for those pins, whichever others are published later. It keeps the cards too, since the tenant may lose the model.

import (
	"context"
	"crypto/sha256"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/sliceproof/sliceproof/internal/base/durable"
	"github.com/sliceproof/sliceproof/internal/tool/receiptdir"
	"github.com/sliceproof/sliceproof/receipt"
)

// Readers returns the cards by which a folder's tables have been read for these pins. The first gave the inputs their order.
func Readers(dir string, pinned []receipt.Digest) (cards []*receipt.Card) {
	path := readerFile(dir, pinned)
	first := readCard(path)
	if first == nil || !slices.Contains(pinned, first.Commitment()) {
		return nil
	}
	for _, version := range pinned {
		if card := readCard(path + "-" + version.String()); card != nil && card.Commitment() == version {
			cards = append(cards, card)
		}
	}
	return slices.Insert(cards, 0, first)
}

// readCard returns nil unless the file has one.
func readCard(path string) *receipt.Card {
	file, _ := receiptdir.ReadFile(path, receipt.MaxSize)
	card, _ := receipt.ParseCard(file)
	return card
}

func (r *run) keepReaders(ctx context.Context) error {
	pinned := r.Config.Pinned[r.Model]
	kept := Readers(r.Out, pinned)
	for _, version := range r.ReadBy {
		if slices.ContainsFunc(kept, func(card *receipt.Card) bool { return card.Commitment() == version }) {
			continue
		}
		card, err := r.client.Card(ctx, version)
		if err != nil {
			return err
		}
		path := readerFile(r.Out, pinned)
		if kept = append(kept, card); len(kept) > 1 {
			path += "-" + version.String()
		}
		if err := durable.WriteFile(path, card.Bytes()); err != nil {
			return err
		}
	}
	return nil
}

func readerFile(dir string, pinned []receipt.Digest) string {
	pinned = slices.SortedFunc(slices.Values(pinned), func(a, b receipt.Digest) int { return slices.Compare(a[:], b[:]) })
	sum := sha256.Sum256(fmt.Appendln(nil, slices.Compact(pinned)))
	return filepath.Join(dir, fmt.Sprintf("card-%x", sum[:12]))
}
