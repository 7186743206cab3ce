package slice

import (
	"slices"

	"github.com/sliceproof/sliceproof/internal/model"
	"github.com/sliceproof/sliceproof/internal/zk/arena"
	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/logup"
	"github.com/sliceproof/sliceproof/internal/zk/poly"
	"github.com/sliceproof/sliceproof/internal/zk/whir"
)

// A table is the columns of the tuples that an op may look up.
type table [][]int32

// A Program is the prover's side of a Shape: a slice's ops, with their tables.
type Program struct {
	Shape
	ops []op
}

type op struct {
	*model.Op
	tables []table
	steps  *stepTable
}

// Links lists, in order, the tensors of a slice that something outside it touches.
func Links(m *model.Model, s model.Slice) (reads, links []model.TensorID) {
	outside := map[model.TensorID]bool{}
	for _, p := range m.Outputs {
		outside[p.Tensor] = true
	}
	for _, op := range m.Ops[s.End:] {
		for _, in := range op.In {
			outside[in] = true
		}
	}
	known := map[model.TensorID]bool{}
	for _, op := range m.Ops[s.First:s.End] {
		for _, in := range op.In {
			if !known[in] {
				known[in], reads = true, append(reads, in)
			}
		}
		if known[op.Out] = true; outside[op.Out] {
			links = append(links, op.Out)
		}
	}
	links = append(links, reads...)
	slices.Sort(reads)
	slices.Sort(links)
	return reads, links
}

// NewProgram makes the tables of one slice of a model.
func NewProgram(m *model.Model, s model.Slice) *Program {
	tensors := func(ids ...model.TensorID) (list []Tensor) {
		for _, id := range ids {
			list = append(list, Tensor{id, m.Widths[id]})
		}
		return list
	}
	_, links := Links(m, s)
	p := &Program{Shape: Shape{Links: tensors(links...)}}
	for i := s.First; i < s.End; i++ {
		o := op{Op: &m.Ops[i]}
		shape := Op{In: tensors(o.In...), Out: tensors(o.Out)[0]}
		switch {
		case o.Dense != nil:
			o.steps = newStepTable(o.Dense)
			shape.Kind, o.tables = Dense, o.steps.tables()
		case o.Binary != nil:
			shape.Kind, o.tables = Binary, byteTable(256, func(a, b int) uint8 { return o.Binary.Table[a<<8|b] })
		default:
			shape.Kind, o.tables = Unary, byteTable(len(o.Unary.Tables), func(c, x int) uint8 { return o.Unary.Tables[c][x] })
			if len(o.Unary.Tables) > 1 {
				shape.Kind = PerChannel
			}
		}
		for _, t := range o.tables {
			shape.Tables = append(shape.Tables, len(t[0]))
		}
		p.Ops, p.ops = append(p.Ops, shape), append(p.ops, o)
	}
	return p
}

// byteTable has the row (a, b, f(a, b)) at a·256 + b, for a below n and each byte b.
func byteTable(n int, f func(a, b int) uint8) []table {
	t := table{make([]int32, n<<8), make([]int32, n<<8), make([]int32, n<<8)}
	for i := range n << 8 {
		t[0][i], t[1][i], t[2][i] = int32(i>>8), int32(i&255), int32(f(i>>8, i&255))
	}
	return []table{t}
}

// weights is the part of a dense op's matrix that multiplies one of its inputs.
func (p *Program) weights(op, input int) poly.Array {
	d, first := p.ops[op].Dense, 0
	for _, in := range p.Ops[op].In[:input] {
		first += in.Width
	}
	width := p.Ops[op].In[input].Width
	return poly.Array{Inner: width, Outer: len(d.Bias), Read: func(dst []field.Elem, offset int) {
		field.FromInt16s(dst, d.Weights[offset/width*d.FanIn+first+offset%width:][:len(dst)])
	}}
}

// Commit commits to the weights and the tables. They are the same for every size
// of batch whose openings have the same height and rate. memo may be nil.
func (p *Program) Commit(memory *arena.Arena, opening whir.Params, memo *whir.Memo) *whir.Matrix {
	l := p.layout(1, opening.LogRows)
	m := whir.NewMatrix(memory, l.matrices[keyMatrix])
	for i, o := range l.ops {
		for j, columns := range o.tables {
			for k, ref := range columns {
				m.FillFlat(ref.Block, logup.Ints(p.ops[i].tables[j][k]))
			}
		}
		for j, ref := range o.weights {
			m.Fill(ref.Block, func(dst []field.Elem, line, offset int) { p.weights(i, j).Read(dst, line*ref.Inner+offset) })
		}
		if p.Ops[i].Kind == Dense {
			m.FillFlat(o.bias.Block, logup.Ints(p.ops[i].Dense.Bias))
		}
	}
	m.Commit(opening, memo)
	return m
}
