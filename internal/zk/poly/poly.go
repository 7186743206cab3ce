// Package poly is the prover's multilinear polynomials, kept as their values on the hypercube. It
// promises the verifier's order of variables: a point's first coordinate goes with the least
// significant bit of an index. It imports only field and parallel.
package poly

import (
	"math/bits"

	"github.com/sliceproof/sliceproof/internal/base/parallel"
	"github.com/sliceproof/sliceproof/internal/zk/field"
)

// Vars is the number of variables that it takes to index n values.
func Vars(n int) int { return bits.Len(uint(max(n, 1) - 1)) }

// Packs is the length of a Vec for a polynomial in so many variables: at least
// two, so that it can always be split.
func Packs(vars int) int { return max(2, field.Packs(1<<vars)) }

// Eq is eq(point, i) for every i.
func Eq(point []field.Ext) []field.Ext {
	table := make([]field.Ext, 1<<len(point))
	if len(table) >= 16*field.Lanes {
		field.Unpack(table, EqVec(point))
		return table
	}
	table[0] = field.ExtOne
	for j, r := range point {
		for i := range 1 << j {
			table[1<<j+i] = table[i].Mul(r)
			table[i] = table[i].Sub(table[1<<j+i])
		}
	}
	return table
}

// taskVars is how many variables of a table of eq one core takes at a time.
const taskVars = 14

// EqInto fills dst with scale·eq(point, i), and then zeros.
func EqInto(dst field.Vec, point []field.Ext, scale field.Ext) {
	if len(point) > taskVars+1 {
		across, n := Eq(point[taskVars:]), Packs(taskVars)
		parallel.For(len(across), func(i int) { EqInto(dst[i*n:][:n], point[:taskVars], scale.Mul(across[i])) })
		clear(dst[len(across)*n:])
		return
	}
	inPack := min(len(point), Vars(field.Lanes))
	dst[0] = field.Pack{}
	for i, e := range Eq(point[:inPack]) {
		dst.Set(i, e)
	}
	field.Scale(dst[:1], dst[:1], scale)
	n := 1
	for _, r := range point[inPack:] {
		field.Scale(dst[n:2*n], dst[:n], r)
		field.Sub(dst[:n], dst[:n], dst[n:2*n])
		n *= 2
	}
	clear(dst[n:])
}

// EqVec is eq(point, i) for every i.
func EqVec(point []field.Ext) field.Vec {
	v := make(field.Vec, Packs(len(point)))
	EqInto(v, point, field.ExtOne)
	return v
}

// Vec packs values as a polynomial in so many variables, padded with zeros.
func Vec(values []field.Ext, vars int) field.Vec {
	v := make(field.Vec, Packs(vars))
	whole := len(values) / field.Lanes * field.Lanes
	field.Repack(v[:whole/field.Lanes], values[:whole])
	for i, e := range values[whole:] {
		v.Set(whole+i, e)
	}
	return v
}

// Fold fixes v's first variable to r, in place, and returns what is left.
func Fold(v field.Vec, r field.Ext) field.Vec {
	field.Fold(v[:len(v)/2], v, r)
	if len(v) == 2 {
		v[1] = field.Pack{}
		return v
	}
	return v[:len(v)/2]
}

// Powers is 1, x, …, x^(n-1).
func Powers(x field.Ext, n int) []field.Ext {
	powers := make([]field.Ext, n)
	next := field.ExtOne
	for i := range powers {
		powers[i], next = next, next.Mul(x)
	}
	return powers
}

// Horner is Σ coefs[i]·x^i.
func Horner(coefs []field.Ext, x field.Ext) (sum field.Ext) {
	for i := len(coefs) - 1; i >= 0; i-- {
		sum = sum.Mul(x).Add(coefs[i])
	}
	return sum
}

// Lerp is a + r·(b - a).
func Lerp(a, b, r field.Ext) field.Ext { return b.Sub(a).Mul(r).Add(a) }

// Basis is X^i, for i from 0 to 3.
func Basis(i int) (v field.Ext) {
	v[i] = field.One
	return v
}
