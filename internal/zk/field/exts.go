package field

import (
	"unsafe"

	"github.com/sliceproof/sliceproof/internal/zk/cpu"
)

// Unpack sets exts[i] to element i of v, for all of v's.
func Unpack(exts []Ext, v Vec) {
	mustFit(len(exts) == len(v)*Lanes)
	if cpu.AVX2 {
		avx2{}.unpack(exts, v)
	} else {
		plain{}.unpack(exts, v)
	}
}

// Repack inverts Unpack.
func Repack(v Vec, exts []Ext) {
	mustFit(len(exts) == len(v)*Lanes)
	if cpu.AVX2 {
		avx2{}.repack(v, exts)
	} else {
		plain{}.repack(v, exts)
	}
}

// Scatter adds each weights[i] to bins[i%2][indices[i]], and passes over an index that is out of range.
//
// The two sets of bins are equally long, and may be the same. Half of a layer's values can be one, as after a ReLU,
// and additions to one bin must wait for each other. With two sets they wait half as long.
func Scatter(bins [2][]Ext, indices []int32, weights []Ext) {
	mustFit(len(weights) == len(indices) && len(bins[0]) == len(bins[1]))
	if cpu.AVX2 {
		avx2{}.scatter(bins[0], bins[1], indices, weights)
	} else {
		plain{}.scatter(bins[0], bins[1], indices, weights)
	}
}

func (plain) unpack(exts []Ext, v Vec) {
	for i := range exts {
		exts[i] = v.At(i)
	}
}

func (plain) repack(v Vec, exts []Ext) {
	for i, w := range exts {
		v.Set(i, w)
	}
}

func (plain) scatter(bins, others []Ext, indices []int32, weights []Ext) {
	for i, index := range indices {
		if uint(index) < uint(len(bins)) {
			bins[index] = bins[index].Add(weights[i])
		}
		bins, others = others, bins
	}
}

// AsInt32s is the memory of some elements, so that integers can be converted where they are written.
func AsInt32s(elems []Elem) []int32 {
	return unsafe.Slice((*int32)(unsafe.Pointer(unsafe.SliceData(elems))), len(elems))
}

// Limbs is the memory of some extension elements, as four base elements for each.
func Limbs(exts []Ext) []Elem {
	return unsafe.Slice((*Elem)(unsafe.Pointer(unsafe.SliceData(exts))), len(exts)*len(Ext{}))
}
