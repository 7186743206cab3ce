package importer

// This file bounds what the verifier computes after a model's last codes. The stages that quantize or pick a class don't
// treat NaN as ONNX Runtime does, and none wraps an integer, so a file is refused unless those bounds rule both out.

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/model/portable"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
	"github.com/sliceproof/sliceproof/receipt"
)

var errMayBeNaN = errors.New("a value after its last quantization can be NaN: clip what goes into Log, Sqrt and Div")

func (v interval) mayBeNaN() bool { return !(v.lo <= v.hi) }

// endingBounds returns an interval that holds every element of a function of an ending, or else errMayBeNaN.
func endingBounds(e *expr) (interval, error) {
	p, elements, splits := compile(e), e.size, 1<<16+64*e.size
	if p.uniform() {
		elements = 1
	}
	all := interval{math.MaxFloat32, -math.MaxFloat32}
	for i := range elements {
		// Intervals are loose, so one that may give NaN is halved until its pieces don't, or one number does.
		for pending := []interval{p.sources[0].bounds}; len(pending) > 0; {
			x := pending[len(pending)-1]
			pending = pending[:len(pending)-1]
			y := p.over(i, x)
			if !y.mayBeNaN() {
				all = all.hull(y.lo).hull(y.hi)
				continue
			}
			splits--
			if splits < 0 || !(x.lo < x.hi) {
				return all, errMayBeNaN
			}
			below := middle(x)
			pending = append(pending, interval{x.lo, below}, interval{math.Nextafter32(below, x.hi), x.hi})
		}
	}
	return all, nil
}

// endingWithin reports whether a range holds every value of a function of an ending.
func (e *expr) endingWithin(r tensor.Range) bool {
	_, _, err := chain(e, false)
	if err != nil {
		return true // it is refused where it is used, and for a better reason
	}
	bounds, err := endingBounds(e)
	return err == nil && float64(r.Lo) <= float64(bounds.lo) && float64(bounds.hi) <= float64(r.Hi)
}

// middle returns a number below x.hi that has about as many of the interval's floats on either side.
func middle(x interval) float32 {
	key := uint32((receipt.OrderKey(float64(x.lo), 4) + receipt.OrderKey(float64(x.hi), 4)) / 2)
	if key < 1<<31 {
		return min(math.Float32frombits(^key), math.Nextafter32(x.hi, x.lo))
	}
	return math.Float32frombits(key &^ (1 << 31))
}

// over is bound for a source that is a float. It passes over the branch that a Where doesn't take.
func (p *program) over(element int, source interval) interval {
	results := make([]interval, len(p.terms))
	for i, t := range p.terms {
		box := picked(results, t.operands)
		switch {
		case t.kind == literal:
			results[i] = interval{t.parameter(element), t.parameter(element)}
		case t.kind != call:
			results[i] = source
		case t.function.name == "Where" && box[0].lo > 0:
			results[i] = box[1]
		case t.function.name == "Where" && box[0].hi == 0:
			results[i] = box[2]
		default:
			results[i] = t.function.bound(box, arguments{}, 0)
			if results[i].mayBeNaN() && isTest(t.function.name) {
				results[i] = interval{0, 1}
			}
		}
	}
	return results[len(results)-1]
}

// after returns an interval that holds the results of a stage, given one for its n operands.
func (v interval) after(s receipt.Stage, n int) interval {
	row := float64(cmp.Or(s.Group, n))
	switch s.Op {
	case "ArgMax":
		return interval{0, float32(row - 1)}
	case "Label":
		return interval{float32(slices.Min(s.Values)), float32(slices.Max(s.Values))}
	case "Softmax", "LogSoftmax":
		switch {
		case !isFinite(v.lo) || !isFinite(v.hi):
			return v.hull(float32(math.NaN()))
		case s.Op == "Softmax":
			return interval{float32(portable.Exp(float64(v.lo)-float64(v.hi)) / (2 * row)), 1}
		}
		return interval{float32(float64(v.lo) - float64(v.hi) - portable.Log(2*row)), 0}
	}
	ends := s.Apply([]float64{float64(v.lo), float64(v.hi)}) // the rest are monotone, and have at most one value
	return interval{float32(slices.Min(ends)), float32(slices.Max(ends))}
}
