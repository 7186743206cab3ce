//go:build !goexperiment.simd || !amd64

package field

// This build has no vector kernels, and package cpu never asks for them.
type (
	avx512 = plain
	avx2   = plain
)

func (plain) addBase(_, _, _ []Elem) int { return 0 }
func (plain) subBase(_, _, _ []Elem) int { return 0 }
func (plain) mulBase(_, _, _ []Elem) int { return 0 }
