package field_test

import (
	"slices"
	"testing"

	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/kerneltest"
	"github.com/sliceproof/sliceproof/internal/zk/zktest"
)

func TestElementsAndPacks(t *testing.T) {
	kerneltest.EachCPU(t, func(t *testing.T) {
		exts, v, back := zktest.Exts(1, 3*field.Lanes), make(field.Vec, 3), make([]field.Ext, 3*field.Lanes)
		field.Repack(v, exts)
		field.Unpack(back, v)
		for i, w := range exts {
			if v.At(i) != w || back[i] != w {
				t.Fatalf("element %d moved", i)
			}
		}
	})
}

func TestScatter(t *testing.T) {
	kerneltest.EachCPU(t, func(t *testing.T) {
		w, bins := zktest.Exts(2, 6), make([]field.Ext, 3)
		field.Scatter([2][]field.Ext{bins, bins}, []int32{2, 0, -1, 2, 3, 2}, w)
		if !slices.Equal(bins, []field.Ext{w[1], {}, w[0].Add(w[3]).Add(w[5])}) {
			t.Error("the bins are wrong")
		}
		two := [2][]field.Ext{make([]field.Ext, 2), make([]field.Ext, 2)}
		field.Scatter(two, []int32{1, 1, 2, 0, 1}, w[:5])
		if !slices.Equal(slices.Concat(two[:]...), []field.Ext{{}, w[0].Add(w[4]), w[3], w[1]}) {
			t.Error("two sets of bins are wrong")
		}
	})
}
