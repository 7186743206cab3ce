package float

// These tests are version 2's. Package exact holds ONNX Runtime to the same results, and the forgeries are in package lower.

import (
	"encoding/hex"
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/tensor"
)

// buildOnce is build for version 2.
func buildOnce(t testing.TB, n int, f operation) program {
	t.Helper()
	return build(t, n, func(b *Builder, x, y Float) Float { b.Once = true; return f(b, x, y) })
}

// The sums have every length, cancel each other in every place, and lie on and beside the midpoints of floats.
func TestLemma8RoundsEverySumToTheNearestFloat(t *testing.T) {
	for width := narrowest; width <= curveWidth; width++ {
		for _, count := range []int{4, 5, limbsIn(deepWindow, width)} {
			t.Run(fmt.Sprint(count, " of ", width), func(t *testing.T) {
				t.Parallel()
				var arguments [][]int64
				r, ends := rand.New(rand.NewPCG(uint64(width), 0)), append(edges(between(0, maxSum)), make([]int64, 100)...)
				for trial := range 6000 {
					sums := make([]int64, count)
					for i := r.IntN(count); i < count; i++ {
						sums[i] = ends[r.IntN(len(ends))] * (1 - 2*r.Int64N(2))
						if i > 0 && r.IntN(4) == 0 {
							sums[i] = max(-maxSum, min(r.Int64N(3)-1-sums[i-1]<<width, maxSum))
						}
					}
					if trial%2 == 0 {
						clear(sums)
						sums[r.IntN(count)] = (1<<24 + r.Int64N(1<<24) | 1) << r.IntN(3) * (1 - 2*r.Int64N(2))
						sums[r.IntN(count)] += r.Int64N(3) - 1
					}
					arguments = append(arguments, append(sums, []int64{216, 126, r.Int64N(500) - 100}[r.IntN(3)]))
				}
				ranges := append(slices.Repeat([]tensor.Range{between(-maxSum, maxSum)}, count), between(-100, 400))
				results := onIntegers(t, ranges, func(b *Builder, x []integer) []integer {
					return b.fieldsOf(b.totalOnce(tensor.Shape{1}, x[:count], width, x[count]))
				}, arguments)
				for i, in := range arguments {
					sum := new(big.Float).SetInt(joined(in[:count], width))
					if want, _ := sum.SetMantExp(sum, int(in[count])-126-width*(count-1)).Float32(); !isFloat(results[i], want) {
						t.Fatalf("%v gives %v, and not %x", in, results[i], want)
					}
				}
			})
		}
	}
}

// Package exact finds a float's limbs by this rule alone.
func TestLimbsAreTheNearestMultiplesOfEachPlace(t *testing.T) {
	for width := narrowest; width <= widest; width++ {
		count, arguments := limbsIn(onceWindow, width), every(from(0, 1), from(0, 80), edges(anyDigits))
		results := onIntegers(t, []tensor.Range{anyBit, between(0, 80), anyDigits}, func(b *Builder, x []integer) (each []integer) {
			b.Once = true
			l, _ := b.limbs(b.floatOf(x[0], number(127), x[2]), x[1], width, count)
			for i := range count {
				each = append(each, b.limb(l, i))
			}
			return each
		}, arguments)
		for i, in := range arguments {
			for k := 1; k <= count; k++ {
				got, _ := joined(results[i][:k], width).Float64()
				if got != math.Round(math.Ldexp(float64(in[2]*(1-2*in[0])), k*width-25-int(in[1]))) {
					t.Fatalf("%v gives the limbs %v of %d bits", in, results[i], width)
				}
			}
		}
	}
}

// A onceSum is one kind of long sum, with the terms of its j-th result. Its operands have n elements, and its weights n + 2 rows.
type onceSum struct {
	name  string
	kept  int // bits of a result that is not marked
	got   func(b *Builder, x, y Float, weights []float32) Float
	terms func(x, y, weights []float32, j int) [][2]float32
}

func layerWith(biases int) onceSum {
	return onceSum{fmt.Sprint(biases, " biases"), 8, func(b *Builder, x, _ Float, weights []float32) Float {
		n := x.Shape[1]
		k := len(weights) / (n + 2)
		return b.Affine(x, b.NewLayer(weights[:n*k], weights[n*k:][:biases*k], n))
	}, func(x, _, weights []float32, j int) (terms [][2]float32) {
		for i, v := range append(slices.Clone(x), 1, 1)[:len(x)+biases] {
			terms = append(terms, [2]float32{v, weights[i*len(weights)/(len(x)+2)+j]})
		}
		return terms
	}}
}

