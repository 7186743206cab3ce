package field

import (
	"unsafe"

	"github.com/sliceproof/sliceproof/internal/zk/cpu"
)

// Unpack sets words[i] to element i of v, for all of v's.
func Unpack(words []Ext, v Vec) {
	mustFit(len(words) == len(v)*Lanes)
	if cpu.AVX2 {
		avx2{}.unpack(words, v)
	} else {
		plain{}.unpack(words, v)
	}
}

// Repack inverts Unpack.
func Repack(v Vec, words []Ext) {
	mustFit(len(words) == len(v)*Lanes)
	if cpu.AVX2 {
		avx2{}.repack(v, words)
	} else {
		plain{}.repack(v, words)
	}
}

// Scatter adds each weights[i] to bins[indices[i]], and passes over an index that is out of range.
func Scatter(bins []Ext, indices []int32, weights []Ext) {
	mustFit(len(weights) == len(indices))
	if cpu.AVX2 {
		avx2{}.scatter(bins, indices, weights)
	} else {
		plain{}.scatter(bins, indices, weights)
	}
}

func (plain) unpack(words []Ext, v Vec) {
	for i := range words {
		words[i] = v.At(i)
	}
}

func (plain) repack(v Vec, words []Ext) {
	for i, w := range words {
		v.Set(i, w)
	}
}

func (plain) scatter(bins []Ext, indices []int32, weights []Ext) {
	for i, index := range indices {
		if uint(index) < uint(len(bins)) {
			bins[index] = bins[index].Add(weights[i])
		}
	}
}

// AsInt32s is the memory of some elements, so that integers can be converted where they are written.
func AsInt32s(elems []Elem) []int32 {
	return unsafe.Slice((*int32)(unsafe.Pointer(unsafe.SliceData(elems))), len(elems))
}

// Limbs is the memory of some words, as four elements for each.
func Limbs(words []Ext) []Elem {
	return unsafe.Slice((*Elem)(unsafe.Pointer(unsafe.SliceData(words))), len(words)*len(Ext{}))
}
