package exact

import (
	"math"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/model/float"
	"github.com/sliceproof/sliceproof/internal/ml/model/formula"
)

// power is float.Builder.Pow. The runtime's own Pow gives only the sign, and the results that C defines for special operands.
func (w *caller) power(in []value) value {
	x, p := w.cast(in[0], onnx.Double), w.cast(in[1], onnx.Double)
	size := w.do("Abs", x)
	isOrdinary := w.do("And", w.do("Less", w.double(0), size), w.do("Less", size, w.double(math.Inf(1))))
	special := w.cast(w.do("Pow", w.where(isOrdinary, w.do("Sign", in[0]), in[0]), in[1]), onnx.Double)

	size = w.do("Where", isOrdinary, size, w.double(1))
	p = w.do("Where", w.do("Equal", size, w.double(1)), w.double(0), p)
	const top = 1 << formula.PowerTop
	limbs := w.floatLimbs(w.do("Where", w.isNumber(p), w.do("Clip", p, w.double(-top), w.double(top)), p), w.double(top),
		float.Window{Width: formula.PowerWidth, Count: formula.PowerLimbs})
	first := w.firstBit(size)
	high, low := w.splitBits(w.scaled(w.do("Div", size, first), 1<<23), 12)
	sums, n := formula.Power(integers{w.writer}, w.exponent(first), high, low, limbs)
	y := w.total(sums, formula.PowerWidth, w.do("Mul", w.scaled(w.powerOfTwo(n), 0x1p-11), special))
	return w.do("Mul", y, w.nanOrOne(w.do("IsNaN", p)))
}

// integers is a writer as formula.Integers. Its doubles hold integers below 2^30, so nothing is rounded.
type integers struct{ w *writer }

func (a integers) Sum(terms ...formula.Term[value]) value {
	return a.w.do("Sum", each(terms, func(t formula.Term[value]) value {
		if t.Coef != 1 || t.Factors == nil {
			t.Factors = append([]value{a.w.double(float64(t.Coef))}, t.Factors...)
		}
		y := t.Factors[0]
		for _, x := range t.Factors[1:] {
			y = a.w.do("Mul", y, x)
		}
		return y
	})...)
}

func (a integers) Split(x value, bits int) (high, low value) { return a.w.splitBits(x, bits) }

func (a integers) Clamp(x value, lo, hi int64) value {
	return a.w.do("Clip", x, a.w.double(float64(lo)), a.w.double(float64(hi)))
}

// Look computes the row that the proof looks up, so the file needs no table.
func (a integers) Look(x value, table *formula.Table) (row []value) {
	for _, c := range table.Columns {
		row = append(row, a.w.limbs(a.w.formula(c.Formula, x), float.Window{Width: formula.PowerWidth, Count: c.Limbs})...)
	}
	return row
}
