package model

// This file is embedding tables. A lookup needs nothing new of a proof: it is a
// Dense whose accumulator is the row's number, and whose step function in each
// channel is a column of the table.

import (
	"errors"
	"fmt"
	"math"
	"math/bits"
	"slices"

	"github.com/sliceproof/sliceproof/internal/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/parallel"
)

const (
	// A row's codes are its digits, the least first, as in package receipt.
	digitBits    = 7
	maxTableRows = 1 << (3 * digitBits)

	// maxCells bounds the steps of all lookups together, and the weights of each op
	// that the graph doesn't itself hold.
	maxCells = 1 << 24
)

// digits counts the codes that hold the number of one of so many rows.
func digits(rows int) int {
	if rows <= 1 {
		return 1
	}
	return (bits.Len(uint(rows-1)) + digitBits - 1) / digitBits
}

// A lookup is rows of a table that the graph has yet to quantize.
type lookup struct {
	table         *onnx.Tensor
	rows, columns int
	indices       TensorID // their digits
	cells         []int    // by channel: its index's number · columns + its column
}

func (l *lookup) at(channel int, row int32) float32 {
	return float32(l.table.At(int(row)*l.columns + l.cells[channel]%l.columns))
}

func (im *importer) gather(n *onnx.Node, in []value) (value, error) {
	axis := onnx.Attribute(n, "axis", 0)
	index, ok := in[1].(*activation)
	if !ok {
		indices, err := constantIndices(in[1])
		if err != nil {
			return nil, err
		}
		return im.take(in[0], axis, indices, dimsOf(in[1]))
	}
	table, ok := in[0].(*constant)
	switch {
	case !ok || len(table.Dims) == 0 || table.Len() == 0 || axis != 0 && axis != -len(table.Dims):
		return nil, errors.New("with indices that depend on the request, it is supported only for the rows of a constant table")
	case !isIndex(index.typ) || typeOf(table) != onnx.Float && !isByte(table.Type):
		return nil, errors.New("its indices must be int64 or int32, and its table float32, int8 or uint8")
	}
	if table.grid == nil && table.Type == onnx.Float || table.grid != nil && (len(table.grid.scales) > 1 || !isByte(table.Type)) {
		return im.lookUp(table, table.plain(), index)
	}
	// The table's integers are codes already.
	x, err := im.lookUp(table, table.Tensor, index)
	if err != nil {
		return nil, err
	}
	y, err := im.quantize(x, integerQuantization(table.Type), table.Type)
	if err != nil || table.grid == nil {
		return y, err
	}
	return im.dequantize(y, constantOf(onnx.Float, nil, table.grid.scales[0]), constantOf(table.Type, nil, int(table.grid.zeros[0])), 0)
}

// lookUp returns the rows of a table, whose elements are those of values.
func (im *importer) lookUp(table *constant, values *onnx.Tensor, index *activation) (*activation, error) {
	rows, columns := table.Dims[0], onnx.Count(table.Dims[1:])
	width := onnx.Count([]int{index.width(), columns})
	if rows > maxTableRows || width > maxWidth || onnx.Count([]int{width, rows}) > maxCells {
		return nil, errTables
	}
	y := &activation{dims: slices.Concat(index.dims, table.Dims[1:]), typ: onnx.Float}
	for _, e := range index.parts {
		indices, err := im.read(e, Reading{Rows: rows})
		if err != nil {
			return nil, err
		}
		l := &lookup{values, rows, columns, indices, count(e.width * columns)}
		y.parts = append(y.parts, &expr{kind: lookedUp, width: len(l.cells), lookup: l})
	}
	if !im.tables[table.Tensor] {
		im.tables[table.Tensor] = true
		im.model.parameters += table.Len()
	}
	return y, nil
}

var errTables = fmt.Errorf("the embedding tables are too large (a table may have %d rows, and rows × values looked up may be %d in all): hash or merge rare categories", maxTableRows, maxCells)

