package field_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/kerneltest"
)

type (
	vec  = field.Vec
	ext  = field.Ext
	elem = field.Elem
)

// An elementwise kernel, with what it should do to each element.
type elementwise struct {
	name   string
	kernel func(dst vec, v []vec, c ext)
	want   func(x []ext, c ext) ext
}

var elementwiseKernels = []elementwise{
	{"Fill", func(dst vec, _ []vec, c ext) { dst.Fill(c) }, func(_ []ext, c ext) ext { return c }},
	{"Add", func(dst vec, v []vec, _ ext) { field.Add(dst, v[0], v[1]) }, func(x []ext, _ ext) ext { return x[0].Add(x[1]) }},
	{"Sub", func(dst vec, v []vec, _ ext) { field.Sub(dst, v[0], v[1]) }, func(x []ext, _ ext) ext { return x[0].Sub(x[1]) }},
	{"Mul", func(dst vec, v []vec, _ ext) { field.Mul(dst, v[0], v[1]) }, func(x []ext, _ ext) ext { return x[0].Mul(x[1]) }},
	{"Square", func(dst vec, v []vec, _ ext) { field.Mul(dst, v[0], v[0]) }, func(x []ext, _ ext) ext { return x[0].Square() }},
	{"AddScalar", func(dst vec, v []vec, c ext) { field.AddScalar(dst, v[0], c) }, func(x []ext, c ext) ext { return x[0].Add(c) }},
	{"Scale", func(dst vec, v []vec, c ext) { field.Scale(dst, v[0], c) }, func(x []ext, c ext) ext { return x[0].Mul(c) }},
	{
		"AddScaled", func(dst vec, v []vec, c ext) { field.AddScaled(dst, v[0], v[1], c) },
		func(x []ext, c ext) ext { return x[0].Add(x[1].Mul(c)) },
	},
	{
		"MulSum", func(dst vec, v []vec, _ ext) { field.MulSum(dst, v[0], v[1], v[2], v[3]) },
		func(x []ext, _ ext) ext { return x[0].Mul(x[1]).Add(x[2].Mul(x[3])) },
	},
}

// fuzz runs check on every instruction set, so all must agree with one scalar
// definition, and so with each other.
func fuzz(f *testing.F, sizes []uint16, check func(t *testing.T, src *kerneltest.Source, n int)) {
	for seed := range uint64(2 * kerneltest.Styles) {
		for _, n := range sizes {
			f.Add(seed, n)
		}
	}
	f.Fuzz(func(t *testing.T, seed uint64, n uint16) {
		kerneltest.EachCPU(t, func(t *testing.T) { check(t, kerneltest.NewSource(seed), int(n%1024)) })
	})
}

func expect(t *testing.T, name string, got vec, want func(i int) ext) {
	t.Helper()
	for i := range len(got) * field.Lanes {
		if got.At(i) != want(i) {
			t.Fatalf("%s: element %d is %v, want %v", name, i, got.At(i), want(i))
		}
	}
}

func FuzzElementwise(f *testing.F) {
	fuzz(f, []uint16{0, 1, 2, 3, 21}, func(t *testing.T, src *kerneltest.Source, n int) {
		for _, k := range elementwiseKernels {
			// The destination is each operand in turn, and then none.
			for dst := range 5 {
				v, c := []vec{src.Vec(n), src.Vec(n), src.Vec(n), src.Vec(n), src.Vec(n)}, src.Ext()
				want := make(vec, n)
				for i := range n * field.Lanes {
					want.Set(i, k.want([]ext{v[0].At(i), v[1].At(i), v[2].At(i), v[3].At(i)}, c))
				}
				k.kernel(v[dst], v, c)
				expect(t, k.name, v[dst], want.At)
			}

			// And then all of them at once.
			x, c := src.Vec(n), src.Ext()
			before := slices.Clone(x)
			k.kernel(x, []vec{x, x, x, x}, c)
			expect(t, k.name, x, func(i int) ext { return k.want(slices.Repeat([]ext{before.At(i)}, 4), c) })
		}
	})
}

