package float

// This file takes a request's codes to floats, and floats to a result's codes.

import (
	"math"

	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
	"github.com/sliceproof/sliceproof/receipt"
)

// Read returns the floats whose receipt.OrderKey has the given bytes, the least first. Any bytes give some float.
func (b *Builder) Read(shape tensor.Shape, key [4]model.TensorID) Float {
	ninth, rest := b.split(b.whole(key[2], shape), 7)
	c := b.columns("key", b.sum(times(2, b.whole(key[3], shape)), times(1, ninth)), func(top int) []int {
		// A negative value's key has all its bits flipped.
		sign, e := bit(top < 256), max(top-256, 255-top)
		direction, base := 1-2*sign, sign*(one-1)
		switch e {
		case 0:
			return []int{sign, 5, direction, base}
		case 255: // Rounding makes an infinity of this if the fraction is 0, and otherwise a NaN
			return []int{sign, 2500, direction, base}
		}
		return []int{sign, e + 4, direction, base + one}
	})
	fraction := b.sum(times(1<<16, rest), times(1<<8, b.whole(key[1], shape)), times(1, b.whole(key[0], shape)))
	return b.withSign(b.roundNormal(result{shape, number(0), c[1], b.sum(times(1, c[2], fraction), times(1, c[3]))}), c[0])
}

// Write splits floats into five codes each, and returns the stages that join them again. An infinity or a NaN raises the flag.
//
// The first three codes are the digits. The stages multiply those by a signed power of two that the fourth names, and
// divide by a power of 2^16 that the fifth names. Either may name 0 instead, which gives zero, infinity and NaN.
func (b *Builder) Write(x Float) (codes model.TensorID, stages []receipt.Stage) {
	const factors, divisors = 32, (greatestExponent-leastExponent)/16 + 1
	b.raise(b.apply(x.exponent, func(e int) int { return bit(e > greatestExponent) }))
	rest, first := b.split(b.digits(x), 8)
	third, second := b.split(rest, 8)
	c := b.columns("write", b.kind(x), func(k int) []int {
		switch e := k >> 1; {
		case e < leastExponent:
			return []int{factors, 0}
		case e <= greatestExponent:
			return []int{(e-leastExponent)%16*2 + k&1, (e - leastExponent) / 16}
		case e < nan:
			return []int{k & 1, divisors}
		}
		return []int{factors, divisors}
	})
	var parts []model.TensorID
	for _, code := range []integer{first, second, third, c[0], c[1]} {
		parts = append(parts, b.ops.Reshape(b.expand(code, x.Shape).id, x.Shape.Len(), 1))
	}

	label := func(n int, value func(int) float64) receipt.Stage {
		s := receipt.Stage{Op: "Label", Values: make([]float64, n), Double: true}
		for i := range s.Values {
			s.Values[i] = value(i)
		}
		return s
	}
	weigh := func(weights ...float64) receipt.Stage {
		return receipt.Stage{Op: "Mul", In: []int{0}, Values: weights, Double: true}
	}
	join := receipt.Stage{Op: "Sum", Group: len(parts), Double: true}
	return b.ops.Concat(1, parts...), []receipt.Stage{
		weigh(1, 1<<8, 1<<16, 0, 0), join,
		weigh(0, 0, 0, 1, 0), join, label(factors, func(i int) float64 { return math.Ldexp(float64(1-i&1*2), i/2) }),
		{Op: "Mul", In: []int{2, 5}, Double: true},
		weigh(0, 0, 0, 0, 1), join, label(divisors, func(i int) float64 { return math.Ldexp(1, 150-leastExponent-16*i) }),
		{Op: "Div", In: []int{6, 9}, Double: true},
	}
}
