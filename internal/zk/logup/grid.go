package logup

import (
	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/poly"
)

const gridSide = len(roundPoly{})

// A grid is a sum over all of a layer's variables but the first two, x and y, which gives two rounds from one pass
// (ePrint 2025/1117). It has its part of each degree d, at the integers x and y up to d.
type grid struct {
	planes [gridSide]plane
	// The kernels in floats first add up each term by itself.
	terms [maxValues / field.Lanes]field.Pack
}

// A plane has the value at x and y in place gridSide·y + x.
type plane [(gridSide*gridSide + field.Lanes - 1) / field.Lanes]field.Pack

func (g *grid) at(d, y, x int) field.Ext { return field.Vec(g.planes[d][:]).At(gridSide*y + x) }

func (g *grid) add(other *grid) {
	for d := range g.planes {
		field.Add(g.planes[d][:], g.planes[d][:], other.planes[d][:])
	}
	field.Add(g.terms[:], g.terms[:], other.terms[:])
}

// first is the first round's polynomial, in which y has the weights eq(z, ·).
func (g *grid) first(z field.Ext) roundPoly {
	return byDegree(func(d, x int) field.Ext { return poly.Lerp(g.at(d, 0, x), g.at(d, min(d, 1), x), z) })
}

// second is the second round's polynomial, once x is r.
func (g *grid) second(r field.Ext) roundPoly {
	return byDegree(func(d, y int) field.Ext {
		h := interpolate(d, func(x int) field.Ext { return g.at(d, y, x) })
		return poly.Horner(h[:d+1], r)
	})
}

// byDegree adds up a polynomial of each degree d, given its values at 0 to d.
func byDegree(value func(d, at int) field.Ext) (h roundPoly) {
	for d := range gridSide {
		h.add(interpolate(d, func(at int) field.Ext { return value(d, at) }))
	}
	return h
}

var inverses = [gridSide]field.Elem{1: field.One, field.New(2).Inv(), field.New(3).Inv(), field.New(4).Inv()}

// interpolate is the polynomial of degree d with the given values at 0 to d, by Newton's divided differences.
func interpolate(d int, value func(at int) field.Ext) (h roundPoly) {
	for at := range d + 1 {
		h[at] = value(at)
	}
	for order := 1; order <= d; order++ {
		for i := d; i >= order; i-- {
			h[i] = h[i].Sub(h[i-1]).Scale(inverses[order])
		}
	}
	for at := d - 1; at > 0; at-- {
		for i := at; i < d; i++ {
			h[i] = h[i].Sub(h[i+1].Scale(field.New(uint32(at))))
		}
	}
	return h
}
