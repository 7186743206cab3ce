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

// matrixSpace is room for a matrix on the stack, which Go aligns to only 8 bytes.
type matrixSpace [unsafe.Sizeof(matrix{}) + 64]byte

func (s *matrixSpace) aligned() *matrix {
	return (*matrix)(unsafe.Pointer(&s[-uintptr(unsafe.Pointer(s))%64]))
}

// setProduct makes the matrix multiply by c.
func (k *matrix) setProduct(c *Ext) {
	c0, c1, c2, c3 := splat8(c[0]), splat8(c[1]), splat8(c[2]), splat8(c[3])
	w1, w2, w3 := splat8(c[1].triple()), splat8(c[2].triple()), splat8(c[3].triple())
	k[0][0], k[0][1], k[0][2], k[0][3] = c0, w3, w2, w1
	k[1][0], k[1][1], k[1][2], k[1][3] = c1, c0, w3, w2
	k[2][0], k[2][1], k[2][2], k[2][3] = c2, c1, c0, w3
	k[3][0], k[3][1], k[3][2], k[3][3] = c3, c2, c1, c0
}

// apply sets dst to the image of x, plus addend unless that is nil.
func (k *matrix) apply(dst, addend *Pack, x0, x1, x2, x3 u32x16) {
	m := newModulus16()
	l0, l1, l2, l3 := low8(x0), low8(x1), low8(x2), low8(x3)
	h0, h1, h2, h3 := high8(x0), high8(x1), high8(x2), high8(x3)
	for i := range k {
		row := &k[i]
		low, high := l0.Mul(row[0]), h0.Mul(row[0])
		low, high = low.Add(l1.Mul(row[1])), high.Add(h1.Mul(row[1]))
		low, high = low.Add(l2.Mul(row[2])), high.Add(h2.Mul(row[2]))
		low, high = low.Add(l3.Mul(row[3])), high.Add(h3.Mul(row[3]))
		y := m.reduceWide(uppers16(low, high), m.multiples(low, high))
		if addend != nil {
			y = add16(y, load16(&addend[i]), m.p)
		}
		store16(&dst[i], y)
	}
}

func (avx512) addScalar(dst, a Vec, c Ext) {
	p := splat16(P)
	for limb := range c {
		x := splat16(c[limb])
		for i := range dst {
			store16(&dst[i][limb], add16(load16(&a[i][limb]), x, p))
		}
	}
	archsimd.ClearAVXUpperBits()
}

func (avx512) scale(dst, a Vec, c Ext) {
	var space matrixSpace
	k := space.aligned()
	k.setProduct(&c)
	for i := range dst {
		x := &a[i]
		k.apply(&dst[i], nil, load16(&x[0]), load16(&x[1]), load16(&x[2]), load16(&x[3]))
	}
	archsimd.ClearAVXUpperBits()
}

func (avx512) addScaled(dst, a, b Vec, c Ext) {
	var space matrixSpace
	k := space.aligned()
	k.setProduct(&c)
	for i := range dst {
		x := &b[i]
		k.apply(&dst[i], &a[i], load16(&x[0]), load16(&x[1]), load16(&x[2]), load16(&x[3]))
	}
	archsimd.ClearAVXUpperBits()
}

func (avx512) split(even, odd, src Vec) {
	for i := range even {
		e, o, a, b := &even[i], &odd[i], &src[2*i], &src[2*i+1]
		for limb := range a {
			x, y := split16(load16(&a[limb]), load16(&b[limb]))
			store16(&e[limb], x)
			store16(&o[limb], y)
		}
	}
	archsimd.ClearAVXUpperBits()
}

func (avx512) fold(dst, src Vec, r Ext) {
	var space matrixSpace
	k := space.aligned()
	k.setProduct(&r)
	for i := range dst {
		d, a, b, p := &dst[i], &src[2*i], &src[2*i+1], archsimd.LoadUint32x16(&constants.p)
		e0, o0 := split16(load16(&a[0]), load16(&b[0]))
		e1, o1 := split16(load16(&a[1]), load16(&b[1]))
		e2, o2 := split16(load16(&a[2]), load16(&b[2]))
		e3, o3 := split16(load16(&a[3]), load16(&b[3]))
		store16(&d[0], e0)
		store16(&d[1], e1)
		store16(&d[2], e2)
		store16(&d[3], e3)
		k.apply(d, d, sub16(o0, e0, p), sub16(o1, e1, p), sub16(o2, e2, p), sub16(o3, e3, p))
	}
	archsimd.ClearAVXUpperBits()
}

func (avx512) foldBase(dst Vec, src []Elem, r Ext) {
	m, s := newModulus16(), blocks(src)
	r0, r1, r2, r3 := splat8(r[0]), splat8(r[1]), splat8(r[2]), splat8(r[3])
	for i := range dst {
		even, odd := split16(load16(&s[2*i]), load16(&s[2*i+1]))
		d, slope := &dst[i], sub16(odd, even, m.p)
		low, high := low8(slope), high8(slope)
		store16(&d[0], add16(even, m.reduce(low.Mul(r0), high.Mul(r0)), m.p))
		store16(&d[1], m.reduce(low.Mul(r1), high.Mul(r1)))
		store16(&d[2], m.reduce(low.Mul(r2), high.Mul(r2)))
		store16(&d[3], m.reduce(low.Mul(r3), high.Mul(r3)))
	}
	archsimd.ClearAVXUpperBits()
}

// combineTile is how many packs of dst stay in cache while all columns pass.
const combineTile = 512

func (avx512) combine(dst Vec, columns [][]Elem, offset int, coefs []Ext) {
	var space matrixSpace
	k := space.aligned()
	for len(dst) > 0 {
		tile := dst[:min(len(dst), combineTile)]
		for first := 0; first < len(columns); first += 4 {
			// A short last group repeats a column, with coefficient zero.
			column := func(j int) [][Lanes]Elem {
				return blocks(columns[min(first+j, len(columns)-1)][offset:])[:len(tile)]
			}
			for j := range 4 {
				var c0, c1, c2, c3 u64x8
				if first+j < len(coefs) {
					c := &coefs[first+j]
					c0, c1, c2, c3 = splat8(c[0]), splat8(c[1]), splat8(c[2]), splat8(c[3])
				}
				k[0][j], k[1][j], k[2][j], k[3][j] = c0, c1, c2, c3
			}
			x0, x1, x2, x3 := column(0), column(1), column(2), column(3)
			for i := range tile {
				k.apply(&tile[i], &tile[i], load16(&x0[i]), load16(&x1[i]), load16(&x2[i]), load16(&x3[i]))
			}
		}
		dst, offset = dst[len(tile):], offset+len(tile)*Lanes
	}
	archsimd.ClearAVXUpperBits()
}
