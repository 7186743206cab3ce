package importer

import "math"

// fma32 is a·b + c rounded once to float32.
//
// The product is exact in float64. The sum may not be, and rounding it twice
// can land on the wrong side of a tie, unless the first rounding is to odd.
func fma32(a, b, c float32) float32 {
	product, addend := float64(float64(a)*float64(b)), float64(c)
	sum := product + addend
	part := sum - product
	lost := (product - (sum - part)) + (addend - part) // Knuth's two-sum
	if lost != 0 && !math.IsNaN(lost) && math.Float64bits(sum)&1 == 0 {
		sum = math.Nextafter(sum, math.Copysign(math.Inf(1), lost))
	}
	return float32(sum)
}

func isFinite(v float32) bool { return -math.MaxFloat32 <= v && v <= math.MaxFloat32 }