func pairsOf(x, y []float32) (terms [][2]float32) {
	for i := range x {
		terms = append(terms, [2]float32{x[i], y[i]})
	}
	return terms
}

var onceSums = []onceSum{
	{"sum", 24, sums[0].got, func(x, _, _ []float32, _ int) [][2]float32 { return pairsOf(x, slices.Repeat([]float32{1}, len(x))) }},
	{"activations", 24, sums[1].got, func(x, y, _ []float32, _ int) [][2]float32 { return pairsOf(x, y) }},
	layerWith(0), layerWith(1), layerWith(2),
}

// exactSum returns the float nearest to a sum of products, that sum as a double, and the sum of the products' sizes.
func exactSum(terms [][2]float32) (nearest float32, sum, size float64) {
	exact := new(big.Float).SetPrec(1000)
	for _, t := range terms {
		product := float64(t[0]) * float64(t[1])
		exact.Add(exact, big.NewFloat(product))
		size += math.Abs(product)
	}
	nearest, _ = exact.Float32()
	sum, _ = exact.Float64()
	return nearest, sum, size
}

// tally runs a sum, and counts its results that are marked, and the others that are not the nearest float. It fails if one of
// those has fewer bits than the sum promises, or is further off than float32's own sum could be.
func (s onceSum) tally(t *testing.T, weights []float32, requests [][]float32) (marked, inexact int) {
	n := len(requests[0]) / 2
	results, flags := buildOnce(t, n, func(b *Builder, x, y Float) Float { return s.got(b, x, y, weights) }).run(t, requests)
	for row, in := range requests {
		if marked += bit(flags[row]); flags[row] {
			continue
		}
		for j, got := range results[row] {
			nearest, sum, size := exactSum(s.terms(in[:n], in[n:], weights, j))
			inexact += bit(got != nearest)
			off, rounding := math.Abs(float64(got)-sum), 0x1p-24*math.Abs(sum)+0x1p-148
			if !(off <= rounding+math.Ldexp(math.Abs(float64(got)), -s.kept) && off <= rounding+3*0x1p-24*size) {
				t.Fatalf("%s: %x by %x gives %x in column %d, and not %x", s.name, in, weights, got, j, sum)
			}
		}
	}
	return marked, inexact
}

func drawn(n int, f func(i int) float64) []float32 {
	values := make([]float32, n)
	for i := range values {
		values[i] = float32(f(i))
	}
	return values
}

func TestOrdinarySumsAreTheNearestFloatAndAreNotMarked(t *testing.T) {
	const k = 8
	type draw = func(r *rand.Rand, i int) float64
	normal := func(r *rand.Rand, _ int) float64 { return r.NormFloat64() }
	for name, c := range map[string]struct{ inputs, weights draw }{
		"normal":                    {normal, normal},
		"months":                    {func(r *rand.Rand, i int) float64 { return float64(r.IntN(10) + 202401*bit(i == 0)) }, normal},
		"whole numbers with ties":   {func(r *rand.Rand, _ int) float64 { return float64(r.IntN(8193) - 4096) }, func(r *rand.Rand, _ int) float64 { return float64(r.IntN(8193)) }},
		"terms that cancel to 0":    {func(r *rand.Rand, _ int) float64 { return 0.3 * float64(r.IntN(3)-1) }, func(r *rand.Rand, _ int) float64 { return 0.7 * float64(r.IntN(3)-1) }},
		"sparse weights and biases": {normal, func(r *rand.Rand, _ int) float64 { return r.NormFloat64() * float64(r.IntN(2)) }},
	} {
		for _, sum := range onceSums {
			for _, n := range []int{3, 20, 700} {
				t.Run(fmt.Sprint(name, "/", sum.name, "/", n), func(t *testing.T) {
					t.Parallel()
					r, requests := rand.New(rand.NewPCG(3, 4)), make([][]float32, 10+10_000/(n+10))
					for row := range requests {
						requests[row] = append(drawn(n, func(i int) float64 { return c.inputs(r, i) }), drawn(n, func(i int) float64 { return c.weights(r, i) })...)
					}
					if marked, inexact := sum.tally(t, drawn((n+2)*k, func(i int) float64 { return c.weights(r, i) }), requests); marked+inexact > 0 {
						t.Errorf("of %d requests, %d are marked, and %d results are not the nearest float", len(requests), marked, inexact)
					}
				})
			}
		}
	}
}

