package importer

// A code of a byte is 0.4% of its range, and each later rounding spreads one that is off. So a normalization of bytes is proved
// about as finely as float32 computes it: to within 2^(1−K), plus 2^-21 of its value.

import (
	"math"
	"math/bits"

	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
)

// radix is B. A row's numbers have two digits, so that the product of two digits can be divided.
const radix = 1 << 14

// fitsFine reports whether fineStandardize's U is under B² for every row of bytes.
func (r rows) fitsFine(epsilon float64) bool {
	return float64(r.n)*(255*255+1+epsilon) < radix*radix
}

// fineStandardize is standardize for bytes. P brings U's leading bits to the top, where a line between two rows of a table
// gives the reciprocal root. Each division by B is rounded down.
//
//	U = Σd² + (round(n·ε·B²) − ⌊ρ²·B²/n⌋) / B²
//	M = ⌊U·P²⌋, for the greatest power of two P ≤ B that leaves it under B²
//	G = g(M/B) − (g(M/B) − g(M/B + 1))·(M mod B) / B      g(m) = round(2^K·√(n·B / max(m, B/4)))
//	R·B + F = G·P
//	t = d·R + round(d·F/B) − round(ρ·R/n)
func (r rows) fineStandardize(centered bool, epsilon float64) (t model.TensorID, unit float32) {
	b, n, one := r.b, r.n, r.one()
	d, rho := r.x, b.Sum(r.shape(), tensor.Times(0))
	if centered {
		d, rho = r.deviations()
	}
	m, p := r.leadingSquares(d, rho, epsilon)
	g := func(m int32) int32 {
		return int32(math.RoundToEven(one * math.Sqrt(float64(n*radix)/float64(max(m, radix/4)))))
	}
	top, rest := b.DivMod(m, radix)
	fall := b.Sum(r.shape(), r.times(1, rest, b.Table(top, func(m int32) int32 { return g(m) - g(m+1) })))
	whole, fraction := r.shifted(b.Sum(r.shape(), r.times(1, b.Table(top, g)), r.times(-1, b.Divide(fall, radix))), p)

	small := b.Divide(b.Sum(b.Shape(d), tensor.Times(1, b.Whole(d), r.across(fraction)), tensor.Times(radix/2)), radix)
	terms := []tensor.Term{tensor.Times(1, b.Whole(d), r.across(whole)), r.times(1, small)}
	if centered {
		quotient, remainder := b.DivMod(whole, n)
		carry := b.Divide(b.Sum(r.shape(), r.times(1, rho, remainder), tensor.Times(n/2)), n)
		terms = append(terms, tensor.Times(-1, r.across(b.Sum(r.shape(), r.times(1, rho, quotient), r.times(1, carry)))))
	}

	// Lemma. For any input, |t| ≤ 1.001·2^K·√n + 3/2.
	//
	// Proof. Let m be the exact mean, or 0 if not centered, and W = Σ(x − m)² = Σd² − ρ²/n. If W is 0, so are d, ρ and t. Otherwise
	// U ≥ W ≥ 1/2, so M ≥ B²/4, and M > U·P² − 1. G is within 3 of the curve that g rounds, where that is at least 2^22.
	// So Q = G·P/B ≤ 1.001·2^K·√(n/W), while |x − m| ≤ √W. Last, x − m = d − ρ/n, so t differs from (x − m)·Q by two roundings
	// and by ρ·F/(n·B), each at most 1/2.
	bound := int64(1.001*one*math.Sqrt(float64(n))) + 3
	return b.BoundedSum(tensor.Range{Lo: -bound, Hi: bound}, b.Shape(d), terms...), float32(1 / one)
}

// leadingSquares returns fineStandardize's M and P.
func (r rows) leadingSquares(d, rho model.TensorID, epsilon float64) (m, p model.TensorID) {
	const square = radix * radix
	b := r.b
	added := func(rho int32) int64 {
		return int64(math.RoundToEven(float64(r.n)*epsilon*square)) - int64(rho)*int64(rho)*square/r.n
	}
	whole := b.Sum(r.shape(), r.total(1, d, d), r.times(1, b.Table(rho, func(rho int32) int32 { return int32(added(rho) >> 28) })))
	fraction := b.Table(rho, func(rho int32) int32 { return int32(added(rho) & (square - 1)) })
	p = monotone(b, whole, func(v int64) int64 { return radix >> ((bits.Len64(uint64(max(v, 0))) + 1) / 2) })

	// The fraction is under B², so high is under B·P. Then high·P + ⌊low·P/B⌋ = ⌊fraction·P²/B⌋, which is under B·P².
	high, low := r.shifted(fraction, p)
	upper, lower := b.DivMod(high, radix)
	carry := b.Divide(b.Sum(r.shape(), r.times(1, lower, p), r.times(1, b.Divide(b.Sum(r.shape(), r.times(1, low, p)), radix))), radix)
	// Since ρ = Σd, U is not negative, and fitsFine holds it under B². P makes (⌊U⌋ + 1)·P² at most B², and the fraction adds less than P².
	return b.BoundedSum(tensor.Range{Hi: square - 1}, r.shape(), r.times(1, whole, b.Sum(r.shape(), r.times(1, p, p))), r.times(1, upper, p), r.times(1, carry)), p
}

// shifted returns the quotient and the remainder of x·p by B, though that product may pass 32 bits.
func (r rows) shifted(x, p model.TensorID) (quotient, remainder model.TensorID) {
	high, low := r.b.DivMod(x, radix)
	carry, remainder := r.b.DivMod(r.b.Sum(r.shape(), r.times(1, low, p)), radix)
	return r.b.Sum(r.shape(), r.times(1, high, p), r.times(1, carry)), remainder
}

// times is the term that multiplies one or two tensors of one shape.
func (r rows) times(coef int64, factors ...model.TensorID) tensor.Term {
	return tensor.Times(coef, mapped(factors, r.b.Whole)...)
}
