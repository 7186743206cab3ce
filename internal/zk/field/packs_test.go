package field_test

import (
	"testing"

	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/kerneltest"
)

// byPacks makes a kernel for vectors of one for packs.
func byPacks(kernel func(dst *field.Pack, x [4]*field.Pack, byC *field.Map)) func(vec, []vec, ext) {
	byC := field.NewAligned[field.Map]()
	return func(dst vec, v []vec, c ext) {
		byC.SetProduct(c)
		for i := range dst {
			kernel(&dst[i], [4]*field.Pack{&v[0][i], &v[1][i], &v[2][i], &v[3][i]}, byC)
		}
	}
}

func init() {
	twins := map[string]func(d *field.Pack, x [4]*field.Pack, byC *field.Map){
		"Add":       func(d *field.Pack, x [4]*field.Pack, _ *field.Map) { d.Add(x[0], x[1]) },
		"Sub":       func(d *field.Pack, x [4]*field.Pack, _ *field.Map) { d.Sub(x[0], x[1]) },
		"Mul":       func(d *field.Pack, x [4]*field.Pack, _ *field.Map) { d.Mul(x[0], x[1]) },
		"MulSum":    func(d *field.Pack, x [4]*field.Pack, _ *field.Map) { d.MulSum(x[0], x[1], x[2], x[3]) },
		"AddScaled": func(d *field.Pack, x [4]*field.Pack, byC *field.Map) { byC.Add(d, x[0], x[1]) },
	}
	for _, k := range elementwiseKernels {
		if twin := twins[k.name]; twin != nil {
			elementwiseKernels = append(elementwiseKernels, elementwise{k.name + " by packs", byPacks(twin), k.want})
		}
	}
}

func FuzzPacks(f *testing.F) {
	fuzz(f, []uint16{0, 1, 2, 1000}, func(t *testing.T, src *kerneltest.Source, n int) {
		a, b, sum := src.Vec(n), src.Vec(n), new(field.Sum)
		for range 2 { // Take empties it
			for i := range a {
				sum.Add(&a[i], &b[i])
			}
			if sum.Take() != field.Dot(a, b) {
				t.Error("a Sum is not the inner product")
			}
		}

		v, out := src.Vec(2), src.Vec(5)
		field.SplitPacks(&out[0], &out[1], (*[2]field.Pack)(v))
		field.Line(&out[4], &out[2], &out[3], (*[2]field.Pack)(v))
		expect(t, "SplitPacks and Line", out[:4], func(i int) ext { return v.At(i%field.Lanes*2 + i/field.Lanes%2) })
		expect(t, "a slope", out[4:], func(i int) ext { return v.At(2*i + 1).Sub(v.At(2 * i)) })

		k, r := field.NewAligned[field.Map](), src.Ext()
		k.SetProduct(r)
		var from, to [4][2]field.Pack
		for i := range from {
			copy(from[i][:], src.Vec(2))
		}
		inPlace := from
		k.Fold(&to, 1, &from)
		k.Fold(&inPlace, 0, &inPlace)
		for i := range from {
			field.Fold(out[:1], from[i][:], r)
			if to[i] != [2]field.Pack{1: out[0]} || inPlace[i] != [2]field.Pack{out[0], from[i][1]} {
				t.Errorf("the fold of table %d is wrong", i)
			}
		}

		coefs, x := [4]ext{src.Ext(), src.Ext(), src.Ext(), src.Ext()}, src.Columns(4, field.Lanes)
		k.SetColumns(&coefs)
		k.AddColumns(&out[0], &v[0], (*field.Row)(x[0]), (*field.Row)(x[1]), (*field.Row)(x[2]), (*field.Row)(x[3]))
		field.Combine(v[:1], x, 0, coefs[:])
		expect(t, "AddColumns", out[:1], v.At)
	})
}
