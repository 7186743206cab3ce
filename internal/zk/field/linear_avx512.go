//go:build goexperiment.simd && amd64

package field

import (
	"simd/archsimd"
	"unsafe"
)

// Multiplying by a fixed Ext is a linear map of the four limbs, and so is combining four base columns.
// One routine does both, with Plantard's reduction.
//
// A coefficient c is kept as c/P, a fraction of 64 bits. Products with it wrap around, which reduces them, so their sum
// is near r/P for the result r. The fraction is (c·2^64 + s)/P with |s| < P/2, so a product's error lies between zero
// and s. An offset makes the four errors add up to between 2^32 and 2^32 + 2P. Dropping the low word takes off less than
// 2^32, which leaves an error from zero to less than 2^64/P. So r is the whole part of P times the sum.

// matrix is such a map: output limb i is offsets[i] + Σ_j rows[i][j]·x_j. Each entry is repeated across a vector.
type matrix struct {
	rows    [4][4]u64x8
	offsets [4]u64x8
	lanes   [3][8]uint64 // from which the entries are broadcast
}

type matrixSpace [unsafe.Sizeof(matrix{}) + 64]byte

// product returns the matrix that multiplies by c.
func (space *matrixSpace) product(c *Ext) *matrix {
	limbs := u32x16{}.SetLo(u32x8{}.SetLo(*(*archsimd.Uint32x4)(unsafe.Pointer(c))))
	return aligned[matrix](space[:]).set(limbs.Permute(k16.productLimbs), k16.productFactors, &zeroExt)
}

// set takes the coefficients column by column. Their products with the factors are their values of s, modulo P.
func (k *matrix) set(coefs, factors u32x16, constant *Ext) *matrix {
	c, lanes := k16, (*[3]archsimd.Int64x8)(unsafe.Pointer(&k.lanes))
	m, inverse := c.modulus(), c.longInverse.AsInt64x8()
	s := add16(m.reduce(products16(coefs, factors)), c.halfP, m.p).Sub(c.halfP).AsInt32x16()
	first, last := s.GetLo().ExtendToInt64(), s.GetHi().ExtendToInt64()
	lanes[0], lanes[1] = first.Mul(inverse), last.Mul(inverse)
	lanes[2] = first.Min(archsimd.Int64x8{}).Add(last.Min(archsimd.Int64x8{}))
	for i := range k.rows {
		row, l, a := &k.rows[i], &k.lanes, uint64(constant[i])
		row[0], row[1] = archsimd.BroadcastUint64x8(l[0][i]), archsimd.BroadcastUint64x8(l[0][4+i])
		row[2], row[3] = archsimd.BroadcastUint64x8(l[1][i]), archsimd.BroadcastUint64x8(l[1][4+i])
		fraction := a*(1<<64/P) + a*(1<<96/P%(1<<32))>>32 + 2 // a/P, too large by at most 2
		k.offsets[i] = archsimd.BroadcastUint64x8(fraction + 1<<32 - l[2][i] - l[2][4+i])
	}
	return k
}

func (x half) dot(row *[4]u64x8, offset *u64x8) u64x8 {
	return x.l0.Mul(row[0]).Add(*offset).Add(x.l1.Mul(row[1])).Add(x.l2.Mul(row[2])).Add(x.l3.Mul(row[3]))
}

func (x half) dotTwo(row *[4]u64x8, offset *u64x8) u64x8 {
	return x.l0.Mul(row[0]).Add(*offset).Add(x.l1.Mul(row[1]))
}

// A plantard holds in registers what turns fractions into words.
type plantard struct{ word, p u64x8 }

