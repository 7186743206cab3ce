package exact_test

import (
	"bytes"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/importer"
	"github.com/sliceproof/sliceproof/internal/ml/importer/exact/exacttest"
	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/importer/synth"
	"github.com/sliceproof/sliceproof/receipt"
)

// The amounts span many orders of magnitude, so that the sums' windows drop bits, and some results are marked.
func TestAFileInFloatsHasOneAnswerAtEveryLengthAndInEveryClass(t *testing.T) {
	judge, random := exacttest.New(t), rand.New(rand.NewPCG(2, 2))
	file, err := importer.Exact(synth.Lines(1, 5, 1, 4, 9, 40))
	if err != nil {
		t.Fatal(err)
	}
	m, err := importer.Import(file)
	if err != nil {
		t.Fatal(err)
	}
	card := receipt.PortsCard(m.Inputs, m.Outputs)
	var unmarked []*receipt.Request
	for i := range 120 {
		length := 1 + i%40>>random.IntN(3)
		input := func(name, datatype string, draw func() float64, shape ...int) receipt.Tensor {
			x := receipt.Tensor{Name: name, Datatype: datatype, Shape: shape, Data: make([]float64, onnx.Count(shape))}
			for k := range x.Data {
				x.Data[k] = draw()
			}
			return x
		}
		amount := func() float64 { return math.Ldexp(random.NormFloat64(), random.IntN(60)-30) }
		kind := func() float64 { return float64(random.IntN(synth.LineKinds + i%2*random.IntN(8))) } // now and then beyond the table
		request := &receipt.Request{Inputs: []receipt.Tensor{
			input("kind", "INT64", kind, 1, length), input("amounts", "FP32", amount, 1, length, synth.LineAmounts), input("claim", "FP32", amount, 1, synth.ClaimValues),
		}}
		claim, err := card.Quantize(request)
		if err != nil {
			t.Fatal(err)
		}
		want := m.Run([][]byte{claim.Codes})[0]
		if card.Saturated(want) == nil {
			unmarked = append(unmarked, request)
		}
		for _, p := range m.Programs() {
			if p.Length < length {
				continue
			}
			codes := bytes.Clone(card.Lengthened(claim.Codes, p.Length))
			for position := length; position < p.Length; position++ {
				for k := receipt.WidthAt(m.Inputs, position) + 1; k < receipt.WidthAt(m.Inputs, position+1); k++ {
					codes[k] = byte(random.Uint32())
				}
			}
			if got := p.Run([][]byte{codes})[0]; !bytes.Equal(got, want) {
				t.Fatalf("a request of %d lines gives %v in the class %d with junk in its padding, and %v in its own", length, got, p.Length, want)
			}
		}
	}
	if len(unmarked) < 80 || len(unmarked) > 115 {
		t.Errorf("%d results of 120 are not marked", len(unmarked))
	}
	judge.Add(t, file, m, unmarked)
}
