package programs

import (
	"math/rand/v2"

	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
	"github.com/sliceproof/sliceproof/receipt"
)

// LineKinds is how many kinds of line the model of Lines knows.
const LineKinds = 300

// Lines scores a claim with a varying number of lines. Each line has a kind, two amounts and its place. The outputs come of the lines' sum,
// their maximum and their number. A line whose first amount is 255 raises the flag.
func Lines(seed uint64, lengths ...int) *model.Model {
	const width = 6
	kinds := receipt.Reading{Rows: LineKinds}
	built, err := model.OfLengths(lengths, func(length int) (*model.Model, error) {
		m := NewMaker(seed)
		m.Vary(length)
		kindCodes, kind := m.ReadEach(kinds, 1)
		header := m.Input(3)
		amountCodes, amounts := m.InputEach(2)
		all := tensor.Shape{width, length}
		lines := m.Sum(all,
			tensor.Times(50, tensor.At(m.Gather(m.Weights(100, width, LineKinds), kind), 0, 1, tensor.First)),
			tensor.Times(50, m.Whole(m.Gather(m.Weights(100, width, lengths[len(lengths)-1]), m.Positions()))),
			tensor.Term{Coef: 1, Summed: []int{2}, Factors: []tensor.View{tensor.At(m.Weights(20, width, 2), 0, 2), tensor.At(amounts, 1, 2)}})
		lines = m.Requantize(lines, []float32{1. / 128}, Signed)
		first := m.Sum(tensor.Shape{length}, tensor.Times(1, tensor.At(amounts, 0, tensor.First)))
		m.Raise(m.Table(first, func(code int32) int32 { return code / 255 }))
		total := tensor.Term{Coef: 1, Summed: []int{length}, Factors: []tensor.View{tensor.At(lines, 0, 1), tensor.At(m.Present(), 1)}}
		pooled := m.Sum(tensor.Shape{width}, total, tensor.Times(3, tensor.At(m.Max(lines, 1), 0, tensor.First)), tensor.Times(7, tensor.At(m.Length(), tensor.First)))
		pooled = m.Requantize(pooled, []float32{1. / 16}, Signed)
		scores := m.Dense(m.Concat(0, pooled, m.Linear(header, 1, -128)), 4)
		flag, _ := m.Flag()
		program, err := m.Builder.Finish([]model.TensorID{kindCodes, header, amountCodes}, []model.TensorID{m.Linear(scores, 1, 128), flag})
		if err != nil {
			return nil, err
		}
		program.Inputs = []receipt.Port{
			{Name: "kind", Datatype: "INT64", Shape: []int{1, receipt.Varying}, Lengths: lengths, Readings: []receipt.Reading{kinds}},
			{Name: "header", Datatype: "UINT8", Shape: []int{1, 3}},
			{Name: "amounts", Datatype: "UINT8", Shape: []int{1, receipt.Varying, 2}, Lengths: lengths},
		}
		program.Outputs = []receipt.Port{{Name: "y", Datatype: "UINT8", Shape: []int{1, 4}, Flag: true}}
		return program, nil
	})
	if err != nil {
		panic(err)
	}
	return built
}

// LinesRequest is a random request for the model of Lines.
func LinesRequest(random *rand.Rand, length int) *receipt.Request {
	input := func(name, datatype string, below int, shape ...int) receipt.Tensor {
		t := receipt.Tensor{Name: name, Datatype: datatype, Shape: shape, Data: make([]float64, tensor.Shape(shape).Len())}
		for i := range t.Data {
			t.Data[i] = float64(random.IntN(below))
		}
		return t
	}
	return &receipt.Request{Inputs: []receipt.Tensor{
		input("kind", "INT64", LineKinds, 1, length), input("header", "UINT8", 256, 1, 3), input("amounts", "UINT8", 256, 1, length, 2),
	}}
}
