package importer

import (
	"bytes"
	"testing"

	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/model/programs"
	"github.com/sliceproof/sliceproof/receipt"
)

// CheckPromises checks that a model's ports could be a card's and fit its tensors, and that any codes keep every tensor
// within its range.
func CheckPromises(t testing.TB, m *model.Model) {
	t.Helper()
	err := receipt.CheckPorts(m.Inputs, m.Outputs)
	if err != nil || receipt.Width(m.Inputs) != m.Width(m.Input) || receipt.Width(m.Outputs) != m.Width(m.Output) {
		t.Fatalf("the ports are malformed (%v), or don't fit the tensors", err)
	}
	err = m.CheckRanges(programs.Inputs(m, 4, 1))
	if err != nil {
		t.Fatal(err)
	}
	var compiled bytes.Buffer
	m.Encode(&compiled)
	if decoded, err := model.Decode(compiled.Bytes()); err != nil || decoded.Digest() != m.Digest() {
		t.Fatalf("a prover could not load the model: %v", err)
	}
}

// Committed counts the ops that a proof pays for by the element.
func Committed(m *model.Model) (n int) {
	for _, op := range m.Ops {
		_, free := op.Func.(*model.Sum)
		if !free {
			n++
		}
	}
	return n
}
