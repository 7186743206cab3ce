// Package exact writes what sliceproof proves of a model as an ONNX graph that has only one answer. It promises that for
// every request that the card takes, a runtime which follows the ONNX standard gives the receipt's outputs in every bit.
//
// An ordinary file has several answers. A runtime may add a forest's leaves in any order, approximate a Log, or fuse a quantized
// softmax, and a later Floor or split turns that last bit into another score. So the graph here is not the file's nodes
// again. It is the compiled model, in three parts, and uses only operations that leave a runtime no choice:
//
//	the card's readings    inputs.go, stages.go     IEEE 754's + − × ÷ √ on doubles, one node each
//	the proved ops         ops.go, sums.go          integers, and the tables that the commitment covers
//	the card's outputs     outputs.go, stages.go    doubles again
//
// A file in floats keeps its own nodes, and calls a function wherever runtimes differ: calls.go, windows.go and power.go.
//
// A stored exact form is checked by writing it again (onnx/exact.go). So what this package writes for a model must never
// change within one version of the format, which TestStoredExactFormsStillOpen enforces.
//
// Of the project, the package imports onnx, model with its float and formula, tensor, parallel and receipt.
package exact

import (
	"errors"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/model"
)

// ErrTooLarge says that a graph would have more nodes than a file may, or more bytes than it was allowed.
var ErrTooLarge = errors.New("its exact form would be too large")

// unreadable is the panic for a tensor that could not be read from the source's file.
type unreadable struct{ error }

// Graph returns the exact graph of the model that was made of source. It gives up once the graph has taken room bytes. The
// graph also lists those of the source's constants that it reads, under their names, and those take no room.
func Graph(m *model.Model, source *onnx.Graph, room int) (_ *onnx.Graph, err error) {
	defer func() {
		if r := recover(); r == ErrTooLarge {
			err = ErrTooLarge
		} else if failed, ok := r.(unreadable); ok {
			err = failed.error
		} else if r != nil {
			panic(r)
		}
	}()
	w := newWriter(source, room)
	inputs, isBatched := declareInputs(m.Inputs, source.Inputs)
	codes := w.inputCodes(m.Inputs, inputs)
	codes = newProgram(w, m, source.Initializers).run(codes)
	outputs := w.outputs(m.Outputs, codes, source, isBatched)
	return w.graph(inputs, outputs), nil
}
