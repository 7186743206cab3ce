package importer

// This file writes and checks a file's exact form (docs/reference/models.md, "The exact form").

import (
	"errors"
	"math"

	"github.com/sliceproof/sliceproof/internal/ml/importer/exact"
	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/model"
)

// Exact returns a file that has the same model as the given one, and that any ONNX runtime computes as that model does, in every bit.
func Exact(file []byte) ([]byte, error) {
	g, err := onnx.Read(file)
	if err != nil {
		return nil, err
	}
	if g.Once && !g.IsExact() {
		return withCalls(file, g)
	}
	m, err := importRead(g, len(file), MostKept(len(file)))
	if err != nil {
		return nil, err
	}
	graph, err := exact.Graph(m, g, math.MaxInt32)
	if err != nil {
		return nil, err
	}
	return onnx.WriteExact(file, graph)
}

// checkExact refuses an exact form whose graph is not that of the model which was made of its source.
func checkExact(m *model.Model, g *onnx.Graph, fileBytes int) error {
	if !g.IsExact() {
		return nil
	}
	// A small hostile file must not take much memory. The margin is for what is written, and then left out because no output needs it.
	graph, err := exact.Graph(m, g, 2*fileBytes+1<<20)
	if errors.Is(err, exact.ErrTooLarge) { // The file can't hold that graph.
		return onnx.ErrChanged
	}
	return g.CheckExact(graph)
}
