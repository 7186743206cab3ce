package session

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/sliceproof/sliceproof/receipt"
)

// These bound the recent parts. A seal takes about 200 KB.
const keptParts, keptBytes = 256, 32 << 20

// recentParts are copies of the starts and seals of the last receipts, newest first. WebAssembly has no instruction for SHA-256, so to
// hash a known seal again would take ten times as long as all the rest of its receipt.
type recentParts struct {
	parts []*receipt.Shared
	size  int
}

// share is receipt.Share for a part that the caller goes on to change.
func (r *recentParts) share(part []byte) *receipt.Shared {
	if i := slices.IndexFunc(r.parts, func(known *receipt.Shared) bool { return equal(known.Bytes(), part) }); i >= 0 {
		known := r.parts[i]
		r.parts = slices.Insert(slices.Delete(r.parts, i, i+1), 0, known)
		return known
	}
	fresh := receipt.Share(bytes.Clone(part))
	r.parts, r.size = slices.Insert(r.parts, 0, fresh), r.size+len(part)
	for last := len(r.parts) - 1; last >= keptParts || r.size > keptBytes; last-- {
		r.size -= len(r.parts[last].Bytes())
		r.parts = slices.Delete(r.parts, last, last+1)
	}
	return fresh
}

// equal is bytes.Equal, which in WebAssembly compares a byte at a time.
func equal(a, b []byte) bool {
	if len(a) != len(b) {
		return false
	}
	for ; len(a) >= 32; a, b = a[32:], b[32:] {
		x, y := (*[32]byte)(a), (*[32]byte)(b)
		if word(x[:8])^word(y[:8])|(word(x[8:16])^word(y[8:16]))|(word(x[16:24])^word(y[16:24]))|(word(x[24:])^word(y[24:])) != 0 {
			return false
		}
	}
	return bytes.Equal(a, b)
}

func word(b []byte) uint64 { return binary.NativeEndian.Uint64(b) }
