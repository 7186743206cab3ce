package formula

// This file defines Pow. It has two arguments, so nobody can try them all to show that two ways of computing it agree. The
// proof and the file therefore compute it in one way: by the integer arithmetic of Power, which each carries out in its own numbers.

import "math"

// Integers is exact arithmetic on tensors of integers.
type Integers[T any] interface {
	Sum(terms ...Term[T]) T
	// Split returns x without its low bits, rounded down, and those bits.
	Split(x T, bits int) (high, low T)
	Clamp(x T, lo, hi int64) T
	// Look returns the limbs of each of a table's columns at x, one column after another.
	Look(x T, table *Table) []T
}

// A Term is a number times at most two integers.
type Term[T any] struct {
	Coef    int64
	Factors []T
}

func times[T any](coef int64, factors ...T) Term[T] { return Term[T]{coef, factors} }

// A Table has some functions of a small integer.
type Table struct {
	Name    string
	Columns []Column
}

// A Column is a formula whose result is cut into limbs of PowerWidth bits. The first is its nearest integer, with ties to even.
type Column struct {
	Formula Formula
	Limbs   int
}

// The exponent p is given to Power in PowerLimbs limbs of PowerWidth bits, which hold any size below 2^(PowerTop + 1). From
// 2^PowerTop on, every base but 1 gives zero or infinity.
const PowerWidth, PowerLimbs, PowerTop = 12, 7, 34

func log2(x value) value { return log(x).with(Div, math.Ln2) }

// reciprocal is ⌊2^23 / high⌋. It is a power of two for the digits that are next to 1 on either side, so their logarithms don't cancel.
func reciprocal(high value) value {
	return high.number(1<<23).do(Div, high).with(Sub, 0.49999).do(Round)
}

// rise is (2^(digit / 2^bits) − 1) · 2^bits.
func rise(bits int, limbs int) Column {
	scale := math.Ldexp(1, bits)
	return Column{write(func(digit value) value { return expm1(digit.with(Mul, math.Ln2/scale)).with(Mul, scale) }), limbs}
}

var (
	ofHigh = &Table{"a base's high digits", []Column{
		{write(reciprocal), 1},
		{write(func(high value) value { return reciprocal(high).do(Mul, high).with(Sub, 1<<23) }), 1},
		{write(func(high value) value { return log2(reciprocal(high).with(Div, 4096)).with(Mul, -1) }), 6},
	}}
	ofCoarse = &Table{"a base's coarse rest", []Column{
		{write(func(d value) value { return log2(d.with(Mul, 0x1p-23).with(Add, 1)).with(Mul, 4096) }), 5},
		{write(func(d value) value { return d.number(8192*math.Log2E).do(Div, d.with(Mul, 0x1p-23).with(Add, 1)) }), 3},
	}}
	ofFine = &Table{"a base's fine rest", []Column{{write(func(d value) value { return d.do(Mul, d).with(Mul, -2*math.Log2E) }), 1}}}

	ofFraction = [...]*Table{
		{"a power's first digit", []Column{{write(func(d value) value { return exp(d.with(Mul, math.Ln2/4096)).with(Mul, 2048) }), 4}}},
		{"a power's second digit", []Column{rise(24, 3)}},
		{"a power's third digit", []Column{rise(36, 2)}},
		{"a power's fourth digit", []Column{rise(48, 1)}},
	}
)

// Power returns x^p as 2^n · Σ sums[i] / 2^(11 + 12·i), where x = 2^k · (4096·high + low) / 2^23 and high has 12 bits.
//
// It finds x^p to within 2^-45 + |p| · 2^-52 of its size, and rounds that to 41 bits. So a power that is a float, or midway
// between two, is exact. Beyond 2^±300 the result is only as far beyond.
func Power[T any](a Integers[T], k, high, low T, p []T) (sums []T, n T) {
	// The product of the limbs i and j is at the place i + j − 2 after the point. The places 6 and on are left out.
	places := make([][]Term[T], 8)
	for j, digit := range logarithm(a, k, high, low) {
		for i, limb := range p[:min(len(p), len(places)-j)] {
			places[i+j] = append(places[i+j], times(1, limb, digit))
		}
	}
	digits := carried(a, places)
	n = digits[0]
	for _, digit := range digits[1:3] {
		n = a.Sum(times(1<<PowerWidth, a.Clamp(n, -2, 1)), times(1, digit))
	}
	return powerOfFraction(a, digits[3:]), a.Clamp(n, -300, 300)
}

// carried adds up each place's terms, and carries from the last place to the first. Every other place is then from 0 to 4,095.
func carried[T any](a Integers[T], places [][]Term[T]) []T {
	digits := make([]T, len(places))
	for i := len(places) - 1; i > 0; i-- {
		var carry T
		carry, digits[i] = a.Split(a.Sum(places[i]...), PowerWidth)
		places[i-1] = append(places[i-1], times(1, carry))
	}
	digits[0] = a.Sum(places[0]...)
	return digits
}

// logarithm returns log2 x as a whole part and five digits.
//
// With the reciprocal r, x's digits times r are 2^35 · (1 + ε), where |ε| ≤ 2^-11 and ε = coarse / 2^23 + fine / 2^35. The
// logarithm of 1 + ε is that at the coarse part, plus its slope there times the fine part, plus a square of the fine part.
func logarithm[T any](a Integers[T], k, high, low T) []T {
	c := a.Look(high, ofHigh)
	coarse, rest := a.Split(a.Sum(times(4096, c[1]), times(1, low, c[0]), times[T](2048)), PowerWidth)
	fine, d := a.Sum(times(1, rest), times[T](-2048)), a.Look(coarse, ofCoarse)
	places := [][]Term[T]{0: {times(1, k)}, 6: {times(1, a.Look(fine, ofFine)[0])}}
	for i, limb := range c[2:] {
		places[i] = append(places[i], times(1, limb))
	}
	for i, limb := range d[:5] {
		places[1+i] = append(places[1+i], times(1, limb))
	}
	for i, slope := range d[5:] {
		places[4+i] = append(places[4+i], times(1, slope, fine))
	}
	return carried(a, places)[:6]
}

// powerOfFraction returns the limbs of 2^11 times 2 to the power of a fraction, given the fraction's digits.
func powerOfFraction[T any](a Integers[T], digits []T) []T {
	first, second := a.Look(digits[0], ofFraction[0]), a.Look(digits[1], ofFraction[1])
	third, fourth := a.Look(digits[2], ofFraction[2]), a.Look(digits[3], ofFraction[3])
	// The powers of the last three digits multiply to 1 plus these limbs, which are at the places 2, 3 and 4.
	both, _ := a.Split(a.Sum(times(1, second[0], third[0])), PowerWidth)
	more := []T{second[0], a.Sum(times(1, second[1]), times(1, third[0])), a.Sum(times(1, second[2]), times(1, third[1]), times(1, fourth[0]), times(1, both))}
	places := make([][]Term[T], 5)
	for i, limb := range first {
		places[i] = append(places[i], times(1, limb))
		for j, factor := range more[:3-i] {
			places[2+i+j] = append(places[2+i+j], times(1, limb, factor))
		}
	}
	const unsure = 7 // bits of the last place that is kept
	carry, _ := a.Split(a.Sum(places[4]...), PowerWidth)
	last, _ := a.Split(a.Sum(append(places[3], times(1, carry), times[T](1<<(unsure-1)))...), unsure)
	return []T{first[0], first[1], a.Sum(places[2]...), a.Sum(times(1<<unsure, last))}
}
