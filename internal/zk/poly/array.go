package poly

import (
	"github.com/sliceproof/sliceproof/internal/parallel"
	"github.com/sliceproof/sliceproof/internal/zk/field"
)

// An Array is Outer lines of Inner elements, one line after another. Read writes
// the elements from offset on into dst.
type Array struct {
	Inner, Outer int
	Read         func(dst []field.Elem, offset int)
}

const elementsPerTask = 1 << 17

// FixInner is the array's extension with the position in a line fixed to point:
// a polynomial in the number of the line.
func (a Array) FixInner(point []field.Ext) field.Vec {
	eq := EqVec(point)[:field.Packs(a.Inner)]
	values := make([]field.Ext, a.Outer)
	parallel.Ranges(a.Outer, max(1, elementsPerTask/a.Inner), func(lo, hi int) {
		line := make([]field.Elem, len(eq)*field.Lanes)
		for i := lo; i < hi; i++ {
			a.Read(line[:a.Inner], i*a.Inner)
			values[i] = field.DotBase(eq, line)
		}
	})
	return Vec(values, Vars(a.Outer))
}

// FixOuter is the array's extension with the number of the line fixed to point.
func (a Array) FixOuter(point []field.Ext) field.Vec {
	eq := Eq(point)
	sum := make(field.Vec, Packs(Vars(a.Inner)))
	const width, group = 256, 16
	parallel.Ranges(a.Inner, width, func(lo, hi int) {
		lines := make([][]field.Elem, group)
		for i := range lines {
			lines[i] = make([]field.Elem, width)
		}
		for first := 0; first < a.Outer; first += group {
			n := min(group, a.Outer-first)
			for i := range n {
				a.Read(lines[i][:hi-lo], (first+i)*a.Inner+lo)
			}
			field.Combine(sum[lo/field.Lanes:field.Packs(hi)], lines[:n], 0, eq[first:first+n])
		}
	})
	return sum
}

// Pad gives the array zeros, up to so many lines of so many elements. It is to be read
// a line at a time.
func (a Array) Pad(inner, outer int) Array {
	if inner <= a.Inner && outer <= a.Outer {
		return a
	}
	return Array{inner, outer, func(dst []field.Elem, offset int) {
		line, at := offset/inner, offset%inner
		live := 0
		if line < a.Outer && at < a.Inner {
			live = min(len(dst), a.Inner-at)
			a.Read(dst[:live], line*a.Inner+at)
		}
		clear(dst[live:])
	}}
}
