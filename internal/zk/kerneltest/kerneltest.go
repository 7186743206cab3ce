// Package kerneltest is what the tests of field, poseidon2 and rs share:
// hostile operands, and a way to run on each instruction set. Only tests may
// import it. It imports only field and cpu.
package kerneltest

import (
	"math/rand/v2"

	"github.com/sliceproof/sliceproof/internal/zk/cpu"
	"github.com/sliceproof/sliceproof/internal/zk/field"
)

// EachCPU runs f as a subtest or sub-benchmark once for each instruction set
// that this machine has, ending with none. It must not run beside other tests.
func EachCPU[T interface{ Run(string, func(T)) bool }](t T, f func(T)) {
	avx512, avx2, slow := cpu.AVX512, cpu.AVX2, cpu.SlowWideProducts
	defer func() { cpu.AVX512, cpu.AVX2, cpu.SlowWideProducts = avx512, avx2, slow }()
	cpu.SlowWideProducts = false
	if avx512 {
		t.Run("avx512", f)
		cpu.SlowWideProducts = true
		t.Run("floats", f)
	}
	cpu.AVX512 = false
	if avx2 {
		t.Run("avx2", f)
	}
	cpu.AVX2 = false
	t.Run("plain", f)
}

// Source draws operands. Carries go wrong at the ends of a range, which uniform
// values never reach, so the seed also chooses how often they are extreme.
type Source struct {
	*rand.Rand
	style uint64
}

// Styles is the number of consecutive seeds that cover every kind of Source.
const Styles = 5

// NewSource returns a Source whose values are uniform if seed is 0.
func NewSource(seed uint64) *Source {
	return &Source{rand.New(rand.NewPCG(seed, 0)), seed % Styles}
}

// edges are extreme as Montgomery words or as the integers they stand for.
var edges = []field.Elem{
	0, 1, 2, field.P - 1, field.P - 2, field.P / 2, field.P/2 + 1, field.P / 3, 1 << 24, 1<<24 - 1, 1 << 30,
	field.One, field.One.Neg(), field.New(field.P / 2), field.New(field.P/2 + 1),
}

// Elem draws a base element.
func (s *Source) Elem() field.Elem {
	switch {
	case s.style == 1:
		return field.P - 1
	case s.style == 2:
		return field.P - 1 - field.Elem(s.IntN(256))
	case s.style == 3, s.style == 4 && s.IntN(2) == 0:
		return edges[s.IntN(len(edges))]
	}
	return field.Elem(s.Uint32N(field.P))
}

// Elems draws n base elements.
func (s *Source) Elems(n int) []field.Elem {
	elems := make([]field.Elem, n)
	for i := range elems {
		elems[i] = s.Elem()
	}
	return elems
}

// Columns draws count columns of n elements.
func (s *Source) Columns(count, n int) [][]field.Elem {
	columns := make([][]field.Elem, count)
	for i := range columns {
		columns[i] = s.Elems(n)
	}
	return columns
}

// Ext draws an extension element.
func (s *Source) Ext() field.Ext { return field.Ext(s.Elems(4)) }

// Vec draws a vector of the given number of packs.
func (s *Source) Vec(packs int) field.Vec {
	v := make(field.Vec, packs)
	for i := range packs * field.Lanes {
		v.Set(i, s.Ext())
	}
	return v
}
