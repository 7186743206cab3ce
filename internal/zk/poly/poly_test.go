package poly

import (
	"testing"

	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/zktest"
)

func TestVars(t *testing.T) {
	for n, want := range map[int]int{0: 0, 1: 0, 2: 1, 3: 2, 4: 2, 5: 3, 1024: 10, 1025: 11} {
		if got := Vars(n); got != want {
			t.Errorf("Vars(%d) = %d, want %d", n, got, want)
		}
	}
}

func TestEveryWayToEvaluateAgrees(t *testing.T) {
	for vars := range 10 {
		point, values := zktest.Exts(1, vars), zktest.Exts(2, 1<<vars)
		want := zktest.Extension(point, func(i int) field.Ext { return values[i] })
		folded := Vec(values, vars)
		for _, r := range point {
			folded = Fold(folded, r)
		}
		for name, got := range map[string]field.Ext{
			"Eq":    field.Dot(Vec(Eq(point), vars), Vec(values, vars)),
			"EqVec": field.Dot(EqVec(point), Vec(values, vars)),
			"Fold":  folded.At(0),
		} {
			if got != want {
				t.Errorf("%s is wrong in %d variables", name, vars)
			}
		}
	}
}

func TestArraysOfAwkwardSizes(t *testing.T) {
	for _, inner := range []int{1, 2, 15, 16, 17, 257, 600} {
		for _, outer := range []int{1, 3, 16, 17, 300} {
			data := zktest.Elems(1, inner*outer)
			a := Array{Inner: inner, Outer: outer, Read: func(dst []field.Elem, offset int) { copy(dst, data[offset:offset+len(dst)]) }}
			x, y := zktest.Exts(2, Vars(inner)), zktest.Exts(3, Vars(outer))
			want := zktest.Extension(append(x, y...), func(i int) field.Ext {
				if place, line := i%(1<<len(x)), i>>len(x); place < inner && line < outer {
					return field.Lift(data[line*inner+place])
				}
				return field.Ext{}
			})
			if field.Dot(a.FixInner(x), EqVec(y)) != want {
				t.Errorf("%d lines of %d", outer, inner)
			}
		}
	}
}
