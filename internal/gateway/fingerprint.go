package gateway

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"
	"strings"

	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/receipt"
)

// fingerprint digests a request as it was submitted, so that a resubmission is
// told from a conflict without any version's quantization. It ignores what has no
// meaning: the order of the tensors, and how a number is spelled. It is kept for
// good, so it must never change.
func fingerprint(r *receipt.Request) store.Digest {
	data := []byte("sliceproof fingerprint 1")
	number := func(n uint64) { data = binary.BigEndian.AppendUint64(data, n) }
	text := func(s string) {
		number(uint64(len(s)))
		data = append(data, s...)
	}
	text(r.Model)
	text(string(r.Salt))
	byName := func(a, b receipt.Tensor) int { return strings.Compare(a.Name, b.Name) }
	for _, t := range slices.SortedStableFunc(slices.Values(r.Inputs), byName) {
		text(t.Name)
		text(t.Datatype)
		number(uint64(len(t.Shape)))
		for _, size := range t.Shape {
			number(uint64(size))
		}
		number(uint64(len(t.Data)))
		data = slices.Grow(data, 8*len(t.Data))
		for _, v := range t.Data {
			if t.Datatype == "FP32" {
				v = float64(float32(v)) // so that JSON's 0.1 equals a binary tensor's
			}
			if v == 0 {
				v = 0 // and -0 equals 0
			}
			number(math.Float64bits(v))
		}
	}
	return sha256.Sum256(data)
}
