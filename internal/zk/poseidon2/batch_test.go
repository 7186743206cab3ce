//go:build goexperiment.simd && amd64

package poseidon2

import (
	"math/rand/v2"
	"testing"
	"unsafe"

	"github.com/sliceproof/sliceproof/internal/zk/cpu"
	"github.com/sliceproof/sliceproof/internal/zk/field"
)

// A hash's inner values are random, so no input to the kernels would drive them
// to the bounds on which exactness depends. This test plants such values.

func TestBatchIsExactAtItsBounds(t *testing.T) {
	if cpu.AVX512 {
		b := aligned[batch8](new(batchSpace)[:])
		checkBounds(t, b[:], b.fullRound, &k8.full[0], func() { b.partialRounds(nil) })
	}
	if cpu.AVX2 {
		b := aligned[batch4](new(batchSpace)[:])
		checkBounds(t, b[:], b.fullRound, &k4.full[0], func() { b.partialRounds(nil) })
	}
}

func checkBounds[lanes any](t *testing.T, b []group[lanes], fullRound func(*[Width]lanes), c *[Width]lanes, partialRounds func()) {
	const sboxBound = 42 * field.P // 2^36.4
	perGroup := batchRows / len(b)
	at := func(l *lanes, row int) *float64 { return (*float64)(unsafe.Add(unsafe.Pointer(l), row%perGroup*8)) }
	random := rand.New(rand.NewPCG(1, 1))

	check := func(name string, bound int64, step func(), reference func(*[Width]field.Elem)) {
		var want [batchRows][Width]field.Elem
		for row := range want {
			g := &b[row/perGroup]
			for i := range Width {
				x := (bound - random.Int64N(1<<24)) * (1 - 2*random.Int64N(2))
				*at(&g.state[i], row), *at(&g.sums[i%4], row), want[row][i] = float64(x), 0, field.FromInt(x)
			}
			reference(&want[row])
		}
		step()
		for row := range want {
			g := &b[row/perGroup]
			for i := range Width {
				x := *at(&g.state[i], row) + *at(&g.sums[i%4], row)
				if max(x, -x) > sboxBound-field.P || float64(int64(x)) != x || field.FromInt(int64(x)) != want[row][i] {
					t.Fatalf("%s: element %d is %f, want %v", name, i, x, want[row][i])
				}
			}
		}
	}
	for range 200 {
		check("full round", sboxBound, func() { fullRound(c) }, func(s *[Width]field.Elem) {
			for i := range s {
				s[i] = s[i].Add(FullConstants[0][i]).Exp(3)
			}
			External(s)
		})
		check("partial rounds", 19*field.P, partialRounds, func(s *[Width]field.Elem) {
			for _, c := range PartialConstants {
				s[0] = s[0].Add(c).Exp(3)
				Internal(s)
			}
		})
	}
}
