package exact

// This file is receipt/series.go, one operation after another. A runtime's own Exp and Log have other last bits.

import (
	"math"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
)

func (w *writer) exp(x value) value {
	const halvings = 10
	clamped := w.do("Where", w.isNumber(x), w.do("Clip", x, w.double(-200), w.double(200)), x)
	x = w.do("Div", clamped, w.double(1<<halvings))
	y := w.double(1)
	for n := 12.0; n > 0; n-- {
		y = w.do("Add", w.do("Div", w.do("Mul", y, x), w.double(n)), w.double(1))
	}
	for range halvings {
		y = w.do("Mul", y, y)
	}
	return y
}

func (w *writer) log(x value) value {
	isPositive := w.do("Greater", x, w.double(0))
	isOrdinary := w.do("And", isPositive, w.do("LessOrEqual", x, w.double(math.MaxFloat64)))
	m, e := w.split(w.do("Where", isOrdinary, x, w.double(1)), -1074, 1023)
	isHigh := w.do("GreaterOrEqual", m, w.double(math.Sqrt2))
	m = w.do("Where", isHigh, w.do("Div", m, w.double(2)), m)
	exponent := w.cast(w.do("Add", e, w.cast(isHigh, onnx.Int64)), onnx.Double)

	t, sum := w.do("Div", w.do("Sub", m, w.double(1)), w.do("Add", m, w.double(1))), w.double(0)
	for n := 21.0; n > 0; n -= 2 {
		sum = w.do("Add", w.do("Mul", w.do("Mul", sum, t), t), w.double(2/n))
	}
	y := w.do("Add", w.do("Mul", exponent, w.double(math.Ln2)), w.do("Mul", sum, t))
	otherwise := w.do("Where", w.isZero(x), w.double(math.Inf(-1)), w.do("Where", isPositive, x, w.double(math.NaN())))
	return w.do("Where", isOrdinary, y, otherwise)
}

// split writes a finite x that is not negative as m·2^e. The int64 e is the greatest from lo to hi for which m is at least 1, or else lo.
func (w *writer) split(x value, lo, hi int) (m, e value) {
	powers := make([]float64, hi-lo+1)
	for i := range powers {
		powers[i] = math.Ldexp(1, lo+i)
	}
	table := w.doubles(powers)
	at := w.search(table, w.integer(0), len(powers), x)
	return w.do("Div", x, w.lookUp(table, at)), w.do("Add", at, w.integer(int64(lo)))
}
