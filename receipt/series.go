package receipt

import "math"

// exp is e^x, with the same result on every processor, which math.Exp does not promise. The conversions to float64
// keep the compiler from fusing a product with a sum.
func exp(x float64) float64 {
	const halvings = 10
	x = min(max(x, -200), 200) / (1 << halvings) // e^200 is far beyond any float32
	y := 1.0
	for n := 12.0; n > 0; n-- {
		y = 1 + float64(y*x)/n
	}
	for range halvings {
		y = float64(y * y)
	}
	return y
}

// log sums ln m = 2·atanh((m - 1)/(m + 1)), for m = x/2^e near 1.
func log(x float64) float64 {
	if !(0 < x && x <= math.MaxFloat64) {
		return math.Log(x) // NaN or an infinity
	}
	m, e := math.Frexp(x)
	if m < math.Sqrt2/2 {
		m, e = m+m, e-1
	}
	t, sum := (m-1)/(m+1), 0.0
	for n := 21.0; n > 0; n -= 2 {
		sum = 2/n + float64(sum*t*t)
	}
	return float64(float64(e)*math.Ln2) + float64(sum*t)
}
