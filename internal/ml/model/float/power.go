package float

import (
	"math"

	"github.com/sliceproof/sliceproof/internal/ml/model/formula"
)

// Pow is C's pow: formula.Power of x's size, rounded once. Only version 2 has it.
func (b *Builder) Pow(x, p Float) Float {
	l, _ := b.limbs(p, b.sum(times(127+formula.PowerTop), times(-1, p.exponent)), formula.PowerWidth, formula.PowerLimbs)
	limbs := make([]integer, l.count)
	for i := range limbs {
		limbs[i] = b.limb(l, i)
	}
	sums, n := formula.Power(integers{b}, b.sum(times(1, x.exponent), times(-127)), x.high, x.low, limbs)
	sign, shift := b.specialPower(x, p)
	shape := broadcast(x.Shape, p.Shape)
	return b.withSign(b.totalOnce(shape, sums, formula.PowerWidth, b.sum(times(1, n), times(126-11), times(1, shift))), sign)
}

// specialPower returns a power's sign, and a shift that takes it to zero, infinity or NaN where an operand alone decides that.
// It sorts the operands into classes, and asks math.Pow about one member of each. C defines those results.
func (b *Builder) specialPower(x, p Float) (sign, shift integer) {
	bases, exponents := [...]float64{2, 1, 0, math.Inf(1), math.NaN()}, [...]float64{0.5, 2, 1, 0, math.NaN()}
	isWhole := func(p Float) integer { return *b.Equal(b.Round(p), p).truth }
	isOdd := b.sum(times(1, isWhole(p), b.not(isWhole(b.Mul(p, b.Like(p, 0.5))))))
	base := b.sum(times(1, *b.Equal(b.Abs(x), b.Like(x, 1)).truth), times(1, b.apply(x.exponent, func(e int) int {
		return map[int]int{zero: 2, infinity: 3, nan: 4}[e]
	})))
	exponent := b.sum(times(1, isWhole(p)), times(1, isOdd), times(1, b.apply(p.exponent, func(e int) int {
		return map[int]int{zero: 2, nan: 4}[e] // A zero is whole too.
	})))
	c := b.columns("special powers", b.sum(times(1, x.sign), times(2, p.sign), times(4, base), times(32, exponent)), func(class int) []int {
		x := math.Copysign(bases[min(class>>2&7, len(bases)-1)], float64(1-class&1*2))
		p := math.Copysign(exponents[min(class>>5, len(exponents)-1)], float64(1-class&2))
		y := math.Pow(x, p)
		switch {
		case math.IsNaN(y):
			return []int{0, nan}
		case math.IsInf(y, 0):
			return []int{bit(y < 0), infinity + 300}
		}
		return []int{bit(math.Signbit(y)), (zero - 300) * bit(y == 0)}
	})
	return c[0], c[1]
}

// integers is a Builder as formula.Integers. Every range that it gives is Lemma 1's.
type integers struct{ b *Builder }

func (a integers) Sum(terms ...formula.Term[integer]) integer {
	own := make([]term, len(terms))
	for i, t := range terms {
		own[i] = times(t.Coef, t.Factors...)
	}
	return a.b.sum(own...)
}

func (a integers) Split(x integer, bits int) (high, low integer) { return a.b.split(x, bits) }

func (a integers) Clamp(x integer, lo, hi int64) integer {
	var thresholds []int64
	for v := lo + 1; v <= hi; v++ {
		thresholds = append(thresholds, v)
	}
	return a.b.sum(times(lo), times(1, a.b.reached(x, thresholds...)))
}

func (a integers) Look(x integer, table *formula.Table) []integer {
	return a.b.columns(table.Name, x, func(v int) (row []int) {
		for _, c := range table.Columns {
			row = append(row, inLimbs(c.Formula.Of(float64(v)), formula.PowerWidth, c.Limbs)...)
		}
		return row
	})
}
