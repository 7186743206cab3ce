package importer

import (
	"errors"
	"fmt"
	"slices"

	"github.com/sliceproof/sliceproof/internal/base/parallel"
	"github.com/sliceproof/sliceproof/internal/ml/importer/onnx"
	"github.com/sliceproof/sliceproof/internal/ml/model"
	"github.com/sliceproof/sliceproof/internal/ml/tensor"
)

// A lookup is rows of a table that the graph has yet to quantize. Its leaf's channels are the table's columns.
type lookup struct {
	table         *onnx.Tensor
	rows, columns int
	indices       model.TensorID
}

func (l *lookup) at(column int, row int32) float32 {
	return float32(l.table.At(int(row)*l.columns + column))
}

// embed is Gather with indices that depend on the request.
func (im *importer) embed(v value, axis int, index *activation) (value, error) {
	table, ok := v.(*constant)
	switch {
	case !ok || len(table.Dims) == 0 || table.Len() == 0 || axis != 0 && axis != -len(table.Dims):
		return nil, errors.New("with indices that depend on the request, it is supported only for the rows of a constant table")
	case !isIndex(index.typ) || typeOf(table) != onnx.Float && !isQuantized(table.Type):
		return nil, errors.New("its indices must be int64 or int32, and its table float32 or quantized")
	case table.Dims[0] > model.MaxTableRows:
		return nil, fmt.Errorf("its table has more than %d rows: hash or merge rare categories", model.MaxTableRows)
	}
	im.count(table)
	if !isQuantized(table.Type) || table.grid != nil && len(table.grid.scales) > 1 {
		return im.lookUp(table.plain(), index)
	}
	// The table's integers are codes already.
	x, err := im.lookUp(table.Tensor, index)
	if err != nil {
		return nil, err
	}
	y, err := im.quantize(x, integerQuantization(table.Type))
	if err != nil || table.grid == nil {
		return y, err
	}
	return &activation{y.dims, onnx.Float, y.dequantized(quantization{scale: table.grid.scales[0], zero: int32(table.grid.zeros[0]), typ: table.Type})}, nil
}

func (im *importer) lookUp(table *onnx.Tensor, index *activation) (*activation, error) {
	dims := slices.Concat(index.dims, table.Dims[1:])
	if !fits(dims) {
		return nil, errTooLarge
	}
	l := &lookup{table: table, rows: table.Dims[0], columns: onnx.Count(table.Dims[1:])}
	rows, err := index.byParts(func(part *expr) (*expr, error) {
		sources := compile(part).sources
		switch {
		case (part.kind == held || part.kind == literal) && im.span(part).Within(tensor.Range{Hi: int64(l.rows) - 1}):
			return part, nil
		case len(sources) != 1 || sources[0].kind != rawInput:
			return nil, errors.New("its indices are computed by the model, and could be out of range: " + prepareAdvice)
		}
		return im.readRows(part, l.rows)
	})
	if err != nil {
		return nil, err
	}
	shape := shapeOf(index.dims, longAxes(index.dims))
	l.indices = im.arrange(rows, shape)
	e := &expr{kind: lookedUp, size: onnx.Count(dims), shape: slices.Concat([]int{l.columns}, shape), lookup: l}
	return &activation{dims, onnx.Float, e.pick(transposed([]int{l.columns, index.size}, []int{1, 0}))}, nil
}

// lowerLookup quantizes a function of an embedding by quantizing that function of its table. If the function differs
// from one index to the next, each gets its own copy of the rows.
func (im *importer) lowerLookup(p *program, q quantization) (*expr, error) {
	source := p.sources[0]
	if len(p.sources) > 1 {
		return nil, errors.New("it combines an embedding that was not quantized with another activation: quantize the tables, as quantize_static does")
	}
	l, copies, block := source.lookup, 1, source.channel
	if p.examples() == nil {
		copies, block = source.shape[1:].Len(), source.element
	}
	examples := slices.Repeat([]int{-1}, l.columns*copies)
	for i := range source.size {
		examples[block(i)] = i
	}
	if len(examples)*l.rows > max(l.table.Len(), maxTableCells) || !p.alike(func(i int) int { return examples[block(i)] }) {
		return nil, errors.New("it combines an embedding that was not quantized with too many constants: quantize the tables, as quantize_static does")
	}
	if err := im.affordRuns(p, len(examples)*l.rows); err != nil {
		return nil, err
	}
	values := make([]int32, len(examples)*l.rows)
	parallel.For(len(examples), func(c int) {
		for row := 0; row < l.rows && examples[c] >= 0; row++ {
			values[c*l.rows+row] = q.quantize(p.run(examples[c], [2]int32{int32(row)}))
		}
	})
	indices := l.indices
	if copies > 1 {
		starts := im.b.Constant(tensor.Ints(source.shape[1:], strided([]int{copies}, []int{l.rows}, 0)))
		indices = im.b.Sum(source.shape[1:], tensor.Times(1, im.b.Whole(indices)), tensor.Times(1, im.b.Whole(starts)))
	}
	table := tensor.Ints(tensor.Shape{l.columns, copies * l.rows}, values)
	if tensor.RangeOf(values).Within(tensor.Int16) {
		table = tensor.Shorts(table.Shape, mapped(values, func(v int32) int16 { return int16(v) }))
	}
	return im.result(im.b.Gather(im.b.Constant(table), indices), source.from, q), nil
}
