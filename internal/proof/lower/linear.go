package lower

// A batch pays for every row of a table, and a residual sum's table of two bytes has 65,536. That is most of a small batch's proof.
// But such a table is nearly always a step function of α·a + β·b, for some small α and β, and that has a few hundred runs.
// So a small batch is proved in an equal model, which has a Sum and a step function in the table's place. The steps are
// compared with every row of the table, so nothing depends on how they were found.

import (
	"math"
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
)

const (
	// leastLinearRows leaves out the tables that cost no more than a step function's runs.
	leastLinearRows = 1 << 12
	// maxLinearValue bounds the magnitude of such a table's inputs and results, and maxLinearWeights bounds α + β.
	maxLinearValue, maxLinearWeights = 1 << 10, 1 << 10
	maxLinearSteps                   = 1 << 9
)

// withoutWideTables returns an equal model that has step functions in the place of some tables, and the most rows for which those
// cost less. It returns nil if it finds no such table.
func withoutWideTables(m *model.Model) (_ *model.Model, maxRows int) {
	equal := *m
	equal.Tensors, equal.Ops = slices.Clip(m.Tensors), nil
	var tableRows, results int
	for _, op := range m.Ops {
		if f, ok := op.Func.(*model.Table); ok {
			if w, steps := asSteps(f); steps != nil {
				shape, sum := m.Tensors[op.Out].Shape, model.TensorID(len(equal.Tensors))
				term := func(i int) tensor.Term { return tensor.Times(w[i], tensor.Whole(f.In[i], len(shape))) }
				equal.Tensors = append(equal.Tensors, model.Tensor{Shape: shape, Ranges: []tensor.Range{w.over(f)}})
				equal.Ops = append(equal.Ops, model.Op{Name: op.Name, Out: sum, Func: &model.Sum{Terms: []tensor.Term{term(0), term(1)}}})
				op.Func = &model.Steps{In: sum, Lists: [][]model.Step{steps}}
				tableRows, results = tableRows+len(f.Values[0]), results+shape.Len()
			}
		}
		equal.Ops = append(equal.Ops, op)
	}
	if results == 0 {
		return nil, 0
	}
	return &equal, tableRows / results // a result then costs less than a table's row more
}

// sameOps is the slice of the equal model that computes what a slice of m does.
func sameOps(m *model.Model, s model.Slice, equal *model.Model) model.Slice {
	after := func(ops int) int {
		if ops == 0 {
			return 0
		}
		return 1 + slices.IndexFunc(equal.Ops, func(op model.Op) bool { return op.Out == m.Ops[ops-1].Out })
	}
	return model.Slice{First: after(s.First), End: after(s.End)}
}

// weights are α and β, which are positive. Their form is α·a + β·b.
type weights [2]int64

// each gives the form's value at every row of a table.
func (w weights) each(f *model.Table, visit func(row int, value int64)) {
	row := 0
	for a := f.Domains[0].Lo; a <= f.Domains[0].Hi; a++ {
		for b := f.Domains[1].Lo; b <= f.Domains[1].Hi; b++ {
			visit(row, w[0]*a+w[1]*b)
			row++
		}
	}
}

// over holds those values.
func (w weights) over(f *model.Table) tensor.Range {
	a, b := f.Domains[0], f.Domains[1]
	return tensor.Range{Lo: w[0]*a.Lo + w[1]*b.Lo, Hi: w[0]*a.Hi + w[1]*b.Hi}
}

// asSteps descends the Stern-Brocot tree to the least weights under which a table's results ascend. Where float32 has rounded
// two near ties in the other order there are none, and the last weights that it tries take a few more steps. The steps are nil
// if the table is of another kind.
func asSteps(f *model.Table) (weights, []model.Step) {
	bounds := tensor.Range{Lo: -maxLinearValue, Hi: maxLinearValue}
	if len(f.In) != 2 || len(f.Values) != 1 || len(f.Values[0]) < leastLinearRows ||
		!f.Domains[0].Within(bounds) || !f.Domains[1].Within(bounds) || !tensor.RangeOf(f.Values[0]).Within(bounds) {
		return weights{}, nil
	}
	w, lower, upper, n := weights{1, 1}, weights{0, 1}, weights{1, 0}, int(f.Domains[1].Len()) // as fractions α/β
	for {
		early, late, ok := w.disorder(f)
		switch {
		case !ok:
			return w, w.steps(f)
		case late/n > early/n:
			lower = w
		case late%n > early%n:
			upper = w
		default:
			return weights{}, nil
		}
		next := weights{lower[0] + upper[0], lower[1] + upper[1]}
		if next[0]+next[1] > maxLinearWeights {
			return w, w.steps(f)
		}
		w = next
	}
}

// disorder looks for two rows of which late has the greater result, and no greater value of the form.
func (w weights) disorder(f *model.Table) (early, late int, found bool) {
	type extreme struct {
		value int64
		row   int
	}
	results := tensor.RangeOf(f.Values[0])
	least := slices.Repeat([]extreme{{value: math.MaxInt64}}, int(results.Len()))
	most := slices.Repeat([]extreme{{value: math.MinInt64}}, len(least))
	w.each(f, func(row int, value int64) {
		i := int64(f.Values[0][row]) - results.Lo
		if value < least[i].value {
			least[i] = extreme{value, row}
		}
		if value > most[i].value {
			most[i] = extreme{value, row}
		}
	})
	before := extreme{value: math.MinInt64}
	for i, first := range least {
		if first.value <= before.value {
			return before.row, first.row, true
		} else if first.value != math.MaxInt64 {
			before = most[i]
		}
	}
	return 0, 0, false
}

// steps lists the table's results by the form's value. It returns nil if they are many, or are not the table's at every row.
func (w weights) steps(f *model.Table) (steps []model.Step) {
	values := w.over(f)
	const none = math.MinInt32
	results := slices.Repeat([]int32{none}, int(values.Len()))
	w.each(f, func(row int, value int64) { results[value-values.Lo] = f.Values[0][row] })
	for i, result := range results {
		if result != none && (steps == nil || steps[len(steps)-1].Value != result) {
			steps = append(steps, model.Step{From: int32(values.Lo) + int32(i), Value: result})
		}
	}
	good := len(steps) <= maxLinearSteps
	w.each(f, func(row int, value int64) {
		good = good && steps[model.FindStep(steps, int32(value))].Value == f.Values[0][row]
	})
	if !good {
		return nil
	}
	return steps
}
