//go:build goexperiment.simd && amd64

package poseidon2

import (
	"fmt"
	"runtime"
	"simd/archsimd"
	"sync"
	"testing"
	"time"
	"unsafe"

	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/rs"
)

// Ways to compute a full round with AVX2, for timing only.

type quad = [4]f64x4
type trial struct {
	state, x, over [6]quad
	sums           quad
}

func (m modulus4) cube2(x, y f64x4) (_, _ f64x4) {
	xo, yo := x.Mul(m.inverse), y.Mul(m.inverse)
	p, q := xo.MulAdd(x, m.magic), yo.MulAdd(y, m.magic)
	s, t := p.MulAdd(m.oneMinusP, m.magicP), q.MulAdd(m.oneMinusP, m.magicP)
	s, t = x.MulAdd(x, s), y.MulAdd(y, t)
	s, t = s.Sub(p), t.Sub(q)
	p, q = xo.MulAdd(s, m.magic), yo.MulAdd(t, m.magic)
	u, v := p.MulAdd(m.oneMinusP, m.magicP), q.MulAdd(m.oneMinusP, m.magicP)
	s, t = s.MulAdd(x, u), t.MulAdd(y, v)
	return s.Sub(p), t.Sub(q)
}

func sumTrial(gs []trial) {
	for ; len(gs) > 0; gs = gs[1:] {
		s, sums := &gs[0].state, &gs[0].sums
		sums[0] = s[0][0].Add(s[1][0]).Add(s[2][0].Add(s[3][0])).Add(s[4][0].Add(s[5][0]))
		sums[1] = s[0][1].Add(s[1][1]).Add(s[2][1].Add(s[3][1])).Add(s[4][1].Add(s[5][1]))
		sums[2] = s[0][2].Add(s[1][2]).Add(s[2][2].Add(s[3][2])).Add(s[4][2].Add(s[5][2]))
		sums[3] = s[0][3].Add(s[1][3]).Add(s[2][3].Add(s[3][3])).Add(s[4][3].Add(s[5][3]))
	}
}

func step[T any](p *T) *T { return (*T)(unsafe.Add(unsafe.Pointer(p), unsafe.Sizeof(trial{}))) }

func inTurn(gs []trial, k *broadcasts[f64x4], cs *[6]quad) {
	m := newModulus4(k)
	for b := range cs {
		c := &cs[b]
		for n, s, t := len(gs), &gs[0].state[b], &gs[0].sums; n > 0; n, s, t = n-1, step(s), step(t) {
			s[0], s[1], s[2], s[3] = mix4(
				m.cube(s[0].Add(t[0]).Add(c[0])), m.cube(s[1].Add(t[1]).Add(c[1])),
				m.cube(s[2].Add(t[2]).Add(c[2])), m.cube(s[3].Add(t[3]).Add(c[3])), k.two)
		}
	}
	sumTrial(gs)
}

func inPairs(gs []trial, k *broadcasts[f64x4], cs *[6]quad) {
	m := newModulus4(k)
	for b := range cs {
		c := &cs[b]
		for n, s, t := len(gs), &gs[0].state[b], &gs[0].sums; n > 0; n, s, t = n-1, step(s), step(t) {
			w, x := m.cube2(s[0].Add(t[0]).Add(c[0]), s[1].Add(t[1]).Add(c[1]))
			y, z := m.cube2(s[2].Add(t[2]).Add(c[2]), s[3].Add(t[3]).Add(c[3]))
			s[0], s[1], s[2], s[3] = mix4(w, x, y, z, k.two)
		}
	}
	sumTrial(gs)
}

