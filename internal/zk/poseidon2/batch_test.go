//go:build goexperiment.simd && amd64

package poseidon2

import (
	"math/rand/v2"
	"testing"
	"unsafe"

	"github.com/sliceproof/sliceproof/internal/zk/cpu"
	"github.com/sliceproof/sliceproof/internal/zk/field"
)

// Inputs don't drive the unreduced values to the bounds on which exactness depends.
// This test plants them there.
func TestFloatsAreExactAtTheirBounds(t *testing.T) {
	if !cpu.AVX512 {
		t.Skip("needs AVX-512")
	}
	b := aligned[floats](new(batchSpace)[:])
	for p, k := range map[*Instance]*floatConstants{Narrow: narrowFloats, Wide: wideFloats} {
		checkBounds(t, p, b[:], func() { b.fullRound(k, &k.full[0]) }, func() { b.partialRounds(k, nil) })
	}
}

func checkBounds(t *testing.T, p *Instance, b []floatGroup, fullRound, partialRounds func()) {
	const sboxBound = 60 * field.P // 2^36.9
	perGroup := batchRows / len(b)
	at := func(l *f64x8, row int) *float64 { return (*float64)(unsafe.Add(unsafe.Pointer(l), row%perGroup*8)) }
	random := rand.New(rand.NewPCG(1, 1))

	// An element is its part in the state plus the sum of the parts in its place of
	// every block. If all have one sign, it is as large as the bound.
	check := func(name string, bound int64, step func(), reference func([]field.Elem)) {
		var want [batchRows][]field.Elem
		for row := range want {
			g, parts := &b[row/perGroup], make([]int64, p.Width)
			var sums [4]int64
			for i := range parts {
				parts[i] = bound/int64(p.Width/4+1) - random.Int64N(1<<24)
				if row%2 == 0 && random.IntN(2) == 0 || row%2 == 1 && row>>(1+i%4)&1 == 0 {
					parts[i] = -parts[i]
				}
				sums[i%4] += parts[i]
			}
			for i, x := range parts {
				*at(&g.state[i], row), *at(&g.sums[i%4], row) = float64(x), float64(sums[i%4])
				want[row] = append(want[row], field.FromInt(x+sums[i%4]))
			}
			reference(want[row])
		}
		step()
		for row := range want {
			g := &b[row/perGroup]
			for i := range p.Width {
				x := *at(&g.state[i], row) + *at(&g.sums[i%4], row)
				if max(x, -x) > sboxBound-field.P || float64(int64(x)) != x || field.FromInt(int64(x)) != want[row][i] {
					t.Fatalf("width %d, %s: element %d is %f, want %v", p.Width, name, i, x, want[row][i])
				}
			}
		}
	}
	for range 200 {
		check("full round", sboxBound, fullRound, func(s []field.Elem) {
			for i := range s {
				s[i] = s[i].Add(p.Full[0][i]).Exp(3)
			}
			External(s)
		})
		check("partial rounds", 26*field.P, partialRounds, func(s []field.Elem) {
			for _, c := range p.Partial {
				s[0] = s[0].Add(c).Exp(3)
				p.Internal(s)
			}
		})
	}
}
