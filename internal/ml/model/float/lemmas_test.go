package float

// These tests give each lemma of lemmas.go the values that come nearest to breaking it. The forgeries are in package lower.

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
	"github.com/sliceproof/sliceproof/receipt"
)

// onIntegers returns f's results for each list of arguments, which lie in the given ranges. It checks every range on the way.
func onIntegers(t *testing.T, ranges []tensor.Range, f func(b *Builder, x []integer) []integer, arguments [][]int64) (results [][]int64) {
	t.Helper()
	b, shape := newBuilder(), tensor.Shape{1}
	var inputs, outputs []model.TensorID
	var x []integer
	for _, r := range ranges {
		terms := []term{times(r.Lo)}
		for place := range 4 {
			inputs = append(inputs, b.ops.Input(1))
			terms = append(terms, times(1<<(8*place), b.whole(inputs[len(inputs)-1], shape)))
		}
		x = append(x, b.within(r, terms...))
	}
	var ports []receipt.Port
	for _, y := range f(b, x) {
		codes, stages := b.ops.Write(b.expand(y, shape).id)
		outputs, ports = append(outputs, codes), append(ports, receipt.Port{Datatype: "INT64", Shape: shape, Codes: b.ops.Shape(codes).Len(), Stages: stages})
	}
	m, err := b.ops.Finish(inputs, outputs)
	if err != nil {
		t.Fatal(err)
	}
	requests := make([][]byte, len(arguments))
	for i, list := range arguments {
		for k, v := range list {
			requests[i] = binary.LittleEndian.AppendUint32(requests[i], uint32(v-ranges[k].Lo))
		}
	}
	checkRanges(t, m, requests)
	card := receipt.Card{Outputs: ports}
	for _, codes := range m.Run(requests) {
		var row []int64
		for _, y := range card.Dequantize(codes) {
			row = append(row, int64(y.Data[0]))
		}
		results = append(results, row)
	}
	return results
}

// every lists each way to take one value from each list.
func every(lists ...[]int64) [][]int64 {
	all := [][]int64{nil}
	for _, list := range lists {
		var longer [][]int64
		for _, first := range all {
			for _, v := range list {
				longer = append(longer, append(slices.Clone(first), v))
			}
		}
		all = longer
	}
	return all
}

func from(lo, hi int64) (list []int64) {
	for v := lo; v <= hi; v++ {
		list = append(list, v)
	}
	return list
}

// edges lists the values of a range that are next to its ends, or a power of two from one.
func edges(r tensor.Range) (list []int64) {
	for n := range 29 {
		for near := int64(-1); near <= 1; near++ {
			if d := 1<<n + near; d < r.Len() {
				list = append(list, r.Lo+d, r.Hi-d)
			}
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(list)))
}

var anyBit, anyDigits, anyExponent = between(0, 1), between(one, 2*one-1), between(zero, nan)

// floatOf makes a float of whole digits.
func (b *Builder) floatOf(sign, exponent, digits integer) Float {
	high, low := b.split(digits, 12)
	return b.newFloat(tensor.Shape{1}, sign, exponent, high, low)
}

func (b *Builder) fieldsOf(x Float) []integer { return []integer{x.sign, x.exponent, b.digits(x)} }

func isFloat(got []int64, want float32) bool {
	sign, exponent, digits := fields(float64(want))
	return slices.Equal(got, []int64{int64(sign), int64(exponent), int64(digits)})
}

// Rounding and shifting are where the ranges of single rows matter.
func TestLemma1HoldsForEveryRowOfATable(t *testing.T) {
	exponents := append(from(-30, 30), from(250, 290)...)
	for _, anyZ := range []tensor.Range{between(0, 1<<28-1), between(-1<<28+1, 0)} {
		arguments := every(exponents, edges(anyZ))
		for _, rule := range []ties{toEven, away} {
			results := onIntegers(t, []tensor.Range{anyExponent, anyZ}, func(b *Builder, x []integer) []integer {
				return b.fieldsOf(b.round(result{tensor.Shape{1}, number(0), x[0], x[1]}, rule))
			}, arguments)
			for i, in := range arguments {
				want := math.Ldexp(float64(in[1]), int(in[0])-154)
				if !isFloat(results[i], float32(want)) && (rule == toEven || !isFloat(results[i], float32(want*(1+0x1p-40)))) {
					t.Fatalf("%v gives %v, and not %x", in, results[i], want)
				}
			}
		}
	}
}

func TestLemma1HoldsForEveryGapOfASum(t *testing.T) {
	digits := []int64{one, one + 1, one + 4095, one + 4096, 3 * one / 2, 2*one - 4097, 2*one - 4096, 2*one - 2, 2*one - 1}
	arguments := every(from(0, 1), from(120, 180), digits, digits)
	results := onIntegers(t, []tensor.Range{anyBit, anyExponent, anyDigits, anyDigits}, func(b *Builder, x []integer) []integer {
		return b.fieldsOf(b.Add(b.floatOf(x[0], x[1], x[2]), b.floatOf(number(0), number(150), x[3])))
	}, arguments)
	for i, in := range arguments {
		if want := float32(math.Ldexp(float64(in[2]*(1-2*in[0])), int(in[1])-150)) + float32(in[3]); !isFloat(results[i], want) {
			t.Fatalf("%v gives %v, and not %x", in, results[i], want)
		}
	}
}

