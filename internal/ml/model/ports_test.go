package model_test

import (
	"slices"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/model/programs"
	"github.com/sliceproof/sliceproof/receipt"
)

func TestWideNumbersGoInAndOut(t *testing.T) {
	for _, r := range []receipt.Reading{{}, {Max: 1}, {Max: 4095}, {Max: 65535}, {Rows: 100}, {Rows: 50257}, {Rows: 1 << 21}} {
		var b model.Builder
		in, x := b.Read(r, 2, 2)
		out, stages := b.Write(b.Linear(x, -3, 5))
		m, err := b.Finish([]model.TensorID{in}, []model.TensorID{out})
		if err != nil {
			t.Fatal(r, err)
		}
		shape := []int{1, 2, 2}
		card := receipt.Card{
			Inputs:  []receipt.Port{{Name: "x", Datatype: "INT64", Shape: shape, Readings: []receipt.Reading{r}}},
			Outputs: []receipt.Port{{Name: "y", Datatype: "INT64", Shape: shape, Codes: b.Shape(out).Len(), Stages: stages}},
		}
		n := float64(r.Greatest())
		given := receipt.Tensor{Name: "x", Datatype: "INT64", Shape: shape, Data: []float64{0, n, 1, n - 1}}
		claim, err := card.Quantize(&receipt.Request{Inputs: []receipt.Tensor{given}})
		if err != nil {
			t.Fatal(r, err)
		}
		got := card.Dequantize(m.Run([][]byte{claim.Codes})[0])[0].Data
		if !slices.Equal(got, []float64{5, 5 - 3*n, 2, 8 - 3*n}) {
			t.Errorf("%+v gave %v", r, got)
		}
		if err := m.CheckRanges(programs.Inputs(m, 50, 0)); err != nil {
			t.Errorf("%+v: %v", r, err)
		}
	}
}
