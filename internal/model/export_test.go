package model

import (
	"cmp"
	"slices"
	"testing"

	"github.com/sliceproof/sliceproof/internal/importer/onnx"
)

// CheckPromises checks all that a prover assumes of an imported model.
func CheckPromises(t testing.TB, m *Model) {
	t.Helper()
	written := 0
	define := func(id TensorID) {
		if int(id) != written || m.Widths[id] < 1 {
			t.Fatalf("tensor %d is out of order, or empty", id)
		}
		written++
	}
	for _, p := range m.Inputs {
		define(p.Tensor)
	}
	for _, op := range m.Ops {
		width, fanIn := m.Widths[op.Out], 0
		for i, id := range op.In {
			if int(id) >= written || slices.Contains(op.In[:i], id) || op.Dense == nil && m.Widths[id] != width {
				t.Fatalf("%s reads tensor %d early, twice or at the wrong width", op.Name, id)
			}
			fanIn += m.Widths[id]
		}
		define(op.Out)
		switch d := op.Dense; {
		case d != nil && d.FanIn == fanIn && len(d.Bias) == width && len(d.Weights) == fanIn*width:
			for c := range width {
				checkSteps(t, d, c)
			}
		case op.Unary != nil && len(op.In) == 1 && (len(op.Unary.Tables) == 1 || len(op.Unary.Tables) == width):
		case op.Binary != nil && len(op.In) == 2:
		default:
			t.Fatalf("%s is malformed", op.Name)
		}
	}
	if written != len(m.Widths) || slices.Contains(m.readers(), 0) {
		t.Fatal("a tensor is not written, or not read")
	}
	seen := map[TensorID]bool{}
	for _, p := range slices.Concat(m.Inputs, m.Outputs) {
		codes, plain := cmp.Or(p.Codes, onnx.Count(p.Shape)), p.Readings == nil && p.Stages == nil
		if p.Readings != nil {
			codes = 0
			for _, r := range p.Readings {
				codes += cmp.Or(len(r.Columns), onnx.Count(p.Shape)) * digits(r.Rows)
			}
		}
		if seen[p.Tensor] || p.Shape[0] != 1 || codes != m.Widths[p.Tensor] || plain && p.Datatype == "INT64" ||
			(plain && p.Datatype == "FP32") != (p.Scale > 0 || p.Values != nil) || len(p.Values) > 1 && len(p.Values) != codes {
			t.Fatalf("port %s is malformed", p.Name)
		}
		seen[p.Tensor] = true
	}
}