// lowerLookup emits the Dense that computes a function of one lookup.
func (im *importer) lowerLookup(p *program, width int, q quantization) (TensorID, error) {
	l := p.sources[0].lookup
	d, err := newSelector(im.model.Widths[l.indices], width)
	if im.cells += width * l.rows; err != nil || im.cells > maxCells {
		im.cells -= width * l.rows
		return 0, errTables
	}
	n := digits(l.rows)
	parallel.For(width, func(c int) {
		for i := range n {
			d.row(c)[l.cells[c]/l.columns*n+i] = 1 << (i * digitBits)
		}
		// No request has codes past the last row, but a step function must be whole.
		_, greatest := reach(d.row(c), 0)
		for row := range int32(l.rows) {
			d.listed[c] = appendStep(d.listed[c], Step{row, row, q.quantize(p.run(c, [2]int32{row}))})
		}
		d.listed[c][len(d.listed[c])-1].Hi = int32(greatest)
	})
	return im.emit(Op{In: []TensorID{l.indices}, Dense: d}, width), nil
}

func isIndex(typ onnx.Type) bool { return typ == onnx.Int64 || typ == onnx.Int32 }

// checkIndexArithmetic allows what stages, being in float32, compute exactly wherever
// the result can be a row: a few clamps, and sums with constants no larger than a table.
func checkIndexArithmetic(e *expr, typ onnx.Type) error {
	const maxOperations = 4
	name, operations := e.function.name, 0
	for _, t := range compile(e).terms {
		if t.kind == call && t.function.integer {
			operations++
		}
	}
	if isClamp(name) && e.mayOverflow() {
		return errCastOverflows
	}
	large := slices.ContainsFunc(e.args, func(arg *expr) bool {
		return arg.kind == literal && max(-slices.Min(arg.values), slices.Max(arg.values)) > maxTableRows
	})
	if operations > maxOperations || !(isClamp(name) && typ == onnx.Int64 || (name == "Add" || name == "Sub") && !large) {
		return fmt.Errorf("on %v values, only a Clip and adding a small constant are supported: do this before sending the request", typ)
	}
	return nil
}

var errCastOverflows = errors.New("it follows a cast to integers that may overflow: clip before the cast, and use its result only as an index")

func (e *expr) mayOverflow() bool {
	return slices.ContainsFunc(compile(e).terms, func(t term) bool { return t.overflows })
}

// castTo converts an activation.
func (im *importer) castTo(v value, to onnx.Type) (value, error) {
	x, ok := v.(*activation)
	switch {
	case !ok:
		return nil, errors.New("its input is a constant: export the model with constant folding")
	case x.typ == onnx.Float && isIndex(to):
		y := &activation{dims: x.dims, typ: to}
		trunc := unary(math.Trunc)
		trunc.name = "Trunc"
		for _, e := range x.parts {
			if len(compile(e).terms) >= maxTerms {
				return nil, errTooLong
			}
			y.parts = append(y.parts, &expr{kind: call, width: e.width, function: &trunc, args: []*expr{e},
				overflows: to == onnx.Int32 || e.kind != rawInput})
		}
		return y, nil
	case x.typ == onnx.Int64 && to == onnx.Int32 && !x.ends():
		y := &activation{dims: x.dims, typ: to}
		for _, e := range x.parts {
			narrowed := *e
			narrowed.overflows = true
			y.parts = append(y.parts, &narrowed)
		}
		return y, nil
	case to == onnx.Float && slices.ContainsFunc(x.parts, (*expr).mayOverflow):
		return nil, errCastOverflows
	case to == onnx.Float && slices.ContainsFunc(x.parts, func(e *expr) bool { return e.kind == call && e.function.integer }):
		return nil, errors.New("it makes floats of the result of integer arithmetic: cast first, and compute in float32")
	case to == onnx.Float || x.typ == to || isIndex(x.typ) && isIndex(to):
		return &activation{x.dims, to, x.parts}, nil
	}
	return nil, castError(x.typ, to)
}

func castError(from, to onnx.Type) error {
	return fmt.Errorf("a cast from %v to %v is not supported: keep activations in float32, and use QuantizeLinear", from, to)
}
