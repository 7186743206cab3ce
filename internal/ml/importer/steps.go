package importer

import (
	"errors"
	"math"
	"sort"
	"sync/atomic"

	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
)

// An interval holds every value from lo to hi. If either is NaN, so may the value be.
type interval struct{ lo, hi float32 }

func (v interval) hull(x float32) interval { return interval{min(v.lo, x), max(v.hi, x)} }

// bound returns an interval that holds an element's value whenever the only
// source is between lo and hi. It is exact if they are equal.
func (p *program) bound(element int, lo, hi int32) interval {
	var results [maxTerms]interval
	for i := range p.terms {
		t := &p.terms[i]
		if t.kind != call {
			first := t.leaf(element, lo)
			results[i] = interval{first, first}.hull(t.leaf(element, hi))
			continue
		}
		var box [maxArity]interval
		for j, operand := range t.operands {
			box[j] = results[operand]
		}
		results[i] = t.function.bound(box[:len(t.operands)], arguments{}, 0)
	}
	return results[len(p.terms)-1]
}

// bound returns the range of f over a box, the arguments before next being fixed
// in x. Between its turns f is monotone in each argument, so the extremes are at
// ends and turns.
func (f *function) bound(box []interval, x arguments, next int) interval {
	if next == len(box) {
		y := float32(f.apply(x))
		return interval{y, y}
	}
	with := func(v float64) interval {
		x[next] = v
		return f.bound(box, x, next+1)
	}
	lo, hi := float64(box[next].lo), float64(box[next].hi)
	y := with(lo)
	if math.Float64bits(lo) == math.Float64bits(hi) && !math.IsNaN(lo) {
		return y
	}
	if f.wild != nil && f.wild(x, next) || math.IsNaN(lo) || math.IsNaN(hi) {
		return y.hull(float32(math.NaN()))
	}
	end := with(hi)
	y = y.hull(end.lo).hull(end.hi)
	for _, turn := range f.turns {
		if lo <= turn && turn <= hi {
			middle := with(turn)
			y = y.hull(middle.lo).hull(middle.hi)
		}
	}
	return y
}

// steps lists the codes that one element of a function of a wide value takes, by halving the value's range until a
// piece provably has one code. It counts the pieces that it tries.
func (p *program) steps(element int, inputs tensor.Range, q quantization, tried *atomic.Int64) ([]model.Step, error) {
	if p.rises(element) {
		return evenSteps(inputs, func(x int64) int32 {
			tried.Add(1)
			return q.quantize(p.run(element, [2]int32{int32(x)}))
		}), nil
	}
	var steps []model.Step
	maxSteps := 8 * int(q.codes().Len())
	budget := 64 * maxSteps
	defer func() { tried.Add(int64(64*maxSteps - budget)) }()
	for pending := []tensor.Range{inputs}; len(pending) > 0; budget-- {
		if budget == 0 || len(steps) > maxSteps {
			return nil, errors.New("the float function between the product and this node is too irregular: quantize the product first")
		}
		r := pending[len(pending)-1]
		pending = pending[:len(pending)-1]
		y := p.bound(element, int32(r.Lo), int32(r.Hi))
		if r.Lo == r.Hi {
			y.lo = p.run(element, [2]int32{int32(r.Lo)})
		} else if !(y.lo <= y.hi) || q.quantize(y.lo) != q.quantize(y.hi) {
			middle := r.Lo + (r.Hi-r.Lo)/2
			pending = append(pending, tensor.Range{Lo: middle + 1, Hi: r.Hi}, tensor.Range{Lo: r.Lo, Hi: middle})
			continue
		}
		code := q.quantize(y.lo)
		if len(steps) == 0 || steps[len(steps)-1].Value != code {
			steps = append(steps, model.Step{From: int32(r.Lo), Value: code})
		}
	}
	return steps, nil
}

// rises reports whether an element is only its source, with positive gains and constant limits, and so never falls.
func (p *program) rises(element int) bool {
	isGain := func(leaf *expr) bool { return leaf.parameter(element) > 0 && isFinite(leaf.parameter(element)) }
	e := p.terms[len(p.terms)-1].expr
	for e.kind == call {
		switch x, limit, clamps := e.clamped(); {
		case clamps && isFinite(limit):
			e = x
		case e.function.name == "Mul" && e.args[1].kind == literal && isGain(e.args[1]):
			e = e.args[0]
		default:
			return false
		}
	}
	return e.kind != literal && isGain(e)
}

// evenSteps lists the steps of a function that never falls. It first looks for each where the width of the one before
// would put it, which takes three calls for a step where halving takes dozens.
func evenSteps(inputs tensor.Range, f func(x int64) int32) []model.Step {
	steps := []model.Step{{From: int32(inputs.Lo), Value: f(inputs.Lo)}}
	for from, width, last := inputs.Lo, int64(1), f(inputs.Hi); steps[len(steps)-1].Value < last; {
		code := steps[len(steps)-1].Value
		// The step begins after lo, and at hi or before.
		hi := min(from+width, inputs.Hi)
		lo := hi - 1
		for stride := int64(1); f(hi) == code; stride *= 2 {
			lo, hi = hi, min(hi+stride, inputs.Hi)
		}
		for stride := int64(1); f(lo) > code; stride *= 2 {
			lo, hi = max(lo-stride, from), lo
		}
		next := lo + 1 + int64(sort.Search(int(hi-lo-1), func(i int) bool { return f(lo+1+int64(i)) > code }))
		steps, from, width = append(steps, model.Step{From: int32(next), Value: f(next)}), next, next-from
	}
	return steps
}
