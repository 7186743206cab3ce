// Package portable has the functions from which a model's tables are made. It promises the same bits on every processor.
//
// Package math promises accuracy, not bits: it has assembly for some processors,
// and the compiler fuses its products and sums on others. One bit can move a
// table's entry, and with it the model commitment. So these functions use only
// operations that IEEE 754 defines exactly, and convert every product before it
// is added, here or by a caller. They are accurate to about 1e-15, far beyond
// the float32 that their results become. The package imports nothing of the project.
package portable

import "math"

// expm1Near is e^x − 1 for |x| ≤ ln 2 / 2, by Taylor's series.
func expm1Near(x float64) float64 {
	sum := 0.0
	for n := 14.0; n >= 1; n-- {
		sum = float64(x / n * (1 + sum))
	}
	return sum
}

// Exp is e^x.
func Exp(x float64) float64 {
	const ln2Hi = 0x1.62e42feep-1 // short enough for k · ln2Hi to be exact
	const ln2Lo = math.Ln2 - ln2Hi
	if math.IsNaN(x) {
		return x
	}
	x = min(max(x, -800), 800)
	k := math.RoundToEven(x / math.Ln2)
	return math.Ldexp(1+expm1Near(x-float64(k*ln2Hi)-float64(k*ln2Lo)), int(k))
}

// Expm1 is e^x − 1.
func Expm1(x float64) float64 {
	if math.Abs(x) <= math.Ln2/2 {
		return expm1Near(x)
	}
	return Exp(x) - 1
}

// oddSeries is x·(1 + square/3 + square²/5 + …), for |square| ≤ 1/9. That is
// artanh x if square is x², and arctan x if it is −x².
func oddSeries(x, square float64) float64 {
	sum := 0.0
	for n := 35.0; n >= 1; n -= 2 {
		sum = 1/n + float64(square*sum)
	}
	return float64(x * sum)
}

// Log1p is ln(1 + x) for x from −1/2 to 1.
func Log1p(x float64) float64 {
	s := x / (2 + x)
	return oddSeries(2*s, s*s)
}

// Log is the natural logarithm.
func Log(x float64) float64 {
	if !(x > 0) || math.IsInf(x, 1) {
		return math.Log(x) // NaN or an infinity
	}
	fraction, exponent := math.Frexp(x)
	if fraction < math.Sqrt2/2 {
		fraction, exponent = fraction+fraction, exponent-1
	}
	return float64(float64(exponent)*math.Ln2) + Log1p(fraction-1)
}

// Pow is x^y.
func Pow(x, y float64) float64 {
	switch {
	case y == math.Trunc(y) && math.Abs(y) <= 64:
		power := 1.0
		for range int(math.Abs(y)) {
			power *= x
		}
		if y < 0 {
			return 1 / power
		}
		return power
	case y == 0.5:
		return math.Sqrt(x)
	case x < 0 && y == math.Trunc(y):
		return math.Copysign(Exp(float64(y*Log(-x))), 0.5-math.Abs(math.Mod(y, 2)))
	}
	return Exp(float64(y * Log(x)))
}

// Tanh is the hyperbolic tangent.
func Tanh(x float64) float64 {
	e := Expm1(float64(-2 * math.Abs(x)))
	return math.Copysign(e/(e+2), x)
}

// Erf sums a series whose terms all have one sign (Abramowitz and Stegun, 7.1.6).
func Erf(x float64) float64 {
	if math.Abs(x) >= 6 {
		return math.Copysign(1, x)
	}
	square := float64(x * x)
	sum, term := x, x
	for n := 3.0; math.Abs(term) > 0x1p-56*math.Abs(sum); n += 2 {
		term = float64(term * (2 * square / n))
		sum += term
	}
	return min(max(float64(2/math.SqrtPi*Exp(-square)*sum), -1), 1)
}

// Atan halves the angle three times, which brings it within the series' reach.
func Atan(x float64) float64 {
	x = min(max(x, -1e100), 1e100)
	for range 3 {
		x /= 1 + math.Sqrt(1+float64(x*x))
	}
	return oddSeries(8*x, -x*x)
}

// Sine is sin(x + quarters·π/2). Beyond |x| = 2^20 it loses accuracy.
func Sine(x, quarters float64) float64 {
	const halfPiHi = 0x1.921fb544p0
	const halfPiLo = math.Pi/2 - halfPiHi
	k := math.RoundToEven(x / (math.Pi / 2))
	x = x - float64(k*halfPiHi) - float64(k*halfPiLo)
	quadrant := math.Mod(k-float64(4*math.Trunc(k/4))+quarters+4, 4) // Mod takes a step for each bit of a huge k
	if math.IsNaN(quadrant) {
		return quadrant
	}
	odd := math.Mod(quadrant, 2) // if so, the series is the cosine's
	sum := 1.0
	for n := 19 - odd; n > 1; n -= 2 {
		sum = 1 - float64(x*x/(n*(n-1))*sum)
	}
	if odd == 0 {
		sum *= x
	}
	if quadrant >= 2 {
		return -sum
	}
	return sum
}
