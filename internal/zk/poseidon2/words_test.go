//go:build goexperiment.simd && amd64

package poseidon2

import (
	"math"
	"testing"
	"unsafe"

	"github.com/sliceproof/sliceproof/internal/zk/cpu"
	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/kerneltest"
)

// termRange is where a term with the factor f is said to stay.
func termRange(f float64) (least, most int64) {
	switch {
	case f == 1 || f == 2:
		return 0, field.P - 1
	case f > 2:
		return -field.P * 1002 / 1000, field.P * 1002 / 1000
	case math.Abs(f) <= 1.0/128:
		return math.MinInt32, math.MaxInt32
	case f > 0:
		return 0, field.P * 4 / 3
	}
	return -field.P / 15, field.P + field.P/240
}

// No hash would drive the terms to the ends of their ranges, on which exactness depends.
// This test plants them there, with sums at the ends and the middle of theirs.
func TestWordsAreExactAtTheirBounds(t *testing.T) {
	if !cpu.AVX2 {
		t.Skip("needs AVX2")
	}
	b := aligned[words](new(batchSpace)[:])
	g := &b[0]
	lanes := func(v *u32x8) *[8]uint32 { return (*[8]uint32)(unsafe.Pointer(v)) }
	word := func(x int64) field.Elem { return field.Elem((x%field.P + field.P) % field.P) }
	for p, k := range map[*Instance]*wordConstants{Narrow: narrowWords, Wide: wideWords} {
		type planted struct {
			at     *u32x8
			f      field.Elem
			float  float64
			weight uint32
			was    [8]int64
		}
		var terms []planted
		for j, at := range k.pairAt[:k.pairs] {
			d := p.diagonal[at[0]]
			terms = append(terms, planted{at: &g.pairMeans[0][j], f: d.Square(), float: asFloat(d) * asFloat(d), weight: 2})
		}
		for j, at := range k.singleAt[:k.singles] {
			terms = append(terms, planted{at: &g.singles[j], f: p.diagonal[at], float: asFloat(p.diagonal[at]), weight: 1})
		}
		for trial := range 20_000 {
			src := kerneltest.NewSource(uint64(trial))
			var sums [8]field.Elem
			for lane := range sums {
				cubed := src.Elem()
				sums[lane] = src.Elem()
				lanes(&g.cubed)[lane], lanes(&g.rest)[lane] = uint32(cubed), uint32(sums[lane].Sub(cubed))
				for i := range terms {
					least, most := termRange(terms[i].float)
					near := src.Int64N(1 << src.IntN(18))
					x := [...]int64{least + near, most - near, least + src.Int64N(most-least)}[src.IntN(3)]
					terms[i].was[lane], lanes(terms[i].at)[lane] = x, uint32(x)
				}
			}
			b.partialRound(k, &k.partial[1], 0)
			for lane, sum := range sums {
				var rest field.Elem
				for _, term := range terms {
					least, most := termRange(term.float)
					got, want := int64(lanes(term.at)[lane]), word(term.was[lane]).Mul(term.f).Add(sum)
					if least < 0 {
						got = int64(int32(got))
					}
					if got < least || got > most || word(got) != want {
						t.Fatalf("width %d: %g·%d + %d is %d, want %d", p.Width, term.float, term.was[lane], uint32(sum), got, uint32(want))
					}
					rest = rest.Add(want.Mul(field.New(term.weight)))
				}
				if got := lanes(&g.rest)[lane]; got != uint32(rest) {
					t.Fatalf("width %d: the terms add up to %d, want %d", p.Width, got, uint32(rest))
				}
			}
		}
	}
}
