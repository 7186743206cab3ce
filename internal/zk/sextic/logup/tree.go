package logup

import (
	"sync"

	"github.com/sliceproof/sliceproof/internal/parallel"
	"github.com/sliceproof/sliceproof/internal/zk/arena"
	"github.com/sliceproof/sliceproof/internal/zk/sextic/field"
	"github.com/sliceproof/sliceproof/internal/zk/sextic/poly"
)

// A gate adds the fractions p0/q0 and p1/q1. Layer k of a tree is 2^k gates, kept
// as four tables.
const (
	p0 = iota
	p1
	q0
	q1
)

type (
	gate  [4]field.Ext
	gates [4]field.Vec
)

// All work is done a block at a time, in the first-level cache. Blocks of
// nothing but padding are neither stored nor visited.
const (
	maxBlock      = 16 // packs
	blocksPerTask = 128
)

// blockPacks is the size of layer k's blocks.
func blockPacks(k int) int { return min(maxBlock, poly.Packs(k)) }

// A tree is a list with the layers above it.
//
// Memory is slower than arithmetic here, so the last layers, which are most of the
// tree, are not stored. A block of one is derived from the list whenever it is needed.
type tree struct {
	Shape
	leaves leaves
	stored []gates // the first layers
	// derive makes the layer in between, if there is one, from the last.
	derive halving
}

// A halving makes a layer from the one below: step turns some gates into half as
// many, and pad stands in where there are none.
type halving struct {
	step func(dst, src gates, s *scratch)
	pad  gate
}

func newTree(memory *arena.Arena, l List, alpha field.Ext) *tree {
	tr := &tree{Shape: Shape{l.Len, l.Weights != nil}, leaves: newLeaves(l, alpha)}
	stored := tr.last()
	if !tr.Weighted && tr.Len >= 1<<16 {
		stored--
		tr.derive = tr.addition(stored)
	}
	tr.stored = make([]gates, stored)
	for k := range tr.stored {
		for i := range tr.stored[k] {
			tr.stored[k][i] = arena.Make[field.Pack](memory, tr.blocks(k)*blockPacks(k))
		}
	}
	return tr
}

// last is the layer whose gates add the leaves.
func (tr *tree) last() int { return tr.Depth() - 1 }

// blocks counts layer k's blocks that hold more than padding.
func (tr *tree) blocks(k int) int {
	leaves := blockPacks(k) * field.Lanes << (tr.Depth() - k)
	return max(1, (tr.Len+leaves-1)/leaves)
}

// firstTable skips the numerators of a layer in which they are all one.
func (tr *tree) firstTable(k int) int {
	if k == tr.last() && !tr.Weighted {
		return q0
	}
	return p0
}

// padding is the gate of layer k that has only padding below it.
func (tr *tree) padding(k int) gate {
	var p field.Ext
	if !tr.Weighted {
		p = field.Lift(field.New(1 << (tr.last() - k)))
	}
	return gate{p, p, field.ExtOne, field.ExtOne}
}

// scratch is one goroutine's working memory. Its size is a multiple of a cache line,
// and Go aligns an allocation so large to a page.
type scratch struct {
	unstored [2][4][maxBlock]field.Pack // a block of the last layer, and of the one above
	work     [4][maxBlock]field.Pack
	columns  [8][2 * maxBlock * field.Lanes]field.Elem
}

var scratches = sync.Pool{New: func() any { return new(scratch) }}

// place is where block b of layer k is, or is to be put.
func (tr *tree) place(k, b int, s *scratch) (g gates) {
	n := blockPacks(k)
	for i := range g {
		if k < len(tr.stored) {
			g[i] = tr.stored[k][i][b*n : (b+1)*n]
		} else {
			g[i] = s.unstored[tr.last()-k][i][:n]
		}
	}
	return g
}

// block returns block b of layer k.
func (tr *tree) block(k, b int, s *scratch) gates {
	switch {
	case k < len(tr.stored):
		return tr.place(k, b, s)
	case k < tr.last():
		return tr.halve(k, b, tr.derive, s)
	}
	g := tr.place(k, b, s)
	tr.leaves.fill(g, b, s)
	return g
}

// halve makes block b of layer k from layer k+1.
func (tr *tree) halve(k, b int, h halving, s *scratch) gates {
	whole := tr.place(k, b, s)
	half := blockPacks(k+1) / 2
	for at := 0; at < blockPacks(k); at += half {
		var dst gates
		for i := range dst {
			dst[i] = whole[i][at : at+half]
		}
		if src := (b*blockPacks(k) + at) / half; src < tr.blocks(k+1) {
			h.step(dst, tr.block(k+1, src, s), s)
			continue
		}
		for i := range dst {
			dst[i].Fill(h.pad[i])
		}
	}
	return whole
}

// addition makes layer k by adding the fractions of each gate below it.
func (tr *tree) addition(k int) halving {
	return halving{pad: tr.padding(k), step: func(dst, src gates, s *scratch) {
		sum := field.Vec(s.work[0][:len(src[q0])])
		if tr.firstTable(k+1) == q0 {
			field.Add(sum, src[q0], src[q1])
		} else {
			field.MulSum(sum, src[p0], src[q1], src[p1], src[q0])
		}
		field.Split(dst[p0], dst[p1], sum)
		field.Mul(sum, src[q0], src[q1])
		field.Split(dst[q0], dst[q1], sum)
	}}
}

// top is the gate in layer 0.
func (tr *tree) top() (g gate) {
	s := scratches.Get().(*scratch)
	defer scratches.Put(s)
	for i, table := range tr.block(0, 0, s) {
		g[i] = table.At(0)
	}
	if tr.firstTable(0) == q0 {
		g[p0], g[p1] = field.ExtOne, field.ExtOne
	}
	return g
}

// A task is some blocks of one tree.
type task struct{ tree, lo, hi int }

// sweep shares the first blocks(tree) blocks of each tree among the cores, and
// returns each task with what body made of it.
func sweep[T any](trees []*tree, blocks func(*tree) int, body func(tr *tree, lo, hi int, s *scratch) T) ([]task, []T) {
	var tasks []task
	total := 0
	for j, tr := range trees {
		n := blocks(tr)
		total += n
		for lo := 0; lo < n; lo += blocksPerTask {
			tasks = append(tasks, task{j, lo, min(n, lo+blocksPerTask)})
		}
	}
	results := make([]T, len(tasks))
	grain := max(1, len(tasks)*blocksPerTask/max(1, total)/2) // small trees go together
	parallel.Ranges(len(tasks), grain, func(lo, hi int) {
		s := scratches.Get().(*scratch)
		defer scratches.Put(s)
		for i := lo; i < hi; i++ {
			results[i] = body(trees[tasks[i].tree], tasks[i].lo, tasks[i].hi, s)
		}
	})
	return tasks, results
}

// build adds the fractions up, from the leaves to the roots.
func build(trees []*tree) {
	deepest := 0
	for _, tr := range trees {
		deepest = max(deepest, len(tr.stored))
	}
	for k := deepest - 1; k >= 0; k-- {
		blocks := func(tr *tree) int {
			if k >= len(tr.stored) {
				return 0
			}
			return tr.blocks(k)
		}
		sweep(trees, blocks, func(tr *tree, lo, hi int, s *scratch) (_ struct{}) {
			add := tr.addition(k)
			for b := lo; b < hi; b++ {
				tr.halve(k, b, add, s)
			}
			return
		})
	}
}
