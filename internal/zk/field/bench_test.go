package field_test

import (
	"fmt"
	"testing"

	"github.com/consensys/gnark-crypto/field/koalabear"
	"github.com/consensys/gnark-crypto/field/koalabear/extensions"

	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/kerneltest"
)

type call struct {
	name     string
	elements int
	run      func()
}

// calls returns a call of every kernel, with a destination of that many packs.
func calls(packs int) []call {
	src, n := kerneltest.NewSource(0), packs*field.Lanes
	v, c, double := []vec{src.Vec(packs), src.Vec(packs), src.Vec(packs), src.Vec(packs)}, src.Ext(), src.Vec(2*packs)
	dst, columns, long, coefs := src.Vec(packs), src.Columns(16, n), src.Elems(2*n), make([]ext, 16)
	bytes, shorts, ints := make([]uint8, n), make([]int16, n), make([]int32, n)
	all := []call{
		{"Dot", n, func() { field.Dot(v[0], v[1]) }},
		{"Split", n, func() { field.Split(dst, v[0], double) }},
		{"Fold", n, func() { field.Fold(dst, double, c) }},
		{"Combine", n * len(columns), func() { field.Combine(dst, columns, 0, coefs) }},
		{"Affine", n, func() { field.Affine(dst, c, columns[:4], coefs[:4]) }},
		{"SumProducts", n, func() { field.SumProducts(columns[0], columns[1:3], columns[3:5]) }},
		{"DotBase", n, func() { field.DotBase(v[0], columns[0]) }},
		{"FoldBase", n, func() { field.FoldBase(dst, long, c) }},
		{"AddBase", n, func() { field.AddBase(columns[0], columns[1], columns[2]) }},
		{"MulBase", n, func() { field.MulBase(columns[0], columns[1], columns[2]) }},
		{"SplitBase", n, func() { field.SplitBase(columns[0], columns[1], long) }},
		{"FromBytes", n, func() { field.FromBytes(columns[0], bytes) }},
		{"FromInt16s", n, func() { field.FromInt16s(columns[0], shorts) }},
		{"FromInt32s", n, func() { field.FromInt32s(columns[0], ints) }},
	}
	for _, k := range elementwiseKernels {
		all = append(all, call{k.name, n, func() { k.kernel(dst, v, c) }})
	}
	return all
}

func TestNoAllocations(t *testing.T) {
	kerneltest.EachCPU(t, func(t *testing.T) {
		for _, call := range calls(2) {
			if n := testing.AllocsPerRun(3, call.run); n > 0 {
				t.Errorf("%s: %v allocations", call.name, n)
			}
		}
	})
}

func BenchmarkKernels(b *testing.B) {
	for _, packs := range []int{4, 32} {
		for _, call := range calls(packs) {
			b.Run(fmt.Sprintf("%s/packs=%d", call.name, packs), func(b *testing.B) {
				kerneltest.EachCPU(b, call.measure)
			})
		}
	}
}

func BenchmarkExtMul(b *testing.B) {
	src := kerneltest.NewSource(0)
	x, y := src.Ext(), src.Ext()
	for b.Loop() {
		x = x.Mul(y)
	}
}

func BenchmarkExtAdd(b *testing.B) {
	src := kerneltest.NewSource(0)
	x, y := src.Ext(), src.Ext()
	for b.Loop() {
		x = x.Add(y)
	}
}

func BenchmarkGnark(b *testing.B) {
	for _, packs := range []int{4, 32} {
		n := packs * field.Lanes
		dst, x, y, base := make(extensions.Vector, n), make(extensions.Vector, n), make(extensions.Vector, n), make(koalabear.Vector, n)
		for _, call := range []call{
			{"Add", n, func() { dst.Add(x, y) }},
			{"Mul", n, func() { dst.Mul(x, y) }},
			{"Scale", n, func() { dst.ScalarMul(x, &y[0]) }},
			{"Dot", n, func() { x.InnerProduct(y) }},
			{"DotBase", n, func() { x.InnerProductByElement(base) }},
			{"Combine", n, func() { dst.MulAccByElement(base, &y[0]) }},
		} {
			b.Run(fmt.Sprintf("%s/packs=%d", call.name, packs), call.measure)
		}
	}
}

func (c call) measure(b *testing.B) {
	for b.Loop() {
		c.run()
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*c.elements), "ns/element")
}