// The S-boxes in one pass, the linear layer in another.
func apart(gs []trial, k *broadcasts[f64x4], cs *[6]quad) {
	m := newModulus4(k)
	for b := range cs {
		c := &cs[b]
		for n, s, t := len(gs), &gs[0].state[b], &gs[0].sums; n > 0; n, s, t = n-1, step(s), step(t) {
			s[0], s[1] = m.cube2(s[0].Add(t[0]).Add(c[0]), s[1].Add(t[1]).Add(c[1]))
			s[2], s[3] = m.cube2(s[2].Add(t[2]).Add(c[2]), s[3].Add(t[3]).Add(c[3]))
		}
	}
	two := k.two
	for ; len(gs) > 0; gs = gs[1:] {
		var t0, t1, t2, t3 f64x4
		for n, s := 6, &gs[0].state[0]; n > 0; n, s = n-1, (*quad)(unsafe.Add(unsafe.Pointer(s), 128)) {
			a, b, c, d := mix4(s[0], s[1], s[2], s[3], two)
			s[0], s[1], s[2], s[3] = a, b, c, d
			t0, t1, t2, t3 = t0.Add(a), t1.Add(b), t2.Add(c), t3.Add(d)
		}
		t := &gs[0].sums
		t[0], t[1], t[2], t[3] = t0, t1, t2, t3
	}
}

// Squares in one pass; cubes and the linear layer in another.
func halves(gs []trial, k *broadcasts[f64x4], cs *[6]quad) {
	m := newModulus4(k)
	const xAt, overAt = 6, 12
	for b := range cs {
		c := &cs[b]
		for n, s, t := len(gs), (*[13]quad)(unsafe.Pointer(&gs[0].state[b])), &gs[0].sums; n > 0; n, s, t = n-1, step(s), step(t) {
			w, x, y, z := s[0][0].Add(t[0]).Add(c[0]), s[0][1].Add(t[1]).Add(c[1]), s[0][2].Add(t[2]).Add(c[2]), s[0][3].Add(t[3]).Add(c[3])
			s[xAt][0], s[xAt][1], s[xAt][2], s[xAt][3] = w, x, y, z
			p, q, r, u := w.Mul(m.inverse), x.Mul(m.inverse), y.Mul(m.inverse), z.Mul(m.inverse)
			s[overAt][0], s[overAt][1], s[overAt][2], s[overAt][3] = p, q, r, u
			p, q, r, u = p.MulAdd(w, m.magic), q.MulAdd(x, m.magic), r.MulAdd(y, m.magic), u.MulAdd(z, m.magic)
			w, x, y, z = w.MulAdd(w, p.MulAdd(m.oneMinusP, m.magicP)), x.MulAdd(x, q.MulAdd(m.oneMinusP, m.magicP)), y.MulAdd(y, r.MulAdd(m.oneMinusP, m.magicP)), z.MulAdd(z, u.MulAdd(m.oneMinusP, m.magicP))
			s[0][0], s[0][1], s[0][2], s[0][3] = w.Sub(p), x.Sub(q), y.Sub(r), z.Sub(u)
		}
		for n, s := len(gs), (*[13]quad)(unsafe.Pointer(&gs[0].state[b])); n > 0; n, s = n-1, step(s) {
			w, x, y, z := s[0][0], s[0][1], s[0][2], s[0][3]
			p, q, r, u := s[overAt][0].MulAdd(w, m.magic), s[overAt][1].MulAdd(x, m.magic), s[overAt][2].MulAdd(y, m.magic), s[overAt][3].MulAdd(z, m.magic)
			w = w.MulAdd(s[xAt][0], p.MulAdd(m.oneMinusP, m.magicP))
			x = x.MulAdd(s[xAt][1], q.MulAdd(m.oneMinusP, m.magicP))
			y = y.MulAdd(s[xAt][2], r.MulAdd(m.oneMinusP, m.magicP))
			z = z.MulAdd(s[xAt][3], u.MulAdd(m.oneMinusP, m.magicP))
			s[0][0], s[0][1], s[0][2], s[0][3] = mix4(w.Sub(p), x.Sub(q), y.Sub(r), z.Sub(u), k.two)
		}
	}
	sumTrial(gs)
}

