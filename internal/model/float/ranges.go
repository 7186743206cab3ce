package float

// This file is Lemma 1 of floats.md: interval arithmetic, for each row of a table apart. A shift by a variable amount
// is a product with a power of two from a table, and only that shows that its result is narrow.

import (
	"fmt"
	"slices"

	"github.com/sliceproof/sliceproof/internal/model"
	"github.com/sliceproof/sliceproof/internal/tensor"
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
	caseOf  []int32          // by row. Equal rows are one case.
	columns [][]tensor.Range // each case's values
	hulls   []tensor.Range   // by column
}

type tableKey struct {
	name   string
	domain tensor.Range
}

func (b *Builder) newTable(domain tensor.Range, f func(int) []int) *table {
	rows, width := int(domain.Len()), len(f(int(domain.Lo)))
	t := &table{caseOf: make([]int32, rows), columns: make([][]tensor.Range, width), hulls: make([]tensor.Range, width)}
	values, seen := make([]int32, width*rows), map[string]int32{}
	for i := range rows {
		row := f(int(domain.Lo) + i)
		key := fmt.Sprint(row)
		_, known := seen[key]
		if !known {
			seen[key] = int32(len(seen))
		}
		t.caseOf[i] = seen[key]
		for c, v := range row {
			values[c*rows+i] = int32(v)
			if !known {
				t.columns[c] = append(t.columns[c], tensor.RangeOf(values[c*rows+i:][:1]))
			}
		}
	}
	for c := range t.hulls {
		t.hulls[c] = tensor.RangeOf(values[c*rows:][:rows])
	}
	t.id = b.ops.Constant(tensor.Ints(tensor.Shape{width, rows}, values))
	return t
}

// columns looks up several functions of x at the cost of one. Their name must stand for them alone.
func (b *Builder) columns(name string, x integer, f func(int) []int) []integer {
	ys, _ := b.lookUp(name, x, f)
	return ys
}

// lookUp is columns, and also returns the case of each row, or nil if there is only one row.
func (b *Builder) lookUp(name string, x integer, f func(int) []int) (ys []integer, caseOf []int32) {
	const rowWork = 1 << 10
	key := tableKey{name, x.Range}
	t := b.tables[key]
	if t == nil && x.Len() > 1 && b.spend(64*int(x.Len()), rowWork*int(x.Len())) {
		t = b.newTable(x.Range, f)
		b.tables[key] = t
	}
	if t == nil {
		for _, v := range f(int(x.Lo)) {
			ys = append(ys, number(int64(v)))
		}
		return ys, nil
	}
	id := b.ops.Gather(t.id, b.ops.Linear(b.name(x), 1, -x.Lo))
	b.lookups++
	for c, r := range t.hulls {
		y := integer{place: place{id, c + 1}, shape: x.shape, Range: r, cases: &cases{b.lookups, t.columns[c]}}
		if r.Len() == 1 {
			y = number(r.Lo)
		}
		ys = append(ys, y)
	}
	return ys, t.caseOf
}

// bands looks up functions of how many ascending thresholds x has reached. It also returns x with each case's range.
func (b *Builder) bands(name string, x integer, thresholds []int64, f func(reached int) []int) (integer, []integer) {
	band := b.reached(x, thresholds...)
	ys, caseOf := b.lookUp(name, band, f)
	if caseOf == nil {
		return x, ys
	}
	edges := slices.Concat([]int64{x.Lo}, thresholds, []int64{x.Hi + 1})
	x.cases = &cases{lookup: b.lookups}
	for i, c := range caseOf {
		r := between(max(x.Lo, edges[int(band.Lo)+i]), min(x.Hi, edges[int(band.Lo)+i+1]-1))
		if int(c) == len(x.cases.ranges) {
			x.cases.ranges = append(x.cases.ranges, r)
		}
		x.cases.ranges[c] = x.cases.ranges[c].Hull(r)
	}
	return x, ys
}
