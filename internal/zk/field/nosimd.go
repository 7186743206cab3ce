//go:build !goexperiment.simd || !amd64

package field

// This build has no vector kernels, and package cpu never asks for them.
type (
	avx512 = plain
	avx2   = plain
)