// Four at once, which leaves no room to keep x/P.
func inFours(gs []trial, k *broadcasts[f64x4], cs *[6]quad) {
	m := newModulus4(k)
	for b := range cs {
		c := &cs[b]
		for n, s, t := len(gs), &gs[0].state[b], &gs[0].sums; n > 0; n, s, t = n-1, step(s), step(t) {
			w, x, y, z := s[0].Add(t[0]).Add(c[0]), s[1].Add(t[1]).Add(c[1]), s[2].Add(t[2]).Add(c[2]), s[3].Add(t[3]).Add(c[3])
			s[0], s[1], s[2], s[3] = w, x, y, z
			p, q, r, u := w.Mul(w), x.Mul(x), y.Mul(y), z.Mul(z)
			p, q, r, u = p.MulAdd(m.inverse, m.magic), q.MulAdd(m.inverse, m.magic), r.MulAdd(m.inverse, m.magic), u.MulAdd(m.inverse, m.magic)
			w, x, y, z = w.MulAdd(w, p.MulAdd(m.oneMinusP, m.magicP)), x.MulAdd(x, q.MulAdd(m.oneMinusP, m.magicP)), y.MulAdd(y, r.MulAdd(m.oneMinusP, m.magicP)), z.MulAdd(z, u.MulAdd(m.oneMinusP, m.magicP))
			w, x, y, z = w.Sub(p), x.Sub(q), y.Sub(r), z.Sub(u)
			t[0] = p // a store ends the compiler's memory of s
			p, q, r, u = s[0].Mul(m.inverse), s[1].Mul(m.inverse), s[2].Mul(m.inverse), s[3].Mul(m.inverse)
			p, q, r, u = p.MulAdd(w, m.magic), q.MulAdd(x, m.magic), r.MulAdd(y, m.magic), u.MulAdd(z, m.magic)
			w = w.MulAdd(s[0], p.MulAdd(m.oneMinusP, m.magicP))
			x = x.MulAdd(s[1], q.MulAdd(m.oneMinusP, m.magicP))
			y = y.MulAdd(s[2], r.MulAdd(m.oneMinusP, m.magicP))
			z = z.MulAdd(s[3], u.MulAdd(m.oneMinusP, m.magicP))
			s[0], s[1], s[2], s[3] = mix4(w.Sub(p), x.Sub(q), y.Sub(r), z.Sub(u), k.two)
		}
	}
	sumTrial(gs)
}

// Signed Montgomery products on eight lanes of 32 bits.
type i32x8 = archsimd.Int32x8
type u32x8 = archsimd.Uint32x8
type ints struct{ p, inverse i32x8 }

func (m ints) cube(x i32x8) u32x8 {
	y := x.PermuteScalarsGrouped(1, 1, 3, 3)
	a, b := x.MulEvenWiden(x).AsInt32x8(), y.MulEvenWiden(y).AsInt32x8()
	a, b = a.Sub(a.MulEvenWiden(m.inverse).AsInt32x8().MulEvenWiden(m.p).AsInt32x8()), b.Sub(b.MulEvenWiden(m.inverse).AsInt32x8().MulEvenWiden(m.p).AsInt32x8())
	a, b = a.PermuteScalarsGrouped(1, 1, 3, 3).MulEvenWiden(x).AsInt32x8(), b.PermuteScalarsGrouped(1, 1, 3, 3).MulEvenWiden(y).AsInt32x8()
	a, b = a.Sub(a.MulEvenWiden(m.inverse).AsInt32x8().MulEvenWiden(m.p).AsInt32x8()), b.Sub(b.MulEvenWiden(m.inverse).AsInt32x8().MulEvenWiden(m.p).AsInt32x8())
	z := a.SelectFromPairGrouped(1, 3, 5, 7, b).AsUint32x8() // every element's lanes are shuffled alike
	return z.Min(z.Add(m.p.AsUint32x8()))
}

func addInts(a, b, p u32x8) u32x8 { a = a.Add(b); return a.Min(a.Sub(p)) }

