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
	exact, err := ExactFile(onnx.FileOf(file))
	if err != nil {
		return nil, err
	}
	return onnx.ReadAll(exact)
}

// ExactFile is Exact for a file of any size. The result reads its large tensors from that file.
func ExactFile(file onnx.File) (_ onnx.File, err error) {
	defer model.CatchDisk(&err)
	s, err := readSource(file, Options{})
	if err != nil {
		return nil, err
	}
	defer s.shelf.Close()
	if s.graph.Once && !s.graph.IsExact() {
		return s.withCalls(file)
	}
	m, err := s.model()
	if err != nil {
		return nil, err
	}
	graph, err := exact.Graph(m, s.graph, math.MaxInt32)
	if err != nil {
		return nil, err
	}
	return onnx.WriteExact(file, graph)
}

// checkExact refuses an exact form whose graph is not that of the model which was made of its source.
func (s *source) checkExact(m *model.Model) error {
	if !s.graph.IsExact() {
		return nil
	}
	// A small hostile file must not take much memory. The margin is for what is written, and then left out because no output needs it.
	most := 2*s.fileBytes + 1<<20
	graph, err := exact.Graph(m, s.graph, min(most, s.room))
	switch {
	case errors.Is(err, exact.ErrTooLarge) && s.room < most:
		return ErrNoRoom
	case errors.Is(err, exact.ErrTooLarge): // The file can't hold that graph.
		return onnx.ErrChanged
	case err != nil:
		return err
	}
	return s.graph.CheckExact(graph)
}
