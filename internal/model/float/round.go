package float

// This file takes a result of 28 bits, z · 2^(exponent − 154), to the nearest float, with ties to even.

import (
	"fmt"

	"github.com/sliceproof/sliceproof/internal/tensor"
)

// round is for any result, with 0 ≤ z < 2^28. Unless z is 0, it has at least so many bits.
func (b *Builder) round(shape tensor.Shape, sign, exponent, z integer, bits int) Float {
	y, _ := b.normalize(shape, sign, exponent, b.underflow(exponent, z, bits-23))
	return y
}

// underflow rounds z to a multiple of 2^-149, if that takes off at least so many bits. Otherwise the result is not
// subnormal, or is about to be rounded at the same place.
func (b *Builder) underflow(exponent, z integer, fewest int) integer {
	c := b.columns(fmt.Sprint("underflow ", fewest), exponent, func(e int) []int {
		// The first three shift z so that the bits to take off are the last 15, and the others put it together again.
		switch n := 5 - e; {
		case n < fewest:
			return []int{0, 0, 0, 1 << 14, 1, 0}
		case n < 14:
			return []int{0, 1 << (15 - n), 0, 1 << 14, 0, 1 << n}
		case n == 14:
			return []int{1 << 15, 2, 0, 0, 0, 1 << n}
		case n <= 28:
			return []int{1 << (29 - n), 0, 1, 0, 0, 1 << n}
		}
		return make([]int, 6)
	})
	high, low := b.split(z, 14)
	rounded := b.roundOff(b.sum(times(1, high, c[0]), times(1, low, c[1]), times(1, b.positive(low), c[2])), 15)
	return b.sum(times(1, high, c[3]), times(1, low, c[4]), times(1, rounded, c[5]))
}

// lengths has the least z of each length. A value that rounds up to a power of two counts as having that power's.
var lengths = func() (least []int64) {
	for n := range 29 {
		least = append(least, 1<<n-1<<n>>25)
	}
	return least
}()

// normalize is for a multiple of 2^-149, or a result that is not subnormal, with 0 ≤ z ≤ 2^28. It also says whether z is not 0.
func (b *Builder) normalize(shape tensor.Shape, sign, exponent, z integer) (y Float, nonzero integer) {
	z, c := b.bands("length", z, lengths, func(n int) []int {
		switch n {
		case 0:
			return []int{0, 1 << 27, zero, 0}
		case 29:
			return []int{0, 1 << 27, 1, 1}
		}
		return []int{1 << (28 - n), 0, n - 28, 1}
	})
	digits := b.roundOff(b.sum(times(1, z, c[0]), times(1, c[1])), 4)
	settled := b.columns("settle", b.sum(times(1, exponent), times(1, c[2])), func(e int) []int {
		switch {
		case e < leastExponent:
			return []int{zero, 0}
		case e <= greatestExponent:
			return []int{e, 1}
		case 600 <= e && e < 1000 || e >= 2400: // The first is infinity times zero, or less infinity.
			return []int{nan, 0}
		}
		return []int{infinity, 0}
	})
	return b.newFloat(shape, sign, settled[0], b.choose(settled[1], digits, number(one))), c[3]
}
