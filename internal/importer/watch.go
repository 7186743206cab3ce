package importer

// This file proves one more code of a result, which says whether an activation has saturated (models.md, "Saturation").

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/sliceproof/sliceproof/internal/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/model"
	"github.com/sliceproof/sliceproof/internal/tensor"
)

// watch adds a node's result to those that set the flag, if the file asks for that. It does so as soon as the node is
// computed, so that only the flag lives on and crosses the cuts.
func (im *importer) watch(n *onnx.Node) error {
	ends, watched := im.graph.Watched[n.Out[0]]
	if _, normalizes := normalizingOperators[n.Op]; !watched || normalizes {
		return nil
	}
	x, ok := im.values[n.Out[0]].(*activation)
	if !ok || n.Op != "QuantizeLinear" || x.has(ending) {
		return fmt.Errorf("%s lists it, and it doesn't quantize an activation that is proved", onnx.WatchKey)
	}
	im.watched++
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

// quantizeWatched is quantize, and also sets the flag for a value that is well beyond the range which another program
// calibrated. The samples themselves reach that range's ends, so the value gets spare codes, and is clamped afterwards.
// step is what one code stands for.
func (im *importer) quantizeWatched(x *activation, q quantization, step float32) (*activation, error) {
	codes, wide := q.codes(), q
	// quantize_static folds a Relu or a Clip into the range, and what those cut off has not saturated. A Relu shows as an
	// end at 0, a Clip as a width that is a round number, and both in the declarations (folded.go). A symmetric range
	// leaves out the least code.
	clipped := isRound(step, codes.Len()-1) || codes.Lo == -codes.Hi-1 && isRound(step, codes.Len()-2)
	clipped = clipped && (im.folds.keepsClip || im.folds.may(x.dims))
	if !im.graph.Foreign || im.graph.Watched != nil || clipped || x.has(ending) {
		return im.quantize(x, q)
	}
	if !isByte(q.typ) { // No tensor can have more codes than 16 bits do, so such a value is watched in bytes of its own.
		wide = quantization{scale: 256 * q.scale, zero: int32(-codes.Lo >> 8), typ: onnx.Uint8}
	}
	wide.spare = wide.codes().Len() / 32
	var ends []int32
	sides := [][2]int64{{codes.Lo, wide.codes().Lo}, {codes.Hi, wide.codes().Hi}}
	if im.rectified[im.node.Out[0]] {
		sides = sides[1:]
	}
	for _, side := range sides {
		if side[0] != 0 || !im.folds.may(x.dims) {
			ends = append(ends, int32(side[1])+wide.zero)
		}
	}
	y, err := x.byParts(func(part *expr) (*expr, error) {
		whole := &activation{x.dims, x.typ, part}
		if part.size < x.size {
			whole.dims = []int{part.size}
		}
		if len(compile(part).sources) > 0 && !part.has(rawInput) { // an input's reading reports a clamp itself
			y, err := im.quantize(whole, wide)
			if err != nil {
				return nil, err
			}
			im.watchCodes(y.expr, ends)
			if isByte(q.typ) {
				return im.clamped(y.expr, codes), im.b.Err()
			}
		}
		y, err := im.quantize(whole, q)
		if err != nil {
			return nil, err
		}
		return y.expr, nil
	})
	if err != nil {
		return nil, err
	}
	return &activation{x.dims, q.typ, y}, nil
}

// isRound reports whether so many steps make a multiple of 1/4.
func isRound(step float32, steps int64) bool {
	quarters := float64(4 * float64(step) * float64(steps))
	return quarters < 1000 && math.Abs(quarters-math.Round(quarters)) < 0x1p-22*quarters
}

// clamped returns a held leaf with its codes brought within a range.
func (im *importer) clamped(e *expr, codes tensor.Range) *expr {
	y := *e
	if !im.b.Range(e.tensor).Within(codes) {
		y.tensor = im.emitTable(derivation{e.tensor, 1, func(_ int, code int32) int32 { return min(max(code, int32(codes.Lo)), int32(codes.Hi)) }})
		im.unbiased[y.tensor] = im.unbiased[e.tensor]
	}
	return &y
}

// watchDeviation sets the flag if a watched normalization divides a row by fewer codes than the file allows, since that
// magnifies their rounding. factor is the reciprocal of each row's divisor, in the given unit.
func (im *importer) watchDeviation(n *onnx.Node, factor model.TensorID, unit float32) error {
	least, watched := im.graph.Watched[n.Out[0]]
	if !watched {
		return nil
	}
	if len(least) != 1 || least[0] < 1 {
		return fmt.Errorf("%s must give it one positive integer, which is the least deviation of a row", onnx.WatchKey)
	}
	im.watched++
	most := round12(1 / float64(unit) / float64(least[0]))
	if im.b.Range(factor).Hi > most {
		im.b.Raise(monotone(&im.b, factor, func(r int64) int64 { return int64(truth(r > most)) }))
	}
	return nil
}

var errWatched = errors.New(onnx.WatchKey + " lists a value that no QuantizeLinear or normalization of an activation gives")
