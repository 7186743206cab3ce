package float

// This file takes a result ±z · 2^(exponent − 154) to the nearest float. z may be negative, and its values are at most 2^28 apart.

import (
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/tensor"
)

// A result is an operation's value before it is rounded.
type result struct {
	shape             tensor.Shape
	sign, exponent, z integer
}

// lengths has the thresholds between the lengths of z, from −29 to 29. A value that rounds up to a power of two counts
// as having that power's length.
var lengths = func() (least []int64) {
	for n := range 29 {
		least = append(least, 1<<n-1<<n>>25)
	}
	return symmetric(least)
}()

// symmetric adds to some ascending, positive thresholds those that divide the negative values alike.
func symmetric(thresholds []int64) (all []int64) {
	for _, from := range slices.Backward(thresholds) {
		all = append(all, 1-from)
	}
	return append(all, thresholds...)
}

// vanished is added to the exponent of a z that is 0. That takes any finite result to zero, and an infinite one to NaN.
const vanished = -500

// normalized shifts a result's size to 28 bits, and adds half of the 24th. A z of 0 gets the sign 0.
func (b *Builder) normalized(r result) result {
	z, c := b.bands(r.z, lengths, func(band int) []int {
		n := band - len(lengths)/2
		negative, direction := bit(n < 0), max(-1, min(n, 1))
		switch n = max(n, -n); n {
		case 0:
			return []int{0, 1 << 27, vanished, negative, direction}
		case 29:
			return []int{0, 1 << 27, 1, negative, direction}
		}
		return []int{direction << (28 - n), 0, n - 28, negative, direction}
	})
	return result{
		r.shape, b.sum(times(1, c[3]), times(1, r.sign, c[4])), b.sum(times(1, r.exponent), times(1, c[2])),
		b.sum(times(1, z, c[0]), times(1, c[1]), times(8)),
	}
}

// settle returns the exponent that a float has, if its digits have 24 bits at the exponent e.
func settle(e int) (exponent int, finite bool) {
	switch {
	case e < leastExponent:
		return zero, false
	case e <= greatestExponent:
		return e, true
	case 600 <= e && e < 1000 || e >= 2400: // The first is infinity times zero, or less infinity.
		return nan, false
	}
	return infinity, false
}

// roundNormal rounds with ties to even. The result must be a multiple of 2^-149, or not subnormal.
func (b *Builder) roundNormal(r result) Float {
	isExact := r.z.Within(between(-2*one, 2*one))
	r = b.normalized(r)
	c := b.columns("settle", r.exponent.widened(), func(e int) []int {
		exponent, finite := settle(e)
		return []int{exponent, bit(finite)}
	})
	high, rest := b.split(b.choose(c[1], r.z, number(1<<27)), 16)
	if isExact { // which spares every batch a large table
		low, _ := b.split(rest, 4)
		return b.newFloat(r.shape, r.sign, c[0], high, low)
	}
	low := b.columns("even", rest, func(v int) []int { return []int{v >> 4 &^ bit(v&15 == 0)} })
	return b.newFloat(r.shape, r.sign, c[0], high, low[0])
}

// ties says where a value goes that is halfway between two floats.
type ties bool

// A result that is not exact has no true ties, and rounding away from zero is cheaper.
const toEven, away ties = true, false

// round is for any result. It takes off four bits, or from a subnormal result all that are below 2^-149.
func (b *Builder) round(r result, rule ties) Float {
	r = b.normalized(r)
	c := b.columns("round", r.exponent.widened(), func(e int) []int {
		// The first is the rest of half a unit. Two shift the halves so that the bits to take off are the last 16, and three
		// put the digits together again. The last is what a carry adds to the exponent.
		exponent, finite := settle(e)
		switch n := max(4, 5-e); {
		case n == 28:
			return []int{1<<27 - 9, 0, 0, 0, 0, 0, zero, leastExponent - zero}
		case !finite:
			return []int{0, 0, 0, 0, 0, 0, exponent, 0}
		case n < 16:
			return []int{1<<(n-1) - 8, 0, 1 << (16 - n), 1, 0, 1 << (n - 4), e, bit(n > 4)}
		default:
			return []int{1<<(n-1) - 8, 1 << (32 - n), 0, 0, 1 << (n - 16) % 2048, 0, e, 1}
		}
	})
	top, rest := b.split(b.sum(times(1, r.z), times(1, c[0])), 16)
	carried := b.columns("carry", top.fromZero(), func(v int) []int { return []int{v % 2048 * bit(v < 4096), bit(v >= 4096)} })
	fraction, carry := carried[0].anyCase(), carried[1].anyCase()
	shifted := b.sum(times(1, fraction, c[1]), times(1, rest, c[2]))

	var units integer
	if rule == away {
		units, _ = b.split(shifted, 16)
	} else { // Half a unit has been added, so a tie has no remainder. It loses its last bit.
		pairs, remainder := b.split(shifted, 17)
		// If the rest was not shifted in, the remainder is a multiple of 64.
		all := b.sum(times(1<<10, remainder), times(1, rest), times(-1, rest, c[3]))
		units = b.sum(times(2, pairs), times(1, b.reached(all, 1<<26+1)))
	}
	return b.newFloat(r.shape, r.sign, b.sum(times(1, c[6]), times(1, carry, c[7])),
		b.sum(times(2048), times(1, fraction, c[3]), times(1, units, c[4])), b.sum(times(1, units, c[5])))
}