func joined(limbs []int64, width int) *big.Int {
	sum := new(big.Int)
	for _, limb := range limbs {
		sum.Add(sum.Lsh(sum, uint(width)), big.NewInt(limb))
	}
	return sum
}

func TestLemma2TakesOnlyABit(t *testing.T) {
	arguments := every(from(0, 1), from(-3, 2), from(1, 5))
	choose := func(b *Builder, x []integer) []integer { return []integer{b.choose(x[0], x[1], x[2])} }
	for i, y := range onIntegers(t, []tensor.Range{anyBit, between(-3, 2), between(1, 5)}, choose, arguments) {
		if in := arguments[i]; y[0] != in[2-in[0]] {
			t.Errorf("%v gives %d", in, y[0])
		}
	}
	b := newBuilder()
	b.choose(b.whole(b.ops.Input(1), tensor.Shape{1}), number(1), number(2))
	if b.ops.Err() == nil {
		t.Error("a byte was taken for a bit")
	}
}

func TestLemma3HoldsForEveryRow(t *testing.T) {
	r := between(-2, 3)
	arguments := every(from(r.Lo, r.Hi), from(r.Lo, r.Hi), from(r.Lo, r.Hi))
	results := onIntegers(t, []tensor.Range{r, r, r}, func(b *Builder, x []integer) []integer {
		top, below := b.greatest(b.whole(b.ops.Concat(0, x[0].id, x[1].id, x[2].id), tensor.Shape{3}), tensor.Shape{3}, 0)
		farthest, _ := b.greatest(below, below.shape, 0)
		return []integer{top, farthest}
	}, arguments)
	for i, in := range arguments {
		if !slices.Equal(results[i], []int64{slices.Max(in), slices.Max(in) - slices.Min(in)}) {
			t.Errorf("%v gives %v", in, results[i])
		}
	}
}

// A digit depends only on the leading bits of the rest and of the divisor, and the next rest is linear in the others. So
// the corners of those stand for all values.
func TestLemma4HoldsForEveryRestAndDivisor(t *testing.T) {
	for top := int64(1 << 13); top < 1<<14; top++ {
		reciprocal, least, greatest := int64(reciprocalOf(int(top))), top<<10, top<<10+1023
		for leading := int64(0); leading<<11 < 2*greatest; leading++ {
			for n := 8; n <= 9; n++ {
				digit := leading * reciprocal >> (26 - n)
				if leading<<11<<n < digit*greatest || (leading<<11+2047)<<n >= (digit+2)*least {
					t.Fatalf("the digit %d is wrong for %d over %d", digit, leading, top)
				}
			}
		}
	}
	arguments := every(edges(anyDigits), edges(anyDigits))
	for top := int64(1 << 13); top < 1<<14; top++ {
		y := top << 10
		arguments = append(arguments, every([]int64{max(one, y-1), y, y + 1023, 2*one - 1}, []int64{y, y + 1023})...)
	}
	results := onIntegers(t, []tensor.Range{anyDigits, anyDigits}, func(b *Builder, x []integer) []integer {
		of := func(digits integer) Float { return b.floatOf(number(0), number(0), digits) }
		return []integer{b.quotient(of(x[0]), of(x[1]))}
	}, arguments)
	for i, in := range arguments {
		if results[i][0] != in[0]<<26/in[1]*2+int64(bit(in[0]<<26%in[1] != 0)) {
			t.Fatalf("%v gives %d", in, results[i][0])
		}
	}
}

// A piece is the sum of one from each half, so the least and greatest of each stand for all floats. This is Lemma 6's premise too.
func TestLemma5HoldsForEveryPiece(t *testing.T) {
	checkPieces(t, lowPieces, highPieces)
	checkPieces(t, nearestLowPieces, nearestHighPieces)
}

func checkPieces(t *testing.T, lowPieces, highPieces func(half, shift, width int) []int) {
	for width := narrowest; width <= widest; width++ {
		half := int64(1) << (width - 1)
		for shift := range width {
			lows, highs := make([]tensor.Range, piecesOf(width)), make([]tensor.Range, piecesOf(width))
			note := func(ranges []tensor.Range, pieces []int, want int) {
				for j, v := range pieces {
					ranges[j], want = ranges[j].Hull(between(int64(v), int64(v))), want-v<<(j*width)
				}
				if want != 0 {
					t.Fatalf("the pieces %v of %d bits are off by %d", pieces, width, want)
				}
			}
			for v := range 4096 {
				note(lows, lowPieces(v, shift, width), v<<shift)
				note(highs, highPieces(v|2048, shift, width), (v|2048)<<(12+shift))
			}
			var sizes int64
			for j := range lows {
				r := model.AddRanges(lows[j], highs[j])
				if sizes += max(r.Hi, -r.Lo); !r.Within(between(-half, half)) || highs[0] != between(0, 0) || half*sizes > greatestDiagonal(width) {
					t.Fatalf("piece %d of %d bits, shifted by %d, has the range %v", j, width, shift, r)
				}
			}
		}
	}
}