// Two terms of any size cancel, and leave the others. The first two weights of each column are alike.
func TestASumOfDroppedBitsIsMarked(t *testing.T) {
	const n, k = 6, 3
	for _, sum := range onceSums {
		r, requests := rand.New(rand.NewPCG(5, 6)), make([][]float32, 2500)
		weights := drawn((n+2)*k, func(int) float64 { return r.NormFloat64() })
		copy(weights[k:2*k], weights)
		for row := range requests {
			depth := row % 250
			requests[row] = drawn(2*n, func(i int) float64 { return math.Ldexp(r.NormFloat64(), -depth/2*bit(i < n)) })
			huge := float32(math.Ldexp(1+r.Float64(), depth/2))
			requests[row][0], requests[row][1], requests[row][n+1] = huge, -huge, requests[row][n]
		}
		if marked, _ := sum.tally(t, weights, requests); marked == 0 {
			t.Errorf("%s: none is marked", sum.name)
		}
		mild := slices.DeleteFunc(requests, func(in []float32) bool { return in[0] > 0x1p10 })
		if marked, _ := sum.tally(t, weights, mild); marked > 0 {
			t.Errorf("%s: %d are marked whose terms are under 2^20 apart", sum.name, marked)
		}
	}
}

// A sum whose exponent is never low is rounded with fewer ops. These sums are a few units, at the least exponent of each range.
func TestNoRangeOfExponentsLeavesASubnormalSumUnrounded(t *testing.T) {
	t.Parallel()
	const count, width = 5, 10
	for least := int64(0); least < 30; least++ {
		var arguments [][]int64
		for units := int64(-9); units <= 9; units++ {
			arguments = append(arguments, []int64{0, 0, 0, 0, units, least})
		}
		ranges := append(slices.Repeat([]tensor.Range{between(-1<<20, 1<<20)}, count), between(least, 400))
		results := onIntegers(t, ranges, func(b *Builder, x []integer) []integer {
			return b.fieldsOf(b.totalOnce(tensor.Shape{1}, x[:count], width, x[count]))
		}, arguments)
		for i, in := range arguments {
			if want := float32(math.Ldexp(float64(in[count-1]), int(least)-126-width*(count-1))); !isFloat(results[i], want) {
				t.Fatalf("%v gives %v, and not %x", in, results[i], want)
			}
		}
	}
}

// A long row is marked by its greatest gap, and an ordinary layer finds its zeros by their depth. Here one column's first two weights
// are alike, and the last input has no weights.
func TestOneCancelledResultMarksALongRow(t *testing.T) {
	t.Parallel()
	const n, k, huge = 4, longRow + 3, 0x1.3p70
	r := rand.New(rand.NewPCG(11, 12))
	for _, j := range []int{0, 17, k - 1} {
		weights := drawn((n+2)*k, func(i int) float64 { return float64((1 + r.IntN(8) + 8*bit(i < k)) * bit(i/k != n-1)) })
		weights[j], weights[k+j], weights[n*k+j] = 1, 1, -weights[2*k+j]
		p := buildOnce(t, n, func(b *Builder, x, y Float) Float { return layerWith(1).got(b, x, y, weights) })
		for in, want := range map[[2 * n]float32]bool{
			{huge, -huge, 0.3, 0}: true, {0x1p-149, 0, 1, 0}: true, {huge, 0, 0.3, 0}: false, {0, 0, 1, 0}: false, {0, 0, 1, 0x1p127}: false,
		} {
			if _, flags := p.run(t, [][]float32{in[:]}); flags[0] != want {
				t.Errorf("column %d of %x has the flag %v", j, in[:n], flags[0])
			}
		}
	}
}

func TestNoScaleOfALayerLosesATermUnmarked(t *testing.T) {
	t.Parallel()
	const n, k = 3, 3
	r := rand.New(rand.NewPCG(23, 24))
	near := func(exponent, zeros int) float64 {
		return math.Ldexp((1+r.Float64())*float64(1-2*r.IntN(2))*float64(bit(r.IntN(4) >= zeros)), min(exponent, 126))
	}
	for trial := range 60 {
		ofRow, ofColumn, spread, zeros := r.Perm(90), r.Perm(250), 1+r.IntN(40), r.IntN(3)
		weights := drawn((n+2)*k, func(i int) float64 {
			return near(ofColumn[i%k]-125-ofRow[i/k]-r.IntN(spread), zeros*bit(i >= n*k || trial%3 == 0))
		})
		requests := make([][]float32, 200)
		for row := range requests {
			center, spread := r.IntN(280)-150, 1<<r.IntN(9)
			requests[row] = drawn(2*n, func(int) float64 { return near(center-r.IntN(spread), 1) })
		}
		onceSums[trial%len(onceSums)].tally(t, weights, requests)
	}
}