func integers(gs []trial, _ *broadcasts[f64x4], cs *[6]quad) {
	m := ints{archsimd.BroadcastInt32x8(field.P), archsimd.BroadcastInt32x8(-(1<<31 - 1<<24 - 1))}
	p := m.p.AsUint32x8()
	gs = gs[:len(gs)/2]
	for b := range cs {
		c := (*[4]u32x8)(unsafe.Pointer(&cs[b]))
		for n, s, t := len(gs), (*[4]u32x8)(unsafe.Pointer(&gs[0].state[b])), (*[4]u32x8)(unsafe.Pointer(&gs[0].sums)); n > 0; n, s, t = n-1, step(s), step(t) {
			w, x, y, z := addInts(s[0], t[0], p).Add(c[0]), addInts(s[1], t[1], p).Add(c[1]), addInts(s[2], t[2], p).Add(c[2]), addInts(s[3], t[3], p).Add(c[3])
			w, x, y, z = m.cube(w.AsInt32x8()), m.cube(x.AsInt32x8()), m.cube(y.AsInt32x8()), m.cube(z.AsInt32x8())
			wx, yz := addInts(w, x, p), addInts(y, z, p)
			all := addInts(wx, yz, p)
			x, z = addInts(all, x, p), addInts(all, z, p)
			s[0], s[1], s[2], s[3] = addInts(x, wx, p), addInts(x, addInts(y, y, p), p), addInts(z, yz, p), addInts(z, addInts(w, w, p), p)
		}
	}
	for ; len(gs) > 0; gs = gs[1:] {
		s, sums := (*[24]u32x8)(unsafe.Pointer(&gs[0].state)), (*[4]u32x8)(unsafe.Pointer(&gs[0].sums))
		for j := range 4 {
			sums[j] = addInts(addInts(addInts(s[j], s[4+j], p), addInts(s[8+j], s[12+j], p), p), addInts(s[16+j], s[20+j], p), p)
		}
	}
}

func TestTimeRounds(t *testing.T) {
	time1 := func(name string, units int, prepare func() func()) {
		fmt.Printf("%-10s", name)
		for _, threads := range []int{1, runtime.GOMAXPROCS(0)} {
			var wg sync.WaitGroup
			each := make([]float64, threads)
			for i := range threads {
				f := prepare()
				wg.Go(func() {
					time.Sleep(20 * time.Millisecond)
					start, n := time.Now(), 0
					for ; time.Since(start) < 200*time.Millisecond; n++ {
						f()
					}
					each[i] = float64(time.Since(start)) / float64(n*units)
				})
			}
			wg.Wait()
			mean := 0.0
			for _, x := range each {
				mean += x / float64(threads)
			}
			fmt.Printf(" %8.3f", mean)
		}
		fmt.Println()
	}
	round := func(name string, f func([]trial, *broadcasts[f64x4], *[6]quad)) {
		time1(name, 100*24*8, func() func() {
			gs := aligned[[10]trial](make([]byte, 1<<16))[:8]
			return func() {
				for range 100 {
					f(gs, k4, (*[6]quad)(unsafe.Pointer(&k4.full)))
				}
			}
		})
	}
	time1("clock", 100000, func() func() {
		x := uint64(3)
		return func() {
			y := x
			for range 100000 {
				y *= y
			}
			x = y
		}
	})
	round("inTurn", inTurn)
	round("inPairs", inPairs)
	round("apart", apart)
	round("halves", halves)
	round("inFours", inFours)
	round("integers", integers)
	time1("partial", 100*20*8, func() func() {
		b := aligned[batch4](new(batchSpace)[:])
		return func() {
			for range 100 {
				b.partialRounds(nil)
			}
		}
	})
	time1("rows", 1024*8, func() func() {
		columns, out := make([][]field.Elem, 64), make([]Digest, 1024)
		for i := range columns {
			columns[i] = make([]field.Elem, 1024)
		}
		return func() { HashRows(out, Digest{}, columns, 0) }
	})
	time1("encode", 1<<17, func() func() {
		a, b := make([]field.Elem, 1<<17), make([]field.Elem, 1<<16)
		return func() { rs.Encode(a, b) }
	})
}
