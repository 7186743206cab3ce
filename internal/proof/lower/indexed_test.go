package lower

import (
	"slices"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/model/programs"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
	"github.com/sliceproof/sliceproof/internal/proof/slice"
)

// The forger changes one index, and reads every table there. So only the statement that pins the index can refuse it.
func TestAWrongIndexUnderSeveralTables(t *testing.T) {
	type id = model.TensorID
	run := func(b *programs.Maker, x id) id {
		return b.Requantize(b.Linear(x, 10, 0), []float32{0.01}, tensor.Byte)
	}
	pair := func(b *programs.Maker, x id) id {
		return b.Table2(x, run(b, x), func(a, b int32) int32 { return (a + b) / 2 })
	}
	for name, c := range map[string]struct {
		first  func(b *programs.Maker, x id) id
		change int64
		want   error
	}{
		"the true run":               {run, 0, nil},
		"another run":                {run, 4, slice.ErrMember},
		"the true pair":              {pair, 0, nil},
		"another low part of a pair": {pair, 2, slice.ErrSum},
		"another run of a pair":      {pair, 4 << 8, slice.ErrMember},
	} {
		t.Run(name, func(t *testing.T) {
			b := programs.NewMaker(1)
			x := b.Input(pairedLen)
			y := c.first(b, x)
			parity, half := b.Table(y, func(y int32) int32 { return y % 2 }), b.Table(y, func(y int32) int32 { return y / 2 })
			m := b.Finish([]id{x}, b.Sum(b.Shape(x), tensor.Times(1, b.Whole(parity)), tensor.Times(1, b.Whole(half))))
			a := newAttempt(t, m, model.Slice{End: len(m.Ops)}, [][]byte{slices.Repeat([]byte{100}, pairedLen)})
			if len(a.choices()) != 2 {
				t.Fatalf("the prover chooses %d tensors, and not just the index and the result", len(a.choices()))
			}
			a.moveIndex(c.change)
			a.expect(c.want)
		})
	}
}
