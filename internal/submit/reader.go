package submit

// A table is read by the card of one pinned version, and its derived IDs depend on that reading. So a folder keeps
// to that version for those pins, whichever others are published later. It has an empty file for each such choice.

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/sliceproof/sliceproof/internal/durable"
	"github.com/sliceproof/sliceproof/receipt"
)

// Reader returns the pinned version by whose card a folder's tables have been read, if any have.
func Reader(dir string, pinned []receipt.Digest) (receipt.Digest, bool) {
	for _, version := range pinned {
		if _, err := os.Stat(readerMark(dir, pinned, version)); err == nil {
			return version, true
		}
	}
	return receipt.Digest{}, false
}

func (r *run) markReader() error {
	pinned := r.Config.Pinned[r.Model]
	if len(r.Only) == 0 || len(pinned) == 1 {
		return nil
	}
	return durable.WriteFile(readerMark(r.Out, pinned, r.Only[0]))
}

func readerMark(dir string, pinned []receipt.Digest, version receipt.Digest) string {
	pinned = slices.SortedFunc(slices.Values(pinned), func(a, b receipt.Digest) int { return slices.Compare(a[:], b[:]) })
	sum := sha256.Sum256(fmt.Appendln(nil, slices.Compact(pinned), version))
	return filepath.Join(dir, fmt.Sprintf("read-%x", sum[:12]))
}
