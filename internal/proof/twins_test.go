package proof

import (
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/model/programs"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
)

// A join's circuit is a recording of the slice's verifier, here with twins and a table at their index.
func TestASliceWithTwinsIsJoinedAndSealed(t *testing.T) {
	const channels, rows = 515, 1024
	b := programs.NewMaker(1)
	x := b.Input(4)
	var steps [][]model.Step
	for c := range int32(channels) {
		steps = append(steps, []model.Step{{From: 0, Value: 1}, {From: 1 + c%200, Value: 2}, {From: 220, Value: 7}})
	}
	y := b.Steps(b.Sum(tensor.Shape{channels}, tensor.Times(1, tensor.At(x, tensor.First))), steps...)
	square := b.Table(y, func(y int32) int32 { return y * y })
	both := b.Sum(b.Shape(y), tensor.Times(1, b.Whole(y)), tensor.Times(1, b.Whole(square)))
	m := b.Finish([]model.TensorID{x}, b.Dense(both, 3))

	p := newProver(m, 1, rows)
	if s := p.manifest.plans[0].Lowerings[0][0]; len(s.Lists(rows)) != len(s.Lists(1))+1 {
		t.Fatal("the slice has no square")
	}
	batch, claims := newBatch(p, 5, rows, 1)
	err := p.ProveBatch(t.Context(), batch, claims, nil)
	if err == nil {
		err = batch.Tree(p.manifest.card).Verify()
	}
	if err != nil {
		t.Error(err)
	}
}
