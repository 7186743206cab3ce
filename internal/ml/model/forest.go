package model

import (
	"cmp"
	"errors"
	"math/bits"
	"slices"

	"github.com/sliceproof/sliceproof/internal/base/parallel"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
)

// A Forest takes a vector of features down each of its trees, and adds the values of the
// leaves that it reaches to its outputs.
type Forest struct {
	In    TensorID
	Trees []Tree
	// Depth is the most conditions that any leaf has, and at least one. Leaves and
	// Width are the most leaves, and the most targets, of any tree.
	Depth, Leaves, Width int
}

// maxForestTable bounds the conditions that one op lists, their padding included.
const maxForestTable = 1 << 24

// Forest adds up the leaves of some trees, in a vector of so many outputs. It makes several ops of them, so that a
// large forest can be cut into slices. Features must not be negative. Their ranges should be small, since a batch
// pays for every value in them.
func (b *Builder) Forest(features TensorID, outputs int, trees []Tree) TensorID {
	features = b.activation(features)
	shape, in := tensor.Shape{outputs}, b.Shape(features)
	if len(in) != 1 || !b.Range(features).Within(tensor.Range{Hi: MaxTableRows - 1}) || !shape.Valid() || len(trees) == 0 {
		return b.fail(shape, "a forest needs trees, and a vector of features from 0 to %d", MaxTableRows-1)
	}
	alone, errs := make([]Forest, len(trees)), make([]error, len(trees))
	parallel.For(len(trees), func(i int) {
		t := &trees[i]
		alone[i] = Forest{In: features, Trees: []Tree{*t}, Depth: 1, Leaves: len(t.Splits) + 1, Width: len(t.Targets)}
		errs[i] = t.check(in[0], outputs)
		if errs[i] == nil {
			t.Boxes(func(_ int, box []Condition) { alone[i].Depth = max(alone[i].Depth, len(box)) })
		}
		if alone[i].Depth*alone[i].Leaves > maxForestTable {
			errs[i] = errors.New("a tree is too large: its leaves times its depth may be at most 2^24")
		}
	})
	if err := cmp.Or(errs...); err != nil {
		return b.fail(shape, "%w", err)
	}
	var terms []tensor.Term
	for _, f := range mergeForests(alone) {
		terms = append(terms, tensor.Times(1, b.Whole(b.emit(f, shape, f.ranges(outputs)...))))
	}
	return b.Sum(shape, terms...)
}

// mergeForests joins forests of one tree into about eight. A request pays for the greatest depth in an op, and a
// batch for its largest tree, so trees that are alike go together. The proof pads an op's trees to a power of two,
// so each op gets a power of two of them where possible.
func mergeForests(alone []Forest) (merged []*Forest) {
	slices.SortStableFunc(alone, func(a, b Forest) int { return cmp.Or(b.Depth-a.Depth, b.Leaves-a.Leaves) })
	most := max(16, 1<<bits.Len(uint(len(alone)-1))/8)
	for len(alone) > 0 {
		var f *Forest
		for n := most; f == nil || len(f.Trees) > 1 && max(f.Depth, f.Width)*f.Leaves*len(f.Trees) > maxForestTable; n /= 2 {
			f = &Forest{In: alone[0].In}
			for _, one := range alone[:min(n, len(alone))] {
				f.Trees = append(f.Trees, one.Trees...)
				f.Depth, f.Leaves, f.Width = max(f.Depth, one.Depth), max(f.Leaves, one.Leaves), max(f.Width, one.Width)
			}
		}
		merged, alone = append(merged, f), alone[len(f.Trees):]
	}
	return merged
}

func (f *Forest) ranges(outputs int) []tensor.Range {
	ranges := make([]tensor.Range, outputs)
	for _, t := range f.Trees {
		for w, target := range t.Targets {
			ranges[target] = AddRanges(ranges[target], tensor.RangeOf(t.Values[w]))
		}
	}
	return ranges
}

// Reach calls visit with the leaves of each tree that some neighbouring requests reach. It works on every core, but
// never on one request in two places at once.
func (f *Forest) Reach(features *tensor.Array, visit func(tree, first int, leaves []int32)) {
	const block = 64 // requests, which take each tree in turn while it is in the cache
	parallel.Ranges(features.Rows, block, func(first, end int) {
		leaves := make([]int32, end-first)
		x := make([]int32, features.Shape[0]*len(leaves))
		for i := range features.Shape[0] {
			features.Read(x[i*len(leaves):][:len(leaves)], i*features.Rows+first)
		}
		for t := range f.Trees {
			f.Trees[t].descend(leaves, x)
			visit(t, first, leaves)
		}
	})
}

func (f *Forest) inputs() []*TensorID { return []*TensorID{&f.In} }

func (f *Forest) run(out *tensor.Array, array func(TensorID) *tensor.Array) {
	sums := make([]int32, out.Len())
	f.Reach(array(f.In), func(tree, first int, leaves []int32) {
		t := &f.Trees[tree]
		for w, target := range t.Targets {
			sums, values := sums[target*out.Rows+first:], t.Values[w]
			for k, leaf := range leaves {
				sums[k] += values[leaf]
			}
		}
	})
	out.Write(sums, 0)
}

func (f *Forest) code(c *coder) {
	number(c, &f.In)
	number(c, &f.Depth)
	number(c, &f.Leaves)
	number(c, &f.Width)
	list(c, &f.Trees, func(c *coder, t *Tree) {
		list(c, &t.Splits, func(c *coder, s *Split) {
			number(c, &s.Feature)
			list(c, &s.Set, number)
			number(c, &s.Children[0])
			number(c, &s.Children[1])
		})
		list(c, &t.Targets, number)
		list(c, &t.Values, packed)
	})
}

func (f *Forest) cost(m *Model, out *Tensor) Cost {
	trees, features := int64(len(f.Trees)), &m.Tensors[f.In]
	each := costCommit + costLookup + int64(f.Depth)*(costCommit+3*costLookup)
	return Cost{
		PerRequest: trees*each + (costCommit+2*costLookup)*int64(features.Shape[0]),
		PerBatch: costConstant*trees*int64(f.Leaves*(2*f.Depth+f.Width)+f.Width*out.Shape[0]) +
			2*costCountedRow*features.Range().Len(),
	}
}
