package receipt

import (
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"
	"strings"
)

// missing stands for a missing float in the raw digest. It is a NaN, so no number has these bits.
const missing = 0x7ff8 << 48

// rawDigest hashes a request's salt and its values as they were submitted (protocol.md,
// section 3). Many values share a code, so the codes alone would not bind the request.
// It ignores what has no meaning: the order of the tensors, and how a number is spelled.
//
// The raw digest is all that blinds the input commitment. Whoever has both can test
// guesses of the codes, so it must be deleted with the request.
func (r *Request) rawDigest() Digest {
	b := appendBytes([]byte("sliceproof raw digest"), r.Salt)
	byName := func(a, b Tensor) int { return strings.Compare(a.Name, b.Name) }
	for _, t := range slices.SortedStableFunc(slices.Values(r.Inputs), byName) {
		b = appendInt(appendBytes(appendBytes(b, t.Name), t.Datatype), len(t.Shape))
		for _, size := range t.Shape {
			b = binary.LittleEndian.AppendUint64(b, uint64(size))
		}
		b = slices.Grow(appendInt(b, t.Len()), 8*len(t.Data))
		for _, v := range t.Data {
			b = binary.LittleEndian.AppendUint64(b, canonical(t.Datatype, v))
		}
		for _, s := range t.Text {
			b = appendBytes(b, s)
		}
	}
	return sha256.Sum256(b)
}

// canonical returns the bits of the float64 that equals v as a value of its type.
func canonical(datatype string, v float64) uint64 {
	if datatype == "FP32" {
		v = float64(float32(v)) // so that JSON's 0.1 equals a binary tensor's
	}
	switch {
	case v == 0: // or -0
		return 0
	case math.IsNaN(v):
		return missing
	}
	return math.Float64bits(v)
}

// Fingerprint identifies a request's salt and values, whatever its ID and model. Unlike
// the raw digest, from which it is derived, it may be kept beside the input commitment.
func (r *Request) Fingerprint() Digest { return Claim{Raw: r.rawDigest()}.Fingerprint() }

// SaltNames lists what a salt key may have derived the request's salt from, given its result's ID. The first is that ID.
//
// The command prove numbers the requests that have no ID, and every run has those numbers. If one number had one salt, then showing a
// claim's would let anybody test guesses of that row in every other run. So such a salt depends on the values too, and is the last.
func (r *Request) SaltNames(id string) []string {
	if strings.Trim(id, "0123456789") != "" {
		return []string{id}
	}
	return []string{id, id + "#" + (&Request{Inputs: r.Inputs}).Fingerprint().String()}
}

// Fingerprint is that of the request which the claim was made of.
func (c Claim) Fingerprint() Digest {
	return sha256.Sum256(append([]byte("sliceproof fingerprint"), c.Raw[:]...))
}