func TestLemma5HoldsAtEveryDepth(t *testing.T) {
	for width := narrowest; width <= widest; width++ {
		count, arguments := limbsIn(deepWindow, width), every(from(0, 1), from(0, 220), edges(anyDigits))
		results := onIntegers(t, []tensor.Range{anyBit, between(0, 220), anyDigits}, func(b *Builder, x []integer) (each []integer) {
			l, _ := b.limbs(b.floatOf(x[0], number(127), x[2]), x[1], width, count)
			for i := range count {
				each = append(each, b.limb(l, i))
			}
			return each
		}, arguments)
		for i, in := range arguments {
			got, _ := joined(results[i], width).Float64()
			if math.Abs(got-math.Ldexp(float64(in[2]*(1-2*in[0])), count*width-25-int(in[1]))) > 0.54 {
				t.Fatalf("%v gives the limbs %v of %d bits", in, results[i], width)
			}
		}
	}
}

func worstDigits(shift, width int) (worst int) {
	greatest := 0
	for digits := one; digits < 2*one; digits += 257 {
		pieces := highPieces(digits>>12, shift, width)
		for j, v := range lowPieces(digits&4095, shift, width) {
			pieces[j] += v
		}
		diagonals := make([]int, 2*len(pieces))
		for i, x := range pieces {
			for j, y := range pieces {
				diagonals[i+j] += x * y
			}
		}
		if slices.Max(diagonals) > greatest {
			worst, greatest = digits, slices.Max(diagonals)
		}
	}
	return worst
}

// Each row's terms are the squares of the float, among many, that has the greatest diagonal. Its length is the greatest that the width allows.
func TestLemma6HoldsForTheGreatestPieces(t *testing.T) {
	for width := 9; width <= widest; width++ {
		n := int(maxSum / greatestDiagonal(width))
		var requests [][]float32
		for depth := range width {
			row := slices.Repeat([]float32{float32(math.Ldexp(float64(worstDigits((9*width-25-depth)%width, width)), -23-depth))}, 2*n)
			row[0], row[n] = 1, 1
			requests = append(requests, row)
		}
		results, _ := build(t, n, func(b *Builder, x, y Float) Float { return sums[1].got(b, x, y, nil) }).run(t, requests)
		for i, in := range requests {
			if want := 1 + float64(n-1)*float64(in[1])*float64(in[1]); math.Abs(float64(results[i][0])-want) > want*0x1p-23 {
				t.Errorf("%d squares of %x give %v, and not %v", n, in[1], results[i], want)
			}
		}
	}
}

// The sums have every length, and cancel each other in every place.
func TestLemma7HoldsWhereverASumBegins(t *testing.T) {
	for width := narrowest; width <= widest; width++ {
		t.Run(fmt.Sprint(width), func(t *testing.T) {
			t.Parallel()
			count, anySum := limbsIn(deepWindow, width), between(-maxSum, maxSum)
			var arguments [][]int64
			r, ends := rand.New(rand.NewPCG(uint64(width), 0)), append(edges(between(0, maxSum)), make([]int64, 100)...)
			for range 30_000 {
				sums := make([]int64, count)
				for i := r.IntN(count); i < count; i++ {
					sums[i] = ends[r.IntN(len(ends))] * (1 - 2*r.Int64N(2))
					if i > 0 && r.IntN(4) == 0 {
						sums[i] = max(-maxSum, min(r.Int64N(3)-1-sums[i-1]<<width, maxSum))
					}
				}
				arguments = append(arguments, sums)
			}
			const exponent = 216 // at which every result is a normal float
			results := onIntegers(t, slices.Repeat([]tensor.Range{anySum}, count), func(b *Builder, x []integer) []integer {
				return b.fieldsOf(b.total(tensor.Shape{1}, x, width, number(exponent), false))
			}, arguments)
			for i, in := range arguments {
				want, _ := joined(in, width).Float64()
				y := results[i]
				got := math.Ldexp(float64(y[2]*(1-2*y[0])), int(y[1])-24-exponent+width*(count-1))
				if math.Abs(got-want) > 1.4*0x1p-24*math.Abs(want)+0x1p-100 {
					t.Fatalf("%v gives %v, and not %v", in, got, want)
				}
			}
		})
	}
}

// The lemmas assume these ranges of every Float, whatever made it.
func TestNoFloatHasOtherRanges(t *testing.T) {
	for _, fields := range [][4]int64{{2, 0, 2048, 0}, {0, zero - 1, 2048, 0}, {0, nan + 1, 2048, 0}, {0, 0, 2047, 0}, {0, 0, 4096, 0}, {0, 0, 2048, -1}, {0, 0, 2048, 4096}} {
		b := newBuilder()
		b.newFloat(tensor.Shape{1}, number(fields[0]), number(fields[1]), number(fields[2]), number(fields[3]))
		if b.ops.Err() == nil {
			t.Errorf("%v was taken", fields)
		}
	}
}
