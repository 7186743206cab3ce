package exact

// This file is the long sums of a file in floats, as package float takes them. Each operand is scaled by a power of two and cut
// into limbs. Sums of the limbs' products are integers below 2^28, so doubles hold them in whatever order a runtime adds.

import (
	"math"
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/model/float"
)

const leastFloat = math.SmallestNonzeroFloat32

// top is the first bit of the greatest size along some axes, or a least power of two if that is more.
func (w *writer) top(x, axes value, least float64) value {
	return w.do("Max", w.firstBit(w.do("ReduceMax", w.do("Abs", x), axes)), w.double(least))
}

// limbs cuts doubles into so many limbs, of which the first is the nearest integer. Each tie goes to the even limb, or if there is
// a lean, to the lean's side.
func (w *writer) limbs(x value, window float.Window, lean ...value) (limbs []value) {
	for range window.Count {
		nearest := x
		for _, little := range lean {
			nearest = w.do("Add", x, little)
		}
		limbs = append(limbs, w.do("Round", nearest))
		x = w.scaled(w.do("Sub", x, limbs[len(limbs)-1]), math.Ldexp(1, window.Width))
	}
	return limbs
}

// belowTop scales x so that a first bit at the top is a quarter of the first limb's range.
func (w *writer) belowTop(x, top value, width int) value {
	return w.do("Div", x, w.scaled(top, math.Ldexp(4, -width)))
}

// floatLimbs cuts floats as float.Builder.limbs does, with ties away from zero. A rest has 24 bits, so the lean moves only a tie.
func (w *writer) floatLimbs(x, top value, window float.Window) []value {
	return w.limbs(w.belowTop(x, top, window.Width), window, w.scaled(w.do("Sign", x), 0x1p-30))
}

// splitBits is the quotient of an integer by 2^bits, rounded down, and the remainder.
func (w *writer) splitBits(x value, bits int) (high, low value) {
	high = w.do("Floor", w.scaled(x, math.Ldexp(1, -bits)))
	return high, w.do("Sub", x, w.scaled(high, math.Ldexp(1, bits)))
}

// total is the float nearest to Σ sums[i] / B^i · unit, where B = 2^width.
//
// It takes the sums in pairs, and carries until only the first can be negative. It then shifts digits into the first until that
// has 26 bits. If any digit that is left is not zero it adds a half, so the cast rounds as it would round the whole sum.
func (w *writer) total(sums []value, width int, unit value) value {
	var digits []value
	for pair := range slices.Chunk(sums, 2) {
		digit := w.scaled(w.do("Round", pair[0]), math.Ldexp(1, width)) // Round keeps an optimizer from scaling a MatMul in floats.
		for _, second := range pair[1:] {
			digit = w.do("Add", digit, second)
		}
		digits = append(digits, digit)
	}
	for i := len(digits) - 1; i > 0; i-- {
		var carry value
		carry, digits[i] = w.splitBits(digits[i], 2*width)
		digits[i-1] = w.do("Add", digits[i-1], carry)
	}
	first, left, unit := digits[0], w.double(0), w.scaled(unit, math.Ldexp(1, -width))
	for _, digit := range digits[1:] {
		isShort := w.cast(w.do("Less", w.do("Abs", first), w.double(1<<25)), onnx.Double)
		taken, shift := w.do("Mul", digit, isShort), w.do("Add", w.scaled(isShort, math.Ldexp(1, 2*width)-1), w.double(1))
		first, unit, left = w.do("Add", w.do("Mul", first, shift), taken), w.do("Div", unit, shift), w.do("Add", left, w.do("Sub", digit, taken))
	}
	half := w.scaled(w.cast(w.do("Less", w.double(0), left), onnx.Double), 0.5)
	return w.narrowed(w.do("Mul", w.do("Add", first, half), unit), onnx.Float)
}

func (w *caller) reduceSum(in []value) value {
	x, axes := w.cast(in[0], onnx.Double), in[1]
	top := w.top(x, axes, leastFloat)
	sums := each(w.floatLimbs(x, top, w.Window), func(limb value) value { return w.do("ReduceSum", limb, axes) })
	return w.total(sums, w.Window.Width, w.scaled(top, math.Ldexp(4, -w.Window.Width)))
}

// multiply rounds the product of two matrices in limbs, given the product of their tops. The k-th sum has the limbs i and k − i.
func (w *caller) multiply(left, right []value, tops value) value {
	zeros, all := slices.Repeat([]value{w.scaled(left[0], 0)}, len(left)), w.concat(-2, right...)
	slices.Reverse(left)
	sums := make([]value, len(left))
	for k := range sums {
		sums[k] = w.do("MatMul", w.concat(-1, slices.Concat(left[len(left)-1-k:], zeros[k+1:])...), all)
	}
	return w.total(sums, w.Window.Width, w.scaled(tops, math.Ldexp(16, -2*w.Window.Width)))
}

// product is float.Builder.Product.
func (w *caller) product(in []value) value {
	x, y := w.cast(in[0], onnx.Double), w.cast(in[1], onnx.Double)
	xTop, yTop := w.top(x, w.list(-1), leastFloat), w.top(y, w.list(-2), leastFloat)
	return w.multiply(w.floatLimbs(x, xTop, w.Window), w.floatLimbs(y, yTop, w.Window), w.do("Mul", xTop, yTop))
}

// affine is float.Builder.Affine, with the scaling of float.Weights. An optimizer computes the weights' limbs once.
func (w *caller) affine(x, weights value) value {
	weights = w.cast(weights, onnx.Double)
	ofColumn := w.top(weights, w.list(0), leastFloat)
	weights = w.do("Div", weights, ofColumn)
	ofRow := w.top(weights, w.list(1), math.Ldexp(1, float.DeadRow))
	x = w.do("Mul", w.cast(x, onnx.Double), w.do("Squeeze", ofRow, w.list(1)))
	top := w.top(x, w.list(-1), math.Ldexp(1, float.LeastTop-127))
	right := w.limbs(w.belowTop(weights, ofRow, w.Window.Width), w.Window)
	return w.multiply(w.floatLimbs(x, top, w.Window), right, w.do("Mul", top, w.do("Squeeze", ofColumn, w.list(0))))
}

// layer takes some rows of biases as the weights of inputs that are always 1. With 0 there, a column with no bias gets its own window.
func (w *caller) layer(x, weights, biases value, rows int) value {
	with := func(input float64) value {
		return w.affine(w.do("Pad", x, w.list(0, 0, 0, rows), w.own(input)), w.concat(0, weights, biases))
	}
	if !w.TwoWindows {
		return with(1)
	}
	return w.where(w.do("Less", w.own(0), w.do("ReduceMax", w.do("Abs", biases), w.list(0))), with(1), with(0))
}
