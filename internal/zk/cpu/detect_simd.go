//go:build goexperiment.simd && amd64

package cpu

import (
	"simd/archsimd"

	"github.com/klauspost/cpuid/v2"
)

func detect() (avx512, avx2 bool) {
	avx2 = archsimd.X86.AVX2() && archsimd.X86.FMA()
	return avx2 && archsimd.X86.AVX512(), avx2
}

func isIntel() bool { return cpuid.CPU.VendorID == cpuid.Intel }
