package float

// This file has every range that interval arithmetic can't show. Each function is one lemma of docs/reference/floats.md,
// and computes all that its lemma speaks of, so that no caller can break a premise.

import (
	"fmt"
	"math/bits"
	"slices"

	"github.com/sliceproof/sliceproof/internal/tensor"
)

// choose is yes where the bit is 1, and otherwise no (Lemma 2).
func (b *Builder) choose(bit, yes, no integer) integer {
	if !bit.Within(between(0, 1)) {
		b.ops.Refuse("a choice is made by a value from %d to %d", bit.Lo, bit.Hi)
	}
	return b.within(yes.Hull(no.Range), times(1, no), times(1, bit, yes), times(-1, bit, no))
}

// roundOff is x / 2^n, rounded to the nearest integer with ties to even (Lemma 3).
func (b *Builder) roundOff(x integer, n int) integer {
	half := int64(1) << (n - 1)
	nearest := func(v int64) int64 { return (v + half - 1 + v>>n&1) >> n }
	high, low := b.split(x, n+1)
	var last integer
	if n < 8 { // a table is cheaper than steps for each request, and dearer for each batch
		last = b.apply(low, func(v int) int { return int(nearest(int64(v))) })
	} else {
		last = b.reached(low, half+1, 3*half)
	}
	y := b.within(between(nearest(x.Lo), nearest(x.Hi)), times(2, high), times(1, last))
	y.cases = x.cases.through(nearest)
	return y
}

// magnitude returns |x + y| in eighths of the last place of the larger operand, and a bit that says whether that is x.
// The lowest bit of the sum says whether any bit of the smaller operand was lost (Lemma 4).
func (b *Builder) magnitude(x, y Float) (sum, first integer) {
	c := b.columns("align", b.sum(times(1, x.exponent), times(-1, y.exponent)), func(gap int) []int {
		order, d := max(-1, min(gap, 1)), max(gap, -gap)
		switch {
		case d <= 14:
			return []int{order, 1 << (14 - d), 0, 0}
		case d <= 25:
			return []int{order, 0, 1 << (26 - d), 1}
		}
		return []int{order, 0, 0, 0}
	})
	order, near, far, isFar := c[0], c[1], c[2], c[3]
	first = b.reached(b.sum(times(one, order), times(1, x.digits), times(-1, y.digits)), 0)
	larger := b.choose(first, x.digits, y.digits)
	high, low := b.split(b.choose(first, y.digits, x.digits), 12)
	kept, lost := b.split(b.sum(times(1, low, near), times(1, high, far)), 12)
	sticky := b.positive(b.sum(times(1, lost), times(1, low, isFar)))
	smaller := b.sum(times(2, high, near), times(2, kept), times(1, sticky))
	return b.within(between(0, 1<<28-1), times(8, larger), times(1, smaller), times(-2, b.differ(x.sign, y.sign), smaller)), first
}

// quotient is 2·⌊2^26·x / y⌋ for the digits of two floats, plus 1 if there is a remainder. Each step of the long division
// guesses a digit that is at most one too small (Lemma 5).
func (b *Builder) quotient(x, y Float) integer {
	top, _ := b.split(y.digits, 10)
	reciprocal := b.apply(top, reciprocalOf)
	shape := broadcast(x.Shape, y.Shape)
	q, rest := number(0), b.expand(x.digits, shape) // A tensor, since a number times 2^n would be too large a coefficient.
	for _, n := range []int{9, 9, 8} {
		leading, _ := b.split(rest, 11)
		digit, _ := b.split(b.sum(times(1, leading, reciprocal)), 26-n)
		rest = b.within(between(0, 1<<25-1), times(1<<n, rest), times(-1, b.expand(digit, shape), y.digits))
		q = b.sum(times(1<<n, q), times(1, digit))
	}
	// Together these are 0 for no rest, 1 for less than the divisor, 2 for just the divisor, and 3 for more.
	some, over := b.reached(rest, 1), b.reached(b.sum(times(1, rest), times(-1, y.digits)), 0, 1)
	return b.within(between(1<<26, 1<<28-1), times(2, q), times(1, some), times(1, over))
}

// reciprocalOf takes a divisor without its last ten bits, and is never more than 2^37 over the divisor.
func reciprocalOf(top int) int { return 1 << 27 / (top + 1) }

// greatest returns the greatest element along an axis, and how far each element is below it (Lemma 6).
func (b *Builder) greatest(x integer, shape tensor.Shape, axis int) (top, below integer) {
	x, shape = b.expand(x, shape), slices.Clone(shape)
	shape[axis] = 1
	top = b.whole(b.ops.Max(x.id, axis), shape)
	return top, b.within(between(0, x.Hi-x.Lo), times(1, top), times(-1, x))
}

// leading takes Σ sums[i] · 2^(width · (len(sums) − 1 − i)) to its sign, a length, and its size in units of 2^(length − 28),
// which is off by at most one (Lemma 7). The width is from 4 to 12.
func (b *Builder) leading(sums []integer, width int) (sign, length, size integer) {
	// The digits are from −half to half − 1, the lowest first. So the highest that is not zero has the sign of the whole.
	var digits []integer
	half, carry := int64(1)<<(width-1), number(0)
	for i := len(sums) - 1; i >= 0 || !carry.Within(between(-half, half-1)); i-- {
		terms := []term{times(1, carry), times(half)}
		if i >= 0 {
			terms = append(terms, times(1, sums[i]))
		}
		var digit integer
		carry, digit = b.split(b.sum(terms...), width)
		digits = append(digits, b.sum(times(1, digit), times(-half)))
	}
	digits = append(digits, carry)
	n := len(digits)
	dot := func(weights []integer) (terms []term) {
		for i, digit := range digits {
			terms = append(terms, times(1, weights[i], digit))
		}
		return terms
	}

	var mask []term
	var powers []int64
	for i, digit := range digits {
		mask, powers = append(mask, times(1<<i, b.apply(digit, func(v int) int { return bit(v != 0) }))), append(powers, 1<<i)
	}
	first := b.columns(fmt.Sprint("first digit ", n), b.reached(b.sum(mask...), powers[1:]...), func(i int) []int {
		row := make([]int, n+1)
		row[i], row[n] = 1, i
		return row
	})
	own := b.apply(b.sum(dot(first)...), func(v int) int { return 2*bits.Len(uint(max(v, -v))) + bit(v < 0) })

	// Each digit is shifted to its place. The first that falls below the unit is shifted by one digit more, and then back.
	c := b.columns(fmt.Sprint("leading ", n, width), b.sum(times(2*int64(width), first[n]), times(1, own)), func(k int) []int {
		row, length, direction := make([]int, 2*n), k>>1, 1-k&1*2
		for i := 0; i < n && width*i < length; i++ {
			if shift := width*i + 28 - length; shift >= 0 {
				row[i] = direction << shift
			} else if shift >= -width {
				row[n+i] = direction << (shift + width)
			}
		}
		return append(row, k&1, length)
	})
	tail, _ := b.split(b.sum(append(dot(c[n:]), times(half))...), width)
	return c[2*n], c[2*n+1], b.within(between(0, 1<<28-1), append(dot(c), times(1, tail))...)
}
