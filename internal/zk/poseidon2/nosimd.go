//go:build !goexperiment.simd || !amd64

package poseidon2

import "github.com/sliceproof/sliceproof/internal/zk/field"

// Without vector instructions, all the work is left to the plain twins.

func (*Instance) hashRowsBatched([]Digest, *Digest, [][]field.Elem, int) int { return 0 }
func (*Instance) traceBatched(_, _ [][]field.Elem) int                       { return 0 }
func (*Instance) permuteVector(*[WideWidth]field.Elem) bool                  { return false }

func (*Instance) compressEachBatched(_, _ []Digest) int { return 0 }
func skipBadNonces(_ *Digest, _, from, _ uint32) uint32 { return from }
