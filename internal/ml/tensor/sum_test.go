package tensor_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/tensor"
	"github.com/sliceproof/sliceproof/internal/ml/tensor/tensortest"
)

var ranges = []tensor.Range{tensor.Byte, {Lo: -128, Hi: 127}, {Lo: -2000, Hi: 2000}, {Lo: -40000, Hi: 40000}}

func checkSum(t *testing.T, result tensor.Shape, rows int, terms []tensor.Term, arrays []*tensor.Array) {
	t.Helper()
	array := func(id tensor.ID) *tensor.Array { return arrays[id] }
	out := tensor.NewArray(tensor.Heap, result, rows, tensor.Int32)
	tensor.Fill(out.Ints, 12345)
	tensor.Sum(out, terms, array)
	for i, want := range tensortest.Sum(result, rows, terms, array) {
		if out.Ints[i] != int32(want) {
			t.Fatalf("%+v into %v, %d rows: value %d is %d, not %d", terms, result, rows, i, out.Ints[i], want)
		}
	}
}

func TestRandomSumsMatchTheDefinition(t *testing.T) {
	tensor.EachKernel(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(1, 2))
		for range 1500 {
			rows := []int{1, 2, 3, 17, 33}[random.IntN(5)]
			var shapes []tensor.Shape
			var arrays []*tensor.Array
			for i := range 4 {
				shapes = append(shapes, tensortest.Shape(random, 7))
				arrays = append(arrays, tensortest.Array(random, shapes[i], []int{1, rows}[i%2], ranges[random.IntN(len(ranges))]))
			}
			result := tensortest.Shape(random, 6)
			checkSum(t, result, rows, []tensor.Term{tensortest.Term(random, result, shapes), tensortest.Term(random, result, shapes)}, arrays)
		}
	})
}

// Runs of neighbouring elements are read at once, and these are longer than a line, or end within one.
func TestLongRunsMatchTheDefinition(t *testing.T) {
	random := rand.New(rand.NewPCG(9, 10))
	for range 300 {
		rows, result := []int{1, 3, 32}[random.IntN(3)], tensor.Shape{1 + random.IntN(4), 1 + random.IntN(40), 1 + random.IntN(40)}
		term, arrays := tensor.Times(3), make([]*tensor.Array, 2)
		for i := range arrays {
			shape, view := slices.Clone(result), tensor.Whole(tensor.ID(i), 3)
			for range random.IntN(3) {
				switch axis := random.IntN(3); random.IntN(3) {
				case 0:
					shape[axis], view.Indices[axis] = 1, tensor.Index{Axes: 1}
				case 1:
					view.Indices[axis].Offset = random.IntN(9) - 4
				default:
					shape[axis], view.Indices[axis].Steps = 2*result[axis], []tensor.Step{{Var: axis, Stride: 2}}
				}
			}
			arrays[i] = tensortest.Array(random, shape, []int{1, rows}[random.IntN(2)], ranges[random.IntN(len(ranges))])
			term.Factors = append(term.Factors, view)
		}
		checkSum(t, result, rows, []tensor.Term{term}, arrays)
	}
}

func dense(random *rand.Rand, width, fanIn, rows int) (tensor.Term, []*tensor.Array) {
	return tensor.Term{Coef: 1, Summed: []int{fanIn}, Factors: []tensor.View{tensor.At(0, 0, 1), tensor.At(1, 1)}}, []*tensor.Array{
		tensortest.Array(random, tensor.Shape{width, fanIn}, 1, tensor.Range{Lo: -255, Hi: 255}),
		tensortest.Array(random, tensor.Shape{fanIn}, rows, tensor.Byte),
	}
}

func TestLargeProductsMatchTheDefinition(t *testing.T) {
	tensor.EachKernel(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(3, 4))
		for _, size := range [][3]int{{37, 201, 1}, {70, 193, 300}, {2, 4, 129}, {33, 385, 6}} {
			term, arrays := dense(random, size[0], size[1], size[2])
			checkSum(t, tensor.Shape{size[0]}, size[2], []tensor.Term{term}, arrays)
		}
	})
}

func TestProductsOfTwoActivationsMatchTheDefinition(t *testing.T) {
	tensor.EachKernel(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(3, 5))
		for _, rows := range []int{7, 8, 32, 70} {
			shifted := tensor.At(1, 0, 3, 1)
			shifted.Indices[1].Offset = -1 // so one of the summed places is outside
			term := tensor.Term{Coef: -3, Summed: []int{5}, Factors: []tensor.View{tensor.At(0, 0, 3, 2), shifted}}
			arrays := []*tensor.Array{tensortest.Array(random, tensor.Shape{3, 5, 4}, rows, tensor.Int16), tensortest.Array(random, tensor.Shape{3, 5, 9}, rows, ranges[2])}
			checkSum(t, tensor.Shape{3, 9, 4}, rows, []tensor.Term{term, term, tensor.Times(11)}, arrays)
		}
	})
}

func TestNarrowArraysHoldTheirValues(t *testing.T) {
	tensor.EachKernel(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(5, 6))
		for _, r := range ranges {
			values, got := make([]int32, 101), make([]int32, 101)
			for i := range values {
				values[i] = int32(r.Lo + random.Int64N(r.Len()))
			}
			a := tensor.NewArray(tensor.Heap, tensor.Shape{len(values)}, 1, r)
			a.Write(values, 0)
			a.Read(got, 0)
			for i, v := range values {
				if got[i] != v || a.At(i) != v {
					t.Fatalf("%v: %d came back as %d and %d", r, v, got[i], a.At(i))
				}
			}
		}
	})
}

func TestRescaleAllIsRescale(t *testing.T) {
	tensor.EachKernel(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(7, 8))
		for _, multiplier := range []float32{0, 0.5, 0.25, 1.0 / 3, 1e-4, 3e38, 1e-40} {
			src, dst := make([]int32, 1003), make([]int32, 1003)
			for i := range src {
				src[i] = int32(random.Uint32()) >> random.IntN(32)
			}
			tensor.RescaleAll(dst, src, multiplier, -2048, 2047)
			for i, x := range src {
				if want := tensor.Rescale(x, multiplier, -2048, 2047); dst[i] != want {
					t.Fatalf("%d times %v gave %d, not %d", x, multiplier, dst[i], want)
				}
			}
		}
	})
}

func TestScalingAndShifting(t *testing.T) {
	tensor.EachKernel(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(1, 1))
		for n := 1; n < 32; n++ {
			x, y := tensortest.Array(random, tensor.Shape{n}, 1, tensor.Int32).Ints, tensortest.Array(random, tensor.Shape{n}, 1, tensor.Int32).Ints
			got := slices.Clone(x)
			tensor.ScaleAdd(got, -77, y, 5)
			tensor.Shift(got, n)
			for i := range got {
				if want := (y[i] - 77*x[i] + 5) >> n; got[i] != want {
					t.Fatalf("value %d of %d is %d, not %d", i, n, got[i], want)
				}
			}
		}
	})
}

func BenchmarkDense(b *testing.B) {
	for _, rows := range []int{1, 16, 512} {
		b.Run(fmt.Sprint(rows), func(b *testing.B) {
			term, arrays := dense(rand.New(rand.NewPCG(1, 1)), 976, 976, rows)
			out := tensor.NewArray(tensor.Heap, tensor.Shape{976}, rows, tensor.Int32)
			for b.Loop() {
				tensor.Sum(out, []tensor.Term{term}, func(id tensor.ID) *tensor.Array { return arrays[id] })
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*out.Len()), "ns/sum")
		})
	}
}
