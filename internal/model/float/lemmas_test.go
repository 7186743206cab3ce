package float

// These tests give each lemma of floats.md the values that come nearest to breaking it. The forgeries are in package lower.

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/sliceproof/sliceproof/internal/model"
	"github.com/sliceproof/sliceproof/internal/tensor"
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

// Rounding and shifting are where the ranges of single rows matter.
func TestLemma1HoldsForEveryRowOfATable(t *testing.T) {
	anyZ := between(0, 1<<28-1)
	arguments := every(append(from(-30, 30), zero, 254, 255, nan), edges(anyZ))
	results := onIntegers(t, []tensor.Range{anyExponent, anyZ}, func(b *Builder, x []integer) []integer {
		z := b.underflow(x[0], x[1], 4)
		y, _ := b.normalize(tensor.Shape{1}, number(0), x[0], z)
		return []integer{z, y.digits}
	}, arguments)
	for i, in := range arguments {
		want := in[1]
		if n := 5 - int(in[0]); n >= 4 {
			want = int64(math.Ldexp(math.RoundToEven(math.Ldexp(float64(want), -n)), n))
		}
		if results[i][0] != want {
			t.Fatalf("%v gives %d, and not %d", in, results[i][0], want)
		}
	}
	for width := narrowest; width <= widest; width++ {
		count := limbsIn(deepWindow, width)
		arguments = every(from(0, 1), from(0, 220), edges(anyDigits))
		results = onIntegers(t, []tensor.Range{anyBit, between(0, 220), anyDigits}, func(b *Builder, x []integer) []integer {
			limbs, _ := b.limbs(b.newFloat(tensor.Shape{1}, x[0], number(127), x[2]), x[1], width, count)
			return limbs
		}, arguments)
		for i, in := range arguments {
			want := new(big.Int).Lsh(big.NewInt(in[2]), uint(count*width))
			want.Mul(want.Rsh(want, uint(24+in[1])), big.NewInt(1-2*in[0]))
			if joined(results[i], width).Cmp(want) != 0 {
				t.Fatalf("%v gives the limbs %v of %d bits", in, results[i], width)
			}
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

func TestLemma3HoldsWhereverARangeEnds(t *testing.T) {
	for _, n := range []int{4, 15} {
		for halves := range int64(5) {
			for _, end := range from(halves<<(n-1)-1, halves<<(n-1)+1) {
				r := between(end, end+4<<n)
				arguments := every(from(r.Lo, r.Hi))
				for i, y := range onIntegers(t, []tensor.Range{r}, func(b *Builder, x []integer) []integer { return []integer{b.roundOff(x[0], n)} }, arguments) {
					if x := arguments[i][0]; float64(y[0]) != math.RoundToEven(math.Ldexp(float64(x), -n)) {
						t.Fatalf("%d without %d bits gives %d", x, n, y[0])
					}
				}
			}
		}
	}
}

func TestLemma4HoldsForEveryGap(t *testing.T) {
	digits := []int64{one, one + 1, one + 4095, one + 4096, 3 * one / 2, 2*one - 4097, 2*one - 4096, 2*one - 2, 2*one - 1}
	arguments := every(from(0, 1), append(from(-30, 30), zero, nan), digits, digits)
	results := onIntegers(t, []tensor.Range{anyBit, anyExponent, anyDigits, anyDigits}, func(b *Builder, x []integer) []integer {
		sum, _ := b.magnitude(b.newFloat(tensor.Shape{1}, x[0], x[1], x[2]), b.newFloat(tensor.Shape{1}, number(0), number(0), x[3]))
		return []integer{sum}
	}, arguments)
	for i, in := range arguments {
		gap := int(in[1])
		want := math.Abs(math.Ldexp(float64(in[2]*(1-2*in[0])), 3+min(gap, 0)) + math.Ldexp(float64(in[3]), 3-max(gap, 0)))
		if math.Abs(float64(results[i][0])-want) >= 2 {
			t.Fatalf("%v gives %d, and not about %v", in, results[i][0], want)
		}
	}
}

// A digit depends only on the leading bits of the rest and of the divisor, and the next rest is linear in the others. So
// the corners of those stand for all values.
func TestLemma5HoldsForEveryRestAndDivisor(t *testing.T) {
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
		of := func(digits integer) Float { return b.newFloat(tensor.Shape{1}, number(0), number(0), digits) }
		return []integer{b.quotient(of(x[0]), of(x[1]))}
	}, arguments)
	for i, in := range arguments {
		if results[i][0] != in[0]<<26/in[1]*2+int64(bit(in[0]<<26%in[1] != 0)) {
			t.Fatalf("%v gives %d", in, results[i][0])
		}
	}
}

func TestLemma6HoldsForEveryRow(t *testing.T) {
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

// The size is least or greatest where all the digits after the first are at one end of their range.
func TestLemma7HoldsForEveryLeadingDigit(t *testing.T) {
	for width := narrowest; width <= widest; width++ {
		t.Run(fmt.Sprint(width), func(t *testing.T) {
			t.Parallel()
			count, half, anySum := limbsIn(deepWindow, width), int64(1)<<(width-1), between(-maxSum, maxSum)
			var arguments [][]int64
			for _, c := range every(from(0, int64(count-1)), from(-half, half-1), []int64{-half, 0, half - 1}) {
				arguments = append(arguments, slices.Concat(make([]int64, c[0]), c[1:2], slices.Repeat(c[2:], count-1-int(c[0]))))
			}
			r, ends := rand.New(rand.NewPCG(uint64(width), 0)), append(edges(between(0, maxSum)), make([]int64, 200)...)
			for range 20_000 {
				sums := make([]int64, count)
				for i := r.IntN(count); i < count; i++ {
					sums[i] = ends[r.IntN(len(ends))] * (1 - 2*r.Int64N(2))
				}
				arguments = append(arguments, sums)
			}
			results := onIntegers(t, slices.Repeat([]tensor.Range{anySum}, count), func(b *Builder, x []integer) []integer {
				sign, length, size := b.leading(x, width)
				return []integer{sign, length, size}
			}, arguments)
			for i, in := range arguments {
				sign, length, size := results[i][0], results[i][1], results[i][2]
				want, _ := joined(in, width).Float64()
				if math.Abs(math.Ldexp(want, 28-int(length))-float64(size*(1-2*sign))) > 1 || want != 0 && size < 1<<25 {
					t.Fatalf("%v gives %v", in, results[i])
				}
			}
		})
	}
}

// The lemmas assume these ranges of every Float, whatever made it.
func TestNoFloatHasOtherRanges(t *testing.T) {
	for _, fields := range [][3]int64{{2, 0, one}, {0, zero - 1, one}, {0, nan + 1, one}, {0, 0, one - 1}, {0, 0, 2 * one}} {
		b := newBuilder()
		b.newFloat(tensor.Shape{1}, number(fields[0]), number(fields[1]), number(fields[2]))
		if b.ops.Err() == nil {
			t.Errorf("%v was taken", fields)
		}
	}
}
