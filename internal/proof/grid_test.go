package proof

// An experiment: what a seal's rate and grinding cost, in time and in bytes.

import (
	"context"
	"fmt"
	"testing"

	"github.com/sliceproof/sliceproof/internal/zk/arena"
	"github.com/sliceproof/sliceproof/internal/zk/circuit"
	"github.com/sliceproof/sliceproof/internal/zk/soundness"
	"github.com/sliceproof/sliceproof/internal/zk/whir"
)

func TestSealGrid(t *testing.T) {
	var all party
	all.add(newProver(smallModels()[3], 1, 1, 64), 64)
	c, s, _ := all.members[0].start()
	input := must(c.metInput(c.last(), s, all.members[0].Children))
	w := &stopwatch{wall: map[string][]float64{}, core: map[string][]float64{}}
	var steps []func()
	for _, rate := range []int{2, 3, 4} {
		for _, price := range []int64{200_000, 40_000, 8_000} {
			recorded := c.join(c.last())
			var shape circuit.Shape
			shape.Hashes, shape.Gates, shape.Wides = recorded.Size()
			goal, logRows := whir.Goal{Bits: soundness.Target, Hash: price}.Choose([]whir.Code{{LogRate: rate, Johnson: 3}}, shape.Layouts)
			shape.Opening = goal.TuneHiding(shape.Layouts(max(logRows, 13))...)
			shape.Opening.Outer = true
			recorded.Keep(new(arena.Arena), shape)
			size := 16 * len(must(recorded.ProveHidden(context.Background(), shape, input, [32]byte{}))) / 1000
			name := fmt.Sprintf("\nrate %d price %d %v %d KB", rate, price, shape.Opening, size)
			steps = append(steps, func() {
				w.time(name, func() { must(recorded.ProveHidden(context.Background(), shape, input, [32]byte{byte(w.batch)})) })
			})
		}
	}
	for ; w.batch < 15; w.batch++ {
		for _, step := range steps {
			step()
		}
	}
	fmt.Println(w)
}