// Version 1 rounded the product before it added a bias that stood beside a zero, and so lost the digits that the bias uncovers.
func TestABiasIsATermEvenBesideZeros(t *testing.T) {
	weights := []float32{0.3, 0, 0.7, 0.1, -0.3 * 202401, 0, -0.001, 0}
	if marked, inexact := layerWith(2).tally(t, weights, [][]float32{{202401, 3, 0, 0}, {202407, 0.01, 0, 0}, {0, 0, 0, 0}}); marked+inexact > 0 {
		t.Errorf("%d are marked, and %d are not the nearest float", marked, inexact)
	}
}

// Keras starts an LSTM with such biases, and a saturated sigmoid gives such inputs. A dense layer needs no deep window for that.
func TestAColumnWithNoBiasKeepsItsTinyInputs(t *testing.T) {
	const n, k = 5, 4
	r, requests := rand.New(rand.NewPCG(9, 10)), make([][]float32, 160)
	weights := append(drawn(n*k, func(int) float64 { return r.NormFloat64() }), 0, 1, 0.3, 0, 0, 0, 0.01, 0)
	for row := range requests { // The last ones are all zeros.
		requests[row] = drawn(2*n, func(int) float64 { return math.Ldexp(r.NormFloat64(), -row) })
	}
	if w := newOnceBuilder().NewLayer(weights[:n*k], weights[n*k:], n); w.marks != nil || w.Window() != (Window{12, 5}) {
		t.Errorf("its window is %v, with %d marks", w.Window(), len(w.marks))
	}
	for range 2 {
		if marked, _ := layerWith(2).tally(t, weights, requests); marked > 0 {
			t.Errorf("%d are marked", marked)
		}
		weights[1] = 0 // which has the window checked
	}
}

// Widths, carries and checks all change with the length, and each has a limit on its range.
func TestNoLengthOfASumIsRefusedInVersion2(t *testing.T) {
	t.Parallel()
	b := newOnceBuilder()
	for n := 1; n <= 500_000; n += 1 + n/3 {
		_, x := b.input(1, n)
		_, y := b.input(1, n)
		for _, sum := range onceSums {
			weights := slices.Repeat([]float32{0x1.777778p0, 0x1.777778p0}, n+2)
			weights[0] *= float32(n % 2) // A zero has the window checked.
			if sum.got(b, x, y, weights); b.ops.Err() != nil {
				t.Fatalf("%s of %d terms is refused: %v", sum.name, n, b.ops.Err())
			}
		}
	}
}

// TestEveryFloatGetsItsFormulasResult has all the floats. This has a sample, and every float of each segment that has a nudge.
func TestEachFunctionGivesItsFormulasResult(t *testing.T) {
	for c, f := range rounded {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			pairs := append(awkwardPairs(20_000), []float32{notANumber, 0})
			function := unary(c.name, 0, func(b *Builder, x Float) Float { b.Once = true; return f(b, x) }, func(x float64) float64 {
				return []float64{c.formula.Of(x), x}[bit(x != x)]
			})
			function.check(t, pairs)
			hard := c.nudged()
			checkCurve(t, c, len(hard), func(i int) []float32 { return hard[i] })
		})
	}
}

// nudged lists the floats of each segment that has a nudge.
func (c *curve) nudged() (all [][]float32) {
	s := c.segments()
	for i, b := range c.binades {
		n := leastSegments << s.doublings[i]
		for segment := range n {
			if nudges[c.name][s.first[i]+segment] != 0 {
				all = append(all, drawn(one/n, func(j int) float64 { return b.offset + b.scale*(1+float64(segment*one/n+j)/one) }))
			}
		}
	}
	return all
}

