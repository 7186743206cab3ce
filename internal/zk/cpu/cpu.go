// Package cpu says which vector kernels this process may run. It promises to allow none that the
// processor lacks. It imports nothing of the project.
//
// GODEBUG=cpu.avx512f=off and GODEBUG=cpu.avx2=off turn them off.
package cpu

// AVX512 and AVX2 are false unless the program was built for amd64 with
// GOEXPERIMENT=simd and the processor has those instructions. AVX2 includes
// fused multiply-add, and AVX512 implies AVX2. Only tests may change them.
var AVX512, AVX2 = detect()

// Kernels names the fastest kernels that this process may run.
func Kernels() string {
	switch {
	case AVX512:
		return "AVX-512"
	case AVX2:
		return "AVX2"
	}
	return "plain"
}

// SlowWideProducts says that AVX2, or doubles, multiply field elements faster than AVX-512's integers do. Go has no
// 512-bit widening product, and Intel's processors take three steps for the 64-bit one that stands in.
var SlowWideProducts = isIntel()
