package soundness

import (
	"math"
	"testing"

	"github.com/sliceproof/sliceproof/internal/zk/whir"
)

// The expected levels were computed apart from this code, to fifty digits, from the
// theorems as the papers state them. In each case one round is the weakest.
func TestEachRoundCanBeTheWeakest(t *testing.T) {
	unique, johnson := whir.Code{LogRate: 1}, whir.Code{LogRate: 3, Johnson: 6}
	strong := func(c whir.Code) whir.Oracle { return whir.Oracle{Code: c, Fold: 4, FoldGrind: 40, Queries: 1000} }
	opening := func(logRows int, oracles ...whir.Oracle) Profile {
		return Profile{Opening: whir.Params{LogRows: logRows, Oracles: oracles}, Exts: 2, Fractions: 2, Degree: 2}
	}
	with := func(p Profile, exts int, fractions int64, grind, degree int) Profile {
		p.Exts, p.Fractions, p.LookupGrind, p.Degree = exts, fractions, grind, degree
		return p
	}
	later := whir.Code{LogRate: 5, Johnson: 6}
	for name, c := range map[string]struct {
		profile Profile
		want    float64
	}{
		"queries, unique":  {opening(12, whir.Oracle{Code: unique, Queries: 224, Strata: 5, QueryGrind: 8}), 100.1122},
		"queries, Johnson": {opening(15, whir.Oracle{Code: johnson, FoldGrind: 40, Queries: 64, Strata: 6, QueryGrind: 12}), 100.2361},
		"columns, unique":  {with(opening(20, whir.Oracle{Code: unique, Queries: 1000}), 200, 2, 0, 2), 99.9547},
		"columns, Johnson": {with(opening(15, whir.Oracle{Code: johnson, FoldGrind: 10, Queries: 1000}), 32, 2, 0, 2), 91.4984},
		"a later fold":     {opening(15, strong(unique), whir.Oracle{Code: later, Fold: 4, FoldGrind: 3, Queries: 1000}), 85.8194},
		"later queries":    {opening(15, strong(unique), whir.Oracle{Code: later, Fold: 4, FoldGrind: 40, Queries: 36, Strata: 2, QueryGrind: 5}), 90.5939},
		"out of domain":    {opening(15, strong(unique), strong(whir.Code{LogRate: 8, Johnson: 16})), 97.0478},
		"batching queries": {opening(15, whir.Oracle{Code: unique, FoldGrind: 40, Queries: 4000}, strong(whir.Code{LogRate: 1, Johnson: 3})), 109.4022},
		"lookups, unique":  {with(opening(15, strong(unique)), 2, 1<<26, 0, 2), 97.9547},
		"lookups, Johnson": {with(opening(15, strong(johnson)), 2, 1<<26, 3, 2), 95.3698},
		"another identity": {with(opening(15, strong(unique)), 2, 2, 20, 1<<30), 93.9547},
	} {
		if got := c.profile.Bits(); math.Abs(got-c.want) > 1e-3 {
			t.Errorf("%s: %.4f bits, want %.4f", name, got, c.want)
		}
	}
}

func TestTuningMeetsTheTarget(t *testing.T) {
	for _, first := range []whir.Code{{LogRate: 1}, {LogRate: 2, Johnson: 8}, {LogRate: 4, Johnson: 3}} {
		for _, hash := range []int64{300, 6000, 500_000} {
			for _, elements := range []int{1, 1 << 12, 3 << 17, 1 << 26} {
				layouts := func(logRows int) []whir.Layout {
					l, _ := whir.Alone(logRows, elements, 1)
					return []whir.Layout{l, l}
				}
				goal, logRows := whir.Goal{Bits: Target, Hash: hash}.Choose([]whir.Code{first}, layouts)
				matrices := layouts(logRows)
				params, _ := goal.Tune(matrices...)
				if bits := New(params, matrices, 1<<30, 500).Bits(); !(bits >= Target) {
					t.Errorf("%+v for %d elements: %.2f bits", goal, elements, bits)
				}
			}
		}
	}
}
