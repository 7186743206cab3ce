package receipt

// This file is a request's -0. The raw digest takes it for 0, so the codes must too. That changes the result of a model
// that divides by it, so such a value is listed as saturated.

import (
	"math"
	"slices"
)

func isNegativeZero(v float64) bool { return v == 0 && math.Signbit(v) }

func (in *inputValues) dropSigns() {
	if !slices.ContainsFunc(in.data, isNegativeZero) {
		return
	}
	in.signed = slices.Clone(in.data)
	for i, v := range in.data {
		in.data[i] = choose(v == 0, 0, v)
	}
}

// noteSigns lists each -0 that the reading picks, if their signs would change its codes.
func (r Reading) noteSigns(in *inputValues, list *Saturations) {
	if in.signed == nil || !slices.ContainsFunc(r.Stages, func(s Stage) bool { return s.Op == "Div" }) {
		return
	}
	signed := r.pick(in.signed)
	sameCodes := func(x, y float64) bool {
		a, _, ok := r.number(x)
		b, _, _ := r.number(y)
		return ok && a == b
	}
	if slices.EqualFunc(RunStages(r.Stages, signed), RunStages(r.Stages, r.pick(in.data)), sameCodes) {
		return
	}
	for i, v := range signed {
		if isNegativeZero(v) && len(*list) < MaxSaturations {
			t, index, name := in.find(r.column(i))
			list.add(Saturation{Input: t.Name, Index: index, Column: name})
		}
	}
}
