package lower

import (
	"fmt"
	"slices"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/model/programs"
	"github.com/sliceproof/sliceproof/internal/proof/slice"
	"github.com/sliceproof/sliceproof/internal/zk/field"
)

func TestForests(t *testing.T) {
	for seed := range 14 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			proveAll(t, programs.Forest(uint64(seed), 1+seed*seed/3), 1+seed%4, []int{1, 2, 8, 128, 1, 4, 16}[seed%7])
		})
	}
}

// For every row of a tree's tables, and any features: the conditions hold just if the features reach that leaf.
func TestOnlyTheLeafThatIsReachedMeetsItsConditions(t *testing.T) {
	for seed := range uint64(200) {
		m := programs.Forest(seed, 5)
		op := m.Ops[slices.IndexFunc(m.Ops, func(op model.Op) bool { _, ok := op.Func.(*model.Forest); return ok })]
		f, inputs := op.Func.(*model.Forest), programs.Inputs(m, 60, seed)
		listed, err := listLeaves(f, &m.Tensors[f.In], m.Tensors[op.Out].Shape[0])
		if err != nil {
			t.Fatal(err)
		}
		kept, _ := m.Forward(inputs, []model.TensorID{f.In})
		x := m.Unpack(func(n int) []byte { return make([]byte, n) }, f.In, kept[f.In])
		f.Reach(x, func(tree, first int, leaves []int32) {
			for i := range len(leaves) * f.Leaves {
				request, reached, leaf := first+i/f.Leaves, int(leaves[i/f.Leaves]), i%f.Leaves
				holds := true
				for d := 0; d < f.Depth && holds; d++ {
					at := (d*len(f.Trees)+tree)*f.Leaves + leaf
					number := int(listed.numbers.At(at))
					holds = number > 0 && slices.Contains(listed.marks, x.At((number-1)*x.Rows+request)+listed.offsets.At(at))
				}
				if holds != (leaf == reached) {
					t.Errorf("seed %d, tree %d: leaf %d is reached, and the conditions of leaf %d give %v", seed, tree, reached, leaf, holds)
				}
			}
		})
	}
}

// A forestForger chooses the leaves of two trees for two requests, and the features that their conditions see.
//
// The small tree's leaf 1 is for a first feature from 100 up, and its leaf 0 for the rest. The other tree has four
// leaves, so the small one's tables have two rows of zeros. The first request is (50, 200), and the second (150, 7).
type forestForger struct {
	*attempt
	leaf, feature, result ID
}

func newForestForger(t *testing.T) forestForger {
	b := programs.NewMaker(1)
	x := b.Input(2)
	m := b.Finish([]model.TensorID{x}, b.Forest(x, 1, []model.Tree{
		{
			Splits: []model.Split{
				{Feature: 1, Set: model.Set{7, 8, 30}, Children: [2]int{1, ^0}},
				{Feature: 1, Set: model.Set{7}, Children: [2]int{^1, 2}},
				{Feature: 1, Set: model.Set{20}, Children: [2]int{^2, ^3}},
			},
			Targets: []int{0}, Values: [][]int32{{1, 2, 3, 4}},
		},
		{Splits: []model.Split{{Set: model.Set{100}, Children: [2]int{^0, ^1}}}, Targets: []int{0}, Values: [][]int32{{10, 20}}},
	}))
	a := newAttempt(t, m, model.Slice{End: 1}, [][]byte{{50, 200}, {150, 7}})
	choices := a.choices()
	return forestForger{a, choices[0], choices[1], choices[len(choices)-1]}
}

// claim has the first request reach some row of the small tree, with some feature for all its conditions. The result follows.
func (f forestForger) claim(leaf, feature int64) *attempt {
	const rows, small = 2, 1
	set := func(id ID, at int, v int64) { f.Arrays[id].Ints[at] = int32(field.FromInt(v).Uint32()) }
	set(f.leaf, small*rows, leaf)
	for at := small * rows; at < f.Arrays[f.feature].Len(); at += 2 * rows {
		set(f.feature, at, feature)
	}
	f.choose(f.result, 1+map[int64]int64{0: 10, 1: 20}[leaf], 1+20)
	f.complete()
	return f.attempt
}

func TestTheForestForgerCanTellTheTruth(t *testing.T) {
	newForestForger(t).claim(0, 50).expect(nil)
}

func TestTrap8NoOtherLeafHoldsARequest(t *testing.T) {
	for name, forgery := range map[string]struct{ leaf, feature int64 }{
		"the other leaf, with the true feature": {1, 50},
		"a feature that is made up":             {1, 100},
		"the request's other feature":           {1, 200},
		"another request's feature":             {1, 150},
		"a row of zeros":                        {2, 0},
		"a row of zeros, with the true feature": {3, 50},
	} {
		t.Run(name, func(t *testing.T) {
			newForestForger(t).claim(forgery.leaf, forgery.feature).expect(slice.ErrMember)
		})
	}
}

// Such an index reads zeros, and would leave the tree out of the sum.
func TestTrap8NoTreeCanBeLeftOut(t *testing.T) {
	for _, feature := range []int64{0, 50, 200} {
		f := newForestForger(t)
		f.Tensors = slices.Clone(f.Tensors)
		for id := range f.Tensors {
			if f.Tensors[id].Kind == slice.Read {
				f.Tensors[id].Limit = 16 // so that the prover's code takes the index
			}
		}
		f.claim(9, feature).expect(slice.ErrMember)
	}
}
