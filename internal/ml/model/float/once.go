package float

// This file is a prototype of version 2 of the format: a sum or a function gives its exact result, rounded once.

import (
	"math"
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/tensor"
)

// exactWindow is the least window of a sum. What it drops is less than what a sum of doubles would.
const exactWindow = 60

// totalOnce is total, with ties to even. No digit is negative, so any that is dropped makes the result odd.
func (b *Builder) totalOnce(shape tensor.Shape, sums []integer, width int, exponent integer) Float {
	const top = 26
	var digits []integer
	first := sums[len(sums)-1]
	for i := len(sums) - 2; i >= 0 || !first.Within(between(-1<<top, 1<<top-1)); i-- {
		carry, digit := b.split(first, width)
		digits, first = slices.Insert(digits, 0, digit), carry
		if i >= 0 {
			first = b.sum(times(1, first), times(1, sums[i]))
		}
	}
	exponent = b.sum(times(1, exponent), times(int64(width*(1+len(digits)-len(sums)))))
	for len(digits) < 2 || len(digits)%2 == 1 {
		digits = append(digits, number(0))
	}

	// This is Lemma 7, and keeps the sum of the pairs that are left behind.
	var count, behind []term
	chosen, room := [2][]term{{times(1, digits[0])}, {times(1, digits[1])}}, int64(1)<<(top-2*width)
	for i := 0; i+4 <= len(digits); i += 2 {
		x, c := b.bands(first, []int64{-room, room}, func(band int) []int { return []int{bit(band == 1)} })
		isSmall, pair := c[0], b.sum(times(1<<width, digits[i]), times(1, digits[i+1]))
		first, count = b.sum(times(1, x), times(1<<(2*width)-1, isSmall, x), times(1, isSmall, pair)), append(count, times(1, isSmall))
		for j := range chosen {
			chosen[j] = append(chosen[j], times(1, isSmall, b.sum(times(1, digits[i+2+j]), times(-1, digits[i+j]))))
		}
		behind = append(behind, times(1, b.not(isSmall), b.sum(times(1, digits[i+2]), times(1, digits[i+3]))))
	}
	anyDigit := between(0, 1<<width-1)
	next := [2]integer{b.within(anyDigit, chosen[0]...), b.within(anyDigit, chosen[1]...)}

	var thresholds []int64
	for shift := 1; shift <= 2*width; shift++ {
		thresholds = append(thresholds, -1<<(top-shift), 1<<(top-shift))
	}
	slices.Sort(thresholds)
	x, c := b.bands(first, thresholds, func(band int) []int {
		shift := min(band, 4*width-band)
		if shift < width {
			return []int{shift, 1 << shift, 0, 1 << shift, 0, 1}
		}
		return []int{shift, 1 << shift, 1 << (shift - width), 0, 1 << (shift - width), 0}
	})
	tail, lost := b.split(b.sum(times(1, next[0], c[3]), times(1, next[1], c[4])), width)
	sticky := b.positive(b.sum(append(behind, times(1, lost), times(1, next[1], c[5]))...).widened())
	z := b.sum(times(2, x, c[1]), times(2, next[0], c[2]), times(2, tail), times(1, sticky))
	exponent = b.sum(times(1, exponent), times(27), times(int64(-2*width), b.sum(count...)), times(-1, c[0]))
	return b.round(result{shape, number(0), exponent, z}, toEven)
}

// degree is that of the polynomial for each of a binade's 2,048 segments.
const degree = 4

// fit returns the coefficients of the polynomial that meets f at five points from −1 to 1, which are near Chebyshev's.
func fit(f func(u float64) float64) [degree + 1]float64 {
	const p, q = 0.59375, 0.953125
	f0, fp, fq, gp, gq := f(0), f(p), f(q), f(-p), f(-q)
	oddP, oddQ := (fp-gp)/(2*p), (fq-gq)/(2*q)
	evenP, evenQ := ((fp-f0)+(gp-f0))/(2*p*p), ((fq-f0)+(gq-f0))/(2*q*q)
	a3, a4 := (oddQ-oddP)/(q*q-p*p), (evenQ-evenP)/(q*q-p*p)
	return [...]float64{f0, oddP - float64(a3*p*p), evenP - float64(a4*p*p), a3, a4}
}

// inLimbs writes v as n limbs of 12 bits, of which the first is its nearest integer.
func inLimbs(v float64, n int) (limbs []int) {
	for range n {
		whole := math.Round(v)
		limbs, v = append(limbs, int(whole)), (v-whole)*4096
	}
	return limbs
}

// polynomial gives f(row, x's digits as a number from 1 to 2) as Σ sums[i] / 4096^i · 2^(exponent − 126), to about 50 bits.
// The first sum has 25 or 26 bits, unless isFixed says that its unit is 2^-26 in that row.
func (b *Builder) polynomial(name string, x Float, row integer, isFixed func(row int) bool, f func(row int, m float64) float64) (sums []integer, exponent integer) {
	c := b.columns(name, b.sum(times(2048, row), times(1, x.high), times(-2048)), func(i int) []int {
		a := fit(func(u float64) float64 { return f(i>>11, (float64(2048+i&2047)+(1+u)/2)/2048) })
		_, e := math.Frexp(math.Abs(a[0]) + math.Abs(a[1]) + math.Abs(a[2]))
		if isFixed != nil && isFixed(i>>11) {
			e = 0
		}
		constant := inLimbs(math.Ldexp(a[0], 26-e), 3)
		columns := []int{e + 100, constant[0], constant[1]<<12 + constant[2]}
		for k := 1; k <= degree; k++ {
			columns = append(columns, inLimbs(math.Ldexp(a[k], 15-e), 4)...)
		}
		return columns
	})
	t := b.sum(times(1, x.low), times(-2048))
	u := b.columns("powers", x.low, func(low int) []int {
		u := float64(low-2048) / 2048
		return slices.Concat(inLimbs(2048*u*u, 2), inLimbs(2048*u*u*u, 3), inLimbs(2048*u*u*u*u, 2))
	})
	terms := [4][]term{{times(1, c[1])}, nil, {times(1, c[2])}, nil}
	for k, power := range [][]integer{{t}, u[:2], u[2:5], u[5:]} {
		for i, coefficient := range c[3+4*k:][:4] {
			for j := range min(len(power), 4-i) {
				terms[i+j] = append(terms[i+j], times(1, coefficient.anyCase(), power[j].anyCase()))
			}
		}
	}
	for _, diagonal := range terms {
		sums = append(sums, b.sum(diagonal...))
	}
	return sums, c[0]
}

