package lower

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/importer"
	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/model/programs"
)

// The importer searches a long row by blocks, with views that no other model has.
func TestALongArgMax(t *testing.T) {
	for _, dims := range [][]int{{1, 1025}, {1, 2048}, {1, 1500, 3}} {
		t.Run(fmt.Sprint(dims), func(t *testing.T) {
			t.Parallel()
			scale := onnx.NewTensor(onnx.Float, nil, func(int) float64 { return 1 })
			scale.Name = "scale"
			g := onnx.Graph{
				Opset: 21, Initializers: []*onnx.Tensor{scale},
				Inputs: []onnx.Value{{Name: "x", Type: onnx.Int8, Dims: dims}}, Outputs: []onnx.Value{{Name: "y"}},
				Nodes: []*onnx.Node{
					{Op: "DequantizeLinear", In: []string{"x", "scale"}, Out: []string{"scores"}},
					{Op: "ArgMax", In: []string{"scores"}, Out: []string{"y"}, Attributes: map[string]any{"axis": 1}},
				},
			}
			m, err := importer.Import(g.Encode())
			if err != nil {
				t.Fatal(err)
			}
			if !slices.ContainsFunc(m.Ops, func(op model.Op) bool {
				f, ok := op.Func.(*model.Max)
				return ok && m.Tensors[f.In].Shape[f.Axis] < 100
			}) {
				t.Fatal("the row is not searched by blocks")
			}
			// The least value, which the padding equals; a maximum in the last place; a tie of all; and noise.
			n := m.Width(m.Input)
			inputs := [][]byte{make([]byte, n), append(make([]byte, n-1), 1), bytes.Repeat([]byte{255}, n), programs.Inputs(m, 4, 1)[3]}
			for _, s := range slices.Concat(m.Cut(1), m.Cut(4)) {
				newAttempt(t, m, s, inputs).expect(nil)
			}
		})
	}
}
