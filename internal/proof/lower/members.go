package lower

import (
	"fmt"
	"math/bits"
	"sync/atomic"

	"github.com/sliceproof/sliceproof/internal/base/parallel"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
	"github.com/sliceproof/sliceproof/internal/proof/slice"
)

// A table is one of the Members.
type table struct {
	member int
	counts ID
}

// newTable adds a Member that has no tuples yet. Its counts start at zero.
func (b *builder) newTable(columns ...ID) *table {
	first := b.Tensors[columns[0]]
	counts := b.add(slice.Tensor{Kind: slice.Committed, Shape: first.Shape, Shared: !first.Batched()})
	b.Members = append(b.Members, slice.Member{Table: columns, Counts: counts})
	return &table{len(b.Members) - 1, counts}
}

// sharedTable returns the table of constants that has the given name, and makes it if it is the first use.
func (b *builder) sharedTable(name string, columns func() [][]int32) *table {
	if b.tables[name] == nil {
		var ids []ID
		for _, column := range kept(b.compiler, name, func() (arrays []*tensor.Array) {
			for _, column := range columns() {
				arrays = append(arrays, narrowest(tensor.Shape{len(column)}, column))
			}
			return arrays
		}) {
			ids = append(ids, b.constant(column))
		}
		b.tables[name] = b.newTable(ids...)
	}
	return b.tables[name]
}

// narrowest is a constant that takes no more memory than its values need.
func narrowest(shape tensor.Shape, values []int32) *tensor.Array {
	a := tensor.NewArray(tensor.Heap, shape, 1, tensor.RangeOf(values))
	a.Write(values, 0)
	return a
}

// member asserts that a tuple is a row of a table. The caller must add the step that counts it.
func (b *builder) member(t *table, tuple ...ID) {
	m := &b.Members[t.member]
	m.Tuples = append(m.Tuples, tuple)
}

// tally shares the lines of n values among the cores, and adds what they count to a table's counts.
// Each core calls start once, with counts of its own.
func (w *witness) tally(t *table, n, channels int, start func(counts []int32) func(tensor.Line)) {
	total := w.Arrays[t.counts].Ints
	cores := min(parallel.Cores(), 1+n/max(len(total)/8, valuesPerTally))
	for len(w.tallies[t.counts]) < cores-1 {
		w.tallies[t.counts] = append(w.tallies[t.counts], nil)
	}
	others := w.tallies[t.counts]
	var next atomic.Int64
	parallel.For(cores, func(core int) {
		var count func(tensor.Line)
		for {
			lo := int(next.Add(valuesPerTally)) - valuesPerTally
			switch {
			case lo >= n:
				return
			case count == nil && core == 0:
				count = start(total)
			case count == nil:
				if others[core-1] == nil {
					others[core-1] = w.zeros(tensor.Shape{len(total)}, 1).Ints
				}
				count = start(others[core-1])
			}
			tensor.EachLine(n/channels, lo, min(n, lo+valuesPerTally), count)
		}
	})
}

const valuesPerTally = 1 << 14

func (w *witness) addTallies() {
	for id, others := range w.tallies {
		for _, counts := range others {
			tensor.ScaleAdd(w.Arrays[id].Ints[:len(counts)], 1, counts, 0)
		}
	}
}

func (w *witness) zeros(shape tensor.Shape, rows int) *tensor.Array {
	a := tensor.NewArray(w.Alloc, shape, rows, tensor.Int32)
	clear(a.Ints)
	return a
}

const (
	// maxRangeBits bounds a table of a range. A wider value is split at splitBits.
	maxRangeBits = 18
	splitBits    = 15
	byteBits     = 8
)

// below asserts that x is from 0 to n - 1, where n is at most 2^maxRangeBits.
func (b *builder) below(x ID, n int) {
	if b.bytewise && n > 1<<byteBits && n&(n-1) == 0 {
		b.split(x, int64(n-1), byteBits)
	} else {
		b.between(x, 0, n)
	}
}

// between asserts that x is one of the n integers from least on.
func (b *builder) between(x ID, least int32, n int) {
	t := b.sharedTable(fmt.Sprint("between ", least, n), func() [][]int32 {
		column := make([]int32, n)
		for i := range column {
			column[i] = least + int32(i)
		}
		return [][]int32{column}
	})
	b.member(t, x)
	b.step(func(w *witness) {
		values := w.Array(x)
		w.tally(t, values.Len(), 1, func(counts []int32) func(tensor.Line) {
			buffer := make([]int32, tensor.LineLen)
			return func(l tensor.Line) {
				for _, v := range values.Line(buffer[:l.Len], l.Offset) {
					counts[v-least]++
				}
			}
		})
	})
}

// small asserts that x is from 0 to 2^k - 1, for the least k that admits the value most. That must be below 2^30.
func (b *builder) small(x ID, most int64) {
	k := bits.Len64(uint64(most))
	if k <= maxRangeBits {
		b.below(x, 1<<k)
		return
	}
	b.split(x, most, splitBits)
}

// split is small, by way of x's lowest bits and the rest.
func (b *builder) split(x ID, most int64, lowBits int) {
	high := b.committed(b.shape(x))
	b.step(func(w *witness) {
		w.Arrays[high] = tensor.NewArray(w.Alloc, w.Array(x).Shape, w.Rows, tensor.Range{Hi: most >> lowBits})
		tensor.Map(w.Arrays[high], 1, []*tensor.Array{w.Array(x)}, func(_ int, out []int32, in [][]int32) {
			for i, v := range in[0] {
				out[i] = v >> lowBits
			}
		})
	})
	b.below(high, 1<<(bits.Len64(uint64(most))-lowBits))
	b.below(b.sum(b.shape(x), b.whole(1, x), b.whole(-1<<lowBits, high)), 1<<lowBits)
}

// hasFewRanges reports whether a request has so few values in ranges that a small batch would pay mostly for those ranges' tables.
// A forest's sums are such.
func hasFewRanges(m *model.Model) bool {
	values := 0
	for _, op := range m.Ops {
		switch op.Func.(type) {
		case *model.Sum, *model.Table, *model.Gather, *model.Forest, model.StepFunc:
		default:
			values += m.Tensors[op.In()[0]].Shape.Len()
		}
	}
	return values <= 32
}
