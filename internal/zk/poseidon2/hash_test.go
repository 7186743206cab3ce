package poseidon2_test

import (
	"math"
	"slices"
	"testing"

	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/kerneltest"
	"github.com/sliceproof/sliceproof/internal/zk/poseidon2"
)

type (
	digest   = poseidon2.Digest
	instance = *poseidon2.Instance
)

var instances = []instance{poseidon2.Narrow, poseidon2.Wide}

// permute is the permutation as a constraint system sees it, from the exported
// constants and layers. It returns the S-boxes' inputs.
func permute(p instance, s []field.Elem) (sboxes []field.Elem) {
	sbox := func(i int, c field.Elem) {
		sboxes = append(sboxes, s[i].Add(c))
		s[i] = s[i].Add(c).Exp(3)
	}
	poseidon2.External(s)
	for r, constants := range p.Full {
		if r == poseidon2.FullRounds/2 {
			for _, c := range p.Partial {
				sbox(0, c)
				p.Internal(s)
			}
		}
		for i, c := range constants {
			sbox(i, c)
		}
		poseidon2.External(s)
	}
	return sboxes
}

func absorb(p instance, state digest, block []field.Elem) digest {
	s := make([]field.Elem, p.Width)
	copy(s, append(state[:], block...))
	permute(p, s)
	for i := range state {
		state[i] = state[i].Add(s[i])
	}
	return state
}

func compress(left, right digest) digest { return absorb(poseidon2.Narrow, left, right[:]) }

// fuzz runs check on every instruction set, for sizes on both sides of a batch's.
func fuzz(f *testing.F, check func(t *testing.T, src *kerneltest.Source, rows int)) {
	for seed := range uint64(kerneltest.Styles) {
		for _, rows := range []uint8{0, 1, 7, 8, 16, 31, 32, 33, 48, 64, 71, 200} {
			f.Add(seed, rows)
		}
	}
	f.Fuzz(func(t *testing.T, seed uint64, rows uint8) {
		kerneltest.EachCPU(t, func(t *testing.T) { check(t, kerneltest.NewSource(seed), int(rows)) })
	})
}

func FuzzHashRows(f *testing.F) {
	fuzz(f, func(t *testing.T, src *kerneltest.Source, rows int) {
		for _, p := range instances {
			for _, width := range []int{0, 1 + src.IntN(p.Rate()-1), p.Rate(), p.Rate() + 1 + src.IntN(40)} {
				offset, iv := src.IntN(20), digest(src.Elems(8))
				columns := src.Columns(width, offset+rows+40*src.IntN(2))
				out := make([]digest, rows)
				p.HashRows(out, iv, columns, offset)
				for i, got := range out {
					want := iv
					for group := range slices.Chunk(columns, p.Rate()) {
						var block []field.Elem
						for _, column := range group {
							block = append(block, column[offset+i])
						}
						want = absorb(p, want, block)
					}
					if got != want {
						t.Fatalf("width %d, %d columns, row %d: got %v, want %v", p.Width, width, i, got, want)
					}
				}
			}
		}
	})
}

func FuzzCompressPairs(f *testing.F) {
	fuzz(f, func(t *testing.T, src *kerneltest.Source, rows int) {
		var children, want []digest
		for range rows {
			left, right := digest(src.Elems(8)), digest(src.Elems(8))
			children, want = append(children, left, right), append(want, compress(left, right))
			if got := poseidon2.Compress(left, right); got != compress(left, right) {
				t.Fatalf("Compress(%v, %v) = %v", left, right, got)
			}
		}
		for _, parents := range [][]digest{make([]digest, rows), children[:rows]} {
			if poseidon2.CompressPairs(parents, children); !slices.Equal(parents, want) {
				t.Fatalf("got %v, want %v", parents, want)
			}
		}
	})
}

func FuzzCompressTriples(f *testing.F) {
	fuzz(f, func(t *testing.T, src *kerneltest.Source, rows int) {
		var children, want []digest
		for range rows {
			in := src.Elems(24)
			children = append(children, digest(in), digest(in[8:]), digest(in[16:]))
			want = append(want, absorb(poseidon2.Wide, digest(in), in[8:]))
		}
		if poseidon2.Wide.CompressEach(children[:rows], children); !slices.Equal(children[:rows], want) {
			t.Fatalf("got %v, want %v", children[:rows], want)
		}
	})
}

func FuzzGrind(f *testing.F) {
	fuzz(f, func(t *testing.T, src *kerneltest.Source, rows int) {
		for _, from := range []uint32{0, field.P - 20, math.MaxUint32 - uint32(rows)} {
			seed, bits, to := digest(src.Elems(8)), src.IntN(9), from+uint32(rows)
			want := from
			for want < to && compress(seed, digest{field.New(want)})[0].Uint32()%(1<<bits) != 0 {
				want++
			}
			if got, ok := poseidon2.Grind(seed, bits, from, to); ok != (want < to) || ok && got != want {
				t.Fatalf("%d bits in [%d, %d): got %d, %t, want %d", bits, from, to, got, ok, want)
			}
		}
		if _, ok := poseidon2.Grind(digest{}, 4, 1000, 10); ok {
			t.Fatal("found a nonce in an empty range")
		}
	})
}

func FuzzTrace(f *testing.F) {
	fuzz(f, func(t *testing.T, src *kerneltest.Source, rows int) {
		for _, p := range instances {
			in, sboxes := src.Columns(p.Width, rows), src.Columns(p.SBoxes(), rows)
			p.Trace(sboxes, in)
			for row := range rows {
				var s []field.Elem
				for _, column := range in {
					s = append(s, column[row])
				}
				for i, want := range permute(p, s) {
					if got := sboxes[i][row]; got != want {
						t.Fatalf("width %d, row %d, S-box %d: got %v, want %v", p.Width, row, i, got, want)
					}
				}
			}
		}
	})
}

func TestNoAllocations(t *testing.T) {
	for _, p := range instances {
		columns, digests := kerneltest.NewSource(0).Columns(p.Width+p.SBoxes(), 48), make([]digest, 96)
		kerneltest.EachCPU(t, func(t *testing.T) {
			if n := testing.AllocsPerRun(3, func() {
				p.HashRows(digests[:48], digest{}, columns[:17], 0)
				poseidon2.CompressPairs(digests[:48], digests)
				poseidon2.Grind(digest{}, 6, 0, 100)
				p.Trace(columns[p.Width:], columns[:p.Width])
			}); n > 0 {
				t.Errorf("%v allocations", n)
			}
		})
	}
}
