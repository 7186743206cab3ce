// Package float builds float32 arithmetic from the integer ops of package model. It promises IEEE 754's results, within
// the tolerances of docs/reference/floats.md, and that every range holds for any input bytes and any constants.
//
// It adds no op and no statement, so provers and verifiers know nothing of floats. A range is either worked out by
// interval arithmetic (ranges.go), or is one of the numbered lemmas in lemmas.go.
//
// The package imports model, formula, portable, parallel, tensor and receipt.
package float

import (
	"math"
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
)

// A Builder adds floats to a model. It reports failures through the model's Builder.
type Builder struct {
	ops    *model.Builder
	afford func(bytes, work int) error

	// Once chooses version 2 of the format, in which each sum and each function is rounded once.
	Once bool

	tables  map[tableKey]*table
	fitted  map[*curve]bool // those whose fitting has been paid for
	lookups int
}

// NewBuilder calls afford before it takes much memory or time, and fails if that does. A unit of work is about one
// operation on one number.
func NewBuilder(ops *model.Builder, afford func(bytes, work int) error) *Builder {
	return &Builder{ops: ops, afford: afford, tables: map[tableKey]*table{}, fitted: map[*curve]bool{}}
}

func (b *Builder) spend(bytes, work int) (ok bool) {
	err := b.afford(bytes, work)
	if err != nil {
		b.ops.Refuse("%w", err)
	}
	return err == nil
}

// A Float is a tensor of the numbers (−1)^sign · digits · 2^(exponent − 150), where 2^23 ≤ digits < 2^24. So a subnormal
// value has an exponent below 1. The operands of an elementwise method have one rank, and axes of length one are broadcast.
type Float struct {
	Shape          tensor.Shape
	sign, exponent integer
	high, low      integer  // 12 bits of the digits each, since rounding gives them so and most operations take them so
	truth          *integer // the same numbers, if they are known to be 0 or 1
}

func (b *Builder) digits(x Float) integer { return b.sum(times(4096, x.high), times(1, x.low)) }

// isSame reports whether two floats are the same tensors.
func (x Float) isSame(y Float) bool {
	return slices.EqualFunc([]integer{x.sign, x.exponent, x.high, x.low}, []integer{y.sign, y.exponent, y.high, y.low}, func(a, b integer) bool {
		return a.place == b.place && a.Range == b.Range && slices.Equal(a.shape, b.shape)
	})
}

// isPowerOfTwo is true too of zero, infinity and NaN.
func (x Float) isPowerOfTwo() bool { return x.high.Hi == 2048 && x.low.Hi == 0 }

const (
	one = 1 << 23 // the least digits

	leastExponent, greatestExponent = -22, 254 // of a finite value that is not zero

	// These exponents stand for special values, whose digits are 2^23. They are so far apart that the sum
	// of any two exponents still tells what a product must be.
	zero     = -400
	infinity = 1200
	nan      = 3000
)

// newFloat makes every Float, and checks the ranges that the lemmas assume of one.
func (b *Builder) newFloat(shape tensor.Shape, sign, exponent, high, low integer) Float {
	if !sign.Within(between(0, 1)) || !exponent.Within(between(zero, nan)) || !high.Within(between(2048, 4095)) || !low.Within(between(0, 4095)) {
		b.ops.Refuse("a float's fields have the ranges %v, %v, %v and %v", sign.Range, exponent.Range, high.Range, low.Range)
		return b.powerOfTwo(shape, number(nan))
	}
	return Float{Shape: shape, sign: sign.alone(), exponent: exponent.alone(), high: high.alone(), low: low.alone()}
}

func (b *Builder) powerOfTwo(shape tensor.Shape, exponent integer) Float {
	return b.newFloat(shape, number(0), exponent, number(2048), number(0))
}

// fields returns a float32's sign, exponent and digits. The exponent may be beyond float32's.
func fields(v float64) (sign, exponent, digits int) {
	sign = bit(math.Signbit(v))
	switch {
	case math.IsNaN(v):
		return 0, nan, one
	case math.IsInf(v, 0):
		return sign, infinity, one
	case v == 0:
		return sign, zero, one
	}
	fraction, exponent := math.Frexp(math.Abs(v))
	digits = int(math.RoundToEven(math.Ldexp(fraction, 24)))
	if digits == 2*one {
		return sign, exponent + 127, one
	}
	return sign, exponent + 126, digits
}

// Constant adds floats that don't depend on the request.
func (b *Builder) Constant(shape tensor.Shape, values []float32) Float {
	if !b.spend(16*len(values), 16*len(values)) {
		return b.powerOfTwo(shape, number(nan))
	}
	n := len(values)
	signs, exponents, highs, lows := make([]int32, n), make([]int32, n), make([]int32, n), make([]int32, n)
	for i, v := range values {
		s, e, d := fields(float64(v))
		signs[i], exponents[i], highs[i], lows[i] = int32(s), int32(e), int32(d>>12), int32(d&4095)
	}
	return b.newFloat(shape, b.constant(shape, signs), b.constant(shape, exponents), b.constant(shape, highs), b.constant(shape, lows))
}

// OfBits returns a tensor of zeros and ones as floats.
func (b *Builder) OfBits(bits model.TensorID) Float {
	shape := b.ops.Shape(bits)
	return b.ofTruth(shape, b.whole(bits, shape))
}

// Like returns one number, with x's rank.
func (b *Builder) Like(x Float, v float32) Float {
	return b.Constant(slices.Repeat([]int{1}, len(x.Shape)), []float32{v})
}

// Move rearranges some floats into one. It calls move once for each of their fields.
func (b *Builder) Move(shape tensor.Shape, xs []Float, move func([]model.TensorID) model.TensorID) Float {
	field := func(of func(Float) integer) integer {
		hull := of(xs[0]).Range
		for _, x := range xs {
			hull = hull.Hull(of(x).Range)
		}
		if hull.Len() == 1 {
			return number(hull.Lo)
		}
		ids := make([]model.TensorID, len(xs))
		for i, x := range xs {
			ids[i] = b.expand(of(x), x.Shape).id
		}
		return b.whole(move(ids), shape)
	}
	sign := field(func(x Float) integer { return x.sign })
	exponent := field(func(x Float) integer { return x.exponent })
	high := field(func(x Float) integer { return x.high })
	return b.newFloat(shape, sign, exponent, high, field(func(x Float) integer { return x.low }))
}

// Mark raises the request's flag if any element of x is not zero.
func (b *Builder) Mark(x Float) { b.raise(b.nonzero(x)) }

// Between is x where that is above lo and below hi. Anywhere else it is 0, and raises the flag.
func (b *Builder) Between(x Float, lo, hi float32) Float {
	inside := b.sum(times(1, *b.Less(b.Like(x, lo), x).truth, *b.Less(x, b.Like(x, hi)).truth))
	b.raise(b.not(inside))
	return b.Where(b.ofTruth(x.Shape, inside), x, b.Like(x, 0))
}

func (b *Builder) raise(bits integer) {
	if bits.shape == nil {
		bits = b.expand(bits, tensor.Shape{1})
	}
	if bits.Hi > 0 {
		b.ops.Raise(b.name(bits))
	}
}

func bit(c bool) int {
	if c {
		return 1
	}
	return 0
}