func (m plantard) words(low, high u64x8) u32x16 {
	return low.ShiftRight(m.word).Mul(m.p).AsUint32x16().ConcatPermuteScalarsGrouped(1, 3, 5, 7, high.ShiftRight(m.word).Mul(m.p).AsUint32x16())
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

// The loops below make n packs, and n is not zero. They take the matrix twice so that the compiler, seeing each entry
// used once, makes it a memory operand. The inputs move by step: a pack for the limbs of a Vec, and a vector for columns.

const packSize, vectorSize = unsafe.Sizeof(Pack{}), unsafe.Sizeof(u32x16{})

func (v Vec) first() *pack16 { return (*pack16)(unsafe.Pointer(unsafe.SliceData(v))) }

// apply sets dst = k·x.
func apply(dst *pack16, k, same *matrix, x0, x1, x2, x3 *u32x16, n int, step uintptr) {
	for m := (plantard{k16.word, k16.wideP}); ; {
		low, high := halves(*x0, *x1, *x2, *x3)
		dst[0] = m.words(low.dot(&k.rows[0], &k.offsets[0]), high.dot(&same.rows[0], &same.offsets[0]))
		dst[1] = m.words(low.dot(&k.rows[1], &k.offsets[1]), high.dot(&same.rows[1], &same.offsets[1]))
		dst[2] = m.words(low.dot(&k.rows[2], &k.offsets[2]), high.dot(&same.rows[2], &same.offsets[2]))
		dst[3] = m.words(low.dot(&k.rows[3], &k.offsets[3]), high.dot(&same.rows[3], &same.offsets[3]))
		if n--; n == 0 {
			return
		}
		dst, x0, x1, x2, x3 = advance(dst, packSize), advance(x0, step), advance(x1, step), advance(x2, step), advance(x3, step)
	}
}

// applyAdd sets dst = a + k·x.
func applyAdd(dst, a *pack16, k, same *matrix, x0, x1, x2, x3 *u32x16, n int, step uintptr) {
	for m, p := (plantard{k16.word, k16.wideP}), k16.p; ; a = advance(a, packSize) {
		low, high := halves(*x0, *x1, *x2, *x3)
		dst[0] = add16(m.words(low.dot(&k.rows[0], &k.offsets[0]), high.dot(&same.rows[0], &same.offsets[0])), a[0], p)
		dst[1] = add16(m.words(low.dot(&k.rows[1], &k.offsets[1]), high.dot(&same.rows[1], &same.offsets[1])), a[1], p)
		dst[2] = add16(m.words(low.dot(&k.rows[2], &k.offsets[2]), high.dot(&same.rows[2], &same.offsets[2])), a[2], p)
		dst[3] = add16(m.words(low.dot(&k.rows[3], &k.offsets[3]), high.dot(&same.rows[3], &same.offsets[3])), a[3], p)
		if n--; n == 0 {
			return
		}
		dst, x0, x1, x2, x3 = advance(dst, packSize), advance(x0, step), advance(x1, step), advance(x2, step), advance(x3, step)
	}
}

// applyAddTwo is applyAdd for two columns.
func applyAddTwo(dst, a *pack16, k, same *matrix, x0, x1 *u32x16, n int) {
	for m, p := (plantard{k16.word, k16.wideP}), k16.p; ; a = advance(a, packSize) {
		low, high := halves(*x0, *x1, *x0, *x1)
		dst[0] = add16(m.words(low.dotTwo(&k.rows[0], &k.offsets[0]), high.dotTwo(&same.rows[0], &same.offsets[0])), a[0], p)
		dst[1] = add16(m.words(low.dotTwo(&k.rows[1], &k.offsets[1]), high.dotTwo(&same.rows[1], &same.offsets[1])), a[1], p)
		dst[2] = add16(m.words(low.dotTwo(&k.rows[2], &k.offsets[2]), high.dotTwo(&same.rows[2], &same.offsets[2])), a[2], p)
		dst[3] = add16(m.words(low.dotTwo(&k.rows[3], &k.offsets[3]), high.dotTwo(&same.rows[3], &same.offsets[3])), a[3], p)
		if n--; n == 0 {
			return
		}
		dst, x0, x1 = advance(dst, packSize), advance(x0, vectorSize), advance(x1, vectorSize)
	}
}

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
	if len(dst) > 0 {
		var space matrixSpace
		k, x := space.product(c), a.first()
		apply(dst.first(), k, k, &x[0], &x[1], &x[2], &x[3], len(dst), packSize)
		archsimd.ClearAVXUpperBits()
	}
}