func FuzzDot(f *testing.F) {
	fuzz(f, []uint16{0, 1, 2, 3, 1000}, func(t *testing.T, src *kerneltest.Source, n int) {
		a, b, base := src.Vec(n), src.Vec(n), src.Elems(n*field.Lanes)
		var want, wantBase ext
		for i, x := range base {
			want, wantBase = want.Add(a.At(i).Mul(b.At(i))), wantBase.Add(a.At(i).Scale(x))
		}
		if got := field.Dot(a, b); got != want {
			t.Errorf("Dot = %v, want %v", got, want)
		}
		if got := field.DotBase(a, base); got != wantBase {
			t.Errorf("DotBase = %v, want %v", got, wantBase)
		}
	})
}

func FuzzSplitAndFold(f *testing.F) {
	fuzz(f, []uint16{0, 1, 2, 3, 21}, func(t *testing.T, src *kerneltest.Source, n int) {
		v, base, r := src.Vec(2*n), src.Elems(2*n*field.Lanes), src.Ext()
		even, odd, dst := src.Vec(n), src.Vec(n), src.Vec(n)
		line := func(a, b ext) ext { return a.Add(b.Sub(a).Mul(r)) }

		field.Split(even, odd, v)
		expect(t, "Split", even, func(i int) ext { return v.At(2 * i) })
		expect(t, "Split", odd, func(i int) ext { return v.At(2*i + 1) })
		for _, dst := range []vec{dst, v[:n]} {
			field.Fold(dst, v, r)
			expect(t, "Fold", dst, func(i int) ext { return line(even.At(i), odd.At(i)) })
		}
		field.FoldBase(dst, base, r)
		expect(t, "FoldBase", dst, func(i int) ext { return line(field.Lift(base[2*i]), field.Lift(base[2*i+1])) })
	})
}

func FuzzCombine(f *testing.F) {
	fuzz(f, []uint16{0, 1, 3, 530}, func(t *testing.T, src *kerneltest.Source, n int) {
		for _, width := range []int{0, 1, 2, 3, 4, 9, 1000 / (n + 1)} {
			offset, before, coefs := src.IntN(40), src.Vec(n), make([]ext, width)
			columns, dst := src.Columns(width, offset+n*field.Lanes), slices.Clone(before)
			for j := range coefs {
				coefs[j] = src.Ext()
			}
			field.Combine(dst, columns, offset, coefs)
			expect(t, "Combine", dst, func(i int) ext {
				sum := before.At(i)
				for j, column := range columns {
					sum = sum.Add(coefs[j].Scale(column[offset+i]))
				}
				return sum
			})

			if width == 0 {
				continue
			}
			c := src.Ext()
			for j := range columns {
				columns[j] = columns[j][offset:]
			}
			before.Fill(c)
			field.Combine(before, columns, 0, coefs)
			field.Affine(dst, c, columns, coefs)
			expect(t, "Affine", dst, before.At)
		}
	})
}

// With AVX-512 a coefficient c is a fraction, whose error is c·2^64 mod P. That is greatest near ±P/2, and so is its
// effect if the columns hold 0 and P - 1.
func TestTheWorstRoundedCoefficientsAreExact(t *testing.T) {
	kerneltest.EachCPU(t, func(t *testing.T) {
		random, scale := rand.New(rand.NewPCG(1, 2)), field.New(2).Exp(64).Inv()
		for signs := range 1 << 12 {
			columns, coefs, c := make([][]elem, 4), make([]ext, 4), ext{0, field.P - 1, elem(random.IntN(field.P)), 1}
			for j := range columns {
				for lane := range field.Lanes {
					columns[j] = append(columns[j], elem(lane>>j&1*(field.P-1-random.IntN(1<<16))))
				}
				for limb := range coefs[j] {
					coefs[j][limb] = field.FromInt(int64(signs>>j&1*2-1) * (field.P/2 - random.Int64N(1<<16))).Mul(scale)
				}
			}
			dst := make(vec, 1)
			field.Affine(dst, c, columns, coefs)
			expect(t, "Affine", dst, func(i int) ext {
				sum := c
				for j, column := range columns {
					sum = sum.Add(coefs[j].Scale(column[i]))
				}
				return sum
			})
		}
	})
}

