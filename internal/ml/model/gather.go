package model

import (
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/tensor"
)

// A Gather looks up embeddings: out[d…, i…] = Table[d…, Index[i…]], or zero for an index past the
// table's end. The table is a constant whose last axis is its rows. A request pays for each index,
// however long the embedding.
type Gather struct {
	Table, Index TensorID
}

// Gather adds a Gather. No index may be negative, or MaxTableRows or more.
func (b *Builder) Gather(table, index TensorID) TensorID {
	index = b.activation(index)
	t := b.Tensor(table)
	rows := t.Shape[len(t.Shape)-1]
	shape := slices.Concat(t.Shape[:len(t.Shape)-1], b.Shape(index))
	r, values := b.Range(index), t.Range()
	if t.Constant == nil || !shape.Valid() || rows > MaxTableRows || !r.Within(tensor.Range{Hi: MaxTableRows - 1}) {
		return b.fail(shape, "indices from %d to %d can't be looked up in a table of shape %v: it must be a constant of at most %d rows",
			r.Lo, r.Hi, t.Shape, MaxTableRows)
	}
	if r.Hi >= int64(rows) {
		values = values.Hull(exactly(0))
	}
	return b.emit(&Gather{table, index}, shape, values)
}

func (g *Gather) inputs() []*TensorID { return []*TensorID{&g.Table, &g.Index} }

func (g *Gather) run(out *tensor.Array, array func(TensorID) *tensor.Array) {
	table, index := array(g.Table), array(g.Index)
	rows := table.Shape[len(table.Shape)-1]
	tensor.Lines(out.Len(), table.Len()/rows, func() func(tensor.Line) {
		buffer := make([]int32, tensor.LineLen)
		return func(l tensor.Line) {
			line := buffer[:l.Len]
			index.Read(line, l.Offset%index.Len())
			table.Select(line, l.Channel*rows, rows)
			out.Write(line, l.Offset)
		}
	})
}

func (g *Gather) code(c *coder) {
	number(c, &g.Table)
	number(c, &g.Index)
}

func (g *Gather) cost(m *Model, _ *Tensor) Cost {
	index := &m.Tensors[g.Index]
	return Cost{
		PerRequest: (costCommit + costLookup) * int64(index.Shape.Len()),
		PerBatch:   costConstant*int64(m.Tensors[g.Table].Shape.Len()) + 4*costCountedRow*(index.Range().Hi+1),
	}
}
