//go:build goexperiment.simd && amd64

package field

import (
	"simd/archsimd"
	"unsafe"
)

// Multiplying by a fixed Ext is a linear map of the four limbs, and so is
// combining four base columns. One routine does both.

// matrix is such a map: output limb i is Σ_j matrix[i][j]·x_j. Each entry is
// repeated across a vector.
type matrix [4][4]u64x8

type matrixSpace [unsafe.Sizeof(matrix{}) + 64]byte

// setProduct makes the matrix multiply by c.
func (k *matrix) setProduct(c *Ext) {
	p, splat := k16.wideP.AsUint32x16(), func(a Elem) u64x8 { return archsimd.BroadcastUint64x8(uint64(a)) }
	triple := func(a u32x16) u64x8 { return add16(add16(a, a, p), a, p).AsUint64x8() }
	c0, c1, c2, c3 := splat(c[0]), splat(c[1]), splat(c[2]), splat(c[3])
	w1, w2, w3 := triple(c1.AsUint32x16()), triple(c2.AsUint32x16()), triple(c3.AsUint32x16())
	k[0][0], k[0][1], k[0][2], k[0][3] = c0, w3, w2, w1
	k[1][0], k[1][1], k[1][2], k[1][3] = c1, c0, w3, w2
	k[2][0], k[2][1], k[2][2], k[2][3] = c2, c1, c0, w3
	k[3][0], k[3][1], k[3][2], k[3][3] = c3, c2, c1, c0
}

func (x half) dot(row *[4]u64x8) u64x8 {
	return x.l0.Mul(row[0]).Add(x.l1.Mul(row[1])).Add(x.l2.Mul(row[2])).Add(x.l3.Mul(row[3]))
}

func halves(x0, x1, x2, x3 u32x16) (low, high half) {
	var zero u32x16
	return half{
			x0.InterleaveLoGrouped(zero).AsUint64x8(), x1.InterleaveLoGrouped(zero).AsUint64x8(),
			x2.InterleaveLoGrouped(zero).AsUint64x8(), x3.InterleaveLoGrouped(zero).AsUint64x8(),
		}, half{
			x0.InterleaveHiGrouped(zero).AsUint64x8(), x1.InterleaveHiGrouped(zero).AsUint64x8(),
			x2.InterleaveHiGrouped(zero).AsUint64x8(), x3.InterleaveHiGrouped(zero).AsUint64x8(),
		}
}

// apply sets dst = k·x. It takes the matrix twice so that the compiler, seeing
// each entry used once, makes it a memory operand.
func apply(dst *pack16, k, same *matrix, x0, x1, x2, x3 u32x16) {
	m := k16.modulus()
	low, high := halves(x0, x1, x2, x3)
	dst[0] = m.reduceWide(low.dot(&k[0]), high.dot(&same[0]))
	dst[1] = m.reduceWide(low.dot(&k[1]), high.dot(&same[1]))
	dst[2] = m.reduceWide(low.dot(&k[2]), high.dot(&same[2]))
	dst[3] = m.reduceWide(low.dot(&k[3]), high.dot(&same[3]))
}

// applyAdd sets dst = a + k·x.
func applyAdd(dst, a *pack16, k, same *matrix, x0, x1, x2, x3 u32x16) {
	m := k16.modulus()
	low, high := halves(x0, x1, x2, x3)
	dst[0] = add16(m.reduceWide(low.dot(&k[0]), high.dot(&same[0])), a[0], m.p)
	dst[1] = add16(m.reduceWide(low.dot(&k[1]), high.dot(&same[1])), a[1], m.p)
	dst[2] = add16(m.reduceWide(low.dot(&k[2]), high.dot(&same[2])), a[2], m.p)
	dst[3] = add16(m.reduceWide(low.dot(&k[3]), high.dot(&same[3])), a[3], m.p)
}

// applyAddTwo is applyAdd for the matrix's first two columns.
func applyAddTwo(dst, a *pack16, k, same *matrix, x0, x1 u32x16) {
	m := k16.modulus()
	low, high := halves(x0, x1, x0, x1)
	dst[0] = add16(m.reduceWide(low.dotTwo(&k[0]), high.dotTwo(&same[0])), a[0], m.p)
	dst[1] = add16(m.reduceWide(low.dotTwo(&k[1]), high.dotTwo(&same[1])), a[1], m.p)
	dst[2] = add16(m.reduceWide(low.dotTwo(&k[2]), high.dotTwo(&same[2])), a[2], m.p)
	dst[3] = add16(m.reduceWide(low.dotTwo(&k[3]), high.dotTwo(&same[3])), a[3], m.p)
}

