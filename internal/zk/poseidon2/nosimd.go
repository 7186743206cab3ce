//go:build !goexperiment.simd || !amd64

package poseidon2

import "github.com/sliceproof/sliceproof/internal/zk/field"

// Without vector instructions, all the work is left to the plain twins.

func hashRowsBatched([]Digest, *Digest, [][]field.Elem, int) int   { return 0 }
func compressPairsBatched(_, _ []Digest) int                       { return 0 }
func skipBadNonces(_ *Digest, _, from, _ uint32) uint32            { return from }
func traceBatched(*[SBoxes][]field.Elem, *[Width][]field.Elem) int { return 0 }
func permuteVector(*[Width]field.Elem) bool                        { return false }
