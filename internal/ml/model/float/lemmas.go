package float

// This file has every range that interval arithmetic can't show. Each function is one lemma, and computes all that its
// lemma speaks of, so that no caller can break a premise. Lemma 8, in once.go, adds no range: it shows that a sum is rounded once.
//
// Each op's statements determine its result, provided that its inputs lie in their tensors' ranges (protocol.md, section 8.6). So
// a file in floats is sound if every range holds for any input bytes and any constants. No lemma assumes that a value means
// anything, and each table is a total function on its index's range.
//
// A float is four tensors: a sign from 0 to 1, an exponent from −400 to 3,000, and the halves of its digits, from 2,048 to 4,095
// and from 0 to 4,095. newFloat makes every float, and refuses the model unless its fields have ranges within those. The ranges
// of lookups, step functions, quotients, maxima and sums over an axis are the model.Builder's own, and a copy has its original's.
// A sum's terms may exceed 32 bits: it is right modulo 2^32 when it is run, and modulo p when it is proved, and its range picks
// the integer.
//
// TestNoLemmaOfFloatsAdmitsASecondResult, in package lower, proves each lemma on bytes that no client would send, and forges the
// result of each op.

import (
	"fmt"
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/tensor"
)

// split returns x without its low bits, and those bits (Lemma 1).
func (b *Builder) split(x integer, bits int) (high, low integer) {
	if high, ok := b.fold(x, func(v int) int { return v >> bits }); ok {
		low, _ = b.fold(x, func(v int) int { return v & (1<<bits - 1) })
		return high, low
	}
	high = b.whole(b.ops.Divide(b.name(x), 1<<bits), x.shape)
	high.cases = x.cases.through(func(v int64) int64 { return v >> bits })
	return high, b.within(between(0, 1<<bits-1), times(1, x), times(-1<<bits, high))
}

// choose is yes where the bit is 1, and otherwise no (Lemma 2).
//
// If c is 0 or 1, then no + c·(yes − no) is one of the two, and yes + no less that is the other.
func (b *Builder) choose(bit, yes, no integer) integer {
	if !bit.Within(between(0, 1)) {
		b.ops.Refuse("a choice is made by a value from %d to %d", bit.Lo, bit.Hi)
	}
	r := yes.Hull(no.Range)
	if bit.varies() && yes.varies() && no.varies() { // A difference costs less than a second product.
		return b.within(r, times(1, no), times(1, bit, b.sum(times(1, yes), times(-1, no))))
	}
	return b.within(r, times(1, no), times(1, bit, yes), times(-1, bit, no))
}

// swap returns the digits of x, and the halves of y's, where the bit is 1. Otherwise it returns the converse (Lemma 2).
func (b *Builder) swap(bit integer, x, y Float) (digits, high, low integer) {
	high, low = b.choose(bit, y.high, x.high), b.choose(bit, y.low, x.low)
	ofX, ofY := b.digits(x), b.digits(y)
	return b.within(ofX.Hull(ofY.Range), times(1, ofX), times(1, ofY), times(-4096, high), times(-1, low)), high, low
}

// differ is 1 where the signs of two floats are not the same (Lemma 2).
//
// Of two signs, a + b − 2ab is 0 or 1.
func (b *Builder) differ(x, y Float) integer {
	return b.within(between(0, 1), times(1, x.sign), times(1, y.sign), times(-2, x.sign, y.sign))
}

// greatest returns the greatest element along an axis, and how far each element is below it (Lemma 3).
//
// The maximum along an axis, less an element, is from 0 to the width of the elements' range.
func (b *Builder) greatest(x integer, shape tensor.Shape, axis int) (top, below integer) {
	x, shape = b.expand(x, shape), slices.Clone(shape)
	shape[axis] = 1
	top = b.whole(b.ops.Max(x.id, axis), shape)
	return top, b.within(between(0, x.Hi-x.Lo), times(1, top), times(-1, x))
}

// quotient is 2·⌊2^26·x / y⌋ for the digits of two floats, plus 1 if there is a remainder. Each step of the long division
// guesses a digit that is at most one too small (Lemma 4).
//
// The division of digits x by digits y keeps a rest R with 0 ≤ R < 2y < 2^25, which R = x satisfies. A step of n ≤ 9 bits guesses
// the digit g = ⌊l·v / 2^(26−n)⌋, where l = ⌊R / 2^11⌋ and v = ⌊2^27 / (⌊y / 2^10⌋ + 1)⌋. Let Q = 2^n·R / y, which is below 2^10.
// Since v ≤ 2^37 / y, g ≤ Q. Since v > (1 − 2^-12)·2^37 / y, v costs g less than 1/4. The bits that l drops cost less than 1/8,
// and the floor less than 1. So the next rest, y·(Q − g), is from 0 to below 2y. After 26 bits, 2^26·x = q·y + R, and the result
// is 2⌊2^26·x / y⌋, plus 1 if there is a remainder. Since 1/2 < x / y < 2, that is from 2^26 to 2^28 − 1.
func (b *Builder) quotient(x, y Float) integer {
	divisor := b.digits(y)
	top, _ := b.split(divisor, 10)
	reciprocal := b.apply(top, reciprocalOf)
	shape := broadcast(x.Shape, y.Shape)
	q, rest := number(0), b.expand(b.digits(x), shape) // A tensor, since a number times 2^n would be too large a coefficient.
	for _, n := range []int{9, 9, 8} {
		leading, _ := b.split(rest, 11)
		digit, _ := b.split(b.sum(times(1, leading, reciprocal)), 26-n)
		rest = b.within(between(0, 1<<25-1), times(1<<n, rest), times(-1, b.expand(digit, shape), divisor))
		q = b.sum(times(1<<n, q), times(1, digit))
	}
	// Together these are 0 for no rest, 1 for less than the divisor, 2 for just the divisor, and 3 for more.
	some, over := b.reached(rest, 1), b.reached(b.sum(times(1, rest), times(-1, divisor)), 0, 1)
	return b.within(between(1<<26, 1<<28-1), times(2, q), times(1, some), times(1, over))
}

