//go:build goexperiment.simd && amd64

package outer

// This is SHA-256 (FIPS 180-4) for sixteen messages of one length, each in a lane. The processor's SHA instructions
// take one message, and wait for each round's result.
//
// Two habits of the compiler shape it (journal/stack-speed.md). It joins logical operations into one instruction only
// if their lanes are signed. And it rotates in one instruction only by a vector, not by a constant.

import (
	"simd/archsimd"
	"sync"
	"unsafe"

	"github.com/sliceproof/sliceproof/internal/zk/cpu"
	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/hash"
)

type vector = archsimd.Int32x16

// words has the rounds' constants, and then the first state.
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
}

type constants struct {
	rounds  [8][8]vector
	first   [8]vector
	reverse archsimd.Int8x64 // the bytes of each word
	counts  [32]vector       // 0, 1, 2, …
}

// splats uses no vector instructions: it runs on every processor.
var splats = func() *constants {
	lanes := new([len(words) + 1 + 32][field.Lanes]uint32)
	for lane := range field.Lanes {
		for i, word := range words {
			lanes[i][lane] = word
		}
		lanes[len(words)][lane] = 0x00010203 + 0x04040404*uint32(lane%4)
		for i := range 32 {
			lanes[len(words)+1+i][lane] = uint32(i)
		}
	}
	return (*constants)(unsafe.Pointer(lanes))
}()

// A workspace is a multiple of 64 bytes, so the heap aligns it to a cache line.
type workspace struct {
	states [abreast / field.Lanes][8]vector
	// The rounds compute 16 more words of the schedule than they use, which is quicker than a second loop.
	schedule [80]vector
}

var workspaces = sync.Pool{New: func() any { return new(workspace) }}

// rowsVector is Rows for up to abreast rows. If the processor has AVX-512, it hashes as many as fill whole vectors.
// It returns how many that is.
func rowsVector(out []hash.Digest, columns [][]field.Elem, offset int) int {
	n := len(out) / field.Lanes
	if !cpu.AVX512 || n == 0 {
		return 0
	}
	w := workspaces.Get().(*workspace)
	defer workspaces.Put(w)
	length := (len(columns) + 3) / 4 * 4
	padded := (length + 3 + 15) / 16 * 16
	for first := 0; first < padded; first += 16 {
		// A block's last words may be padding, which is the same in every row.
		block := columns[min(first, len(columns)):min(first+16, len(columns))]
		for j := len(block); j < 16; j++ {
			w.schedule[j] = archsimd.BroadcastInt32x16(0)
		}
		if length/16 == first/16 {
			w.schedule[length%16] = archsimd.BroadcastInt32x16(-1 << 31)
		}
		if first+16 == padded {
			w.schedule[15] = archsimd.BroadcastInt32x16(int32(32 * length))
		}
		for i := range w.states[:n] {
			from := &w.states[i]
			if first == 0 {
				from = &splats.first
			}
			load(&w.schedule, block, offset+i*field.Lanes)
			compress(&w.states[i], from, &w.schedule, &splats.rounds, &splats.counts)
		}
	}
	for i := range w.states[:n] {
		reduce(&w.states[i])
	}
	archsimd.ClearAVXUpperBits()
	for i := range w.states[:n] {
		var hands [field.Lanes][]field.Elem
		words, digests := unsafe.Slice((*field.Elem)(unsafe.Pointer(&w.states[i])), 8*field.Lanes), unsafe.Slice(&out[i*field.Lanes][0], 8*field.Lanes)
		field.Deal(hands[:], words, digests) // which leaves the hands side by side in words
		field.FromInt32s(digests, field.AsInt32s(words))
	}
	return n * field.Lanes
}

// load sets the schedule's first words to the encodings of some rows, which SHA-256 reads with their bytes reversed.
// The columns are in Montgomery's form, 2^32 times their values. Modulo P, 2^-8 is -127·2^16, and 2^-24 is -127.
func load(schedule *[80]vector, columns [][]field.Elem, row int) {
	p, reverse := archsimd.BroadcastUint32x16(field.P), splats.reverse
	low8, low24, factor := archsimd.BroadcastInt32x16(1<<8-1), archsimd.BroadcastInt32x16(1<<24-1), archsimd.BroadcastInt32x16(127)
	for j, column := range columns {
		x := *(*vector)(unsafe.Pointer((*field.Row)(column[row:])))
		x = x.ShiftAllRight(8).Sub(x.And(low8).Mul(factor).ShiftAllLeft(16)) // above -P, and below 2^23
		y := x.ShiftAllRight(24).Sub(x.And(low24).Mul(factor)).ToBits()      // above -P, and at most zero
		schedule[j] = y.Min(y.Add(p)).AsUint8x64().PermuteOrZeroGrouped(reverse).AsInt32x16()
	}
}

// reduce reads the states' words as little-endian, modulo P.
func reduce(state *[8]vector) {
	p := archsimd.BroadcastUint32x16(field.P)
	for i, word := range state {
		x := word.AsUint8x64().PermuteOrZeroGrouped(splats.reverse).AsUint32x16()
		x = x.Min(x.Sub(p))
		state[i] = x.Min(x.Sub(p)).BitsToInt32()
	}
}

