package float

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

// sums are the kinds of long sum. Each has a weight for x's i-th element in its j-th result, given the constants and y.
var sums = []struct {
	name   string
	got    func(b *Builder, x, y Float, weights []float32) Float
	weight func(y, weights []float32, i, j int) float32
}{
	{"sum", func(b *Builder, x, _ Float, _ []float32) Float { return b.ReduceSum(x) }, func(_, _ []float32, _, _ int) float32 { return 1 }},
	{"activations", func(b *Builder, x, y Float, _ []float32) Float {
		return b.Product(b.reshape(x, 1, 1, x.Shape[1]), b.reshape(y, 1, x.Shape[1], 1))
	}, func(y, _ []float32, i, _ int) float32 { return y[i] }},
	{"weights", func(b *Builder, x, _ Float, weights []float32) Float {
		return b.MatMul(x, b.NewWeights(weights, x.Shape[1]), nil)
	}, func(y, weights []float32, i, j int) float32 { return weights[i*len(weights)/len(y)+j] }},
}

func TestSumsAreAsAccurateAsFloat32sOrAreMarked(t *testing.T) {
	const k = 5
	type draw = func(r *rand.Rand) float32
	spread := func(bits, zeros float64) draw {
		return func(r *rand.Rand) float32 {
			return float32(r.NormFloat64() * math.Exp2(bits*(2*r.Float64()-1)) * float64(bit(r.Float64() >= zeros)))
		}
	}
	finite := func(r *rand.Rand) float32 {
		v := awkward(r)
		return []float32{v, 0}[bit(v-v != 0)]
	}
	tiny := func(r *rand.Rand) float32 { return spread(5, 0.2)(r) * 0x1p-135 }
	for name, c := range map[string]struct {
		inputs, weights draw
		mayBeMarked     bool
	}{
		"ordinary":        {spread(0, 0.5), spread(0, 0), false},
		"sparse weights":  {spread(3, 0.5), spread(0, 0.7), false},
		"no weights":      {spread(3, 0.5), spread(0, 1), false},
		"subnormal":       {tiny, spread(2, 0), false},
		"subnormal times": {spread(5, 0), tiny, false},
		"uneven":          {spread(50, 0.3), spread(12, 0), true},
		"very uneven":     {spread(50, 0.6), spread(30, 0.5), true},
		"awkward":         {finite, finite, true},
	} {
		for _, sum := range sums {
			for _, n := range []int{1, 2, 16, 3000, 40_000} {
				t.Run(fmt.Sprint(name, "/", sum.name, "/", n), func(t *testing.T) {
					t.Parallel()
					r := rand.New(rand.NewPCG(3, 4))
					weights, requests := make([]float32, n*k), make([][]float32, 1+40_000/(n+8))
					for i := range weights {
						weights[i] = c.weights(r)
					}
					for i := range requests {
						for j := range 2 * n {
							requests[i] = append(requests[i], []draw{c.inputs, c.weights}[j/n](r))
						}
					}
					results, flags := build(t, n, func(b *Builder, x, y Float) Float { return sum.got(b, x, y, weights) }).run(t, requests)
					worst, marked := 0.0, 0
					for row, in := range requests {
						if marked += bit(flags[row]); flags[row] {
							continue
						}
						for j, got := range results[row] {
							var want, size float64
							for i := range n {
								term := float64(in[i]) * float64(sum.weight(in[n:], weights, i, j))
								want, size = want+term, size+math.Abs(term)
							}
							worst = max(worst, math.Abs(float64(got)-want)/(size*0x1p-24+0x1p-149))
						}
					}
					t.Logf("at most %.1f × 2^-24 × Σ|w·x| off, and %d of %d are marked", worst, marked, len(requests))
					if !(worst <= 3) || marked > 0 && !c.mayBeMarked {
						t.Fail()
					}
				})
			}
		}
	}
}

// biased returns one column of a product with a bias, and the sum of its terms' sizes.
func biased(inputs, weights, bias []float32, column int) (sum, size float64) {
	sum, size = float64(bias[column]), math.Abs(float64(bias[column]))
	for i, x := range inputs {
		term := float64(x) * float64(weights[i*len(bias)+column])
		sum, size = sum+term, size+math.Abs(term)
	}
	return sum, size
}

// Some of these biases fit the weights' window, and the others must be added afterwards.
func TestABiasIsOneMoreTermOfAnySize(t *testing.T) {
	const n, k = 3, 2
	r := rand.New(rand.NewPCG(11, 12))
	draw := func(count int, center, bits float64) (values []float32) {
		for range count {
			values = append(values, float32(r.NormFloat64()*math.Exp2(center+bits*(2*r.Float64()-1))))
		}
		return values
	}
	for trial := range 60 {
		weights, bias := draw(n*k, float64(r.IntN(200)-130), 3), draw(k, float64(r.IntN(230)-140), float64(trial%3*12))
		requests := [][]float32{make([]float32, 2*n)}
		for center := range 260 {
			requests = append(requests, draw(2*n, float64(center-150), 10))
		}
		results, flags := build(t, n, func(b *Builder, x, _ Float) Float { return b.MatMul(x, b.NewWeights(weights, n), bias) }).run(t, requests)
		if !slices.Equal(results[0], bias) {
			t.Errorf("the bias %x alone gives %x", bias, results[0])
		}
		for row, in := range requests {
			for j, got := range results[row] {
				want, size := biased(in[:n], weights, bias, j)
				if got != float32(want) && !(math.Abs(float64(got)-want) <= 3*0x1p-24*size+0x1p-149) || flags[row] == isFinite(results[row]) {
					t.Fatalf("%x by %x, plus %x, gives %x with the flag %v, and not %x", in[:n], weights, bias, got, flags[row], want)
				}
			}
		}
	}
}

