package submit

// A table is read by the card of one pinned version, and its derived IDs depend on that reading. So a folder keeps
// to that version for those pins, whichever others are published later. It keeps the card too, since the tenant may lose the model.

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/sliceproof/sliceproof/internal/base/durable"
	"github.com/sliceproof/sliceproof/internal/tool/receiptdir"
	"github.com/sliceproof/sliceproof/receipt"
)

// Reader returns the card by which a folder's tables have been read for these pins, or nil, and the other versions that were found to be alike.
func Reader(dir string, pinned []receipt.Digest) (_ *receipt.Card, alike []receipt.Digest) {
	path := readerFile(dir, pinned)
	file, _ := receiptdir.ReadFile(path, receipt.MaxSize)
	card, err := receipt.ParseCard(file)
	if err != nil || !slices.Contains(pinned, card.Commitment()) {
		return nil, nil
	}
	for _, version := range pinned {
		if _, err := os.Stat(path + "-" + version.String()); err == nil {
			alike = append(alike, version)
		}
	}
	return card, alike
}

func (r *run) keepReader(ctx context.Context) (err error) {
	if len(r.Only) == 0 {
		return nil
	}
	path := readerFile(r.Out, r.Config.Pinned[r.Model])
	card, _ := Reader(r.Out, r.Config.Pinned[r.Model])
	if card == nil {
		if card, err = r.client.Card(ctx, r.Only[0]); err != nil {
			return err
		}
		err = durable.WriteFile(path, card.Bytes())
	}
	if card.Commitment() == r.Only[0] { // unless another run has begun the folder meanwhile
		for _, version := range r.Only[1:] {
			err = cmp.Or(err, durable.WriteFile(path+"-"+version.String()))
		}
	}
	return err
}

func readerFile(dir string, pinned []receipt.Digest) string {
	pinned = slices.SortedFunc(slices.Values(pinned), func(a, b receipt.Digest) int { return slices.Compare(a[:], b[:]) })
	sum := sha256.Sum256(fmt.Appendln(nil, slices.Compact(pinned)))
	return filepath.Join(dir, fmt.Sprintf("card-%x", sum[:12]))
}