func (x half) dotTwo(row *[4]u64x8) u64x8 { return x.l0.Mul(row[0]).Add(x.l1.Mul(row[1])) }

func (avx512) addScalar(dst, a Vec, c *Ext) {
	p, ds := k16.p, view[pack16](dst)
	c0, c1 := archsimd.BroadcastUint32x16(uint32(c[0])), archsimd.BroadcastUint32x16(uint32(c[1]))
	c2, c3 := archsimd.BroadcastUint32x16(uint32(c[2])), archsimd.BroadcastUint32x16(uint32(c[3]))
	xs := view[pack16](a)[:len(ds)]
	for i := range ds {
		d, x := &ds[i], &xs[i]
		d[0], d[1], d[2], d[3] = add16(x[0], c0, p), add16(x[1], c1, p), add16(x[2], c2, p), add16(x[3], c3, p)
	}
	archsimd.ClearAVXUpperBits()
}

func (avx512) scale(dst, a Vec, c *Ext) {
	var space matrixSpace
	k, d, xs := aligned[matrix](space[:]), view[pack16](dst), view[pack16](a)
	k.setProduct(c)
	for i := range d {
		x := &xs[i]
		apply(&d[i], k, k, x[0], x[1], x[2], x[3])
	}
	archsimd.ClearAVXUpperBits()
}

func (avx512) addScaled(dst, a, b Vec, c *Ext) {
	var space matrixSpace
	k, d, addends, xs := aligned[matrix](space[:]), view[pack16](dst), view[pack16](a), view[pack16](b)
	k.setProduct(c)
	for i := range d {
		x := &xs[i]
		applyAdd(&d[i], &addends[i], k, k, x[0], x[1], x[2], x[3])
	}
	archsimd.ClearAVXUpperBits()
}

func (avx512) split(even, odd, src Vec) {
	e, o, s := view[pack16](even), view[pack16](odd), view[[2]pack16](src)
	for i := range e {
		splitPack(&e[i], &o[i], &s[i])
	}
	archsimd.ClearAVXUpperBits()
}

func splitPack(even, odd *pack16, src *[2]pack16) {
	evens, odds, a, b := k16.evens, k16.odds, &src[0], &src[1]
	even[0], odd[0] = a[0].ConcatPermute(b[0], evens), a[0].ConcatPermute(b[0], odds)
	even[1], odd[1] = a[1].ConcatPermute(b[1], evens), a[1].ConcatPermute(b[1], odds)
	even[2], odd[2] = a[2].ConcatPermute(b[2], evens), a[2].ConcatPermute(b[2], odds)
	even[3], odd[3] = a[3].ConcatPermute(b[3], evens), a[3].ConcatPermute(b[3], odds)
}

func (avx512) setLimb(dst Vec, limb int, c Elem, x []Elem) {
	p, cs, d := k16.p, archsimd.BroadcastUint32x16(uint32(c)), view[pack16](dst)
	for i, xs := 0, view[u32x16](x)[:len(d)]; i < len(d); i++ {
		d[i][limb&3] = sub16(cs, xs[i], p)
	}
	archsimd.ClearAVXUpperBits()
}

func (avx512) fold(dst, src Vec, r *Ext) {
	var space matrixSpace
	k, d, s := aligned[matrix](space[:]), view[pack16](dst), view[[2]pack16](src)
	k.setProduct(r)
	for i := range d {
		foldPack(&d[i], &s[i], k)
	}
	archsimd.ClearAVXUpperBits()
}

