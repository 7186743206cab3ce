package model

import (
	"errors"
	"math"
	"slices"
)

// maxTerms bounds the float operations between one quantization and the next.
const maxTerms = 64

// An expr is a float32 for each channel of each request. A channel's value
// depends only on the same channel of the expression's sources.
type expr struct {
	kind  exprKind
	width int

	tensor       TensorID     // dequantized, rawInput, ending
	columns      []int        // rawInput: those picked, or nil for all
	stages       []Stage      // ending
	lookup       *lookup      // lookedUp
	quantization quantization // dequantized
	linear       *linear      // accumulated
	values       []float32    // literal: one, or one for each channel
	quantized    bool         // literal: whether the graph holds it as integers
	function     *function    // call
	args         []*expr      // call

	// overflows says that the graph has cast this to an integer type that may not hold it. Stages don't wrap as ONNX
	// Runtime does, which is harmless only if such a value goes on to be refused as an index.
	overflows bool
}

type exprKind int

const (
	dequantized exprKind = iota // a source: (code - zero) · scale
	accumulated                 // a source: fl(acc) · scale
	rawInput                    // a source: an FP32 or INT64 input, not yet quantized
	lookedUp                    // a source: an element of a table's row
	ending                      // a source: what the verifier makes of a tensor's codes
	literal
	call
)

// at returns a channel's element of a list that may hold one for all.
func at[T any](list []T, channel int) T {
	if len(list) == 1 {
		return list[0]
	}
	return list[channel]
}

// A program is an expression laid out for evaluation, the result last.
type program struct {
	terms      []term
	sources    []*expr // one for each distinct tensor or product
	perChannel bool    // whether the channels compute different functions
}

type term struct {
	*expr
	source   int
	operands []int // earlier terms
}

func compile(e *expr) *program {
	p := new(program)
	p.add(e)
	return p
}

// add returns the index of an expression's term, which it appends if it is new.
func (p *program) add(e *expr) int {
	if i := slices.IndexFunc(p.terms, func(t term) bool { return t.expr == e }); i >= 0 {
		return i
	}
	t := term{expr: e}
	switch e.kind {
	case literal:
		p.perChannel = p.perChannel || len(e.values) > 1
	case call:
		for _, arg := range e.args {
			t.operands = append(t.operands, p.add(arg))
		}
	default:
		t.source = slices.IndexFunc(p.sources, func(s *expr) bool {
			return s.kind == e.kind && s.tensor == e.tensor && s.linear == e.linear && s.lookup == e.lookup
		})
		if t.source < 0 {
			t.source, p.sources = len(p.sources), append(p.sources, e)
		}
	}
	p.terms = append(p.terms, t)
	return len(p.terms) - 1
}

// leaf evaluates a term that is not a call, given its source's code, accumulator or row.
func (t *term) leaf(channel int, source int32) float32 {
	switch t.kind {
	case dequantized:
		return float32(float32(source-int32(t.quantization.zero)) * t.quantization.scale)
	case accumulated:
		return float32(float32(source) * t.linear.scales[channel])
	case lookedUp:
		return t.lookup.at(channel, source)
	}
	return at(t.values, channel)
}

// run evaluates a channel, given the codes of at most two sources.
func (p *program) run(channel int, sources [2]int32) float32 {
	var results [maxTerms]float32
	for i := range p.terms {
		t := &p.terms[i]
		if t.kind != call {
			results[i] = t.leaf(channel, sources[t.source])
			continue
		}
		var x arguments
		for j, operand := range t.operands {
			x[j] = float64(results[operand])
		}
		results[i] = float32(t.function.apply(x))
	}
	return results[len(p.terms)-1]
}

// An interval holds every value from lo to hi. If either is NaN, so may the value be.
type interval struct{ lo, hi float32 }

func (v interval) hull(x float32) interval { return interval{min(v.lo, x), max(v.hi, x)} }

// bound returns an interval that holds a channel's value whenever the only
// source is between lo and hi. It is exact if they are equal.
func (p *program) bound(channel int, lo, hi int32) interval {
	var results [maxTerms]interval
	for i := range p.terms {
		t := &p.terms[i]
		if t.kind != call {
			first := t.leaf(channel, lo)
			results[i] = interval{first, first}.hull(t.leaf(channel, hi))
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

// steps lists the codes that a function of a product takes in one channel, by
// halving the accumulators' range until a piece provably has one code.
func (p *program) steps(channel int, lo, hi int32, q quantization) ([]Step, error) {
	const maxSteps = 1 << 11
	var steps []Step
	budget := 1 << 17
	for pending := []Step{{Lo: lo, Hi: hi}}; len(pending) > 0; budget-- {
		if budget == 0 || len(steps) > maxSteps {
			return nil, errors.New("the float function between the product and this node is too irregular: quantize the product first")
		}
		s := pending[len(pending)-1]
		pending = pending[:len(pending)-1]
		if s.Lo == s.Hi {
			s.Code = q.quantize(p.run(channel, [2]int32{s.Lo}))
			steps = appendStep(steps, s)
		} else if y := p.bound(channel, s.Lo, s.Hi); y.lo <= y.hi && q.quantize(y.lo) == q.quantize(y.hi) {
			s.Code = q.quantize(y.lo)
			steps = appendStep(steps, s)
		} else {
			middle := s.Lo + (s.Hi-s.Lo)/2
			pending = append(pending, Step{Lo: middle + 1, Hi: s.Hi}, Step{Lo: s.Lo, Hi: middle})
		}
	}
	return steps, nil
}
