package tensor_test

import (
	"math/rand/v2"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/tensor"
	"github.com/sliceproof/sliceproof/internal/ml/tensor/tensortest"
)

// highBytes is an array of bytes from least on, most of which are the greatest.
func highBytes(random *rand.Rand, shape tensor.Shape, rows int, least int64) *tensor.Array {
	a := tensortest.Array(random, shape, rows, tensor.Range{Lo: least, Hi: least + 255})
	for i := range a.Bytes {
		if random.IntN(4) > 0 {
			a.Bytes[i] = 255
		}
	}
	return a
}

// Each pair is planted among small weights, at even and at odd places. The last ones are no signed bytes.
func TestExtremeWeightsDoNotSaturate(t *testing.T) {
	pairs := [][2]int16{{127, 127}, {-128, -128}, {127, 1}, {127, 2}, {-128, 0}, {-128, -1}, {127, -128}, {64, 65}, {128, 0}, {-129, 1}, {32767, -32768}}
	tensor.EachKernel(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(3, 4))
		for _, size := range [][3]int{{3, 70, 128}, {2, 32, 200}, {34, 7, 64}} {
			for _, pair := range pairs {
				term, arrays := dense(random, size[0], size[1], size[2])
				weights := arrays[0].Shorts
				for i := range weights {
					weights[i] >>= 3
				}
				for range len(weights)/50 + 3 {
					copy(weights[random.IntN(len(weights)):], pair[:])
				}
				arrays[1] = highBytes(random, arrays[1].Shape, size[2], -9)
				checkSum(t, tensor.Shape{size[0]}, size[2], []tensor.Term{term}, arrays)
			}
		}
	})
}

// Weights at the bound for paired quads, and just past it, are planted among small ones.
func TestPairedQuadsDoNotOverflow(t *testing.T) {
	planted := [][8]int16{
		{32, 32, 0, 0, 32, 32}, {32, 32, 0, 0, 32, 33}, {0, 0, -64, 0, 0, 0, 0, -64}, {0, 0, -64, 0, 0, 0, -1, -64},
		{127, -128, 0, 0, 2, 0}, {-128, 127, 0, 0, 1, -1}, {127, 127, -128, -128, 127, 127, -128, -128},
	}
	tensor.EachKernel(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(9, 10))
		for _, size := range [][3]int{{3, 70, 256}, {33, 530, 352}} {
			term, arrays := dense(random, size[0], size[1], size[2])
			weights := arrays[0].Shorts
			for i := range weights {
				weights[i] >>= 4
			}
			for i := range size[0] * (1 + size[1]/128) {
				copy(weights[i%size[0]*size[1]+8*random.IntN(size[1]/8):], planted[i%len(planted)][:])
			}
			arrays[1] = highBytes(random, arrays[1].Shape, size[2], -9)
			checkSum(t, tensor.Shape{size[0]}, size[2], []tensor.Term{term}, arrays)
		}
	})
}

// The windows pass the ends of their input, and read zeros there, which are no bytes if the input's least is 1 or -256.
func TestConvolutionsOfBytesMatchTheDefinition(t *testing.T) {
	const outputs, inputs, length, window = 2, 3, 8, 3
	x := tensor.At(1, 2, 1)
	x.Indices[1].Offset, x.Indices[1].Steps = -1, append(x.Indices[1].Steps, tensor.Step{Var: 3, Stride: 1})
	term := tensor.Term{Coef: -3, Summed: []int{inputs, window}, Factors: []tensor.View{tensor.At(0, 0, 2, 3), x}}
	tensor.EachKernel(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(5, 6))
		for _, rows := range []int{8, 50, 150} {
			for _, least := range []int64{1, 0, -77, -255, -256} {
				for _, most := range []int64{63, 127} {
					weights := tensortest.Array(random, tensor.Shape{outputs, inputs, window}, 1, tensor.Range{Lo: -most - 1, Hi: most})
					arrays := []*tensor.Array{weights, highBytes(random, tensor.Shape{inputs, length}, rows, least)}
					checkSum(t, tensor.Shape{outputs, length}, rows, []tensor.Term{term, term}, arrays)
				}
			}
		}
	})
}

// Both factors are activations here, so each request has its own left factor, in several groups.
func TestAttentionInBytesMatchesTheDefinition(t *testing.T) {
	const heads, tokens, width, rows = 2, 70, 10, 3
	term := tensor.Term{Coef: 1, Summed: []int{width}, Factors: []tensor.View{tensor.At(0, 0, 1, 3), tensor.At(1, 0, 2, 3)}}
	tensor.EachKernel(t, func(t *testing.T) {
		random, shape := rand.New(rand.NewPCG(7, 8)), tensor.Shape{heads, tokens, width}
		signed := func() *tensor.Array { return tensortest.Array(random, shape, rows, tensor.Range{Lo: -70, Hi: 70}) }
		checkSum(t, tensor.Shape{heads, tokens, tokens}, rows, []tensor.Term{term}, []*tensor.Array{signed(), signed()})
	})
}

// BenchmarkWeights times one layer of the 60M model, by the width of its weights.
func BenchmarkWeights(b *testing.B) {
	const width, rows = 968, 2048
	random := rand.New(rand.NewPCG(1, 2))
	for _, c := range []struct {
		name   string
		weight func() int
	}{
		{"7 bits", func() int { return random.IntN(128) - 64 }},
		{"7 bits, bell-shaped", func() int { return random.IntN(64) - random.IntN(64) }},
		{"8 bits normal", func() int { return int(min(max(37*random.NormFloat64(), -127), 127)) }}, // a line's largest is about 127
		{"8 bits uniform", func() int { return random.IntN(256) - 128 }},
		{"9 bits", func() int { return random.IntN(512) - 256 }},
	} {
		b.Run(c.name, func(b *testing.B) {
			term, arrays := dense(random, width, width, rows)
			for i := range arrays[0].Shorts {
				arrays[0].Shorts[i] = int16(c.weight())
			}
			out := tensor.NewArray(tensor.Heap, tensor.Shape{width}, rows, tensor.Int32)
			for b.Loop() {
				tensor.Sum(out, []tensor.Term{term}, func(id tensor.ID) *tensor.Array { return arrays[id] })
			}
			b.ReportMetric(width*width*rows*float64(b.N)/float64(b.Elapsed()), "products/ns")
		})
	}
}