// reciprocalOf takes a divisor without its last ten bits, and is never more than 2^37 over the divisor.
func reciprocalOf(top int) int { return 1 << 27 / (top + 1) }

// limbs returns x in fixed point, if its exponent is that far below a window's top (Lemma 5). The limbs are from −B/2 to B/2,
// where B = 2^width, and the top is B/2 in the first. It also says for each of some depths whether x is no further below.
//
// With w the width, 4 ≤ w ≤ 12. One table gives a shift s below w, and signs of which at most one is not 0. With the same s, two
// more cut the halves of the digits into pieces, which are added place by place. Below the place that has bit 12 + s, the high
// half's pieces are 0, and above it the low half's. The others are within ±B/2. If that bit is the j-th of its place, the low
// half's piece there is from 0 to 2^j, and the high half's from −B/2 to B/2 − 2^j. A limb is a sum of pieces times different
// signs, so it is 0, or plus or minus one piece. Version 2's pieces have the same ranges, since each is the nearest integer to
// a rest from −B/2 to below B/2, and the high half's at the shared place is a multiple of 2^j.
func (b *Builder) limbs(x Float, below integer, width, count int, depths ...int) (l limbs, near []integer) {
	// The digits are shifted by under one limb, and cut into n pieces. A column of signs says which limb the lowest piece is.
	n, half, rank := piecesOf(width), int64(1)<<(width-1), len(x.Shape)
	highest, firstSign := width*(count+n-1)-25, 1+len(depths)
	places, _ := b.lookUp(fmt.Sprint("places ", width, count, depths), b.expand(b.sum(times(2, below), times(1, x.sign)), x.Shape).widened(), func(k int) []int {
		row := make([]int, firstSign+highest/width+1)
		for i, depth := range depths {
			row[1+i] = bit(k>>1 <= depth)
		}
		if at := highest - max(0, k>>1); at >= 0 {
			row[0], row[firstSign+at/width] = at%width, 1-k&1*2
		}
		return row
	})
	column := func(c int, r tensor.Range) integer {
		return integer{place: place{places, 1 + c}, shape: x.Shape, Range: r}
	}
	shift := column(0, between(0, int64(width-1)))
	for i := range depths {
		near = append(near, column(1+i, between(0, 1)))
	}

	cutLow, cutHigh := lowPieces, highPieces
	if b.Once {
		cutLow, cutHigh = nearestLowPieces, nearestHighPieces
	}
	lows, _ := b.lookUp(fmt.Sprint("low pieces ", width), b.sum(times(4096, shift), times(1, x.low)), func(i int) []int {
		return cutLow(i&4095, i>>12, width)
	})
	highs, _ := b.lookUp(fmt.Sprint("high pieces ", width), b.sum(times(2048, shift), times(1, x.high), times(-2048)), func(i int) []int {
		return cutHigh(2048+i&2047, i>>11, width)[1:] // The lowest is 0.
	})
	upper := tensor.Whole(highs, 1+rank)
	upper.Indices[0].Offset = -1
	stacked := func(n int) tensor.Shape { return slices.Concat(tensor.Shape{n}, x.Shape) }
	r := between(-half, half)
	pieces := b.ops.BoundedSum(r, stacked(n), tensor.Times(1, tensor.Whole(lows, 1+rank)), tensor.Times(1, upper))

	signs, piece := tensor.Whole(places, 1+rank), tensor.Whole(pieces, 1+rank)
	signs.Indices[0] = tensor.Index{Axes: 1, Offset: firstSign + count + n - 2, Steps: []tensor.Step{{Var: 0, Stride: -1}, {Var: 1 + rank, Stride: -1}}}
	piece.Indices[0].Steps[0].Var = 1 + rank
	id := b.ops.BoundedSum(r, stacked(count), tensor.Term{Coef: 1, Summed: []int{n}, Factors: []tensor.View{piece, signs}})
	return limbs{id, width, count}, near
}

// piecesOf counts the limbs that a float's digits can reach, with a carry.
func piecesOf(width int) int { return (23 + 2*width) / width }