// One input picks a row of weights, however small some of them are beside their columns' others.
func TestEveryWeightKeepsAllItsBits(t *testing.T) {
	const n, k = 300, 200
	r, weights, requests := rand.New(rand.NewPCG(13, 14)), make([]float32, n*k), make([][]float32, n)
	for i := range weights {
		weights[i] = float32(r.NormFloat64())
	}
	for i := range requests {
		requests[i] = make([]float32, 2*n)
		requests[i][i] = 1
	}
	results, flags := build(t, n, func(b *Builder, x, _ Float) Float { return b.MatMul(x, b.NewWeights(weights, n), nil) }).run(t, requests)
	if !slices.Equal(slices.Concat(results...), weights) || slices.Contains(flags, true) {
		t.Error("some weight is changed, or marked")
	}
}

// Widths, carries and checks all change with the length, and each has a limit on its range.
func TestNoLengthOfASumIsRefused(t *testing.T) {
	b := newBuilder()
	for n := 1; n <= 500_000; n += 1 + n/20 {
		_, x := b.input(1, n)
		_, y := b.input(1, n)
		for _, sum := range sums {
			weights := slices.Repeat([]float32{0x1.777778p0}, n)
			if sum.got(b, x, y, weights); b.ops.Err() != nil {
				t.Errorf("%s of %d terms is refused", sum.name, n)
			}
		}
	}
}

func TestAnInputWithNoWeightsHidesNoOther(t *testing.T) {
	p := build(t, 2, func(b *Builder, x, _ Float) Float { return b.MatMul(x, b.NewWeights([]float32{0, 1}, 2), nil) })
	results, flags := p.run(t, [][]float32{{math.MaxFloat32, 0x1.234p-130, 0, 0}})
	if results[0][0] != 0x1.234p-130 || flags[0] {
		t.Errorf("got %x, with the flag %v", results[0], flags[0])
	}
}

func TestASumOfZerosIsPositiveAndOneThatIsNotFiniteIsMarked(t *testing.T) {
	for _, sum := range sums {
		p := build(t, 2, func(b *Builder, x, y Float) Float {
			s := sum.got(b, x, y, []float32{-1, -3})
			return b.Less(b.Like(s, 0), b.Div(b.Like(s, 1), s))
		})
		results, flags := p.run(t, [][]float32{{0, 0, -1, -3}, {inf, 1, -1, -3}, {notANumber, 1, -1, -3}})
		if results[0][0] != 1 || flags[0] || !flags[1] || results[2][0] != 0 {
			t.Errorf("%s gives %v, with the flags %v", sum.name, results, flags)
		}
	}
}

func TestASumOfIntegersIsExact(t *testing.T) {
	r, requests := rand.New(rand.NewPCG(7, 8)), make([][]float32, 5000)
	for i := range requests {
		a, b := float32(r.IntN(1<<24)), float32(r.IntN(1<<r.IntN(24)))
		requests[i] = []float32{a, b, 1, -a, 0, 0, 0, 0}
	}
	results, _ := build(t, 4, func(b *Builder, x, _ Float) Float { return b.ReduceSum(x) }).run(t, requests)
	for i, in := range requests {
		if results[i][0] != in[1]+1 {
			t.Fatalf("%v gives %v", in[:4], results[i])
		}
	}
}

func TestTheGreatestOfARowIsGos(t *testing.T) {
	const n = 3
	r, requests := rand.New(rand.NewPCG(9, 10)), make([][]float32, 50_000)
	for i := range requests {
		for range 2 * n {
			requests[i] = append(requests[i], awkward(r))
		}
	}
	results, _ := build(t, n, func(b *Builder, x, _ Float) Float { return b.ReduceMax(x) }).run(t, requests)
	for i, in := range requests {
		if got, want := results[i][0], slices.Max(in[:n]); got != want && (got == got || want == want) {
			t.Fatalf("%x gives %x", in[:n], got)
		}
	}
}

// As in attention, where the greatest probability meets a value that a Relu has made zero.
func TestAProductIsNotMarkedForOneSmallFactor(t *testing.T) {
	var requests [][]float32
	for depth := range 150 {
		small := float32(math.Ldexp(1.3, -depth))
		requests = append(requests, []float32{1, small, 0, 0, 0.03, 1})
	}
	for _, sum := range sums[1:] {
		results, flags := build(t, 3, func(b *Builder, x, y Float) Float { return sum.got(b, x, y, []float32{0, 0.03, 1}) }).run(t, requests)
		for i, in := range requests {
			if want := float64(in[1]) * float64(in[4]); flags[i] || math.Abs(float64(results[i][0])-want) > want*0x1p-22+0x1p-149 {
				t.Fatalf("%s: %v gives %v, with the flag %v", sum.name, in, results[i], flags[i])
			}
		}
	}
}