func (avx512) addScaled(dst, a, b Vec, c *Ext) {
	if len(dst) > 0 {
		var space matrixSpace
		k, x := space.product(c), b.first()
		applyAdd(dst.first(), a.first(), k, k, &x[0], &x[1], &x[2], &x[3], len(dst), packSize)
		archsimd.ClearAVXUpperBits()
	}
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
	if len(dst) > 0 {
		var space matrixSpace
		k := space.product(r)
		fold16(dst.first(), dst.first(), (*[8]u32x16)(unsafe.Pointer(&src[0])), k, k, len(dst), packSize)
		archsimd.ClearAVXUpperBits()
	}
}

// fold16 leaves the even elements in dst, and reads them back as a. Both move by step.
func fold16(dst, a *pack16, src *[8]u32x16, k, same *matrix, n int, step uintptr) {
	for c := k16; ; {
		p, evens, odds := c.p, c.evens, c.odds
		e0, x0 := src[0].ConcatPermute(src[4], evens), src[0].ConcatPermute(src[4], odds)
		dst[0], x0 = e0, sub16(x0, e0, p)
		e1, x1 := src[1].ConcatPermute(src[5], evens), src[1].ConcatPermute(src[5], odds)
		dst[1], x1 = e1, sub16(x1, e1, p)
		e2, x2 := src[2].ConcatPermute(src[6], evens), src[2].ConcatPermute(src[6], odds)
		dst[2], x2 = e2, sub16(x2, e2, p)
		e3, x3 := src[3].ConcatPermute(src[7], evens), src[3].ConcatPermute(src[7], odds)
		dst[3], x3 = e3, sub16(x3, e3, p)
		low, high := halves(x0, x1, x2, x3)
		m := plantard{c.word, c.wideP}
		dst[0] = add16(m.words(low.dot(&k.rows[0], &k.offsets[0]), high.dot(&same.rows[0], &same.offsets[0])), a[0], p)
		dst[1] = add16(m.words(low.dot(&k.rows[1], &k.offsets[1]), high.dot(&same.rows[1], &same.offsets[1])), a[1], p)
		dst[2] = add16(m.words(low.dot(&k.rows[2], &k.offsets[2]), high.dot(&same.rows[2], &same.offsets[2])), a[2], p)
		dst[3] = add16(m.words(low.dot(&k.rows[3], &k.offsets[3]), high.dot(&same.rows[3], &same.offsets[3])), a[3], p)
		if n--; n == 0 {
			return
		}
		dst, a, src = advance(dst, step), advance(a, step), advance(src, 2*packSize)
	}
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
	// A short last group repeats a column, with coefficient zero.
	var space matrixSpace
	var short [4]Ext
	copy(short[:], coefs[len(coefs)&^3:])
	for at := 0; at < len(dst); at += combineTile {
		d, n := dst[at:].first(), min(len(dst)-at, combineTile)
		for first := 0; first < len(columns); first += 4 {
			x := func(j int) *u32x16 {
				return (*u32x16)(unsafe.Pointer(&columns[min(first+j, len(columns)-1)][offset+at*Lanes]))
			}
			group, constant := &short, &zeroExt
			if first+4 <= len(coefs) {
				group = (*[4]Ext)(coefs[first:])
			}
			fresh := c != nil && first == 0
			if fresh {
				constant = c
			}
			switch k := aligned[matrix](space[:]).set(*(*u32x16)(unsafe.Pointer(group)), k16.columnFactors, constant); {
			case fresh:
				apply(d, k, k, x(0), x(1), x(2), x(3), n, vectorSize)
			case len(columns)-first <= 2:
				applyAddTwo(d, d, k, k, x(0), x(1), n)
			default:
				applyAdd(d, d, k, k, x(0), x(1), x(2), x(3), n, vectorSize)
			}
		}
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