// lowPieces cuts low · 2^shift into pieces, the lowest first. That which has bit 12 + shift takes the last carry.
func lowPieces(low, shift, width int) []int {
	pieces, v, half := make([]int, (11+width)/width+1), low<<shift, 1<<(width-1)
	shared := (12 + shift) / width
	for j := range shared {
		carry := (v + half) >> width
		pieces[j], v = v-carry<<width, carry
	}
	pieces[shared] = v
	return pieces
}

// highPieces cuts high · 2^(12 + shift) into pieces, the lowest first. The one that it shares with lowPieces is below B/2,
// and the others are above −B/2, so that a float at the top of its window carries nothing out of it.
func highPieces(high, shift, width int) []int {
	pieces, v, half := make([]int, piecesOf(width)), high<<((12+shift)%width), 1<<(width-1)
	shared := (12 + shift) / width
	for j := shared; j < len(pieces); j++ {
		carry := (v + half - bit(j > shared)) >> width
		pieces[j], v = v-carry<<width, carry
	}
	return pieces
}

// nearestLowPieces is version 2's lowPieces. With nearestHighPieces, it makes a float's limbs down to any place add up to the
// multiple of that place which is nearest to the float, with ties away from zero. So a runtime can find the same limbs.
func nearestLowPieces(low, shift, width int) []int {
	pieces, shared := make([]int, (11+width)/width+1), (12+shift)/width
	nearestPieces(pieces[:shared+1], low<<shift, width)
	return pieces
}

// nearestHighPieces is version 2's highPieces. The low half can't bring a float to a midpoint that the high half has not reached.
func nearestHighPieces(high, shift, width int) []int {
	pieces := make([]int, piecesOf(width))
	nearestPieces(pieces[(12+shift)/width:], high<<((12+shift)%width), width)
	return pieces
}

// nearestPieces cuts v into pieces, the lowest first. Each leaves a rest from minus half of its place to below half.
func nearestPieces(pieces []int, v, width int) {
	for j := range slices.Backward(pieces) {
		pieces[j] = (v + 1<<(j*width)>>1) >> (j * width)
		v -= pieces[j] << (j * width)
	}
}

// diagonal is Σ x[i] · y[k − i] over the limbs i, and over the terms of a product of matrices (Lemma 6).
//
// A float has m = ⌊(23 + 2w) / w⌋ pieces, each in at most one limb, and the highest is at most t = 2^(23 + w − (m − 1)·w). So
// each of a product's n terms adds at most (B/2)·((m − 1)·B/2 + t) to Σ_i x_i·y_(k−i), and at most (k + 1)·B²/4.
func (b *Builder) diagonal(p pairing, x, y limbs, k int) integer {
	if x.width != y.width {
		b.ops.Refuse("limbs of %d and %d bits are multiplied", x.width, y.width)
	}
	i := len(p.shape) + 1
	left, right := x.view(0, p.left), y.view(k, p.right)
	left.Indices[0].Steps, right.Indices[0].Steps = []tensor.Step{{Var: i, Stride: 1}}, []tensor.Step{{Var: i, Stride: -1}}
	most := int64(p.n) * min(greatestDiagonal(x.width), int64(k+1)<<(2*x.width-2))
	return b.whole(b.ops.BoundedSum(between(-most, most), p.shape, tensor.Term{Coef: 1, Summed: []int{p.n, k + 1}, Factors: []tensor.View{left, right}}), p.shape)
}

// greatestDiagonal bounds what one term adds to a diagonal: B/2 times the sizes of all of a float's pieces.
func greatestDiagonal(width int) int64 {
	lower, half := piecesOf(width)-1, int64(1)<<(width-1)
	return half * (int64(lower)*half + 1<<(23+width-lower*width))
}

// leading shifts pairs of digits into a first one while that is from least to below enough, and more than one pair is left. It
// returns that, the next pair, and for each step whether it took a pair (Lemma 7).
//
// Each step takes two more digits into a number if a bit says that it is small, and otherwise leaves it as it is. Every step has
// the same threshold, so the bits c_i never rise. Then d_0 + Σ c_i·(d_(i+1) − d_i) is one of the d_i.
func (b *Builder) leading(first integer, digits []integer, width int, least, enough int64) (_ integer, next [2]integer, taken []integer) {
	chosen := [2][]term{{times(1, digits[0])}, {times(1, digits[1])}}
	for i := 0; i+4 <= len(digits); i += 2 {
		x, c := b.bands(first, []int64{least, enough}, func(band int) []int { return []int{bit(band == 1)} })
		isSmall, pair := c[0], b.sum(times(1<<width, digits[i]), times(1, digits[i+1]))
		first, taken = b.sum(times(1, x), times(1<<(2*width)-1, isSmall, x), times(1, isSmall, pair)), append(taken, isSmall)
		for j := range chosen {
			chosen[j] = append(chosen[j], times(1, isSmall, b.sum(times(1, digits[i+2+j]), times(-1, digits[i+j]))))
		}
	}
	anyDigit := digits[0].Range
	for _, digit := range digits {
		anyDigit = anyDigit.Hull(digit.Range)
	}
	return first, [2]integer{b.within(anyDigit, chosen[0]...), b.within(anyDigit, chosen[1]...)}, taken
}
