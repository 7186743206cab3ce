package client

import (
	"math"
	"slices"
	"strconv"

	"github.com/sliceproof/sliceproof/receipt"
)

// encode is MarshalJSON, but spells float32s in the digits that they need, which are half of a float64's.
// MarshalJSON itself can't change, since the IDs of a table's rows are derived from it.
func encode(r receipt.Request) ([]byte, error) {
	r.Inputs = slices.Clone(r.Inputs)
	for i, t := range r.Inputs {
		if t.Datatype != "FP32" {
			continue
		}
		r.Inputs[i].Data = slices.Clone(t.Data)
		for j, v := range t.Data {
			r.Inputs[i].Data[j] = shorten(v)
		}
	}
	return r.MarshalJSON()
}

// shorten returns a number of few decimal digits that rounds to the same float32 as v does. Only that float32 counts in a request.
func shorten(v float64) float64 {
	if mayOverflow := !(math.Abs(v) < 1e38); mayOverflow { // or is NaN
		return v
	}
	v = float64(float32(v))
	// Up to 10^22 the powers of ten are exact, so each quotient is the float64 that is spelled as its decimal. The first has six or seven digits.
	_, exponent := math.Frexp(v)
	for places := 6 - exponent*3/10; 0 <= places && places <= 22; places++ {
		power := math.Pow10(places)
		if short := math.RoundToEven(v*power) / power; float32(short) == float32(v) {
			return short
		}
	}
	if short, _ := strconv.ParseFloat(strconv.FormatFloat(v, 'g', -1, 32), 64); float32(short) == float32(v) {
		return short
	}
	return v
}
