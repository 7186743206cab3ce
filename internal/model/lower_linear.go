package model

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/sliceproof/sliceproof/internal/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/parallel"
)

// withFloatBias returns the product that e is, once a float bias is rounded to
// its accumulators' units as ONNX Runtime would, or nil if e is anything more.
func withFloatBias(e *expr) *linear {
	if e.kind != call || e.function.name != "Add" {
		return e.linear
	}
	x, bias := e.args[0], e.args[1]
	if x.kind == literal {
		x, bias = bias, x
	}
	if x.kind != accumulated || x.linear.biased || bias.kind != literal || bias.quantized {
		return nil
	}
	fits := true
	sum := x.linear.plus(func(c int) int64 {
		units := math.RoundToEven(float64(at(bias.values, c) / x.linear.scales[c]))
		fits = fits && math.Abs(units) <= MaxAccumulator/2
		return int64(saturate(units, onnx.Int32))
	})
	if !fits {
		return nil
	}
	return sum
}

// lowerLinear emits the Dense that computes a function of one product.
func (im *importer) lowerLinear(e *expr, q quantization) (TensorID, error) {
	p := compile(e)
	inner, clamps := splitClamps(e, q)
	plain := withFloatBias(inner)
	l := cmp.Or(plain, p.sources[0].linear)

	d := &Dense{FanIn: len(l.weights) / e.width, Weights: l.weights, Bias: make([]int32, e.width)}
	if plain == nil {
		d.listed = make([][]Step, e.width)
	} else if d.multipliers, d.zero = make([]float32, e.width), q.zero; !clamps.isIdentity() {
		d.after = clamps
	}
	errs, dead := make([]error, e.width), make([]bool, e.width)
	parallel.For(e.width, func(c int) {
		lo, hi := reach(d.row(c), l.bias[c])
		multiplier := l.scales[c] / q.scale
		switch {
		case !isFinite(multiplier):
			errs[c] = errors.New("its scales overflow float32: check the model's calibration")
		case plain != nil && float32(max(-lo, hi, 1<<31))*multiplier <= 0.5:
			// Weight decay leaves units whose scale is so small that their bias fills
			// an int32. No accumulator moves them, wrapped or not.
			dead[c] = true
		case max(-lo, hi) > MaxAccumulator || hi-lo > MaxSpread:
			errs[c] = fmt.Errorf("channel %d of %.80q can accumulate from %d to %d, which could overflow (the limits are ±2^31, and 2^28 apart): "+
				"use fewer inputs, smaller weights (reduce_range=True) or a smaller bias", c, l.node, lo, hi)
		case plain != nil:
			d.Bias[c], d.multipliers[c] = int32(l.bias[c]), multiplier
		default:
			d.Bias[c] = int32(l.bias[c])
			d.listed[c], errs[c] = p.steps(c, int32(lo), int32(hi), q)
		}
	})
	if err := cmp.Or(errs...); err != nil {
		return 0, err
	}
	if slices.Contains(dead, true) {
		d.Weights = slices.Clone(d.Weights) // which other functions of the product share
		for c := range dead {
			if dead[c] {
				clear(d.row(c))
			}
		}
	}
	t, err := im.emitDense(l.in, d)
	if err != nil {
		return 0, err
	}
	im.model.Ops[len(im.model.Ops)-1].Name = l.node
	im.unbiased[t] = plain != nil && !l.biased
	return t, nil
}

// emitDense emits a Dense, with the weights summed of any tensor that it reads twice.
func (im *importer) emitDense(in []TensorID, d *Dense) (TensorID, error) {
	var distinct []TensorID
	starts, fanIn := map[TensorID]int{}, 0
	for _, t := range in {
		if _, seen := starts[t]; !seen {
			distinct, starts[t] = append(distinct, t), fanIn
			fanIn += im.model.Widths[t]
		}
	}
	if repeats := len(in) - len(distinct); repeats >= math.MaxInt16/255 {
		return 0, errors.New("it reads one tensor too many times")
	} else if repeats > 0 {
		weights := make([]int16, len(d.Bias)*fanIn)
		for c := range d.Bias {
			row := d.row(c)
			for _, t := range in {
				for k, w := range row[:im.model.Widths[t]] {
					weights[c*fanIn+starts[t]+k] += w
				}
				row = row[im.model.Widths[t]:]
			}
		}
		d.FanIn, d.Weights = fanIn, weights
	}
	return im.emit(Op{In: distinct, Dense: d}, len(d.Bias)), nil
}
