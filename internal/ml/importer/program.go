package importer

import (
	"math"
	"slices"
)

// maxTerms bounds the float operations between one quantization and the next.
const maxTerms = 64

// maxInputTerms bounds those before the first quantization, which become stages and are not tabulated.
const maxInputTerms = 256

// A program is an expression laid out for evaluation, the result last.
type program struct {
	terms   []term
	sources []*expr // its distinct leaves, but for literals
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
	known := slices.IndexFunc(p.terms, func(t term) bool { return t.expr == e })
	if known >= 0 {
		return known
	}
	t := term{expr: e}
	switch e.kind {
	case literal:
	case call:
		t.operands = mapped(e.args, p.add)
	default:
		t.source = slices.IndexFunc(p.sources, e.sameSource)
		if t.source < 0 {
			t.source, p.sources = len(p.sources), append(p.sources, e)
		}
	}
	p.terms = append(p.terms, t)
	return len(p.terms) - 1
}

// sameSource reports whether two leaves read the same integers, however they scale them.
func (e *expr) sameSource(s *expr) bool {
	return s.kind == e.kind && s.tensor == e.tensor && s.product == e.product && s.lookup == e.lookup && s.input == e.input &&
		s.float == e.float && slices.Equal(s.args, e.args) && slices.Equal(s.from, e.from)
}

// parameter returns what a leaf's i-th element has of its own: a literal's value, or a source's scale.
func (e *expr) parameter(i int) float32 {
	switch {
	case len(e.values) == 1:
		return e.values[0]
	case e.kind == literal:
		return e.values[e.element(i)]
	case len(e.scales) == 1:
		return e.scales[0]
	}
	return e.scales[e.channel(i)]
}

// alike reports whether each element i computes the same function of its sources as the element like(i).
func (p *program) alike(like func(i int) int) bool {
	for _, t := range p.terms {
		if len(t.values) < 2 && len(t.scales) < 2 {
			continue
		}
		for i := range t.size {
			if math.Float32bits(t.parameter(i)) != math.Float32bits(t.parameter(like(i))) {
				return false
			}
		}
	}
	return true
}

// uniform reports whether all elements compute the same function.
func (p *program) uniform() bool { return p.alike(func(int) int { return 0 }) }

// leaf evaluates the i-th element of a term that is not a call, given its source's integer, or row.
func (t *term) leaf(i int, source int32) float32 {
	switch t.kind {
	case literal:
		return t.parameter(i)
	case lookedUp:
		return t.lookup.at(t.channel(i), source)
	}
	return float32(float32(source+t.offset) * t.parameter(i))
}

// run evaluates the i-th element, given the integers of at most two sources.
func (p *program) run(i int, sources [2]int32) float32 {
	results := slices.Grow(make([]float32, 0, maxTerms), len(p.terms))[:len(p.terms)]
	for k := range p.terms {
		t := &p.terms[k]
		if t.kind != call {
			results[k] = t.leaf(i, sources[t.source])
			continue
		}
		var x arguments
		for j, operand := range t.operands {
			x[j] = float64(results[operand])
		}
		results[k] = float32(t.function.apply(x))
	}
	return results[len(p.terms)-1]
}
