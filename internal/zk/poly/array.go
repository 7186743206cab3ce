package poly

import (
	"github.com/sliceproof/sliceproof/internal/base/parallel"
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
