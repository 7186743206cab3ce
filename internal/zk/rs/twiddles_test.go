package rs

import (
	"slices"
	"testing"

	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/kerneltest"
)

// Every block has its own twiddles, so some meet these words with extreme halves of their own.
func TestProductsOfWordsWithExtremeHalves(t *testing.T) {
	var edges []field.Elem
	for _, high := range []field.Elem{0, field.P>>16 - 1} {
		for _, low := range []field.Elem{0, 1<<15 - 1, 1 << 15, 1<<16 - 1} {
			edges = append(edges, high<<16|low)
		}
	}
	edges = append(edges, field.P-1)
	const blocks, size = 1 << 14, 64
	twiddles := twiddlesFor(4 * blocks)
	kerneltest.EachCPU(t, func(t *testing.T) {
		src := kerneltest.NewSource(0)
		for block := range blocks {
			want, got := make([]field.Elem, size), make([]field.Elem, size)
			for i := range want {
				want[i] = edges[src.IntN(len(edges))]
			}
			if !splitVector(got, want, 4, block, twiddles) {
				t.Skip("no vector kernel")
			}
			splitPlain(want, twiddles.words[block])
			splitPlain(want[:size/2], twiddles.words[2*block])
			splitPlain(want[size/2:], twiddles.words[2*block+1])
			if !slices.Equal(got, want) {
				t.Fatalf("block %d is wrong", block)
			}
		}
	})
}
