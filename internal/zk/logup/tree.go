package logup

import (
	"sync"

	"github.com/sliceproof/sliceproof/internal/parallel"
	"github.com/sliceproof/sliceproof/internal/zk/arena"
	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/poly"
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

// A tree holds every layer but the last. That one is half of the tree, and is
// cheaper to compute again from the list than to fetch from memory.
type tree struct {
	Shape
	list   List
	alpha  field.Ext
	coefs  []field.Ext // the list's, negated
	layers []gates
}

func newTree(memory *arena.Arena, l List, alpha field.Ext) *tree {
	tr := &tree{Shape: Shape{l.Len, l.Weights != nil}, list: l, alpha: alpha}
	for _, c := range l.Coefs {
		tr.coefs = append(tr.coefs, c.Neg())
	}
	tr.layers = make([]gates, tr.Depth()-1)
	for k := range tr.layers {
		for i := range tr.layers[k] {
			tr.layers[k][i] = arena.Make[field.Pack](memory, tr.blocks(k)*blockPacks(k))
		}
	}
	return tr
}

// blocks counts layer k's blocks that hold more than padding.
func (tr *tree) blocks(k int) int {
	leaves := blockPacks(k) * field.Lanes << (tr.Depth() - k)
	return max(1, (tr.Len+leaves-1)/leaves)
}

// firstTable skips the numerators of a layer in which they are all one.
func (tr *tree) firstTable(k int) int {
	if k == len(tr.layers) && !tr.Weighted {
		return q0
	}
	return p0
}

// padding is the gate of layer k that has only padding below it.
func (tr *tree) padding(k int) gate {
	var p field.Ext
	if !tr.Weighted {
		p = field.Lift(field.New(1 << (len(tr.layers) - k)))
	}
	return gate{p, p, field.ExtOne, field.ExtOne}
}

// scratch is one goroutine's working memory.
type scratch struct {
	columns [maxColumns][2 * maxBlock * field.Lanes]field.Elem
	views   [maxColumns][]field.Elem
	wide    [2 * maxBlock]field.Pack
	tables  [4][maxBlock]field.Pack
	work    [4][maxBlock]field.Pack
}

var scratches = sync.Pool{New: func() any { return new(scratch) }}

// block returns block b of layer k.
func (tr *tree) block(k, b int, s *scratch) (g gates) {
	n := blockPacks(k)
	if k < len(tr.layers) {
		for i := range g {
			g[i] = tr.layers[k][i][b*n : (b+1)*n]
		}
		return g
	}
	for i := range g {
		g[i] = s.tables[i][:n]
	}
	leaves := field.Vec(s.wide[:2*n])
	size := len(leaves) * field.Lanes
	live := min(size, tr.Len-b*size)
	load := func(columns ...Column) [][]field.Elem {
		for j, column := range columns {
			s.views[j] = s.columns[j][:size]
			column(s.views[j][:live], b*size)
			clear(s.views[j][live:])
		}
		return s.views[:len(columns)]
	}

	leaves.Fill(tr.alpha)
	field.Combine(leaves, load(tr.list.Columns...), 0, tr.coefs)
	for i := live; i < size; i++ {
		leaves.Set(i, field.ExtOne)
	}
	field.Split(g[q0], g[q1], leaves)
	if tr.Weighted {
		weights := load(tr.list.Weights)[0]
		for i := range leaves {
			leaves[i] = field.Pack{[field.Lanes]field.Elem(weights[i*field.Lanes:])}
		}
		field.Split(g[p0], g[p1], leaves)
	}
	return g
}

// halve writes block b of layer k from the blocks of layer k+1 below it. step
// turns one of those into half as many gates; where there is none, pad stands in.
func (tr *tree) halve(k, b int, pad gate, s *scratch, step func(dst, src gates)) gates {
	whole := tr.block(k, b, s)
	half := blockPacks(k+1) / 2
	for at := 0; at < blockPacks(k); at += half {
		var dst gates
		for i := range dst {
			dst[i] = whole[i][at : at+half]
		}
		if src := (b*blockPacks(k) + at) / half; src < tr.blocks(k+1) {
			step(dst, tr.block(k+1, src, s))
			continue
		}
		for i := range dst {
			dst[i].Fill(pad[i])
		}
	}
	return whole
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
		deepest = max(deepest, len(tr.layers))
	}
	for k := deepest - 1; k >= 0; k-- {
		blocks := func(tr *tree) int {
			if k >= len(tr.layers) {
				return 0
			}
			return tr.blocks(k)
		}
		sweep(trees, blocks, func(tr *tree, lo, hi int, s *scratch) (_ struct{}) {
			add := func(dst, src gates) {
				sum := field.Vec(s.work[0][:len(src[q0])])
				if tr.firstTable(k+1) == q0 {
					field.Add(sum, src[q0], src[q1])
				} else {
					field.MulSum(sum, src[p0], src[q1], src[p1], src[q0])
				}
				field.Split(dst[p0], dst[p1], sum)
				field.Mul(sum, src[q0], src[q1])
				field.Split(dst[q0], dst[q1], sum)
			}
			for b := lo; b < hi; b++ {
				tr.halve(k, b, tr.padding(k), s, add)
			}
			return
		})
	}
}
