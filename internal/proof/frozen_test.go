package proof

import (
	"slices"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/importer/synth"
	"github.com/sliceproof/sliceproof/internal/ml/model"
)

// A small change of a count or of a frozen price moves only the models that are near a threshold, which no pinned
// commitment may be.
func TestTheFrozenCostsAreFrozen(t *testing.T) {
	var got []Cost
	for _, m := range []*model.Model{generate(synth.Demo), convolutions(), forest()} {
		got = append(got, mustPlan(m, 2).newClass(64).leavesCost())
	}
	if want := []Cost{{0.022418713, 76884760}, {1.5894416020000002, 745125130}, {0.052304548, 91978132}}; !slices.Equal(got, want) {
		t.Errorf("the leaves cost %v, and must cost %v", got, want)
	}
}

func TestRefittingChangesNoClass(t *testing.T) {
	m := generate(synth.Demo)
	before := must(EstimateCosts(t.Context(), m, Cuts(4)))
	defer func(p prices) { fitted = p }(fitted)
	for unit, u := range fitted {
		fitted[unit] = usage{100 * u.time, 100 * u.memory}
	}
	after := must(EstimateCosts(t.Context(), m, Cuts(4)))
	if !slices.EqualFunc(before, after, func(a, b Estimate) bool {
		return a.Rows == b.Rows && a.Slices == b.Slices && a.CoreSeconds < b.CoreSeconds && a.Memory < b.Memory
	}) {
		t.Errorf("the classes were %v, and at higher prices are %v", before, after)
	}
}
