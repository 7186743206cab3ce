package float

// This file is the operations whose results are IEEE 754's in every bit.

import "github.com/sliceproof/sliceproof/internal/ml/tensor"

// Add is the sum. It is a multiple of 2^-149 as its operands are, so it can't underflow.
//
// It is taken in eighths of the last place of the operand with the greater exponent, or in quarters if they have the same.
// The lowest bit says whether any bit of the other operand was lost.
func (b *Builder) Add(x, y Float) Float {
	c := b.columns("align", b.sum(times(1, x.exponent), times(-1, y.exponent)).widened(), func(gap int) []int {
		row := []int{bit(gap >= 0), max(gap, 0) + 1 + bit(gap == 0)}
		switch d := max(gap, -gap); {
		case d == 0:
			return append(row, 4, 1<<13, 0, 0)
		case d <= 14:
			return append(row, 8, 1<<(14-d), 0, 0)
		case d <= 25:
			return append(row, 8, 0, 1<<(26-d), 1)
		}
		return append(row, 8, 0, 0, 0)
	})
	first, rise, unit, near, far, isFar := c[0], c[1], c[2], c[3], c[4], c[5]
	larger, high, low := b.swap(first, x, y)
	kept, lost := b.split(b.sum(times(1, low, near), times(1, high, far)), 12)
	sticky := b.positive(b.sum(times(1, lost), times(1, low, isFar)))
	smaller := b.sum(times(2, high, near), times(2, kept), times(1, sticky))
	z := b.sum(times(1, larger, unit), times(1, b.sum(times(1), times(-2, b.differ(x, y))), smaller))
	return b.roundNormal(result{broadcast(x.Shape, y.Shape), b.choose(first, x.sign, y.sign), b.sum(times(1, y.exponent), times(1, rise)), z})
}

// Sub is the difference.
func (b *Builder) Sub(x, y Float) Float { return b.Add(x, b.Neg(y)) }

// Neg changes the sign.
func (b *Builder) Neg(x Float) Float { return b.withSign(x, b.not(x.sign)) }

// Abs drops the sign.
func (b *Builder) Abs(x Float) Float { return b.withSign(x, number(0)) }

// Mul is the product.
func (b *Builder) Mul(x, y Float) Float {
	if x.isPowerOfTwo() {
		x, y = y, x
	}
	shape, z := broadcast(x.Shape, y.Shape), b.sum(times(8, b.digits(x)))
	switch {
	case !y.isPowerOfTwo(): // z is twice the product without its last 21 bits, plus 1 if any of those is set.
		middle, low := b.split(b.sum(times(1, x.high, y.low), times(1, x.low, y.high)), 12)
		var eighths []int64
		for i := range int64(16) {
			eighths = append(eighths, i<<21+1, (i+1)<<21)
		}
		z = b.sum(times(16, x.high, y.high), times(16, middle), times(1, b.reached(b.sum(times(4096, low), times(1, x.low, y.low)), eighths...)))
	case y.exponent.Range == between(127, 127):
		return b.newFloat(shape, b.differ(x, y), x.exponent, x.high, x.low)
	}
	return b.round(result{shape, b.differ(x, y), b.sum(times(1, x.exponent), times(1, y.exponent), times(-126)), z}, toEven)
}

// Div is the quotient.
func (b *Builder) Div(x, y Float) Float {
	inverse := b.apply(y.exponent, func(e int) int {
		switch e {
		case zero:
			return infinity
		case infinity:
			return zero
		case nan:
			return nan
		}
		return 254 - max(leastExponent, min(e, greatestExponent))
	})
	exponent := b.sum(times(1, x.exponent), times(1, inverse), times(-127))
	return b.round(result{broadcast(x.Shape, y.Shape), b.differ(x, y), exponent, b.quotient(x, y)}, toEven)
}

// kind is twice the exponent, plus the sign.
func (b *Builder) kind(x Float) integer { return b.sum(times(2, x.exponent), times(1, x.sign)) }

// Less is 1 where x < y, and otherwise 0.
func (b *Builder) Less(x, y Float) Float { return b.compare(x, y, -1) }

// Equal is 1 where x = y, and otherwise 0.
func (b *Builder) Equal(x, y Float) Float { return b.compare(x, y, 0) }

