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
		field.Scatter(bins, []int32{2, 0, -1, 2, 3, 2}, w)
		if !slices.Equal(bins, []field.Ext{w[1], {}, w[0].Add(w[3]).Add(w[5])}) {
			t.Error("the bins are wrong")
		}
	})
}
