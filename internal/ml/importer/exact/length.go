package exact

// This file is the inputs that vary in length. The graph pads a request to the greatest length, and runs the longest program.

import (
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/receipt"
)

// positionCodes returns the codes of all the positions, as a matrix of int64, and counts the requests.
func (w *writer) positionCodes(ports []receipt.Port, inputs []onnx.Value) value {
	var codes []value
	requests := w.list(1)
	for i, p := range ports {
		if !p.Varies() {
			continue
		}
		x := w.numbers(p, inputs[i]) // which has a row for each position of each request
		if codes == nil {
			w.requests = w.countRows(x)
			codes = []value{w.expand(w.integer(1), 1)}
			if axis := batchAxis(p, inputs[i]); axis >= 0 {
				requests = w.take(w.do("Shape", inputs[i].Name), 0, w.list(axis))
			}
		}
		for _, r := range p.AllReadings() {
			codes = append(codes, w.reading(r, x))
		}
	}
	width := receipt.Width(ports) - receipt.WidthAt(ports, 0)
	present := w.do("Reshape", w.concat(1, codes...), w.concat(0, requests, w.list(-1)))
	missing := w.do("Sub", w.list(width), w.take(w.do("Shape", present), 0, w.list(1)))
	all := w.reshape(w.do("Pad", present, w.concat(0, w.list(0, 0, 0), missing)), width)
	w.requests = w.countRows(vector{value: all})
	return all
}

// withLength names an input's varying axis, if it has one.
func withLength(v onnx.Value, p receipt.Port) onnx.Value {
	if p.Varies() {
		v.Symbols = append(slices.Clone(v.Symbols), make([]string, len(v.Dims))...)[:len(v.Dims)]
		v.Symbols[slices.Index(p.Shape, receipt.Varying)] = onnx.LengthAxis
	}
	return v
}
