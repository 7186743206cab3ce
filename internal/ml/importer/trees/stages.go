package trees

// This file writes scalars as a card's stages. Those that do the same thing at the same
// distance from the variables share a stage, so a step of a pipeline is about one stage, however many its columns.

import (
	"fmt"
	"math"
	"slices"

	"github.com/sliceproof/sliceproof/receipt"
)

type slot struct{ vector, index int }

type program struct {
	stages []receipt.Stage
	widths map[int]int // of the vectors that hold scalars
	slots  map[*scalar]slot
}

// stagesOf appends the stages that compute the results. The stages so far give a vector of the given
// width, in which each variable has its place.
func (a *algebra) stagesOf(results []*scalar, stages []receipt.Stage, width int, place func(variable *scalar) int) []receipt.Stage {
	p := &program{slices.Clone(stages), map[int]int{len(stages): width}, map[*scalar]slot{}}
	type kind struct {
		level int
		stage string
	}
	levels, alike := map[*scalar]int{}, map[kind][]*scalar{}
	var kinds []kind
	results = a.withoutInfinities(results)
	for _, s := range below(results, nil) {
		if len(s.args) == 0 {
			if !s.isConstant() {
				p.slots[s] = slot{len(stages), place(s)}
			}
			continue
		}
		for _, arg := range s.args {
			levels[s] = max(levels[s], levels[arg]+1)
		}
		k := kind{levels[s], fmt.Sprint(s.op, s.double, len(s.args), s.values)}
		if alike[k] == nil {
			kinds = append(kinds, k)
		}
		alike[k] = append(alike[k], s)
	}
	slices.SortStableFunc(kinds, func(a, b kind) int { return a.level - b.level })
	for _, k := range kinds {
		p.compute(alike[k])
	}
	if last := p.gather(results); last != len(p.stages) {
		p.add(receipt.Stage{Op: "Copy", In: []int{last}, Double: true}, len(results))
	}
	return p.stages
}

// withoutInfinities writes NaN and the infinities as quotients, since a card is JSON.
func (a *algebra) withoutInfinities(results []*scalar) []*scalar {
	finite := map[*scalar]*scalar{}
	quotient := func(x, y *scalar) *scalar { return a.add(scalar{op: "Div", args: []*scalar{x, y}, double: true}) }
	for _, s := range below(results, nil) {
		args := each(s.args, func(arg *scalar) *scalar { return finite[arg] })
		dividends, divisors := slices.Clone(s.values), slices.Repeat([]float64{1}, len(s.values))
		for i, v := range s.values {
			switch {
			case math.IsNaN(v):
				dividends[i], divisors[i] = 0, 0
			case math.IsInf(v, 0):
				dividends[i], divisors[i] = math.Copysign(1, v), 0
			}
		}
		with := func(values []float64) *scalar {
			return a.add(scalar{op: s.op, args: args, values: values, double: s.double})
		}
		switch {
		case slices.Contains(divisors, 0):
			finite[s] = quotient(with(dividends), with(divisors))
		case len(args) > 0:
			finite[s] = with(s.values)
		default:
			finite[s] = s
		}
	}
	return each(results, func(s *scalar) *scalar { return finite[s] })
}

// add returns the number of the stage's result.
func (p *program) add(s receipt.Stage, width int) int {
	if slices.Equal(s.In, []int{len(p.stages)}) {
		s.In = nil
	}
	p.stages = append(p.stages, s)
	p.widths[len(p.stages)] = width
	return len(p.stages)
}

// compute adds one stage for some scalars that differ only in their arguments.
func (p *program) compute(alike []*scalar) {
	first := alike[0]
	stage := receipt.Stage{Op: first.op, Values: first.values, Double: first.double}
	if first.isGroup() {
		stage.Group = len(first.args)
		stage.In = []int{p.gather(slices.Concat(each(alike, func(s *scalar) []*scalar { return s.args })...))}
	} else {
		for i := range first.args {
			operand := each(alike, func(s *scalar) *scalar { return s.args[i] })
			if i > 0 && i == len(first.args)-1 && allConstant(operand) {
				stage.Values = each(operand, func(s *scalar) float64 { return s.values[0] })
				if len(slices.Compact(operand)) == 1 {
					stage.Values = stage.Values[:1]
				}
			} else {
				stage.In = append(stage.In, p.gather(operand))
			}
		}
	}
	vector := p.add(stage, len(alike))
	for i, s := range alike {
		p.slots[s] = slot{vector, i}
	}
}

func allConstant(list []*scalar) bool {
	return !slices.ContainsFunc(list, func(s *scalar) bool { return !s.isConstant() })
}

// gather returns a vector that holds just these scalars.
func (p *program) gather(list []*scalar) int {
	if allConstant(list) {
		values := each(list, func(s *scalar) float64 { return s.values[0] })
		return p.add(receipt.Stage{Op: "Constant", Values: values, Double: true}, len(list))
	}
	joined, firsts, width := receipt.Stage{Op: "Concat", Double: true}, map[int]int{}, 0
	for _, s := range list {
		at, computed := p.slots[s]
		if _, listed := firsts[at.vector]; computed && !listed {
			joined.In, firsts[at.vector] = append(joined.In, at.vector), width
			width += p.widths[at.vector]
		}
	}
	pick, inOrder := receipt.Stage{Op: "Pick", In: joined.In, Double: true}, true
	for i, s := range list {
		at := firsts[p.slots[s].vector] + p.slots[s].index
		if s.isConstant() {
			at, joined.Values = width, append(joined.Values, s.values[0])
			width++
		}
		pick.Values, inOrder = append(pick.Values, float64(at)), inOrder && at == i
	}
	if len(joined.In) > 1 || len(joined.Values) > 0 {
		pick.In = []int{p.add(joined, width)}
	}
	if inOrder && width == len(list) {
		return pick.In[0]
	}
	return p.add(pick, len(list))
}

// readingOf returns a reading whose stages compute some functions of the inputs.
func (a *algebra) readingOf(results []*scalar) receipt.Reading {
	var r receipt.Reading
	places := map[*scalar]int{}
	// Results that are columns go first, so that they need no stage if all are.
	for _, s := range slices.Concat(results, below(results, nil)) {
		if _, listed := places[s]; s.op == columnOp && !listed {
			places[s], r.Columns = len(r.Columns), append(r.Columns, s.place)
		}
	}
	if len(r.Columns) == 0 {
		r.Columns = []int{0}
	}
	r.Stages = a.stagesOf(results, nil, len(r.Columns), func(s *scalar) int { return places[s] })
	return r
}
