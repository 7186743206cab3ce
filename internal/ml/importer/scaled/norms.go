package scaled

// This file bounds Euclidean norms (protocol.md, Lemma 12). A value's norm over some axes is the greatest that any request can
// give it, at any place along its other axes. Over no axes it is the greatest size of an element.
//
// All arithmetic is in integers, and rounds up. So every machine finds the same bounds, and none is too small.

import (
	"math"
	"math/bits"
)

// unbounded stands for any number from itself up. A sum of two of them fits in an int64.
const unbounded = 1 << 61

func product(a, b int64) int64 {
	if hi, lo := bits.Mul64(uint64(a), uint64(b)); hi == 0 && lo < unbounded {
		return int64(lo)
	}
	return unbounded
}

// root is ⌈√n⌉.
func root(n int64) int64 {
	if n >= unbounded {
		return unbounded
	}
	r := max(0, int64(math.Sqrt(float64(n)))-1)
	for r*r < n {
		r++
	}
	return r
}

func (b *builder) norm(x *value, over axes) int64 {
	if known, ok := x.norms[over]; ok {
		return known
	}
	r := b.Range(x.id)
	norm := product(max(-r.Lo, r.Hi), root(over.count(b.Shape(x.id))))
	if x.bound != nil && over != 0 { // The range has all that is known of single elements.
		norm = min(norm, x.bound(over))
	}
	if x.norms == nil {
		x.norms = map[axes]int64{}
	}
	x.norms[over] = norm
	return norm
}

// termNorm bounds a term, but for its coefficient, over some of the result's axes.
func (b *builder) termNorm(t term, over axes) int64 {
	var used axes
	for _, f := range t.factors {
		used |= f.uses()
	}
	repeats := root((over &^ used).count(t.dims))
	switch len(t.factors) {
	case 0:
		return repeats
	case 1:
		x, n := t.factors[0], t.summed.count(t.dims)
		return product(repeats, min(product(root(n), b.norm(x.value, x.along(over|t.summed))), product(n, b.norm(x.value, x.along(over)))))
	}
	x, y := t.factors[0], t.factors[1]
	switch {
	case x.constant != nil:
		return product(repeats, b.productNorm(x, y, t, over))
	case y.constant != nil:
		return product(repeats, b.productNorm(y, x, t, over))
	}
	return product(repeats, min(b.productNorm(x, y, t, over), b.productNorm(y, x, t, over)))
}

// productNorm bounds Σ x·y by taking x as a matrix, with a column for each place of the summed variables.
func (b *builder) productNorm(x, y factor, t term, over axes) int64 {
	// At each place of the variables that both have, the matrix lengthens y by at most its spectral norm. Its own norm is no less than that.
	rows, columns := x.along(over&^y.uses()), x.along(t.summed)
	var gain, total int64
	if x.constant != nil {
		gain, total = b.measure(x.constant, rows, columns)
	} else {
		gain, total = b.norm(x.value, rows|columns), product(t.summed.count(t.dims), b.norm(x.value, 0))
	}
	if x.total > 0 && columns == x.keys {
		total = x.total
	}
	norm := product(gain, b.norm(y.value, y.along(over|t.summed)))
	// If x has none of the norm's axes, the result is a combination of y's parts, whose weights' sizes add up to at most total.
	if x.along(over) == 0 {
		norm = min(norm, product(total, b.norm(y.value, y.along(over))))
	}
	return norm
}
