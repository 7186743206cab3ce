package trees

// This file bounds what follows the trees. No request can be refused there, so a file is refused if the bounds allow one
// that the card would have refused before the trees, such as one for which an integer overflows.

import (
	"math"
	"slices"
)

// An interval holds every number that a scalar can be.
type interval struct {
	lo, hi float64
	nan    bool // whether it may be NaN too
}

func (v interval) hasZero() bool { return v.lo <= 0 && 0 <= v.hi }

func (v interval) hasInfinity() bool { return math.IsInf(v.lo, 0) || math.IsInf(v.hi, 0) }

// hull returns the least interval that holds some numbers, or that of all numbers and NaN if one is NaN.
func hull(values ...float64) interval {
	if slices.ContainsFunc(values, math.IsNaN) {
		return interval{lo: math.Inf(-1), hi: math.Inf(1), nan: true}
	}
	return interval{lo: slices.Min(values), hi: slices.Max(values)}
}

// bound returns an interval for a scalar that depends on no input.
func (im *importer) bound(root *scalar) interval {
	for _, s := range below([]*scalar{root}, func(s *scalar) bool { return s.choice != nil || im.bounds[s] != nil }) {
		switch {
		case im.bounds[s] != nil:
		case s.isConstant():
			im.bounds[s] = new(hull(s.values...))
		case s.choice != nil:
			im.bounds[s] = new(hull(im.tabulate(s)...))
		default:
			im.spend(16 * len(s.args))
			im.bounds[s] = new(s.bound(each(s.args, func(arg *scalar) interval { return *im.bounds[arg] })))
		}
	}
	return *im.bounds[root]
}

// bound returns an interval for a stage, given one for each argument.
func (s *scalar) bound(in []interval) (y interval) {
	x, last := in[0], in[len(in)-1]
	// at runs the stage on some cases. values has the cases of each argument.
	at := func(values ...[]float64) interval {
		next := -1
		return hull(s.run(func(*scalar) []float64 { next++; return values[next] })...)
	}
	corners := func() interval {
		return at([]float64{x.lo, x.lo, x.hi, x.hi}, []float64{last.lo, last.hi, last.lo, last.hi})
	}
	nearestZero := min(max(0, x.lo), x.hi)
	nan := slices.ContainsFunc(in, func(v interval) bool { return v.nan })
	switch s.op {
	case "Where":
		switch {
		case x.nan:
		case x.lo > 0:
			return in[1]
		case x.lo == 0 && x.hi == 0:
			return last
		}
		y = hull(in[1].lo, in[1].hi, last.lo, last.hi)
	case "Label":
		return hull(append([]float64{0}, s.values...)...)
	case "Find", "ArgMax":
		return hull(0, float64(max(len(s.values), len(in)-1)))
	case "Equal", "Less":
		switch {
		case nan:
		case s.op == "Less" || x.lo == x.hi && last.lo == last.hi:
			return corners()
		case s.args[0] == s.args[1]:
			return hull(1)
		}
		return hull(0, 1)
	case "Sum":
		y = at(each(in, func(v interval) []float64 { return []float64{v.lo, v.hi} })...)
		y.nan = y.nan || math.IsInf(y.lo, -1) && math.IsInf(y.hi, 1)
	case "Add", "Sub", "Mul", "Div", "Max", "Min":
		y = corners()
		switch {
		case s.op == "Mul" && s.args[0] == s.args[1]:
			y = at([]float64{x.lo, x.hi, nearestZero}, []float64{x.lo, x.hi, nearestZero})
		case s.op == "Mul" && (x.hasZero() && last.hasInfinity() || last.hasZero() && x.hasInfinity()):
			y = hull(math.NaN())
		case s.op == "Div" && x.lo >= 0 && !math.Signbit(last.lo) && (last.lo == 0 || y.lo < 0):
			y = interval{0, math.Inf(1), y.nan}
		case s.op == "Div" && last.hasZero():
			y = hull(math.NaN())
		}
	default: // a stage of one operand, which is monotone on each side of zero
		y = at([]float64{x.lo, x.hi, nearestZero})
	}
	y.nan = y.nan || nan
	return y
}
