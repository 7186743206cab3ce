package rs

import (
	"sync"
	"sync/atomic"

	"github.com/sliceproof/sliceproof/internal/zk/field"
)

// A table has the points ω^bitreverse(2i). They do not depend on the codeword's length, so one
// table serves every length and layer.
//
// The vector kernels multiply by them with one instruction, which adds two products of signed 16-bit
// numbers. Write a word in [-P, P] as x = l + 2^16·h, and let a ≡ w·2^16 and b ≡ w·2^32 be within P/2
// of zero, with the halves a0, a1, b0 and b1. Then
//
//	x·w ≡ (l·a1 + h·b1) + (l·a0 + h·b0)/2^16.
//
// Write the second sum as L + 2^16·H. Since P = 32512·2^16 + 1, dividing it by 2^16 gives H - 32512·L,
// which is a third such instruction. Low halves are at most 2^15 in magnitude, h at most 32512, and a1
// and b1 at most 16256. So the second sum is within 2^31 - 2^23, and the result within
// 16256·65280 + 32512·2^15 + 32641, which is less than P.
type table struct {
	words     []field.Elem
	low, high []uint32 // a0 and b0, and a1 and b1
}

// halves splits w·2^16 and w·2^32 for a table.
func halves(w field.Elem) (low, high uint32) {
	for i, shifted := range [...]uint32{w.Mul(field.New(1 << 16)).Uint32(), uint32(w)} {
		x := int32(shifted)
		if x > field.P/2 {
			x -= field.P
		}
		low |= uint32(uint16(x)) << (16 * i)
		high |= uint32(uint16((x+1<<15)>>16)) << (16 * i)
	}
	return low, high
}

var cache struct {
	growing  sync.Mutex
	twiddles atomic.Pointer[table]
}

// twiddlesFor returns a table of at least n/2 points.
func twiddlesFor(n int) *table {
	if t := cache.twiddles.Load(); t != nil && len(t.words) >= n/2 {
		return t
	}
	cache.growing.Lock()
	defer cache.growing.Unlock()
	if t := cache.twiddles.Load(); t != nil && len(t.words) >= n/2 {
		return t
	}
	words := append(make([]field.Elem, 0, n/2), field.One)
	for logN := 2; len(words) < n/2; logN++ {
		root := field.RootOfUnity(logN)
		for _, w := range words {
			words = append(words, w.Mul(root))
		}
	}
	t := &table{words, make([]uint32, len(words)), make([]uint32, len(words))}
	for i, w := range words {
		t.low[i], t.high[i] = halves(w)
	}
	cache.twiddles.Store(t)
	return t
}
