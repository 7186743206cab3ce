package model

import (
	"errors"
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/tensor"
)

// joinInputs makes the one input tensor, of which each piece becomes a view just before its
// first reader. So a model's ports cost no more than one port of their total width. The pieces in each have
// a row for every position, and come after the others, position after position.
func (m *Model) joinInputs(pieces, each []TensorID) {
	if len(pieces) == 1 && each == nil && len(m.Tensors[pieces[0]].Shape) == 1 {
		m.Input = pieces[0]
		return
	}
	m.Input = TensorID(len(m.Tensors))
	firsts, width := map[TensorID]int{}, 0
	for _, t := range pieces {
		firsts[t] = width
		width += m.Tensors[t].Shape.Len()
	}
	stride := 0
	for _, t := range each {
		firsts[t] = width + stride
		stride += m.Tensors[t].Shape[1]
	}
	width += m.Length * stride
	m.Tensors = append(m.Tensors, Tensor{Shape: tensor.Shape{width}, Ranges: []tensor.Range{tensor.Byte}})
	var ops []Op
	for _, op := range m.Ops {
		for _, t := range op.In() {
			if first, ok := firsts[t]; ok {
				view := tensor.Reshaped(m.Input, 1, m.Tensors[t].Shape, first)
				if slices.Contains(each, t) {
					view.Indices[0].Steps[0].Stride = stride
				}
				ops = append(ops, Op{"inputs", t, &Sum{[]tensor.Term{tensor.Times(1, view)}}})
				delete(firsts, t)
			}
		}
		ops = append(ops, op)
	}
	m.Ops = ops
}

// prune removes what the output doesn't depend on, and numbers the tensors in the order of their first use.
func (m *Model) prune() {
	needed := map[TensorID]bool{m.Output: true}
	for _, op := range slices.Backward(m.Ops) {
		for _, t := range op.In() {
			needed[t] = needed[t] || needed[op.Out]
		}
	}
	m.Ops = slices.DeleteFunc(m.Ops, func(op Op) bool { return !needed[op.Out] })

	var tensors []Tensor
	names := map[TensorID]TensorID{}
	rename := func(t *TensorID) {
		if _, ok := names[*t]; !ok {
			names[*t], tensors = TensorID(len(tensors)), append(tensors, m.Tensors[*t])
		}
		*t = names[*t]
	}
	rename(&m.Input)
	for i := range m.Ops {
		for _, t := range m.Ops[i].Func.inputs() {
			rename(t)
		}
		rename(&m.Ops[i].Out)
	}
	rename(&m.Output)
	m.Tensors = tensors
}

// A fuser is a function that can take a table of its result into itself, at no cost to the proof.
type fuser interface {
	// then returns the function followed by the table, or nil if it can't.
	then(t *Table) Func
}

// maxFusedCost bounds a function that all channels share, once it is repeated for each.
const maxFusedCost = 1 << 28

func channels(f fuser) int {
	if t, ok := f.(*Table); ok {
		return len(t.Values)
	}
	return f.(StepFunc).Channels()
}

// fuse folds each table of one value into the op before it, if nothing else reads that op's result.
func (m *Model) fuse() {
	readers, writers := m.Readers(), map[TensorID]int{}
	for i := range m.Ops {
		op := &m.Ops[i]
		writers[op.Out] = i
		table, ok := op.Func.(*Table)
		if !ok || len(table.In) != 1 || readers[table.In[0]] != 1 {
			continue
		}
		at, written := writers[table.In[0]]
		small := len(table.Values) == 1 || m.Ops[at].Func.cost(m, &m.Tensors[op.Out]).PerBatch < maxFusedCost/int64(len(table.Values))
		if f, ok := m.Ops[at].Func.(fuser); ok && written && (small || channels(f) > 1) {
			if fused := f.then(table); fused != nil {
				m.Ops[at].Func, m.Ops[at].Out = fused, op.Out
				writers[op.Out] = at
				*op = Op{Out: table.In[0], Func: &Sum{}} // which nothing reads
			}
		}
	}
}

// Readers counts, for each tensor, how often ops read it. The output counts as read once more.
func (m *Model) Readers() []int {
	readers := make([]int, len(m.Tensors))
	for _, op := range m.Ops {
		for _, t := range op.In() {
			readers[t]++
		}
	}
	readers[m.Output]++
	return readers
}

func (m *Model) checkWritten() error {
	written := map[TensorID]bool{m.Input: true}
	for _, op := range m.Ops {
		for _, t := range op.In() {
			if !written[t] && m.Tensors[t].Constant == nil {
				return errors.New("the model reads an input that is not among the request's codes")
			}
		}
		written[op.Out] = true
	}
	return nil
}
