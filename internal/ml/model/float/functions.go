package float

// This file is the functions of version 1, which come from tables and are within a few units of the last place. They are
// frozen, since published files have them in their commitments. Those of version 2 are in curves.go.

import (
	"math"

	"github.com/sliceproof/sliceproof/internal/ml/model/portable"
)

// interpolate is f(row, x's digits as a number from 1 to 2) · 2^shift, as round takes it. It is linear between 2,048
// points of each row. f is not negative, and its points have so many bits, at most 28.
func (b *Builder) interpolate(name string, x Float, row, shift integer, bits int, f func(row int, m float64) float64) (exponent, z integer) {
	c := b.columns(name, b.sum(times(2048, row), times(1, x.high), times(-2048)), func(i int) []int {
		from, to := f(i>>11, float64(2048+i&2047)/2048), f(i>>11, float64(2049+i&2047)/2048)
		_, e := math.Frexp(max(from, to, 1024*math.Abs(to-from)) * (1 + 0x1p-20)) // The last keeps a steep rise narrow.
		e += 28 - bits
		return []int{int(math.Round(math.Ldexp(from, 28-e))), int(math.Round(math.Ldexp(to-from, 26-e))), e + 126}
	})
	rise, _ := b.split(b.sum(times(1, c[1], x.low), times(512)), 10)
	return b.sum(times(1, c[2]), times(1, shift)), b.sum(times(1, c[0]), times(1, rise))
}

// Tanh is within one unit of the last place.
func (b *Builder) Tanh(x Float) Float {
	if b.Once {
		return b.along(tanhCurve, x, x.sign)
	}
	return b.odd("tanh", x, portable.Tanh)
}

// Erf is within one unit of the last place.
func (b *Builder) Erf(x Float) Float {
	if b.Once {
		return b.along(erfCurve, x, x.sign)
	}
	return b.odd("erf", x, portable.Erf)
}

// odd is an odd function that is linear below 2^-13, and constant above 16.
func (b *Builder) odd(name string, x Float, f func(float64) float64) Float {
	c := b.columns("odd", x.exponent, func(e int) []int { return []int{max(0, min(e-113, 18)), min(e-113, 0) + nan*bit(e == nan)} })
	exponent, z := b.interpolate(name, x, c[0], c[1], 28, func(row int, m float64) float64 { return f(math.Ldexp(m, row-14)) })
	return b.round(result{x.Shape, x.sign, exponent, z}, away)
}

// Gated is x · gate(x), within 2^-23 · |x|. The gate is smooth, as a Gelu's: 1/2 at 0, 0 below −8, and 1 above 8.
func (b *Builder) Gated(name string, x Float, gated func(x float64) float64) Float {
	const least, rows = -26, 30 // The first and last rows of each sign are linear.
	c := b.columns("gated", b.kind(x), func(k int) []int {
		e, negative := k>>1-127, k&1
		row := max(0, min(e-least, rows-1))
		if k>>1 == infinity && negative == 1 {
			return []int{0, nan}
		}
		return []int{row + rows*negative, e - least - row}
	})
	exponent, z := b.interpolate("gated "+name, x, c[0], c[1], 27, func(row int, m float64) float64 {
		if row == 2*rows-1 {
			return 0
		}
		return math.Abs(gated(math.Ldexp(m*float64(1-row/rows*2), row%rows+least)))
	})
	return b.withSign(b.round(result{x.Shape, number(0), exponent, z}, away), x.sign)
}

// Sqrt is within one unit of the last place, and exact if the root is a float.
func (b *Builder) Sqrt(x Float) Float {
	if b.Once {
		return b.along(rootCurve, x, x.sign)
	}
	c := b.columns("sqrt's exponent", b.kind(x), func(k int) []int {
		switch e := k >> 1; {
		case e == zero:
			return []int{0, zero}
		case e == nan || k&1 == 1:
			return []int{0, nan}
		case e == infinity:
			return []int{0, infinity}
		default:
			return []int{(e - 127) & 1, (e - 127) >> 1}
		}
	})
	exponent, z := b.interpolate("sqrt", x, c[0], c[1], 28, func(row int, m float64) float64 { return math.Sqrt(math.Ldexp(m, row)) })
	return b.roundNormal(result{x.Shape, x.sign, exponent, z})
}

// Log is within three units of the last place. It writes x as m · 2^k with m from 0.75 to 1.5, and gives k ln 2 + (m − 1) · g(m).
func (b *Builder) Log(x Float) Float {
	if b.Once {
		return b.logOnce(x)
	}
	upper := b.apply(x.high, func(h int) int { return bit(h >= 3072) })
	c := b.columns("log's exponent", b.sum(times(1, b.kind(x)), times(2, upper)), func(k int) []int {
		e := k >> 1
		v := float64(e-127) * math.Ln2
		switch {
		case e < leastExponent:
			v = math.Inf(-1)
		case e >= nan || k&1 == 1:
			v = math.NaN()
		case e >= infinity:
			v = math.Inf(1)
		}
		sign, exponent, digits := fields(v)
		return []int{sign, exponent, digits >> 12, digits & 4095}
	})
	exponent, z := b.interpolate("log", x, upper, number(0), 28, func(row int, m float64) float64 {
		if m = math.Ldexp(m, -row); m == 1 {
			return 1
		}
		return portable.Log(m) / (m - 1)
	})
	g := b.roundNormal(result{x.Shape, number(0), exponent, z})
	m := b.newFloat(x.Shape, number(0), b.sum(times(127), times(-1, upper)), x.high, x.low)
	return b.Add(b.newFloat(x.Shape, c[0], c[1], c[2], c[3]), b.Mul(b.Add(m, b.Like(x, -1)), g))
}

// Exp is within two units of the last place. It reads x in three digits of fixed point, and multiplies a table of the first
// by an interpolation in the others. From 256 on it reads x as 128 or more, which has the same result.
func (b *Builder) Exp(x Float) Float {
	if b.Once {
		return b.along(expCurve, x, number(0))
	}
	c := b.columns("exp's exponent", x.exponent, func(e int) []int { return []int{max(0, min(134-e, 64)), nan * bit(e == nan)} })
	l, _ := b.limbs(x, c[0], 12, 3)
	// The first digit's power is 2^15 · high + low, which has 27 bits.
	coarse := b.columns("exp's first digit", b.limb(l, 0), func(v int) []int {
		fraction, e := math.Frexp(portable.Exp(float64(v) / 8))
		digits := int(math.Round(math.Ldexp(fraction, 27)))
		high := (digits + 1<<14) >> 15
		return []int{high, digits - high<<15, e + 127}
	})
	// That of the others is 1 + (2^12 · high + low) / 2^27. The third column is its slope.
	fine := b.columns("exp's second digit", b.limb(l, 1), func(v int) []int {
		y := portable.Exp(float64(v) / 32768)
		more := int(math.Round(math.Ldexp(y-1, 27)))
		high := (more + 2048) >> 12
		return []int{high, more - high<<12, int(math.Round(math.Ldexp(y, 12)))}
	})
	rise, _ := b.split(b.sum(times(1, fine[2], b.limb(l, 2)), times(2048)), 12)
	middle, _ := b.split(b.sum(times(1, coarse[1], fine[0]), times(8, coarse[0], b.sum(times(1, fine[1]), times(1, rise))), times(1<<14)), 15)
	z := b.sum(times(1<<15, coarse[0]), times(1, coarse[1]), times(1, coarse[0], fine[0]), times(1, middle))
	return b.round(result{x.Shape, number(0), b.sum(times(1, coarse[2]), times(1, c[1])), z}, away)
}
