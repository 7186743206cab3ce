//go:build goexperiment.simd && amd64

package poseidon2

import (
	"slices"
	"unsafe"

	"github.com/sliceproof/sliceproof/internal/zk/cpu"
	"github.com/sliceproof/sliceproof/internal/zk/field"
)

// A batch runs many permutations side by side, one to a lane. It holds floats with AVX-512 and
// Montgomery words with AVX2. The floats take more memory, so they give it its size.
type batch floats

const batchRows = 32

func (b *batch) words() *words { return (*words)(unsafe.Pointer(b)) }

// column holds one element for each row of a batch.
type column = [batchRows]field.Elem

// digests holds a digest for each row of a batch.
type digests = [digestSize]column

// Most entries of the internal diagonal come in pairs, d and -d. The narrow one has
// the first six of these.
//
// A round maps such a pair to (S + d·a, S - d·b), where S is the sum of
// the state, and S needs only u = a + b, which obeys
//
//	u[1] = d·(a - b) + 2S,    u[r+1] = d²·u[r-1] + 2S,    a - b = d·u[r-1].
//
// So a pair costs one multiply-add a round. A group holds u[r] at r%2.
var pairFactors = [pairCount]float64{1.0 / 2, 1.0 / 8, 1.0 / 256, 3, 4, 127, 1.0 / 16, 1.0 / 32, 1.0 / 64}

const pairCount, singleCount = 9, 5

// asFloat is an entry of a diagonal as a small multiple of 2^-9.
func asFloat(d field.Elem) float64 {
	return float64(int32(d.Mul(field.New(1<<9)).Add(field.New(1<<16)).Uint32())-1<<16) / (1 << 9)
}

// places lists the elements of the state that are paired, d's first, and those after
// element 0 that are not.
type places struct {
	pairs, singles int
	pairAt         [pairCount][2]int
	singleAt       [singleCount]int
}

func findPlaces(p *Instance) (k places) {
	for i := 1; i < p.Width; i++ {
		if partner := 1 + slices.Index(p.diagonal[1:], p.diagonal[i].Neg()); partner == 0 {
			k.singleAt[k.singles], k.singles = i, k.singles+1
		} else if j := slices.Index(pairFactors[:], asFloat(p.diagonal[i])); j >= 0 {
			k.pairAt[j], k.pairs = [2]int{i, partner}, k.pairs+1
		}
	}
	return k
}

// splat sets every lane of a vector. It uses no vector instructions, and so runs on every processor.
func splat[T, V any](vector *V, x T) {
	lanes := unsafe.Slice((*T)(unsafe.Pointer(vector)), unsafe.Sizeof(*vector)/unsafe.Sizeof(x))
	for i := range lanes {
		lanes[i] = x
	}
}

const cacheLine = 64

// batchSpace is room for a batch on the stack, which Go aligns to only 8 bytes.
// Pointers that step through it may end one group past it.
type batchSpace [unsafe.Sizeof(batch{}) + unsafe.Sizeof(floatGroup{}) + cacheLine]byte

// aligned places a T, which must hold no pointers, at a cache line in space.
// A vector that straddles two lines costs double to load or store.
func aligned[T any](space []byte) *T {
	return (*T)(unsafe.Pointer(&space[-uintptr(unsafe.Pointer(&space[0]))%cacheLine]))
}

func newAligned[T any]() *T {
	var t T
	return aligned[T](make([]byte, unsafe.Sizeof(t)+cacheLine))
}

// load sets element i of the input.
func (b *batch) load(i int, src *column) {
	if cpu.AVX512 {
		(*floats)(b).load(i, src)
	} else {
		b.words().load(i, src)
	}
}

// permute sets the state to p's permutation of the input. Unless sboxes is nil,
// it stores the input of S-box i in sboxes[i].
func (b *batch) permute(p *Instance, sboxes []*column) {
	f, w := narrowFloats, narrowWords
	if p == Wide {
		f, w = wideFloats, wideWords
	}
	if cpu.AVX512 {
		(*floats)(b).permute(f, sboxes)
	} else {
		b.words().permute(w, sboxes)
	}
}

// storeOutput sets dst to element i of the state, plus that of the input.
func (b *batch) storeOutput(dst *column, i int) {
	if cpu.AVX512 {
		(*floats)(b).storeOutput(dst, i)
	} else {
		b.words().storeOutput(dst, i)
	}
}

// compress sets dst to p.Compress of the input.
func (b *batch) compress(p *Instance, dst *digests) {
	b.permute(p, nil)
	for i := range dst {
		b.storeOutput(&dst[i], i)
	}
}