func foldPack(dst *pack16, src *[2]pack16, k *matrix) {
	p, evens, odds, a, b := k16.p, k16.evens, k16.odds, &src[0], &src[1]
	e0, o0 := a[0].ConcatPermute(b[0], evens), a[0].ConcatPermute(b[0], odds)
	dst[0], o0 = e0, sub16(o0, e0, p)
	e1, o1 := a[1].ConcatPermute(b[1], evens), a[1].ConcatPermute(b[1], odds)
	dst[1], o1 = e1, sub16(o1, e1, p)
	e2, o2 := a[2].ConcatPermute(b[2], evens), a[2].ConcatPermute(b[2], odds)
	dst[2], o2 = e2, sub16(o2, e2, p)
	e3, o3 := a[3].ConcatPermute(b[3], evens), a[3].ConcatPermute(b[3], odds)
	dst[3], o3 = e3, sub16(o3, e3, p)
	applyAdd(dst, dst, k, k, o0, o1, o2, o3)
}

func (avx512) foldBase(dst Vec, src []Elem, r *Ext) {
	m, ds, s := k16.modulus(), view[pack16](dst), view[[2]u32x16](src)
	r0, r1 := archsimd.BroadcastUint64x8(uint64(r[0])), archsimd.BroadcastUint64x8(uint64(r[1]))
	r2, r3 := archsimd.BroadcastUint64x8(uint64(r[2])), archsimd.BroadcastUint64x8(uint64(r[3]))
	for i := range ds {
		d, a, b := &ds[i], s[i][0], s[i][1]
		even := a.ConcatPermute(b, k16.evens)
		low, high := widen16(sub16(a.ConcatPermute(b, k16.odds), even, m.p))
		d[0] = add16(even, m.reduce(low.Mul(r0), high.Mul(r0)), m.p)
		d[1] = m.reduce(low.Mul(r1), high.Mul(r1))
		d[2] = m.reduce(low.Mul(r2), high.Mul(r2))
		d[3] = m.reduce(low.Mul(r3), high.Mul(r3))
	}
	archsimd.ClearAVXUpperBits()
}

// combineTile is how many packs of dst stay in cache while all columns pass.
const combineTile = 512

func (avx512) combine(dst Vec, c *Ext, columns [][]Elem, offset int, coefs []Ext) {
	var space [unsafe.Sizeof(matrix{}) + unsafe.Sizeof(pack16{}) + 64]byte
	s := aligned[struct {
		k        matrix
		constant [1]pack16
	}](space[:])
	k := &s.k
	if c != nil {
		x := &s.constant[0]
		x[0], x[1] = archsimd.BroadcastUint32x16(uint32(c[0])), archsimd.BroadcastUint32x16(uint32(c[1]))
		x[2], x[3] = archsimd.BroadcastUint32x16(uint32(c[2])), archsimd.BroadcastUint32x16(uint32(c[3]))
	}
	for rest := view[pack16](dst); len(rest) > 0; {
		tile := rest[:min(len(rest), combineTile)]
		addends, mask := tile, -1
		if c != nil {
			addends, mask = s.constant[:], 0
		}
		for first := 0; first < len(columns); first, addends, mask = first+4, tile, -1 {
			// A short last group repeats a column, with coefficient zero.
			column := func(j int) []u32x16 {
				return view[u32x16](columns[min(first+j, len(columns)-1)][offset:])[:len(tile)]
			}
			for j := range 4 {
				c := coefficient(coefs, first+j)
				k[0][j], k[1][j] = archsimd.BroadcastUint64x8(uint64(c[0])), archsimd.BroadcastUint64x8(uint64(c[1]))
				k[2][j], k[3][j] = archsimd.BroadcastUint64x8(uint64(c[2])), archsimd.BroadcastUint64x8(uint64(c[3]))
			}
			x0, x1, x2, x3 := column(0), column(1), column(2), column(3)
			if len(columns)-first <= 2 {
				for i := range tile {
					applyAddTwo(&tile[i], &addends[i&mask], k, k, x0[i], x1[i])
				}
				continue
			}
			for i := range tile {
				applyAdd(&tile[i], &addends[i&mask], k, k, x0[i], x1[i], x2[i], x3[i])
			}
		}
		rest, offset = rest[len(tile):], offset+len(tile)*Lanes
	}
	archsimd.ClearAVXUpperBits()
}

var zeroExt Ext

// coefficient returns coefs[j], or zero past the end.
func coefficient(coefs []Ext, j int) *Ext {
	if j < len(coefs) {
		return &coefs[j]
	}
	return &zeroExt
}
