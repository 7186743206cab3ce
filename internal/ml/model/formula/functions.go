package formula

import "math"

// Each of these is within 2^-45 of the true function, relative to its size, wherever a float32 can hold the result.
// So all but a few floats get the float that is nearest to the true result.
var (
	Exp     = write(exp)
	Log     = write(log)
	Root    = write(func(x value) value { return x.do(Sqrt) })
	Sigmoid = write(func(x value) value { return x.number(1).do(Div, exp(x.with(Mul, -1)).with(Add, 1)) })
	Tanh    = write(func(x value) value { return odd(x, 20, tanh) })
	Erf     = write(func(x value) value { return odd(x, 6, erf) })

	// Gelu and GeluTanh keep their digits in the negative tail, where 1 + erf and 1 + tanh would cancel.
	Gelu     = write(func(x value) value { return gated(x, normalTail) })
	GeluTanh = write(func(x value) value { return gated(x, logisticTail) })
)

// Tiny is the size below which Tanh, Erf and the Gelus are a constant times their argument. That is less than float32 shows.
const Tiny = 0x1p-27

// reduce writes e^x as power · (1 + rest). Beyond ±300, which is far beyond float32, it takes x as ±300.
func reduce(x value) (power, rest value) {
	const ln2High = 0x1.62e42feep-1 // short enough for its product with k to be exact
	x = x.clamp(-300, 300)
	k := x.with(Mul, math.Log2E).do(Round)
	r := x.do(Sub, k.with(Mul, ln2High)).do(Sub, k.with(Mul, math.Ln2-ln2High))
	taylor, factorial := make([]float64, 13), 1.0
	for n := range taylor {
		factorial *= float64(n + 1)
		taylor[len(taylor)-1-n] = 1 / factorial
	}
	return k.do(PowerOfTwo), r.polynomial(taylor...).do(Mul, r)
}

func exp(x value) value {
	power, rest := reduce(x)
	return rest.with(Add, 1).do(Mul, power)
}

// expm1 is e^x − 1.
func expm1(x value) value {
	power, rest := reduce(x)
	return rest.do(Mul, power).do(Add, power.with(Sub, 1))
}

// log sums ln m = 2 artanh((m − 1)/(m + 1)), where x = m · 2^k and m is near 1.
func log(x value) value {
	size := x.do(Abs)
	ordinary := size.clamp(0x1p-200, 0x1p200)
	k := ordinary.with(Mul, math.Sqrt2).do(Exponent)
	m := ordinary.do(Div, k.do(PowerOfTwo))
	t := m.with(Sub, 1).do(Div, m.with(Add, 1))
	var series []float64
	for n := 21.0; n > 0; n -= 2 {
		series = append(series, 2/n)
	}
	y := t.do(Mul, t).polynomial(series...).do(Mul, t).do(Add, k.with(Mul, math.Ln2))
	infiniteAtTheEnds := size.do(Div, ordinary).do(Max, ordinary.do(Div, size)) // and otherwise 1
	nanIfNegative := x.with(Min, 1).do(Sqrt).with(Mul, 0)                       // and otherwise 0
	return y.do(Mul, infiniteAtTheEnds).do(Add, nanIfNegative)
}

// odd extends a function of positive values, which is 1 from some limit on.
func odd(x value, limit float64, f func(value) value) value {
	x = x.clamp(-limit, limit)
	size := x.do(Abs).with(Max, Tiny)
	return f(size).do(Div, size).do(Mul, x)
}

func tanh(x value) value {
	e := expm1(x.with(Mul, 2))
	return e.do(Div, e.with(Add, 2))
}

// excess is e^(−z²) / erfc(z) − 1, for z from 0 to 11. The polynomial is Chebyshev's fit to that over z, and is within 2^-55 of it.
func excess(z value) value {
	return z.with(Mul, 17.0/11).with(Sub, 3).do(Div, z.with(Add, 3)).polynomial(
		3.8855169475723027e-10, 9.135756318435142e-10, -5.069774162680428e-09, -8.583811843138454e-09, 3.941368670894156e-08,
		3.903268055015472e-08, -2.4738577934472233e-07, -8.164978584304919e-08, 1.378234884970786e-06, -3.8171714173084635e-07,
		-6.971250347267415e-06, 6.238322478713786e-06, 3.169242836384139e-05, -5.236052307670027e-05, -0.0001233208410076223,
		0.00035393190867029215, 0.0003390096012256622, -0.002102297668880156, 0.00027338839273686967, 0.011228358143059978,
		-0.01617222393172355, -0.053223762594716055, 0.29587249287068657, 1.452384724363964,
	).do(Mul, z)
}

func erf(z value) value {
	e := excess(z)
	return e.do(Sub, expm1(z.do(Mul, z).with(Mul, -1))).do(Div, e.with(Add, 1))
}

// gated is x · tail(−x) for a negative x, and x · (1 − tail(x)) for any other. From 15 on, the tail is too small for float32.
func gated(x value, tail func(value) value) value {
	const limit = 15
	size := x.do(Abs).clamp(Tiny, limit)
	small, isNegative := tail(size).do(Mul, size.with(Less, limit)), x.with(Less, 0)
	large := x.number(1).do(Sub, small).do(Mul, x.number(1).do(Sub, isNegative))
	return small.do(Mul, isNegative).do(Add, large).do(Mul, x)
}

// normalTail is erfc(x / √2) / 2.
func normalTail(x value) value {
	return exp(x.do(Mul, x).with(Mul, -0.5)).do(Div, excess(x.with(Mul, 1/math.Sqrt2)).with(Add, 1)).with(Mul, 0.5)
}

// logisticTail is (1 − tanh(√(2/π) · (x + 0.044715 x³))) / 2.
func logisticTail(x value) value {
	const scale = -2 * math.Sqrt2 / math.SqrtPi
	e := exp(x.do(Mul, x).polynomial(0.044715*scale, scale).do(Mul, x))
	return e.do(Div, e.with(Add, 1))
}
