package model

import (
	"math"
	"slices"
)

// NewDense returns the layer whose code in channel c is
//
//	clamp(rne(fl(fl(acc) · multipliers[c])) + zero)
//
// There is one multiplier for each channel, finite and not negative.
func NewDense(fanIn int, weights []int16, bias []int32, multipliers []float32, zero uint8) *Dense {
	if len(weights) != fanIn*len(bias) || len(multipliers) != len(bias) {
		panic("model: a dense layer needs fanIn weights, a bias and a multiplier for each channel")
	}
	return &Dense{FanIn: fanIn, Weights: weights, Bias: bias, multipliers: multipliers, zero: zero}
}

// requantize is clamp(rne(fl(fl(acc) · multiplier)) + zero). It never decreases
// as acc grows.
func requantize(acc int32, multiplier float32, zero uint8) uint8 {
	return roundToCode(float32(float32(acc)*multiplier), zero)
}

// roundToCode is clamp(rne(v) + zero), and 0 for NaN.
func roundToCode(v float32, zero uint8) uint8 {
	switch r := math.RoundToEven(float64(v)) + float64(zero); {
	case r >= 255:
		return 255
	case r > 0:
		return uint8(int32(r))
	}
	return 0
}

// row returns a channel's weights.
func (d *Dense) row(channel int) []int16 {
	return d.Weights[channel*d.FanIn:][:d.FanIn]
}

// reach returns the least and the greatest of bias + Σ weights[k] · x[k] over
// all codes x.
func reach(weights []int16, bias int64) (lo, hi int64) {
	var sum, negative int64
	for _, w := range weights {
		sum += int64(w)
		negative += int64(w & (w >> 15))
	}
	return bias + 255*negative, bias + 255*(sum-negative)
}

// Steps returns a channel's step function. The steps ascend, leave no gap, and
// run from the least accumulator that any codes can give to the greatest.
// Neighbours differ in Code.
func (d *Dense) Steps(channel int) []Step {
	least, greatest := reach(d.row(channel), int64(d.Bias[channel]))
	lo, hi := int32(least), int32(greatest)
	if d.listed != nil {
		steps := slices.DeleteFunc(slices.Clone(d.listed[channel]), func(s Step) bool { return s.Hi < lo || s.Lo > hi })
		steps[0].Lo, steps[len(steps)-1].Hi = lo, hi
		return steps
	}
	multiplier, table := d.multipliers[channel], d.after.table(channel)
	first, last := requantize(lo, multiplier, d.zero), requantize(hi, multiplier, d.zero)

	steps := make([]Step, 1, int(last-first)+1)
	steps[0] = Step{lo, hi, table[first]}
	width := 1 / float64(multiplier)
	for code := first; code < last; code++ {
		// The last accumulator that gives at most code. The estimate is off only
		// by float32's roundings, and the answer doesn't depend on it.
		estimate := (float64(int(code)-int(d.zero)) + 0.5) * width
		end := int32(min(max(int64(math.Floor(estimate)), least), greatest-1))
		for requantize(end, multiplier, d.zero) > code {
			end--
		}
		next := requantize(end+1, multiplier, d.zero)
		for next <= code {
			end++
			next = requantize(end+1, multiplier, d.zero)
		}
		if open := &steps[len(steps)-1]; open.Code != table[next] {
			open.Hi = end
			steps = append(steps, Step{end + 1, hi, table[next]})
		}
		code = next - 1 // a multiplier above 1 skips codes
	}
	return steps
}

// appendStep adds the step that follows the last one, merging them if they can be.
func appendStep(steps []Step, s Step) []Step {
	if n := len(steps); n > 0 && steps[n-1].Code == s.Code {
		steps[n-1].Hi = s.Hi
		return steps
	}
	return append(steps, s)
}

// codes applies a channel's step function to accumulators.
func (d *Dense) codes(channel int, acc []int32, out []uint8) {
	if d.listed == nil {
		kernel.requantize(out, acc, d.multipliers[channel], d.zero, d.after.table(channel))
		return
	}
	steps := d.listed[channel]
	for i, a := range acc {
		at := 0
		for n := len(steps); n > 1; n -= n / 2 {
			if steps[at+n/2].Lo <= a {
				at += n / 2
			}
		}
		out[i] = steps[at].Code
	}
}