// functionOnce rounds a function that is not negative, and is never midway between two floats.
func (b *Builder) functionOnce(name string, x Float, sign, row, shift integer, f func(row int, m float64) float64) Float {
	sums, exponent := b.polynomial(name, x, row, nil, f)
	z := sums[3]
	for i := 2; i >= 0; i-- {
		carry, _ := b.split(z, 12)
		z = b.sum(times(1, carry), times(1, sums[i]))
	}
	return b.round(result{x.Shape, sign, b.sum(times(1, exponent), times(1, shift), times(27)), b.sum(times(2, z), times(1))}, away)
}

// oddOnce is linear below 2^least, and constant above 16.
func (b *Builder) oddOnce(name string, x Float, least int, f func(float64) float64) Float {
	c := b.columns("odd "+name, x.exponent, func(e int) []int {
		row := e - 126 - least
		return []int{max(0, min(row, 5-least)), min(row, 0) + nan*bit(e == nan)}
	})
	return b.functionOnce(name+" once", x, x.sign, c[0], c[1], func(row int, m float64) float64 { return f(math.Ldexp(m, row+least-1)) })
}

// signedRows numbers the binades from 2^least to 2^most, of each sign. The first and the last stand for all beyond them.
func signedRows(k, least, most int) (row, beyond int) {
	e := k>>1 - 127
	row = max(0, min(e-least, most-least))
	return row + (most-least+1)*(k&1), e - least - row
}

func (b *Builder) gatedOnce(name string, x Float, gated func(float64) float64) Float {
	const least, most, rows = -27, 4, 32
	c := b.columns("gated once", b.kind(x), func(k int) []int {
		if k>>1 == infinity && k&1 == 1 {
			return []int{0, nan}
		}
		row, beyond := signedRows(k, least, most)
		return []int{row, beyond * bit(row < 2*rows-1)}
	})
	y := b.functionOnce("gated once "+name, x, number(0), c[0], c[1], func(row int, m float64) float64 {
		if row == 2*rows-1 {
			return 0x1p-200
		}
		return max(0x1p-200, math.Abs(gated(math.Ldexp(m*float64(1-row/rows*2), row%rows+least))))
	})
	return b.withSign(y, x.sign)
}

func (b *Builder) expOnce(x Float, exp func(float64) float64) Float {
	const least, most, rows = -27, 7, 35
	c := b.columns("exp once's row", b.kind(x), func(k int) []int {
		row, _ := signedRows(k, least, most)
		return []int{row, nan * bit(k>>1 == nan)}
	})
	return b.functionOnce("exp once", x, number(0), c[0], c[1], func(row int, m float64) float64 {
		if row%rows == rows-1 {
			m = 1
		}
		return exp(math.Ldexp(m*float64(1-row/rows*2), row%rows+least))
	})
}

// logOnce writes x as m · 2^k with m from 0.75 to 1.5, and adds k ln 2 before it rounds.
func (b *Builder) logOnce(x Float, log func(float64) float64) Float {
	upper := b.apply(x.high, func(h int) int { return bit(h >= 3072) })
	c := b.columns("log once's exponent", b.sum(times(1, b.kind(x)), times(2, upper)), func(k int) []int {
		switch e := k >> 1; {
		case e < leastExponent:
			return []int{2, -1 << 20, 0, 0, infinity}
		case e >= nan || k&1 == 1:
			return []int{2, 1 << 20, 0, 0, nan}
		case e > greatestExponent+1:
			return []int{2, 1 << 20, 0, 0, infinity}
		}
		l := inLimbs(math.Ldexp(float64(k>>1-127)*math.Ln2, 14), 4)
		return []int{2 * bit(k>>1 != 127), l[0], l[1], l[2]<<12 + l[3], 0}
	})
	sums, exponent := b.polynomial("log once", x, b.sum(times(1, c[0]), times(1, upper)), func(row int) bool { return row >= 2 },
		func(row int, m float64) float64 { return log(math.Ldexp(m, -(row & 1))) })
	sums = []integer{c[1], b.sum(times(1, sums[0]), times(1, c[2])), sums[1], b.sum(times(1, sums[2]), times(1, c[3])), sums[3]}
	y := b.totalOnce(x.Shape, sums, 12, b.sum(times(1, exponent), times(12), times(1, c[4])))
	for _, hard := range []float32{1, 0x1.fffffcp-1} { // A release would find all such values by trying every float.
		y = b.Where(b.Equal(x, b.Like(x, hard)), b.Like(x, float32(log(float64(hard)))), y)
	}
	return y
}
