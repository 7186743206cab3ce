package importer

// This file proves one more code of a result, which says whether an activation has saturated (models.md, "Saturation").
//
// Each watched element costs one more lookup. A name with no integers is only computed, so that the card refuses a request for
// which it is NaN.

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
)

// watch adds a node's result to those that set the flag, if the file asks for that.
func (im *importer) watch(n *onnx.Node) error {
	ends, watched := im.graph.Watched[n.Out[0]]
	if !watched {
		return nil
	}
	im.watched++
	if _, normalizes := normalizingOperators[n.Op]; normalizes { // Files of 0.1.0 list these, for a mark that was only an estimate.
		return nil
	}
	x, ok := im.values[n.Out[0]].(*activation)
	if !ok || n.Op != "QuantizeLinear" || x.has(ending) {
		return fmt.Errorf("%s lists it, and it doesn't quantize an activation that is proved", onnx.WatchKey)
	}
	_, err := x.byParts(func(part *expr) (*expr, error) {
		if part.kind == held {
			im.watchCodes(part, ends)
		}
		return part, nil
	})
	return cmp.Or(im.b.Err(), err)
}

func (im *importer) watchCodes(e *expr, ends []int32) {
	// An end that no request can reach costs nothing.
	reached := im.span(e)
	if !slices.ContainsFunc(ends, func(end int32) bool { return reached.Lo <= int64(end) && int64(end) <= reached.Hi }) {
		return
	}
	t, offset := e.tensor, e.offset
	if e.from != nil && e.from.inverse(e.shape.Len()) == nil {
		t, offset = im.arrange(e, tensor.Shape{e.size}), 0
	}
	im.b.Raise(im.b.Table(t, func(code int32) int32 { return int32(truth(slices.Contains(ends, code+offset))) }))
}

var errWatched = errors.New(onnx.WatchKey + " lists a value that is neither proved in floats nor the result of a QuantizeLinear")
