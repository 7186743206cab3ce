//go:build goexperiment.simd && amd64

package field

import (
	"simd/archsimd"
	"unsafe"
)

// avx2 holds the kernels for 256-bit vectors, which work on half a pack at a
// time. What is said of avx512 holds of them too.
//
// Their time follows their number of instructions, so a loop of products makes no calls, and steps
// pointers. It stops before it would step past the end, and so is never given nothing to do.
type avx2 struct{}

type (
	u32x8 = archsimd.Uint32x8
	i32x8 = archsimd.Int32x8
	u64x4 = archsimd.Uint64x4
)

// limbs8 is eight Ext values in registers.
type limbs8 struct{ l0, l1, l2, l3 u32x8 }

// halfPack is the first or last eight lanes of a Pack. Its odd entries belong to
// the other half.
type halfPack [7]u32x8

func (v Vec) half(i int) *halfPack { return (*halfPack)(unsafe.Pointer(&v[i>>1][0][i&1*8])) }

// From one half to the next is alternately 32 bytes and the rest of a pack. A step is turned into
// the following one by exclusive or with otherStep.
const firstStep, otherStep = 32, 32 ^ (unsafe.Sizeof(Pack{}) - 32)

func advance[T any](p *T, step uintptr) *T { return (*T)(unsafe.Add(unsafe.Pointer(p), step)) }

// constants8 is read from memory, since a broadcast from a general register is slow.
type constants8 struct {
	p, inverse u32x8
	word       u64x4            // 32
	odds       archsimd.Int8x32 // a shuffle that moves the odd lanes to where MulWidenEven reads
}

// k8 is made without vector instructions, since it is made on every processor.
var k8 = func() *constants8 {
	k := aligned[[4][8]uint32](make([]byte, 3*64))
	for i := range uint32(8) {
		k[0][i], k[1][i], k[2][i], k[3][i] = P, pInverse, 32*(1-i%2), 0x03020100+0x04040404*(i%4|1)
	}
	return (*constants8)(unsafe.Pointer(k))
}()

func splat8(a Elem) u32x8 { return archsimd.BroadcastUint32x8(uint32(a)) }

func splatExt8(c *Ext) limbs8 { return limbs8{splat8(c[0]), splat8(c[1]), splat8(c[2]), splat8(c[3])} }

func add8(a, b, p u32x8) u32x8 { a = a.Add(b); return a.Min(a.Sub(p)) }
func sub8(a, b, p u32x8) u32x8 { a = a.Sub(b); return a.Min(a.Add(p)) }

// odd8 takes k8.odds. The shuffle with a constant would need no register, but costs a NOP.
func odd8(x u32x8, odds archsimd.Int8x32) u32x8 {
	return x.AsUint8x32().PermuteOrZeroGrouped(odds).AsUint32x8()
}

// split8 returns the even and odd elements of a followed by b.
func split8(a, b u32x8) (even, odd u32x8) {
	a, b = a.ConcatPermute128Scalars(0, 2, b), a.ConcatPermute128Scalars(1, 3, b)
	return a.ConcatPermuteScalarsGrouped(0, 2, 4, 6, b), a.ConcatPermuteScalarsGrouped(1, 3, 5, 7, b)
}

// The reductions take the 64-bit sums of the even lanes and of the odd.
type modulus8 struct{ p, inverse u32x8 }

// reduce is the scalar reduce.
func (m modulus8) reduce(even, odd u32x8) u32x8 {
	a, b := even.MulWidenEven(m.inverse).AsUint32x8(), odd.MulWidenEven(m.inverse).AsUint32x8()
	a = a.MulWidenEven(m.p).AsUint32x8().ConcatPermuteScalarsGrouped(1, 3, 5, 7, b.MulWidenEven(m.p).AsUint32x8())
	x := even.ConcatPermuteScalarsGrouped(1, 3, 5, 7, odd).Sub(a)
	return x.Min(x.Add(m.p)).PermuteScalarsGrouped(0, 2, 1, 3)
}

// reduceWide is the scalar reduceWide.
func (m modulus8) reduceWide(even, odd u32x8) u32x8 {
	a, b := even.MulWidenEven(m.inverse).AsUint32x8(), odd.MulWidenEven(m.inverse).AsUint32x8()
	a = a.MulWidenEven(m.p).AsUint32x8().ConcatPermuteScalarsGrouped(1, 3, 5, 7, b.MulWidenEven(m.p).AsUint32x8())
	x := even.ConcatPermuteScalarsGrouped(1, 3, 5, 7, odd)
	x = x.Min(x.Sub(m.p)).Sub(a)
	return x.Min(x.Add(m.p)).PermuteScalarsGrouped(0, 2, 1, 3)
}

func (avx2) addScalar(dst, a Vec, c *Ext) {
	p, x, ds := k8.p, splatExt8(c), view[[8]u32x8](dst)
	for i, as := 0, view[[8]u32x8](a)[:len(ds)]; i < len(ds); i++ {
		addLimbs8(&ds[i], &as[i], x, p)
	}
	archsimd.ClearAVXUpperBits()
}

func addLimbs8(d, a *[8]u32x8, x limbs8, p u32x8) {
	d[0], d[1], d[2], d[3] = add8(a[0], x.l0, p), add8(a[1], x.l0, p), add8(a[2], x.l1, p), add8(a[3], x.l1, p)
	d[4], d[5], d[6], d[7] = add8(a[4], x.l2, p), add8(a[5], x.l2, p), add8(a[6], x.l3, p), add8(a[7], x.l3, p)
}

func (avx2) split(even, odd, src Vec) {
	if len(src) == 0 {
		return
	}
	e, o, s := even.half(0), odd.half(0), (*[8]u32x8)(unsafe.Pointer(&src[0]))
	for n, step := len(src), uintptr(firstStep); ; step ^= otherStep {
		e[0], o[0] = split8(s[0], s[1])
		e[2], o[2] = split8(s[2], s[3])
		e[4], o[4] = split8(s[4], s[5])
		e[6], o[6] = split8(s[6], s[7])
		if n--; n == 0 {
			break
		}
		e, o, s = advance(e, step), advance(o, step), advance(s, unsafe.Sizeof(*s))
	}
	archsimd.ClearAVXUpperBits()
}

func (avx2) setLimb(dst Vec, limb int, c Elem, x []Elem) {
	p, cs, d := k8.p, splat8(c), view[[4][2]u32x8](dst)
	for i, xs := 0, view[[2]u32x8](x)[:len(d)]; i < len(d); i++ {
		l := &d[i][limb&3]
		l[0], l[1] = sub8(cs, xs[i][0], p), sub8(cs, xs[i][1], p)
	}
	archsimd.ClearAVXUpperBits()
}
