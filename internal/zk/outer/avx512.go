//go:build goexperiment.simd && amd64

package outer

// This is SHA-256 (FIPS 180-4) for sixteen messages of one length, each in a lane. The processor's SHA instructions
// take one message, and wait for each round's result.

import (
	"math/bits"
	"simd/archsimd"
	"sync"
	"unsafe"

	"github.com/sliceproof/sliceproof/internal/zk/cpu"
	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/hash"
)

type u32x16 = archsimd.Uint32x16

// constants has each of words in every lane.
type constants struct {
	rounds                   [8][8]u32x16
	first                    [8]u32x16
	p, three, ten, evenBytes u32x16
}

var words = [...]uint32{
	0x428a2f98, 0x71374491, 0xb5c0fbcf, 0xe9b5dba5, 0x3956c25b, 0x59f111f1, 0x923f82a4, 0xab1c5ed5,
	0xd807aa98, 0x12835b01, 0x243185be, 0x550c7dc3, 0x72be5d74, 0x80deb1fe, 0x9bdc06a7, 0xc19bf174,
	0xe49b69c1, 0xefbe4786, 0x0fc19dc6, 0x240ca1cc, 0x2de92c6f, 0x4a7484aa, 0x5cb0a9dc, 0x76f988da,
	0x983e5152, 0xa831c66d, 0xb00327c8, 0xbf597fc7, 0xc6e00bf3, 0xd5a79147, 0x06ca6351, 0x14292967,
	0x27b70a85, 0x2e1b2138, 0x4d2c6dfc, 0x53380d13, 0x650a7354, 0x766a0abb, 0x81c2c92e, 0x92722c85,
	0xa2bfe8a1, 0xa81a664b, 0xc24b8b70, 0xc76c51a3, 0xd192e819, 0xd6990624, 0xf40e3585, 0x106aa070,
	0x19a4c116, 0x1e376c08, 0x2748774c, 0x34b0bcb5, 0x391c0cb3, 0x4ed8aa4a, 0x5b9cca4f, 0x682e6ff3,
	0x748f82ee, 0x78a5636f, 0x84c87814, 0x8cc70208, 0x90befffa, 0xa4506ceb, 0xbef9a3f7, 0xc67178f2,

	0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19,

	field.P, 3, 10, 0x00ff00ff,
}

// splats uses no vector instructions: it runs on every processor.
var splats = func() *constants {
	lanes := new([len(words)][16]uint32)
	for i := range 16 * len(words) {
		lanes[i/16][i%16] = words[i/16]
	}
	return (*constants)(unsafe.Pointer(lanes))
}()

const vectors = abreast / 16

// A workspace is a multiple of 64 bytes, so the heap aligns it to a cache line.
type workspace struct {
	block    [16][vectors]u32x16
	states   [vectors][8]u32x16
	schedule [64]u32x16
}

var workspaces = sync.Pool{New: func() any { return new(workspace) }}

// sumVector is sumEach, if the processor has AVX-512.
func sumVector(out []hash.Digest, length int, column func(dst []int32, j int)) bool {
	if !cpu.AVX512 {
		return false
	}
	w, n := workspaces.Get().(*workspace), (len(out)+15)/16
	defer workspaces.Put(w)
	padded := (length + 3 + 15) / 16 * 16
	for j := range padded {
		dst := &w.block[j%16]
		switch {
		case j < length:
			column((*[abreast]int32)(unsafe.Pointer(dst))[:len(out)], j)
		case j == length:
			broadcast(dst[:n], 0x80)
		case j == padded-1:
			broadcast(dst[:n], bits.ReverseBytes32(uint32(32*length)))
		default:
			broadcast(dst[:n], 0)
		}
		if j%16 == 15 {
			w.absorb(n, j == 15)
		}
	}
	w.reduce(n)
	for i := range out {
		state := (*[8][16]field.Elem)(unsafe.Pointer(&w.states[i/16]))
		for k := range state {
			out[i][k] = state[k][i%16]
		}
	}
	elems := unsafe.Slice(&out[0][0], 8*len(out))
	field.FromInt32s(elems, unsafe.Slice((*int32)(unsafe.Pointer(&elems[0])), len(elems)))
	return true
}

func broadcast(dst []u32x16, word uint32) {
	lanes := [16]uint32{}
	for i := range lanes {
		lanes[i] = word
	}
	v := archsimd.LoadUint32x16Array(&lanes)
	for i := range dst {
		dst[i] = v
	}
	archsimd.ClearAVXUpperBits()
}

// absorb takes the block into the first n states. SHA-256 reads each word's bytes in the other order.
func (w *workspace) absorb(n int, first bool) {
	for i := range n {
		for j, even := 0, splats.evenBytes; j < 16; j++ {
			x := w.block[j][i]
			w.schedule[j] = x.RotateAllLeft(8).And(even).Or(x.And(even).RotateAllRight(8))
		}
		from := &w.states[i]
		if first {
			from = &splats.first
		}
		expand(&w.schedule, splats)
		compress(&w.states[i], from, (*[8][8]u32x16)(unsafe.Pointer(&w.schedule)), splats)
	}
	archsimd.ClearAVXUpperBits()
}

// reduce reads the states' words as little-endian, modulo P.
func (w *workspace) reduce(n int) {
	p, even := splats.p, splats.evenBytes
	for i := range 8 * n {
		x := w.states[i/8][i%8]
		x = x.RotateAllLeft(8).And(even).Or(x.And(even).RotateAllRight(8))
		x = x.Min(x.Sub(p))
		w.states[i/8][i%8] = x.Min(x.Sub(p))
	}
	archsimd.ClearAVXUpperBits()
}

