package programs

import (
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/model"
)

// Tree returns a random tree of so many splits, over features below a limit. Most splits have a threshold, and some
// a set. Some leaves can't be reached.
func (m *Maker) Tree(splits, features, limit, outputs int) model.Tree {
	t := model.Tree{Targets: m.Perm(outputs)[:1+m.IntN(outputs)]}
	t.Splits = make([]model.Split, splits)
	var open []*int // the children that are not yet splits
	for i := range t.Splits {
		if i > 0 {
			at := m.IntN(len(open))
			*open[at] = i
			open = slices.Delete(open, at, at+1)
		}
		s := &t.Splits[i]
		s.Feature, open = m.IntN(features), append(open, &s.Children[0], &s.Children[1])
		for range []int{1, 1, 1, 2, 5, 0}[m.IntN(6)] {
			s.Set = append(s.Set, m.Int32N(int32(limit+1)))
		}
		s.Set = append(s.Set, []int32{model.Lowest}[:m.IntN(2)]...)
		slices.Sort(s.Set)
		s.Set = slices.Compact(s.Set)
	}
	for leaf, child := range open {
		*child = ^leaf
	}
	for range t.Targets {
		values := make([]int32, splits+1)
		for leaf := range values {
			values[leaf] = m.Int32N(2001) - 1000
		}
		t.Values = append(t.Values, values)
	}
	return t
}

// Forest has so many random trees, over features of different ranges.
func Forest(seed uint64, trees int) *model.Model {
	m := NewMaker(seed)
	features, outputs := 1+m.IntN(7), 1+m.IntN(3)
	in := m.Input(features)
	lists := make([][]model.Step, features)
	for c := range lists {
		for from, width := int32(0), 8+m.Int32N(100); from < 256; from += width {
			lists[c] = append(lists[c], model.Step{From: from, Value: from / width})
		}
	}
	list := make([]model.Tree, trees)
	for i := range list {
		list[i] = m.Tree(m.IntN(20), features, 10, outputs)
	}
	return m.Finish([]model.TensorID{in}, m.Forest(m.Steps(in, lists...), outputs, list))
}
