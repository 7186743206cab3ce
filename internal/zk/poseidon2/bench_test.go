package poseidon2_test

import (
	"fmt"
	"testing"

	"github.com/consensys/gnark-crypto/field/koalabear"
	gnark "github.com/consensys/gnark-crypto/field/koalabear/poseidon2"

	"github.com/sliceproof/sliceproof/internal/zk/kerneltest"
	"github.com/sliceproof/sliceproof/internal/zk/poseidon2"
)

const benchRows = 1024

// measure reports the time of one of the permutations that f performs.
func measure(b *testing.B, permutations int, f func()) {
	kerneltest.EachCPU(b, func(b *testing.B) {
		for b.Loop() {
			f()
		}
		b.ReportMetric(float64(b.Elapsed())/float64(b.N*permutations), "ns/perm")
	})
}

func eachWidth(b *testing.B, f func(*testing.B, instance)) {
	for _, p := range instances {
		b.Run(fmt.Sprint("width=", p.Width), func(b *testing.B) { f(b, p) })
	}
}

func BenchmarkCompress(b *testing.B) {
	eachWidth(b, func(b *testing.B, p instance) {
		var d digest
		measure(b, 1, func() { d = p.Compress(d, d[:]) })
	})
}

func BenchmarkHashRows(b *testing.B) {
	columns, out := kerneltest.NewSource(0).Columns(64, benchRows), make([]digest, benchRows)
	eachWidth(b, func(b *testing.B, p instance) {
		measure(b, benchRows*len(columns)/p.Rate(), func() { p.HashRows(out, digest{}, columns, 0) })
	})
}

// The columns are as in a commitment: 128 MiB of them, 2^19 bytes apart.
func BenchmarkHashRowsFromMemory(b *testing.B) {
	const height = 1 << 17
	columns, out, offset := kerneltest.NewSource(0).Columns(256, height), make([]digest, benchRows), 0
	eachWidth(b, func(b *testing.B, p instance) {
		measure(b, benchRows*len(columns)/p.Rate(), func() {
			p.HashRows(out, digest{}, columns, offset)
			offset = (offset + benchRows) % height
		})
	})
}

func BenchmarkCompressPairs(b *testing.B) {
	digests := make([]digest, 2*benchRows)
	measure(b, benchRows, func() { poseidon2.CompressPairs(digests[:benchRows], digests) })
}

func BenchmarkGrind(b *testing.B) {
	measure(b, benchRows, func() { poseidon2.Grind(digest{}, 30, 0, benchRows) })
}

func BenchmarkTrace(b *testing.B) {
	eachWidth(b, func(b *testing.B, p instance) {
		src := kerneltest.NewSource(0)
		in, sboxes := src.Columns(p.Width, benchRows), src.Columns(p.SBoxes(), benchRows)
		measure(b, benchRows, func() { p.Trace(sboxes, in) })
	})
}

// gnark-crypto's assembly is for its own instance, with 6 full and 21 partial
// rounds: 117 S-boxes to our 148.
func BenchmarkGnark(b *testing.B) {
	const width = 512
	h, matrix, out := gnark.NewPermutation(16, 6, 21), make([]koalabear.Element, 16*width), make([][8]koalabear.Element, 16)
	b.Run("single", func(b *testing.B) {
		for b.Loop() {
			_ = h.Permutation(matrix[:16]) // fails only on a wrong length
		}
	})
	b.Run("rows", func(b *testing.B) {
		for b.Loop() {
			h.Compressx16Columns(matrix, width, out)
		}
		b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(out)*width/8), "ns/perm")
	})
}
