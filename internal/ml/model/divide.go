package model

import (
	"math/bits"

	"github.com/sliceproof/sliceproof/internal/ml/tensor"
)

// MaxDivisor bounds a divisor, since every remainder is a row of a table.
const MaxDivisor = 1 << 18

// MaxWide bounds the size of a value that fills nearly all of the proofs' field, whose order is modulus.
const (
	MaxWide = 1<<30 - 1<<24
	modulus = 1<<31 - 1<<24 + 1
)

// minWideDivisor keeps the quotients of such a value within one table.
const minWideDivisor = 1 << 13

// IsWide reports whether values are too far apart for a Divide by just any divisor.
func IsWide(r tensor.Range) bool { return r.Len() > 2*MaxSpread }

// Divide is division by a constant, rounded down. The remainder is a Sum away.
type Divide struct {
	In TensorID
	By int32
}

// Divide adds a Divide. The values of x must be less than 2^29 apart, or else within MaxWide for a divisor of 2^13 or more.
func (b *Builder) Divide(x TensorID, by int64) TensorID {
	x = b.activation(x)
	r := b.Range(x)
	switch {
	case by == 1:
		return x
	case by < 1 || by > MaxDivisor || IsWide(r) && (by < minWideDivisor || max(-r.Lo, r.Hi) > MaxWide):
		return b.fail(b.Shape(x), "values from %d to %d can't be divided by %d: they may be 2^29 apart, and the divisor at most 2^18", r.Lo, r.Hi, by)
	}
	return b.emit(&Divide{x, int32(by)}, b.Shape(x), tensor.Range{Lo: floorDiv(r.Lo, by), Hi: floorDiv(r.Hi, by)})
}

// DivMod returns the quotient and the remainder of a Divide.
func (b *Builder) DivMod(x TensorID, by int64) (quotient, remainder TensorID) {
	quotient = b.Divide(x, by)
	// By the definition of Divide, x - by·quotient is from 0 to by - 1.
	return quotient, b.BoundedSum(tensor.Range{Hi: by - 1}, b.Shape(x), tensor.Times(1, b.Whole(x)), tensor.Times(-by, b.Whole(quotient)))
}

func floorDiv[T int32 | int64](x, by T) T {
	q := x / by
	if x%by < 0 {
		q--
	}
	return q
}

func (d *Divide) inputs() []*TensorID { return []*TensorID{&d.In} }

func (d *Divide) run(out *tensor.Array, array func(TensorID) *tensor.Array) {
	tensor.Map(out, 1, []*tensor.Array{array(d.In)}, func(_ int, y []int32, in [][]int32) {
		if d.By&(d.By-1) == 0 {
			copy(y, in[0])
			tensor.Shift(y, bits.TrailingZeros32(uint32(d.By)))
			return
		}
		for i, x := range in[0] {
			y[i] = floorDiv(x, d.By)
		}
	})
}

func (d *Divide) code(c *coder) {
	number(c, &d.In)
	number(c, &d.By)
}

func (d *Divide) cost(_ *Model, out *Tensor) Cost {
	return Cost{PerRequest: (costCommit + 2*costLookup) * int64(out.Shape.Len()), PerBatch: costCountedRow * int64(d.By)}
}
