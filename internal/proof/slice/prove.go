package slice

import (
	"context"
	"slices"

	"github.com/sliceproof/sliceproof/internal/model"
	"github.com/sliceproof/sliceproof/internal/zk/arena"
	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/hash"
	"github.com/sliceproof/sliceproof/internal/zk/logup"
	"github.com/sliceproof/sliceproof/internal/zk/poly"
	"github.com/sliceproof/sliceproof/internal/zk/sumcheck"
	"github.com/sliceproof/sliceproof/internal/zk/transcript"
	"github.com/sliceproof/sliceproof/internal/zk/whir"
)

// proveSums is a variable so that tests can cheat once the witness is committed.
var proveSums = logup.Prove

// Array is a tensor as it is committed.
func Array(x *model.Matrix) poly.Array {
	return poly.Array{Inner: x.Rows, Outer: x.Width, Read: logup.Bytes(x.Codes)}
}

// Prove proves a run for the given statement. weights is from Commit, and links
// holds the whir.CommitAlone of each link. Prove checks nothing, and fails only if
// ctx ends.
func (p *Program) Prove(ctx context.Context, k Key, statement hash.Digest, w *Witness, weights *whir.Matrix, links []*whir.Matrix) ([]field.Ext, error) {
	var memory arena.Arena
	defer memory.Release()
	l := k.layout(k.Rows, k.Opening.LogRows)

	bound := []hash.Digest{k.digest(), statement}
	for _, link := range links {
		bound = append(bound, link.Root())
	}
	t := transcript.NewProver(bound...)
	witness := p.witnessMatrix(&memory, l, w)
	t.SendDigest(witness.Commit(k.Opening.Oracles[0].LogRate))
	opening := whir.NewProver(t, &memory, append([]*whir.Matrix{keyMatrix: weights, witnessMatrix: witness}, links...)...)
	if err := ctx.Err(); err != nil {
		return nil, err
	}

	t.Grind(k.lookupGrind())
	alpha := t.Challenge()
	points := proveSums(t, alpha, p.lists(k.Rows, w))
	if err := ctx.Err(); err != nil {
		return nil, err
	}

	rowVars := poly.Vars(k.Rows)
	for i, op := range k.Ops {
		o := l.ops[i]
		row, channel := points[0][:rowVars], points[0][rowVars:]
		for j, columns := range o.tables {
			for _, ref := range append(slices.Clip(columns), o.counts[j]) {
				opening.Evaluate(ref, points[2*j+1], nil)
			}
		}
		points = points[2*len(o.tables):]

		opening.Evaluate(l.tensors[op.Out.ID], row, channel)
		if op.Kind != Dense {
			for _, in := range op.In {
				opening.Evaluate(l.tensors[in.ID], row, channel)
			}
			continue
		}
		opening.Evaluate(o.offsets, row, channel)
		opening.Evaluate(o.bias, channel, nil)
		for j, in := range op.In {
			product := sumcheck.Product{A: p.weights(i, j).FixOuter(channel), B: Array(w.Tensors[in.ID]).Pad(k.Rows, in.Width).FixInner(row)}
			t.Send(field.Dot(product.A, product.B))
			inner := sumcheck.ProveProducts(t, []sumcheck.Product{product}, poly.Vars(in.Width), 0)
			opening.Evaluate(o.weights[j], inner, channel)
			opening.Evaluate(l.tensors[in.ID], row, inner)
		}
	}

	opening.Open(k.Opening)
	return t.Proof, ctx.Err()
}

func (p *Program) witnessMatrix(memory *arena.Arena, l layout, w *Witness) *whir.Matrix {
	m := whir.NewMatrix(memory, l.matrices[witnessMatrix])
	for i, op := range p.Ops {
		if ref := l.tensors[op.Out.ID]; ref.Matrix == witnessMatrix {
			m.FillFlat(ref.Block, Array(w.Tensors[op.Out.ID]).Pad(ref.Inner, ref.Outer).Read)
		}
		for j, ref := range l.ops[i].counts {
			fill(m, ref, op.Tables[j], w.Ops[i].Counts[j])
		}
		if op.Kind == Dense {
			fill(m, l.ops[i].offsets, l.ops[i].offsets.Inner, w.Ops[i].Offsets)
		}
	}
	return m
}

// lists is the prover's side of Shape.Lists.
func (p *Program) lists(rows int, w *Witness) (lists []logup.List) {
	coefs := []field.Ext{poly.Basis(2), poly.Basis(1), field.ExtOne}
	list := func(n int, columns []logup.Column, weights logup.Column) logup.List {
		return logup.List{Len: n, Columns: columns, Coefs: coefs[len(coefs)-len(columns):], Weights: weights}
	}
	for i, op := range p.Ops {
		var codes []logup.Column // of the inputs, and then of the result
		for _, t := range append(slices.Clip(op.In), op.Out) {
			codes = append(codes, Array(w.Tensors[t.ID]).Read)
		}
		tuples := [][]logup.Column{codes}
		switch ow := w.Ops[i]; op.Kind {
		case Dense:
			tuples = [][]logup.Column{{channels(rows), codes[len(op.In)], logup.Ints(ow.Starts)}, {logup.Ints(ow.Offsets)}}
		case PerChannel:
			tuples[0] = append([]logup.Column{channels(rows)}, codes...)
		}
		for j, table := range p.ops[i].tables {
			var columns []logup.Column
			for _, column := range table {
				columns = append(columns, logup.Ints(column))
			}
			lists = append(lists, list(rows*op.Out.Width, tuples[j], nil), list(op.Tables[j], columns, logup.Ints(w.Ops[i].Counts[j])))
		}
	}
	for i, padded := range p.Room.Lists(rows) {
		lists[i].Room = padded.Len
	}
	return lists
}

// channels is the tensor in which every element is the number of its channel.
func channels(rows int) logup.Column {
	return func(dst []field.Elem, offset int) {
		for len(dst) > 0 {
			line := dst[:min(len(dst), rows-offset%rows)]
			line[0] = field.New(uint32(offset / rows))
			for n := 1; n < len(line); n *= 2 {
				copy(line[n:], line[:n])
			}
			dst, offset = dst[len(line):], offset+len(line)
		}
	}
}
