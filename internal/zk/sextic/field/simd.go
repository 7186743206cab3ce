//go:build goexperiment.simd && amd64

package field

import "unsafe"

// view reinterprets the start of s as whole Ts, which are no smaller than an S.
func view[T, S any](s []S) []T {
	var t T
	n := uintptr(len(s)) / (unsafe.Sizeof(t) / unsafe.Sizeof(s[0]))
	return (*(*[]T)(unsafe.Pointer(&s)))[:n:n]
}

// aligned places a T at a cache line in space, which has 64 bytes to spare.
func aligned[T any](space []byte) *T {
	return (*T)(unsafe.Pointer(&space[-uintptr(unsafe.Pointer(&space[0]))%64]))
}

// lanes is the kernels' constants, filled without vector instructions.
var lanes = func() *[5][Lanes]uint32 {
	k := aligned[[5][Lanes]uint32](make([]byte, 6*64))
	for i := range uint32(Lanes) {
		k[0][i], k[3][i], k[4][i] = P, 2*i, 2*i+1
		k[1][i&^1], k[2][i|1] = pInverse, P
	}
	return k
}()

// total is the reduction of the sum of some lanes below P·2^32.
func total(lanes []uint64) Elem {
	var sum uint64
	for _, x := range lanes {
		sum = trim(sum + x)
	}
	return reduceWide(sum)
}
