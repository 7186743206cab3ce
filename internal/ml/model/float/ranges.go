package float

// This file is Lemma 1 (see lemmas.go): interval arithmetic, for each row of a table apart. A shift by a variable amount
// is a product with a power of two from a table, and only that shows that its result is narrow.
//
// An elementwise sum of products lies in the interval that its factors' intervals give. That is worked out for each distinct row
// of one lookup, or each step of one step function, and the range is the hull. Given an element's row, each column has that row's
// value, and a step function's input lies within its step. A sum or a quotient of such values has its own interval for that row.
// Any other factor has its whole range. A remainder is below its divisor.

import (
	"encoding/binary"
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
)

// cases gives an integer a range for each distinct row of a lookup. An element lies in that of the row which it read.
type cases struct {
	lookup int // later ones have greater numbers
	ranges []tensor.Range
}

// through returns the cases of a function that never falls.
func (c *cases) through(f func(int64) int64) *cases {
	if c == nil {
		return nil
	}
	ranges := make([]tensor.Range, len(c.ranges))
	for i, r := range c.ranges {
		ranges[i] = between(f(r.Lo), f(r.Hi))
	}
	return &cases{c.lookup, ranges}
}

// bound returns the range of a sum, and its cases for the latest lookup that a factor depends on.
func (b *Builder) bound(terms []term) (hull tensor.Range, byCase *cases) {
	latest := &cases{ranges: make([]tensor.Range, 1)}
	for _, t := range terms {
		for _, x := range t.factors {
			if x.cases != nil && x.cases.lookup > latest.lookup {
				latest = x.cases
			}
		}
	}
	ranges := make([]tensor.Range, len(latest.ranges))
	b.spend(0, 32*len(ranges)*len(terms))
	for _, t := range terms {
		for i := range ranges {
			product := between(t.coef, t.coef)
			for _, x := range t.factors {
				r := x.Range
				if x.cases != nil && x.cases.lookup == latest.lookup {
					r = x.cases.ranges[i]
				}
				product = model.MulRanges(product, r)
			}
			ranges[i] = model.AddRanges(ranges[i], product)
		}
	}
	hull = ranges[0]
	for _, r := range ranges {
		hull = hull.Hull(r)
	}
	if latest.lookup == 0 {
		return hull, nil
	}
	return hull, &cases{latest.lookup, ranges}
}

// A table holds several functions of one integer.
type table struct {
	id      model.TensorID
	columns [][]tensor.Range // each case's values. Equal rows are one case.
	hulls   []tensor.Range   // by column
}

type tableKey struct {
	name   string
	domain tensor.Range
}

// mostCases bounds the work of Lemma 1. A table with more is one case.
const mostCases = 512

func (b *Builder) newTable(domain tensor.Range, f func(int) []int) *table {
	rows, width := int(domain.Len()), len(f(int(domain.Lo)))
	t := &table{columns: make([][]tensor.Range, width), hulls: make([]tensor.Range, width)}
	values, seen := make([]int32, width*rows), map[string]bool{}
	var key []byte
	for i := range rows {
		key = key[:0]
		for c, v := range f(int(domain.Lo) + i) {
			values[c*rows+i], key = int32(v), binary.LittleEndian.AppendUint32(key, uint32(v))
		}
		if len(seen) > mostCases || seen[string(key)] {
			continue
		}
		seen[string(key)] = true
		for c := range t.columns {
			t.columns[c] = append(t.columns[c], tensor.RangeOf(values[c*rows+i:][:1]))
		}
	}
	for c := range t.hulls {
		if t.hulls[c] = tensor.RangeOf(values[c*rows:][:rows]); len(seen) > mostCases {
			t.columns[c] = t.hulls[c : c+1]
		}
	}
	t.id = b.ops.Constant(narrowed(tensor.Shape{width, rows}, values))
	return t
}

// narrowed is a constant of shorts, if they hold its values.
func narrowed(shape tensor.Shape, values []int32) *tensor.Array {
	if !tensor.RangeOf(values).Within(tensor.Int16) {
		return tensor.Ints(shape, values)
	}
	a := tensor.NewArray(tensor.Heap, shape, 1, tensor.Int16)
	a.Write(values, 0)
	return a
}

// lookUp returns several functions of a tensor, along a new first axis. Their name must stand for them alone.
func (b *Builder) lookUp(name string, x integer, f func(int) []int) (model.TensorID, *table) {
	const rowWork = 1 << 8
	key := tableKey{name, x.Range}
	if b.tables[key] == nil {
		if !b.spend(64*int(x.Len()), rowWork*int(x.Len())) {
			key.domain.Hi = x.Lo // The model has failed, so any table will do.
		}
		b.tables[key] = b.newTable(key.domain, f)
	}
	index := b.expand(b.sum(times(1, x), times(-x.Lo)), x.shape)
	return b.ops.Gather(b.tables[key].id, index.id), b.tables[key]
}

// columns looks up several functions of x at the cost of one.
func (b *Builder) columns(name string, x integer, f func(int) []int) (ys []integer) {
	if x.Len() == 1 {
		for _, v := range f(int(x.Lo)) {
			ys = append(ys, number(int64(v)))
		}
		return ys
	}
	id, t := b.lookUp(name, x, f)
	b.lookups++
	for c, r := range t.hulls {
		y := integer{place: place{id, c + 1}, shape: x.shape, Range: r, cases: &cases{b.lookups, t.columns[c]}}
		if r.Len() == 1 {
			y = number(r.Lo)
		}
		ys = append(ys, y)
	}
	return ys
}

// bands returns functions of how many ascending thresholds x has reached, at the cost of counting those. Each count is
// a case. It also returns x with each case's range.
func (b *Builder) bands(x integer, thresholds []int64, f func(reached int) []int) (_ integer, ys []integer) {
	band := b.reached(x, thresholds...)
	b.lookups++
	byBand := func(of func(i int) tensor.Range) *cases {
		c := &cases{lookup: b.lookups}
		for i := band.Lo; i <= band.Hi; i++ {
			c.ranges = append(c.ranges, of(int(i)))
		}
		return c
	}
	for c := range f(int(band.Lo)) {
		y := b.apply(band, func(i int) int { return f(i)[c] })
		y.cases = byBand(func(i int) tensor.Range { return tensor.RangeOf([]int32{int32(f(i)[c])}) })
		if y.Len() == 1 {
			y = number(y.Lo)
		}
		ys = append(ys, y)
	}
	edges := slices.Concat([]int64{x.Lo}, thresholds, []int64{x.Hi + 1})
	x.cases = byBand(func(i int) tensor.Range { return between(max(x.Lo, edges[i]), min(x.Hi, edges[i+1]-1)) })
	return x, ys
}
