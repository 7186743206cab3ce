package exact

// This file is the op Forest. ONNX's own operators for trees add leaves in floats, so it takes every tree one level down at a time.

import (
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/model"
)

// A place is the number of a test or, with its bits inverted, that of a leaf. Both are counted through the whole forest.
type place struct {
	number int32
	height int // the most tests from here to a leaf
}

// tests are a forest's splits as comparisons. Test i leads to children[2i+1] if its feature is at least its limit, and otherwise
// to children[2i].
type tests struct{ features, limits, children []int32 }

// addTree returns the place of a tree's root, given the number of its first leaf.
func (t *tests) addTree(tree *model.Tree, firstLeaf int) place {
	splits := make([]place, len(tree.Splits))
	placeOf := func(child int) place {
		if child < 0 {
			return place{number: ^int32(firstLeaf + ^child)}
		}
		return splits[child]
	}
	if len(splits) == 0 {
		return placeOf(^0)
	}
	for i, s := range slices.Backward(tree.Splits) {
		splits[i] = t.addSet(s.Feature, s.Set, placeOf(s.Children[0]), placeOf(s.Children[1]))
	}
	return splits[0]
}

// addSet adds a binary search that leads to odd if an odd number of the edges are at most a feature, and otherwise to even.
func (t *tests) addSet(feature int, edges model.Set, even, odd place) place {
	if len(edges) == 0 {
		return even
	}
	middle := len(edges) / 2
	below := t.addSet(feature, edges[:middle], even, odd)
	if middle%2 == 0 {
		even, odd = odd, even
	}
	above := t.addSet(feature, edges[middle+1:], even, odd)
	t.features, t.limits = append(t.features, int32(feature)), append(t.limits, max(edges[middle], 0)) // No feature is negative.
	t.children = append(t.children, below.number, above.number)
	return place{int32(len(t.limits) - 1), 1 + max(below.height, above.height)}
}

func (p *program) forest(f *model.Forest, outputs int) value {
	var t tests
	var roots, targets, values []int32 // A tree has Width targets, and a leaf Width values. The spare values are 0.
	height := 0
	for i := range f.Trees {
		tree := &f.Trees[i]
		root := t.addTree(tree, len(values)/f.Width)
		roots, height = append(roots, root.number), max(height, root.height)
		leaves, own := make([]int32, (len(tree.Splits)+1)*f.Width), make([]int32, f.Width)
		for k, target := range tree.Targets {
			own[k] = int32(target)
			for leaf, v := range tree.Values[k] {
				leaves[leaf*f.Width+k] = v
			}
		}
		targets, values = append(targets, own...), append(values, leaves...)
	}
	at := p.descend(t, p.expand(p.table(roots), len(roots)), height, p.value(f.In))
	leaves := p.do("Sub", p.integer(-1), at)
	reached := p.reshape(p.take(p.reshape(p.table(values), f.Width), 0, leaves), len(targets))
	zeros := p.expand(p.integer(0), outputs)
	return p.doWith("ScatterElements", attributes{"axis": 1, "reduction": "add"}, zeros, p.expand(p.table(targets), len(targets)), reached)
}

// descend moves each of some places down so many times. A leaf's place stays.
func (w *writer) descend(t tests, at value, times int, x value) value {
	if times == 0 {
		return at
	}
	features, limits, children := w.table(t.features), w.table(t.limits), w.table(t.children)
	for range times {
		test := w.do("Max", at, w.integer(0))
		holds := w.do("GreaterOrEqual", w.takeEach(x, w.lookUp(features, test)), w.lookUp(limits, test))
		child := w.lookUp(children, w.do("Add", w.do("Add", test, test), w.cast(holds, onnx.Int64)))
		at = w.do("Where", w.do("Equal", at, test), child, at)
	}
	return at
}
