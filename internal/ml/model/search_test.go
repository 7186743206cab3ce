package model

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/tensor"
)

// edges draws about so many ascending numbers, which crowd near zero.
func edges(r *rand.Rand, n, leastShift int) (list []int32) {
	for range n {
		list = append(list, int32(r.Uint32())>>(leastShift+r.IntN(32-leastShift)))
	}
	slices.Sort(list)
	return slices.Compact(list)
}

func TestAStepIndexHoldsEachInputsStep(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 0))
	for n := range 400 {
		var list []Step
		inputs := append(edges(r, 50, 0), math.MinInt32, math.MaxInt32)
		for i, from := range edges(r, 1+n/2, n%32) {
			list, inputs = append(list, Step{from, int32(i)}), append(inputs, from-1, from, from+1)
		}
		shape := tensor.Shape{len(inputs)}
		out := tensor.NewArray(tensor.Heap, shape, 1, tensor.Int32)
		(&Steps{Lists: [][]Step{list}}).run(out, func(TensorID) *tensor.Array { return tensor.Ints(shape, inputs) })
		for i, x := range inputs {
			if want := FindStep(list, x); int(out.Ints[i]) != want {
				t.Fatalf("%d is in step %d of %v, not %d", x, want, list, out.Ints[i])
			}
		}
	}
}

func TestASplitSendsEachRequestByItsSet(t *testing.T) {
	r := rand.New(rand.NewPCG(2, 0))
	for n := range 200 {
		set := Set(edges(r, n%5, 27))
		if n%2 == 0 {
			set = set.complement()
		}
		features := append(edges(r, 100, 26), MaxTableRows)
		leaves := make([]int32, len(features))
		(&Tree{Splits: []Split{{Set: set, Children: [2]int{^0, ^1}}}}).descend(leaves, features)
		for k, x := range features {
			if set.Has(x) != (leaves[k] == 1) {
				t.Fatalf("the set %v sends %d to leaf %d", set, x, leaves[k])
			}
		}
	}
}