// sigma is the standard's Σ0 or Σ1, and little its σ0 or σ1.
func sigma(x, a, b, c vector) vector {
	return x.RotateRight(a).Xor(x.RotateRight(b)).Xor(x.RotateRight(c))
}

func little(x, a, b vector, shift uint64) vector {
	return x.RotateRight(a).Xor(x.RotateRight(b)).Xor(x.ToBits().ShiftAllRight(shift).BitsToInt32())
}

// compress runs the 64 rounds, eight at a time, so that the variables change their roles and never move. Each round waits
// for the one before, so the schedule is computed between them.
func compress(to, from *[8]vector, schedule *[80]vector, rounds *[8][8]vector, by *[32]vector) {
	a, b, c, d, e, f, g, h := from[0], from[1], from[2], from[3], from[4], from[5], from[6], from[7]
	for i, w, k := 0, (*[24]vector)(schedule[:]), &rounds[0]; ; {
		h = h.Add(w[0].Add(k[0])).Add(f.Xor(g).And(e).Xor(g)).Add(sigma(e, by[6], by[11], by[25]))
		d, h = d.Add(h), a.Or(b).And(c).Or(a.And(b)).Add(sigma(a, by[2], by[13], by[22])).Add(h)
		w[16] = w[0].Add(w[9]).Add(little(w[1], by[7], by[18], 3)).Add(little(w[14], by[17], by[19], 10))
		g = g.Add(w[1].Add(k[1])).Add(e.Xor(f).And(d).Xor(f)).Add(sigma(d, by[6], by[11], by[25]))
		c, g = c.Add(g), h.Or(a).And(b).Or(h.And(a)).Add(sigma(h, by[2], by[13], by[22])).Add(g)
		w[17] = w[1].Add(w[10]).Add(little(w[2], by[7], by[18], 3)).Add(little(w[15], by[17], by[19], 10))
		f = f.Add(w[2].Add(k[2])).Add(d.Xor(e).And(c).Xor(e)).Add(sigma(c, by[6], by[11], by[25]))
		b, f = b.Add(f), g.Or(h).And(a).Or(g.And(h)).Add(sigma(g, by[2], by[13], by[22])).Add(f)
		w[18] = w[2].Add(w[11]).Add(little(w[3], by[7], by[18], 3)).Add(little(w[16], by[17], by[19], 10))
		e = e.Add(w[3].Add(k[3])).Add(c.Xor(d).And(b).Xor(d)).Add(sigma(b, by[6], by[11], by[25]))
		a, e = a.Add(e), f.Or(g).And(h).Or(f.And(g)).Add(sigma(f, by[2], by[13], by[22])).Add(e)
		w[19] = w[3].Add(w[12]).Add(little(w[4], by[7], by[18], 3)).Add(little(w[17], by[17], by[19], 10))
		d = d.Add(w[4].Add(k[4])).Add(b.Xor(c).And(a).Xor(c)).Add(sigma(a, by[6], by[11], by[25]))
		h, d = h.Add(d), e.Or(f).And(g).Or(e.And(f)).Add(sigma(e, by[2], by[13], by[22])).Add(d)
		w[20] = w[4].Add(w[13]).Add(little(w[5], by[7], by[18], 3)).Add(little(w[18], by[17], by[19], 10))
		c = c.Add(w[5].Add(k[5])).Add(a.Xor(b).And(h).Xor(b)).Add(sigma(h, by[6], by[11], by[25]))
		g, c = g.Add(c), d.Or(e).And(f).Or(d.And(e)).Add(sigma(d, by[2], by[13], by[22])).Add(c)
		w[21] = w[5].Add(w[14]).Add(little(w[6], by[7], by[18], 3)).Add(little(w[19], by[17], by[19], 10))
		b = b.Add(w[6].Add(k[6])).Add(h.Xor(a).And(g).Xor(a)).Add(sigma(g, by[6], by[11], by[25]))
		f, b = f.Add(b), c.Or(d).And(e).Or(c.And(d)).Add(sigma(c, by[2], by[13], by[22])).Add(b)
		w[22] = w[6].Add(w[15]).Add(little(w[7], by[7], by[18], 3)).Add(little(w[20], by[17], by[19], 10))
		a = a.Add(w[7].Add(k[7])).Add(g.Xor(h).And(f).Xor(h)).Add(sigma(f, by[6], by[11], by[25]))
		e, a = e.Add(a), b.Or(c).And(d).Or(b.And(c)).Add(sigma(b, by[2], by[13], by[22])).Add(a)
		w[23] = w[7].Add(w[16]).Add(little(w[8], by[7], by[18], 3)).Add(little(w[21], by[17], by[19], 10))
		if i++; i == len(rounds) {
			break
		}
		w, k = (*[24]vector)(unsafe.Pointer(&w[8])), &rounds[i]
	}
	to[0], to[1], to[2], to[3] = a.Add(from[0]), b.Add(from[1]), c.Add(from[2]), d.Add(from[3])
	to[4], to[5], to[6], to[7] = e.Add(from[4]), f.Add(from[5]), g.Add(from[6]), h.Add(from[7])
}