// expand computes the message schedule from its first 16 words, two at a time.
func expand(w *[64]u32x16, c *constants) {
	three, ten, y, z := c.three, c.ten, w[14], w[15]
	for i := 0; i < 48; i += 2 {
		v := (*[18]u32x16)(unsafe.Pointer(&w[i]))
		a, b := v[1], v[2]
		y = a.RotateAllRight(7).Xor(a.RotateAllRight(18)).Xor(a.ShiftRight(three)).Add(v[0]).Add(v[9]).Add(y.RotateAllRight(17).Xor(y.RotateAllRight(19)).Xor(y.ShiftRight(ten)))
		z = b.RotateAllRight(7).Xor(b.RotateAllRight(18)).Xor(b.ShiftRight(three)).Add(a).Add(v[10]).Add(z.RotateAllRight(17).Xor(z.RotateAllRight(19)).Xor(z.ShiftRight(ten)))
		v[16], v[17] = y, z
	}
}

// compress runs the 64 rounds, eight at a time, so that the variables change their roles and never move.
func compress(to, from *[8]u32x16, w *[8][8]u32x16, splats *constants) {
	a, b, c, d, e, f, g, h := from[0], from[1], from[2], from[3], from[4], from[5], from[6], from[7]
	for i := range w {
		x, k := &w[i], &splats.rounds[i]
		h = h.Add(x[0].Add(k[0])).Add(f.Xor(g).And(e).Xor(g)).Add(e.RotateAllRight(6).Xor(e.RotateAllRight(11)).Xor(e.RotateAllRight(25)))
		d, h = d.Add(h), a.Or(b).And(c).Or(a.And(b)).Add(a.RotateAllRight(2).Xor(a.RotateAllRight(13)).Xor(a.RotateAllRight(22))).Add(h)
		g = g.Add(x[1].Add(k[1])).Add(e.Xor(f).And(d).Xor(f)).Add(d.RotateAllRight(6).Xor(d.RotateAllRight(11)).Xor(d.RotateAllRight(25)))
		c, g = c.Add(g), h.Or(a).And(b).Or(h.And(a)).Add(h.RotateAllRight(2).Xor(h.RotateAllRight(13)).Xor(h.RotateAllRight(22))).Add(g)
		f = f.Add(x[2].Add(k[2])).Add(d.Xor(e).And(c).Xor(e)).Add(c.RotateAllRight(6).Xor(c.RotateAllRight(11)).Xor(c.RotateAllRight(25)))
		b, f = b.Add(f), g.Or(h).And(a).Or(g.And(h)).Add(g.RotateAllRight(2).Xor(g.RotateAllRight(13)).Xor(g.RotateAllRight(22))).Add(f)
		e = e.Add(x[3].Add(k[3])).Add(c.Xor(d).And(b).Xor(d)).Add(b.RotateAllRight(6).Xor(b.RotateAllRight(11)).Xor(b.RotateAllRight(25)))
		a, e = a.Add(e), f.Or(g).And(h).Or(f.And(g)).Add(f.RotateAllRight(2).Xor(f.RotateAllRight(13)).Xor(f.RotateAllRight(22))).Add(e)
		d = d.Add(x[4].Add(k[4])).Add(b.Xor(c).And(a).Xor(c)).Add(a.RotateAllRight(6).Xor(a.RotateAllRight(11)).Xor(a.RotateAllRight(25)))
		h, d = h.Add(d), e.Or(f).And(g).Or(e.And(f)).Add(e.RotateAllRight(2).Xor(e.RotateAllRight(13)).Xor(e.RotateAllRight(22))).Add(d)
		c = c.Add(x[5].Add(k[5])).Add(a.Xor(b).And(h).Xor(b)).Add(h.RotateAllRight(6).Xor(h.RotateAllRight(11)).Xor(h.RotateAllRight(25)))
		g, c = g.Add(c), d.Or(e).And(f).Or(d.And(e)).Add(d.RotateAllRight(2).Xor(d.RotateAllRight(13)).Xor(d.RotateAllRight(22))).Add(c)
		b = b.Add(x[6].Add(k[6])).Add(h.Xor(a).And(g).Xor(a)).Add(g.RotateAllRight(6).Xor(g.RotateAllRight(11)).Xor(g.RotateAllRight(25)))
		f, b = f.Add(b), c.Or(d).And(e).Or(c.And(d)).Add(c.RotateAllRight(2).Xor(c.RotateAllRight(13)).Xor(c.RotateAllRight(22))).Add(b)
		a = a.Add(x[7].Add(k[7])).Add(g.Xor(h).And(f).Xor(h)).Add(f.RotateAllRight(6).Xor(f.RotateAllRight(11)).Xor(f.RotateAllRight(25)))
		e, a = e.Add(a), b.Or(c).And(d).Or(b.And(c)).Add(b.RotateAllRight(2).Xor(b.RotateAllRight(13)).Xor(b.RotateAllRight(22))).Add(a)
	}
	to[0], to[1], to[2], to[3] = a.Add(from[0]), b.Add(from[1]), c.Add(from[2]), d.Add(from[3])
	to[4], to[5], to[6], to[7] = e.Add(from[4]), f.Add(from[5]), g.Add(from[6]), h.Add(from[7])
}