// compare is 1 where x − y has the given sign.
func (b *Builder) compare(x, y Float, want int) Float {
	shape := broadcast(x.Shape, y.Shape)
	if x.exponent.Hi == zero {
		x, y, want = y, x, -want
	}
	switch {
	case want == 0 && x.isSame(y):
		return b.ofTruth(shape, b.not(b.has(x, nan)))
	case want == 0 && y.exponent.Hi == zero:
		return b.ofTruth(shape, b.not(b.nonzero(x)))
	case y.exponent.Hi == zero:
		return b.ofTruth(shape, b.apply(b.kind(x), func(k int) int { return bit(k>>1 != nan && bit(k>>1 != zero)*(1-k&1*2) == want) }))
	}
	order := b.apply(b.sum(times(1, x.exponent), times(-1, y.exponent)), func(gap int) int { return max(-1, min(gap, 1)) })
	size := b.reached(b.sum(times(one, order), times(1, b.digits(x)), times(-1, b.digits(y))), 0, 1)
	const zeros, unordered = 1, 2
	special := b.apply(b.sum(times(1, x.exponent), times(1, y.exponent)), func(e int) int {
		return zeros*bit(e == 2*zero) + unordered*bit(e > 2*infinity)
	})
	return b.ofTruth(shape, b.apply(b.sum(times(1, size), times(4, x.sign), times(8, y.sign), times(16, special)), func(v int) int {
		size, xSign, ySign, special := v&3, v>>2&1, v>>3&1, v>>4
		sign := 1 - 2*xSign
		if xSign == ySign {
			sign *= size - 1
		}
		return bit(special == 0 && sign == want || special == zeros && want == 0)
	}))
}

func (b *Builder) ofTruth(shape tensor.Shape, truth integer) Float {
	y := b.powerOfTwo(shape, b.sum(times(zero), times(127-zero, truth)))
	y.truth = &truth
	return y
}

func (b *Builder) has(x Float, exponent int) integer {
	return b.apply(x.exponent, func(e int) int { return bit(e == exponent) })
}

func (b *Builder) nonzero(x Float) integer {
	if x.truth != nil {
		return *x.truth
	}
	return b.apply(x.exponent, func(e int) int { return bit(e != zero) })
}

// Truth is 1 where x is not zero, and otherwise 0.
func (b *Builder) Truth(x Float) Float { return b.ofTruth(x.Shape, b.nonzero(x)) }

// Where is yes where c is not zero, and otherwise no.
func (b *Builder) Where(c, yes, no Float) Float {
	truth := b.nonzero(c)
	return b.newFloat(broadcast(c.Shape, broadcast(yes.Shape, no.Shape)),
		b.choose(truth, yes.sign, no.sign), b.choose(truth, yes.exponent, no.exponent), b.choose(truth, yes.high, no.high), b.choose(truth, yes.low, no.low))
}

// Max is the greater of two floats, or the first of two zeros. It keeps a NaN.
func (b *Builder) Max(x, y Float) Float { return b.extreme(x, y, 1) }

// Min is like Max.
func (b *Builder) Min(x, y Float) Float { return b.extreme(x, y, -1) }

func (b *Builder) extreme(x, y Float, side int) Float {
	beyond := b.compare(y, x, side)
	return b.Where(b.ofTruth(beyond.Shape, b.choose(b.has(y, nan), number(1), *beyond.truth)), y, x)
}

// Round is to the nearest integer, with ties to even.
func (b *Builder) Round(x Float) Float {
	y := b.withSign(b.Add(b.Add(b.Abs(x), b.Like(x, one)), b.Like(x, -one)), x.sign)
	return b.Where(b.ofTruth(x.Shape, b.apply(x.exponent, func(e int) int { return bit(e >= 150) })), x, y)
}

// Floor rounds down.
func (b *Builder) Floor(x Float) Float {
	y := b.Round(x)
	return b.Sub(y, b.Less(x, y))
}

// Trunc rounds towards zero, as a cast to an integer does. So it never gives −0.
func (b *Builder) Trunc(x Float) Float {
	y := b.Floor(b.Abs(x))
	return b.withSign(y, b.sum(times(1, x.sign, b.nonzero(y))))
}

func (b *Builder) withSign(x Float, sign integer) Float {
	return b.newFloat(x.Shape, sign, x.exponent, x.high, x.low)
}