func FuzzBase(f *testing.F) {
	fuzz(f, []uint16{0, 1, 15, 16, 17, 40, 300}, func(t *testing.T, src *kerneltest.Source, n int) {
		expect := func(name string, got []elem, want func(i int) elem) {
			for i := range got {
				if got[i] != want(i) {
					t.Fatalf("%s: element %d is %v, want %v", name, i, got[i], want(i))
				}
			}
		}
		for _, k := range []struct {
			name   string
			kernel func(dst, a, b []elem)
			want   func(a, b elem) elem
		}{{"AddBase", field.AddBase, elem.Add}, {"SubBase", field.SubBase, elem.Sub}, {"MulBase", field.MulBase, elem.Mul}} {
			for dst := range 3 {
				v := src.Columns(3, n)
				a, b := slices.Clone(v[0]), slices.Clone(v[1])
				k.kernel(v[dst], v[0], v[1])
				expect(k.name, v[dst], func(i int) elem { return k.want(a[i], b[i]) })
			}
		}

		dst, odd, both := src.Elems(n), src.Elems(n), src.Elems(2*n)
		for count := 1; count <= 4; count++ {
			a, b := src.Columns(count, n), src.Columns(count, n)
			field.SumProducts(dst, a, b)
			expect("SumProducts", dst, func(i int) (sum elem) {
				for j := range a {
					sum = sum.Add(a[j][i].Mul(b[j][i]))
				}
				return sum
			})
		}
		field.SplitBase(dst, odd, both)
		expect("SplitBase", dst, func(i int) elem { return both[2*i] })
		expect("SplitBase", odd, func(i int) elem { return both[2*i+1] })

		bytes, shorts, ints := make([]uint8, n), make([]int16, n), make([]int32, n)
		for i := range n {
			edges := []int32{src.Int32(), -src.Int32(), 0, field.P, -field.P, math.MinInt32, math.MinInt16}
			ints[i] = edges[src.IntN(len(edges))] + src.Int32N(3) - 1
			bytes[i], shorts[i] = uint8(ints[i]), int16(ints[i])
		}
		field.FromBytes(dst, bytes)
		expect("FromBytes", dst, func(i int) elem { return field.FromInt(int64(bytes[i])) })
		field.FromInt16s(dst, shorts)
		expect("FromInt16s", dst, func(i int) elem { return field.FromInt(int64(shorts[i])) })
		field.FromInt32s(dst, ints)
		expect("FromInt32s", dst, func(i int) elem { return field.FromInt(int64(ints[i])) })
	})
}

// The vector kernels use unchecked loads, so the length checks are all that
// stands between a caller's mistake and someone else's memory.
func TestMismatchedLengthsPanic(t *testing.T) {
	one, two, short, long := make(vec, 1, 4), make(vec, 2), make([]elem, 16, 64), make([]elem, 32)
	for name, call := range map[string]func(){
		"Add":         func() { field.Add(two, two, one) },
		"Mul":         func() { field.Mul(two, one, two) },
		"MulSum":      func() { field.MulSum(two, two, two, two, one) },
		"AddScaled":   func() { field.AddScaled(two, two, one, ext{}) },
		"Dot":         func() { field.Dot(one, two) },
		"Fold":        func() { field.Fold(one, one, ext{}) },
		"FoldBase":    func() { field.FoldBase(one, short, ext{}) },
		"DotBase":     func() { field.DotBase(two, short) },
		"Combine":     func() { field.Combine(one, [][]elem{long, short}, 1, make([]ext, 2)) },
		"Affine":      func() { field.Affine(two, ext{}, [][]elem{long, short}, make([]ext, 2)) },
		"SumProducts": func() { field.SumProducts(long, [][]elem{long, long}, [][]elem{long, short}) },
		"MulBase":     func() { field.MulBase(long, long, short) },
	} {
		func() {
			defer func() {
				if recover() == nil {
					t.Errorf("%s did not panic", name)
				}
			}()
			call()
		}()
	}
}

func FuzzSetLimb(f *testing.F) {
	fuzz(f, []uint16{0, 1, 2, 21}, func(t *testing.T, src *kerneltest.Source, n int) {
		before, limb, c, x := src.Vec(n), src.IntN(4), src.Ext()[0], src.Elems(n*field.Lanes)
		dst := slices.Clone(before)
		field.SetLimb(dst, limb, c, x)
		expect(t, "SetLimb", dst, func(i int) ext {
			e := before.At(i)
			e[limb] = c.Sub(x[i])
			return e
		})
	})
}
