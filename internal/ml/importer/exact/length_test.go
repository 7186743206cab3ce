package exact_test

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/importer/exact"
	"github.com/sliceproof/sliceproof/internal/ml/importer/exact/exacttest"
	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/model/programs"
	"github.com/sliceproof/sliceproof/receipt"
)

func TestTheExactGraphOfAVaryingModelTakesAnyLength(t *testing.T) {
	judge, random := exacttest.New(t), rand.New(rand.NewPCG(1, 1))
	m := programs.Lines(1, 2, 7, 12)
	var requests []*receipt.Request
	for i := range 36 {
		requests = append(requests, programs.LinesRequest(random, 1+i%12))
	}
	for _, batch := range []int{1, onnx.Symbolic} {
		source := &onnx.Graph{
			Inputs: []onnx.Value{
				{Name: "kind", Type: onnx.Int64, Dims: []int{batch, onnx.Symbolic}}, {Name: "header", Type: onnx.Uint8, Dims: []int{batch, 3}},
				{Name: "amounts", Type: onnx.Uint8, Dims: []int{batch, onnx.Symbolic, 2}},
			},
			Outputs: []onnx.Value{{Name: "y", Type: onnx.Uint8, Dims: []int{batch, 4}}},
		}
		graph, err := exact.Graph(m, source, math.MaxInt32)
		if err != nil {
			t.Fatal(err)
		}
		graph.Lengths = receipt.Lengths(m.Inputs)
		judge.Add(t, graph.Encode(), m, requests)
	}
}
