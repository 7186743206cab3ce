package submit

// A table is read by the card of one pinned version, and its derived IDs depend on that reading. So a folder keeps
// to that version for those pins, whichever others are published later. It keeps the card too, since the tenant may lose the model.

import (
	"context"
	"crypto/sha256"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/sliceproof/sliceproof/internal/durable"
	"github.com/sliceproof/sliceproof/internal/receiptdir"
	"github.com/sliceproof/sliceproof/receipt"
)

// Reader returns the card by which a folder's tables have been read for these pins, or nil.
func Reader(dir string, pinned []receipt.Digest) *receipt.Card {
	file, _ := receiptdir.ReadFile(readerFile(dir, pinned), receipt.MaxSize)
	if card, err := receipt.ParseCard(file); err == nil && slices.Contains(pinned, card.Commitment()) {
		return card
	}
	return nil
}

func (r *run) keepReader(ctx context.Context) error {
	pinned := r.Config.Pinned[r.Model]
	if len(r.Only) == 0 || Reader(r.Out, pinned) != nil {
		return nil
	}
	card, err := r.client.Card(ctx, r.Only[0])
	if err != nil {
		return err
	}
	return durable.WriteFile(readerFile(r.Out, pinned), card.Bytes())
}

func readerFile(dir string, pinned []receipt.Digest) string {
	pinned = slices.SortedFunc(slices.Values(pinned), func(a, b receipt.Digest) int { return slices.Compare(a[:], b[:]) })
	sum := sha256.Sum256(fmt.Appendln(nil, slices.Compact(pinned)))
	return filepath.Join(dir, fmt.Sprintf("card-%x", sum[:12]))
}
