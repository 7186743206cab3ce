package trees

// This file turns a request's features into ranks. A request holds each feature as a key, which is an integer
// with the feature's order, and each split tests whether the key is in a set. The key's rank is the
// number of those sets' edges that are at most the key. So ranks are small, and decide every split.

import (
	"maps"
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
	"github.com/sliceproof/sliceproof/receipt"
)

// An encoding is how a feature becomes a key.
type encoding struct {
	bytes int
	float bool // if not, the key is the number of a choice
}

// A feature is a function of the inputs that some trees split on.
type feature struct {
	scalar *scalar
	encoding
}

// A keySet is the keys that take a split to its second child, listed by their edges as in a model.Set.
type keySet struct {
	feature feature
	edges   []uint64
	// missingHigh says that a missing value counts as above all others. Its key is below all.
	missingHigh bool
}

type features struct {
	readings []receipt.Reading
	codes    []model.TensorID // of each reading
	ranks    model.TensorID

	sets      map[*test]keySet
	edges     map[feature][]uint64
	low, high map[feature]int // where its rank is, with a missing value lowest or highest
}

// rank adds the inputs for the trees' features, and the ops that rank them.
func (im *importer) rank(b *model.Builder, trees []*tree) *features {
	x := &features{sets: map[*test]keySet{}, edges: map[feature][]uint64{}, low: map[feature]int{}, high: map[feature]int{}}
	groups, needHigh, tables := map[encoding][]feature{}, map[encoding]bool{}, map[*scalar][]float64{}
	note := func(set keySet) {
		f := set.feature
		if x.edges[f] == nil {
			groups[f.encoding] = append(groups[f.encoding], f)
			x.edges[f] = []uint64{1} // so that a missing value, and nothing else, has the rank 0
		}
		x.edges[f] = append(x.edges[f], set.edges...)
		needHigh[f.encoding] = needHigh[f.encoding] || set.missingHigh
	}
	for _, t := range trees {
		for _, s := range t.splits {
			if _, known := x.sets[s.test]; !known {
				x.sets[s.test] = im.keysOf(s.test, tables)
				note(x.sets[s.test])
			}
		}
	}
	if len(groups) == 0 { // A model needs an input, even if its trees have one leaf each.
		note(keySet{feature: feature{im.constant(0), encoding{bytes: 1}}})
	}

	b.Name = "ranks"
	var parts []model.TensorID
	place := func(ranks model.TensorID, group []feature, places map[feature]int) {
		parts = append(parts, ranks)
		for _, f := range group {
			places[f] = len(x.low) + len(x.high)
		}
	}
	byBytes := func(a, b encoding) int { return a.bytes - b.bytes }
	for _, e := range slices.SortedFunc(maps.Keys(groups), byBytes) {
		group := groups[e]
		for _, f := range group {
			slices.Sort(x.edges[f])
			x.edges[f] = slices.DeleteFunc(slices.Compact(x.edges[f]), func(edge uint64) bool { return edge == 0 })
		}
		reading, codes := im.readingOf(each(group, func(f feature) *scalar { return f.scalar })), b.Input(len(group), e.bytes)
		if e.float {
			reading.Key = e.bytes
		} else {
			reading.Max = 1<<(8*e.bytes) - 1
		}
		x.readings, x.codes = append(x.readings, reading), append(x.codes, codes)
		ranks := rankKeys(b, codes, each(group, func(f feature) []uint64 { return x.edges[f] }))
		place(ranks, group, x.low)
		if needHigh[e] {
			place(missingHighest(b, ranks), group, x.high)
		}
	}
	x.ranks = b.Concat(0, parts...)
	return x
}

// rankKeys counts, for each feature, the edges that are at most its key.
//
// A key is too wide for one step function, so they take its bytes from the top, one or two at a time. After each
// the state is 2j + 1 if the bytes so far are the j-th prefix of the edges, and 2j if they are just below it.
func rankKeys(b *model.Builder, codes model.TensorID, edges [][]uint64) model.TensorID {
	shape := tensor.Shape{len(edges)}
	var state model.TensorID
	for all, left := b.Shape(codes)[1], b.Shape(codes)[1]; left > 0; {
		take := min(2, left)
		var terms []tensor.Term
		if left < all {
			if b.Range(state).Len()<<16 > model.MaxSpread {
				take = 1
			}
			terms = append(terms, tensor.Times(1<<(8*take), b.Whole(state)))
		}
		left -= take
		for i := range take {
			digit := tensor.At(codes, 0, tensor.First)
			digit.Indices[1].Offset = left + i
			terms = append(terms, tensor.Times(1<<(8*i), digit))
		}
		lists := each(edges, func(edges []uint64) []model.Step { return rankSteps(edges, 8*left, 8*take, left+take == all) })
		state = b.Steps(b.Sum(shape, terms...), lists...)
	}
	return state
}

// rankSteps is the function of a state and the next bits of a key, which has so many more below them.
func rankSteps(edges []uint64, below, bits int, first bool) []model.Step {
	steps := []model.Step{{From: -1}}
	rise := func(from int) {
		last := &steps[len(steps)-1]
		if int(last.From) == from {
			last.Value++
		} else {
			steps = append(steps, model.Step{From: int32(from), Value: last.Value + 1})
		}
	}
	state := -1
	prefixes := slices.Compact(each(edges, func(edge uint64) uint64 { return edge >> below }))
	for i, prefix := range prefixes {
		if i == 0 || prefix>>bits != prefixes[i-1]>>bits {
			state += 2
		}
		if first {
			state = 0
		}
		at := state<<bits + int(prefix&(1<<bits-1))
		rise(at)
		if below > 0 {
			rise(at + 1)
		}
	}
	return steps
}

// missingHighest returns the ranks with 0 changed to the highest that the feature can have.
func missingHighest(b *model.Builder, ranks model.TensorID) model.TensorID {
	shape := b.Shape(ranks)
	lists := make([][]model.Step, shape[0])
	for c := range lists {
		lists[c] = []model.Step{{Value: int32(b.Tensor(ranks).RangeOf(c, shape[0]).Hi)}, {From: 1}}
	}
	return b.Sum(shape, tensor.Times(1, b.Whole(ranks)), tensor.Times(1, b.Whole(b.Steps(ranks, lists...))))
}

// splits returns a tree's splits, on ranks.
func (x *features) splits(t *tree) []model.Split {
	return each(t.splits, func(s split) model.Split {
		set := x.sets[s.test]
		ranked := model.Split{Feature: x.low[set.feature], Children: s.children}
		if set.missingHigh {
			ranked.Feature = x.high[set.feature]
		}
		for _, edge := range set.edges {
			at, _ := slices.BinarySearch(x.edges[set.feature], edge)
			if edge == 0 {
				ranked.Set = append(ranked.Set, model.Lowest)
			} else {
				ranked.Set = append(ranked.Set, int32(at+1))
			}
		}
		return ranked
	})
}
