package rs_test

import (
	"fmt"
	"math/bits"
	"slices"
	"sync"
	"testing"

	"github.com/consensys/gnark-crypto/field/koalabear"
	"github.com/consensys/gnark-crypto/field/koalabear/fft"

	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/kerneltest"
	"github.com/sliceproof/sliceproof/internal/zk/rs"
)

// symbol is position i of the codeword of length 2^logN, by Horner's rule.
func symbol(message []field.Elem, logN, i int) (y field.Elem) {
	x := field.RootOfUnity(logN).Exp(bits.Reverse64(uint64(i)) >> (64 - logN))
	for _, c := range slices.Backward(message) {
		y = y.Mul(x).Add(c)
	}
	return y
}

// This comes first, while the twiddle table still has to grow.
func TestEncodeConcurrently(t *testing.T) {
	var wg sync.WaitGroup
	for logN := 1; logN < 18; logN++ {
		wg.Go(func() {
			message, codeword := kerneltest.NewSource(0).Elems(1<<logN/2), make([]field.Elem, 1<<logN)
			rs.Encode(codeword, message)
			if last := len(codeword) - 1; codeword[last] != symbol(message, logN, last) {
				t.Errorf("length 2^%d: wrong last symbol", logN)
			}
		})
	}
	wg.Wait()
}

func TestEncodeEvaluates(t *testing.T) {
	kerneltest.EachCPU(t, func(t *testing.T) {
		for logN := range 9 {
			for logK := range logN + 1 {
				message, codeword := kerneltest.NewSource(0).Elems(1<<logK), make([]field.Elem, 1<<logN)
				rs.Encode(codeword, message)
				for i, got := range codeword {
					if want := symbol(message, logN, i); got != want {
						t.Fatalf("2^%d to 2^%d: position %d is %v, want %v", logK, logN, i, got, want)
					}
				}
			}
		}
	})
}

func FuzzEncodeParts(f *testing.F) {
	for seed := range uint64(kerneltest.Styles) {
		for logK := range uint8(14) {
			f.Add(seed, logK)
		}
	}
	f.Fuzz(func(t *testing.T, seed uint64, logK uint8) {
		src := kerneltest.NewSource(seed + uint64(logK)*kerneltest.Styles)
		message := src.Elems(1 << (logK % 14))
		codeword, scratch := make([]field.Elem, len(message)<<src.IntN(4)), make([]field.Elem, len(message))
		rs.Encode(codeword, message)
		kerneltest.EachCPU(t, func(t *testing.T) {
			for size := 1; size <= len(message); size *= 2 {
				all := src.Perm(len(codeword) / size)
				for _, count := range []int{0, 1, 3, 40, len(all)} {
					parts := slices.Sorted(slices.Values(all[:min(count, len(all))]))
					got := make([]field.Elem, len(parts)*size)
					rs.EncodeParts(got, message, parts, size, scratch)
					for i, p := range parts {
						if !slices.Equal(got[i*size:][:size], codeword[p*size:][:size]) {
							t.Fatalf("part %d, of %d with %d symbols each, is wrong", p, len(parts), size)
						}
					}
				}
			}
		})
	})
}

func TestEncodeLongest(t *testing.T) {
	src := kerneltest.NewSource(0)
	message, codeword := src.Elems(1<<16), make([]field.Elem, 1<<field.TwoAdicity)
	rs.Encode(codeword, message)
	for _, i := range append(src.Perm(20), src.IntN(len(codeword)), len(codeword)/2, len(codeword)-1) {
		if got, want := codeword[i], symbol(message, field.TwoAdicity, i); got != want {
			t.Fatalf("position %d is %v, want %v", i, got, want)
		}
	}
}

func FuzzEncodeMatchesGnark(f *testing.F) {
	for seed := range uint64(kerneltest.Styles) {
		for logK := range uint8(16) {
			f.Add(seed, logK, uint8(seed))
		}
	}
	f.Fuzz(func(t *testing.T, seed uint64, logK, logRate uint8) {
		message := kerneltest.NewSource(seed).Elems(1 << (logK % 16))
		want := make([]koalabear.Element, len(message)<<(logRate%5))
		for i, c := range message {
			want[i].SetUint64(uint64(c.Uint32()))
		}
		fft.NewDomain(uint64(len(want))).FFT(want, fft.DIF)
		kerneltest.EachCPU(t, func(t *testing.T) {
			codeword, before := make([]field.Elem, len(want)), slices.Clone(message)
			// The count is the whole process's, and rounds down: several runs leave the runtime's own out.
			if n := testing.AllocsPerRun(5, func() { rs.Encode(codeword, message) }); n > 0 || !slices.Equal(message, before) {
				t.Fatalf("Encode allocated (%v times) or changed the message", n)
			}
			for i, got := range codeword {
				if got != field.New(uint32(want[i].Uint64())) {
					t.Fatalf("position %d is %v, want %v", i, got, want[i].Uint64())
				}
			}
		})
	})
}

func BenchmarkEncode(b *testing.B) {
	for _, logK := range []int{13, 16, 18} {
		message, codeword := kerneltest.NewSource(0).Elems(1<<logK), make([]field.Elem, 2<<logK)
		measure := func(b *testing.B, encode func()) {
			encode()
			for b.Loop() {
				encode()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(codeword)), "ns/symbol")
		}
		b.Run(fmt.Sprintf("2^%d", logK), func(b *testing.B) {
			kerneltest.EachCPU(b, func(b *testing.B) { measure(b, func() { rs.Encode(codeword, message) }) })
			b.Run("parts", func(b *testing.B) { // as many as an opening wants
				parts, size := make([]int, 208), len(codeword)>>13
				for i := range parts {
					parts[i] = i << 13 / len(parts)
				}
				dst := make([]field.Elem, len(parts)*size)
				kerneltest.EachCPU(b, func(b *testing.B) { measure(b, func() { rs.EncodeParts(dst, message, parts, size, codeword) }) })
			})
			b.Run("gnark", func(b *testing.B) {
				domain, values := fft.NewDomain(uint64(len(codeword))), make([]koalabear.Element, len(codeword))
				measure(b, func() { domain.FFT(values, fft.DIF, fft.WithNbTasks(1)) })
			})
		})
	}
}