func TestPowIsTheNearestFloat(t *testing.T) {
	t.Parallel()
	r, pairs := rand.New(rand.NewPCG(7, 8)), awkwardPairs(10_000)
	for range 10_000 {
		x := float32(math.Exp(r.NormFloat64() * math.Exp2(-20*r.Float64()+3)))
		pairs = append(pairs, []float32{x, float32((200*r.Float64() - 110) / math.Log(float64(x)))}, []float32{float32(r.IntN(2000) - 1000), float32(r.IntN(25)-8) / 2})
	}
	specials := []float32{0, 0.5, 1, 2, 3, 1 << 24, 0x1p-149, 0x1.8p127, inf, notANumber}
	for _, x := range specials {
		for _, p := range specials {
			pairs = append(pairs, []float32{x, p}, []float32{-x, p}, []float32{x, -p}, []float32{-x, -p})
		}
	}
	for n := float32(1); n < 6000; n++ { // Many of these are midway between two floats.
		pairs = append(pairs, []float32{n, 2}, []float32{n, 3}, []float32{n * n, 1.5})
	}
	pairs = append(pairs, []float32{1000, 1.0 / 3}, []float32{2, -149}, []float32{2, -150}, []float32{2, 128})
	pow := func(b *Builder, x, p Float) Float { b.Once = true; return b.Pow(x, p) }
	want := func(x, p float32) float32 {
		base, power := float64(x), float64(p)
		switch root := math.Sqrt(base); {
		case power == 1.5 && x > 0 && root == math.Floor(root):
			return float32(root * base)
		case math.Abs(power) > 64 && x > 0 && x != 1 && x != 2 && x != inf: // Go's Pow squares again and again, and so loses digits.
			return float32(math.Exp(power * math.Log(base)))
		case math.Abs(power) > 64 && x < -0.5 && x > -2 && x != -1 && power == math.Floor(power):
			return float32(math.Pow(-1, power) * math.Exp(power*math.Log(-base)))
		}
		return float32(math.Pow(base, power))
	}
	function{"pow", 1, pow, want}.check(t, pairs)
	results, _ := build(t, 1, pow).run(t, pairs)
	for i, in := range pairs {
		// One result in about 2^16 is within 2^-41 of a midpoint. Among these, only some awkward ones are.
		if got, want := results[i][0], want(in[0], in[1]); i >= 10_000 && got != want && got == got {
			t.Errorf("%x gives %x, and not %x", in, got, want)
		}
	}
	for _, c := range []float32{0, 1, -1, 2, 10, 1.0 / 3, -2.5, inf} { // A constant has narrower ranges, and is folded.
		function{"constant power", 1, func(b *Builder, x, _ Float) Float { return pow(b, x, b.Like(x, c)) }, func(x, _ float32) float32 { return want(x, c) }}.check(t, pairs[:500])
		function{"constant base", 1, func(b *Builder, _, p Float) Float { return pow(b, b.Like(p, c), p) }, func(_, p float32) float32 { return want(c, p) }}.check(t, pairs[:500])
	}
}

// The digest covers every table and every range. If it changes, so does the commitment of every model in version 2.
func TestTheOpsOfVersion2AreTheSameOnEveryProcessor(t *testing.T) {
	p := buildOnce(t, 2, func(b *Builder, x, y Float) Float {
		for _, f := range functions {
			x = f.got(b, x, y)
		}
		x = b.Pow(b.Sigmoid(b.GeluTanh(b.Gelu(x))), y)
		x = b.Affine(b.Affine(x, b.NewLayer([]float32{0.1, -0.7, 3, 1e-3}, []float32{1, -3}, 2)), b.NewLayer([]float32{0.1, 0, 3, 1e-40}, []float32{0, 1, 0, 3}, 2))
		x = b.Add(b.ReduceSum(x), b.ReduceMax(x))
		return b.Product(b.reshape(x, 1, 1, 1), b.reshape(y, 1, 1, 2))
	})
	digest := p.Digest()
	if got := hex.EncodeToString(digest[:]); got != "cf29d0154304ff25ec209e1692058e97b489f47dc50ed144c10b82f4cd03cb44" {
		t.Errorf("got %s", got)
	}
}

// An unrolled LSTM has a sum for each of hundreds of steps. With two tables of its own in each, it ran out of an import's memory.
func TestEachFurtherSumKeepsNoTableOfItsOwn(t *testing.T) {
	b := newOnceBuilder()
	_, x := b.input(1, 2)
	w := b.NewLayer([]float32{0.1, -0.7, 3, 1e-3}, []float32{1, -3}, 2)
	b.Affine(x, w)
	before := b.ops.Bytes()
	if b.Affine(x, w); b.ops.Bytes()-before > 150<<10 {
		t.Errorf("it keeps %d bytes", b.ops.Bytes()-before)
	}
}
