//go:build !goexperiment.simd || !amd64

package field

type (
	avx512 = plain
	avx2   = plain
)
