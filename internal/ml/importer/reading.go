package importer

// This file is the float arithmetic before a model's first codes. It goes into the card as stages, and not into the proof.

import (
	"fmt"
	"reflect"
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
	"github.com/sliceproof/sliceproof/receipt"
)

// read returns the numbers of a reading, which is r once it has the columns and stages of e, a function of an input.
// from says which number each element of e is, or is nil if they are in order. Of a Key it returns the codes.
func (im *importer) read(e *expr, r receipt.Reading) (t model.TensorID, from order, err error) {
	// An input that is only reordered, as an image may be, is read in its own order and needs no list of columns.
	source := compile(e).sources[0]
	inverse := source.from.inverse(source.shape.Len())
	if inverse != nil {
		e, from = e.pick(inverse), source.from
	}
	source, r.Stages, err = chain(e, r.Rows > 0)
	if err != nil {
		return 0, nil, fmt.Errorf("the graph computes on an input before it quantizes it, with %w, which a model card can't do: %s", err, prepareAdvice)
	}
	if source.from != nil {
		r.Columns = mapped(source.from, func(i int32) int { return int(i) })
	}
	in := source.input
	known := slices.IndexFunc(in.Readings, func(other receipt.Reading) bool { return reflect.DeepEqual(other, r) })
	if known < 0 {
		keepList(im.budget, r.Columns)
		im.budget.keepStages(r.Stages)
		var codes, numbers model.TensorID
		if in.Varies() {
			codes, numbers = im.inputEach(r, e.size)
		} else if r.Key > 0 {
			codes = im.b.Input(r.Key * e.size)
			numbers = codes
		} else {
			codes, numbers = im.b.Read(r, e.size)
		}
		known, in.Readings = len(in.Readings), append(in.Readings, r)
		in.tensors, in.numbers = append(in.tensors, codes), append(in.numbers, numbers)
	}
	return in.numbers[known], from, nil
}

// simplified returns an input's port, without its reading if that only quantizes.
func (in *input) simplified() receipt.Port {
	port := in.Port
	if len(port.Readings) == 1 && port.Datatype == "FP32" {
		r := port.Readings[0]
		if reflect.DeepEqual(r, receipt.Reading{Scale: r.Scale, Zero: r.Zero}) && r.Zero == int(uint8(r.Zero)) {
			port.Scale, port.Zero, port.Readings = r.Scale, uint8(r.Zero), nil
		}
	}
	return port
}

// lowerInput gives an input a quantization, which the client applies.
func (im *importer) lowerInput(e *expr, q quantization) (*expr, error) {
	_, clamps := splitClamps(e, q)
	e = withoutLastClip(e)
	codes, r := q.codes(), receipt.Reading{Scale: q.scale}
	if !isByte(q.typ) {
		codes = tensor.Range{Lo: clamps.Lo, Hi: max(clamps.Hi, clamps.Lo+1)} // the clamps say how wide it really is
		r.Max = int(codes.Len()) - 1
	}
	least := int32(codes.Lo)
	r.Zero = int(-least)
	t, from, err := im.read(e, r)
	if err != nil {
		return nil, err
	}
	if clamps != codes {
		clamp := func(code int32) int32 { return min(max(code+least, int32(clamps.Lo)), int32(clamps.Hi)) }
		return im.result(im.b.Table(t, clamp), from, q), nil
	}
	y := im.result(t, from, q)
	y.offset += least
	return y, nil
}

// withoutLastClip removes the last limit on each side, beyond which a reading saturates. An earlier one is the model's own,
// such as a Relu, and stays as a stage: what it cuts off has not saturated.
func withoutLastClip(e *expr) *expr {
	removed := map[bool]bool{}
	for {
		x, _, ok := e.clamped()
		if !ok || removed[e.function.name == "Min"] {
			return e
		}
		removed[e.function.name == "Min"], e = true, x
	}
}

// readRows returns the rows of a table that a function of an input names.
func (im *importer) readRows(e *expr, rows int) (*expr, error) {
	t, from, err := im.read(e, receipt.Reading{Rows: rows})
	if err != nil {
		return nil, err
	}
	return im.result(t, from, quantization{}), nil
}
