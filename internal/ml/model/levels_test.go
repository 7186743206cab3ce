package model

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/tensor"
	"github.com/sliceproof/sliceproof/internal/zk/cpu"
)

// eachKernel runs a test with the processor's vectors, and without.
func eachKernel(test func()) {
	defer func(has bool) { cpu.AVX2 = has }(cpu.AVX2)
	test()
	cpu.AVX2 = false
	test()
}

// weightsByDefinition tries every level in turn.
func weightsByDefinition(f *Softmax, steps []int32, isHidden []int32) []int32 {
	level := int32(math.MinInt32)
	for key, step := range steps {
		if isHidden[key] == 0 {
			level = max(level, step)
		}
	}
	for ; ; level++ {
		weights, total := make([]int32, len(steps)), int32(0)
		for key, step := range steps {
			if isHidden[key] == 0 && int(level-step) < len(f.Powers) {
				weights[key] = f.Powers[level-step]
			}
			total += weights[key]
		}
		if total <= f.Powers[0] {
			return weights
		}
	}
}

// The powers need not fall evenly, so the search's guesses may be far off.
func TestEveryQueryGetsItsLeastLevel(t *testing.T) {
	eachKernel(func() {
		r := rand.New(rand.NewPCG(3, 0))
		for n := range 150 {
			f := &Softmax{In: 0, Hidden: 1, Log: r.Int32N(12), Powers: []int32{1 + r.Int32N(math.MaxInt16)}}
			for p := f.Powers[0]; p > 0; f.Powers = append(f.Powers, p) {
				p -= min(p-p/2, r.Int32N(2+p>>(n%8+len(f.Powers)/50%3)))
			}
			keys, queries, spread := 1+r.IntN(40), 1+r.IntN(150), int32(1)<<r.IntN(28)
			in := [2][]int32{make([]int32, keys*queries), make([]int32, keys*queries)}
			for i := range in[0] {
				in[0][i], in[1][i] = r.Int32N(2*spread)-spread, min(1, r.Int32N(1+int32(n%3*i%queries%7)))
			}
			out := tensor.NewArray(tensor.Heap, tensor.Shape{keys, queries}, 1, tensor.Int32)
			f.run(out, func(id TensorID) *tensor.Array { return tensor.Ints(out.Shape, in[id]) })
			for query := range queries {
				var steps, isHidden []int32
				for i := query; i < len(in[0]); i += queries {
					steps, isHidden = append(steps, -(-in[0][i]>>f.Log)), append(isHidden, in[1][i])
				}
				for key, want := range weightsByDefinition(f, steps, isHidden) {
					if got := out.Ints[key*queries+query]; got != want {
						t.Fatalf("case %d: key %d of query %d weighs %d, not %d", n, key, query, got, want)
					}
				}
			}
		}
	})
}

func TestEachInputIsInItsRun(t *testing.T) {
	xs := append(edges(rand.New(rand.NewPCG(4, 0)), 500, 0), math.MinInt32, math.MaxInt32)
	for bit := range 31 {
		xs = append(xs, 1<<bit-1, 1<<bit, -1<<bit, -1<<bit-1)
	}
	runs, logs := make([]int32, len(xs)), make([]int32, len(xs))
	eachKernel(func() {
		for n := range int32(17 * 16) {
			g := Grid{Finest: n % 17, Digits: 1 + n/17}
			g.Runs(runs, logs, xs, -5)
			for i, x := range xs {
				if start, log := g.Span(runs[i] - 5); log != logs[i] || int64(x) < start || int64(x) >= start+1<<log {
					t.Fatalf("%v: %d is not in the run of 2^%d from %d", g, x, logs[i], start)
				}
			}
		}
	})
}
