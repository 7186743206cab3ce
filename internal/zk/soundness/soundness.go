// Package soundness computes a proof's security level from its parameters. It promises to use proven
// bounds only, and no conjecture.
//
// The measure is round-by-round soundness: at b bits, no challenge turns a doomed
// transcript into a live one with a chance above 2^-b for each hash spent on it.
// A forger must then expect to compute 2^b hashes, however many proofs and
// rounds there are to try them on. The package imports only whir and hash.
package soundness

import (
	"math"

	"github.com/sliceproof/sliceproof/internal/zk/hash"
	"github.com/sliceproof/sliceproof/internal/zk/whir"
)

// Target is the level that every proof of the system must reach.
const Target = 100

// A Profile is everything that one proof's soundness depends on.
type Profile struct {
	Opening whir.Params `json:"opening"`
	// Exts is the length of a row of all the opened matrices together.
	Exts int `json:"words"`
	// Fractions counts the terms of the lookups, which bounds the degree of
	// their identity in its challenges. LookupGrind is the work before those.
	Fractions   int64 `json:"fractions"`
	LookupGrind int   `json:"lookup_grind"`
	// Degree bounds the degree of every other identity that a challenge tests.
	Degree int `json:"degree"`
}

// New returns a profile with as much grinding as its lookups need.
func New(opening whir.Params, matrices []whir.Layout, fractions int64, degree int) Profile {
	p := Profile{Opening: opening, Fractions: fractions, Degree: degree}
	for _, l := range matrices {
		p.Exts += l.Exts()
	}
	p.LookupGrind = max(0, int(math.Ceil(Target-p.identityBits(float64(fractions)))))
	return p
}

// identityBits is the Schwartz-Zippel bound, for each member of the list that the
// commitments bind.
func (p Profile) identityBits(degree float64) float64 {
	return whir.FieldBits - p.Opening.First().ListBits() - math.Log2(degree)
}

// Bits is the level of the weakest round.
func (p Profile) Bits() float64 {
	return min(
		p.Opening.Bits(p.Exts),
		p.identityBits(float64(p.Fractions))+float64(p.LookupGrind),
		p.identityBits(float64(p.Degree)),
		hash.CollisionBits)
}
