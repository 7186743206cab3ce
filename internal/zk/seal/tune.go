package seal

import (
	"math"

	"github.com/sliceproof/sliceproof/internal/zk/circuit"
	"github.com/sliceproof/sliceproof/internal/zk/soundness"
	"github.com/sliceproof/sliceproof/internal/zk/whir"
)

// Prices are what a verifier's hash is worth, in nanoseconds of proving.
type Prices struct {
	// Stack is what one costs the seal's prover. Seal stands for the 32 bytes that one adds to every receipt.
	Stack, Seal int64
	// Code is that of the seal's own matrices. Twice the rate saves a quarter of a seal's time, and adds a fifth to its length.
	Code whir.Code
}

var (
	wiringRadii  = []int{3, 4, 5, 6, 8}
	witnessCodes = []whir.Code{{LogRate: 1}, {LogRate: 2}, {LogRate: 1, Johnson: 8}, {LogRate: 2, Johnson: 4}, {LogRate: 3, Johnson: 4}}
)

// minSealLogRows leaves room for the pads.
const minSealLogRows = 13

// Tune chooses the cheapest kind for stacks of so many units, and commits to its seal's wiring.
func Tune(form circuit.Form, units int, prices Prices) Kind {
	s := circuit.Stack{Form: form, Units: units}
	// Anyone can commit to a wiring, so none is taken to be a codeword.
	goal, least := whir.Goal{Bits: soundness.Target, Hash: prices.Stack}, int64(math.MaxInt64)
	for _, johnson := range wiringRadii {
		goal.First = whir.Code{LogRate: form.LogRate, Johnson: johnson}
		if params, cost := goal.Tune(s.WiringLayouts()...); cost < least {
			s.Wirings, least = params, cost
		}
	}
	goal, logRows := goal.Choose(witnessCodes, s.WitnessLayouts)
	s.Witness, _ = goal.Tune(s.WitnessLayouts(logRows)...)

	recorded := Record(s)
	var shape circuit.Shape
	shape.Hashes, shape.Gates, _ = recorded.Size()
	goal, logRows = whir.Goal{Bits: soundness.Target, Hash: prices.Seal}.Choose([]whir.Code{prices.Code}, shape.Layouts)
	shape.Opening = goal.TuneHiding(shape.Layouts(max(logRows, minSealLogRows))...)
	shape.Opening.Outer = true
	return Kind{Stack: s, Key: recorded.Key(shape)}
}
