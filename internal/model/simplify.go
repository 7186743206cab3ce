package model

import (
	"fmt"
	"slices"
)

// simplify fuses what it can, since the prover pays a commitment and a lookup
// for every element of every tensor. Then it makes good Import's promises.
func (m *Model) simplify() error {
	m.dropUnused()
	for m.fuse() {
		m.dropUnused()
	}
	m.mergeSelectors()
	m.separateOutputs()
	readers := m.readers()
	for _, p := range m.Inputs {
		if readers[p.Tensor] == 0 {
			return fmt.Errorf("input %.80q: no output depends on it: remove it from the graph's inputs", p.Name)
		}
	}
	m.renumber()
	return nil
}

// readers counts, for each tensor, the ops and outputs that read it.
func (m *Model) readers() []int {
	readers := make([]int, len(m.Widths))
	for _, op := range m.Ops {
		for _, t := range op.In {
			readers[t]++
		}
	}
	for _, p := range m.Outputs {
		readers[p.Tensor]++
	}
	return readers
}

// dropUnused removes the ops that lead to no output.
func (m *Model) dropUnused() {
	used := make([]bool, len(m.Widths))
	for _, p := range m.Outputs {
		used[p.Tensor] = true
	}
	for _, op := range slices.Backward(m.Ops) {
		for _, t := range op.In {
			used[t] = used[t] || used[op.Out]
		}
	}
	m.Ops = slices.DeleteFunc(m.Ops, func(op Op) bool { return !used[op.Out] })
}

// fuse removes tensors that only one elementwise op reads, and reports whether
// it found any. An op that is fused away is left in place, unused.
func (m *Model) fuse() (changed bool) {
	readers := m.readers()
	writers := make([]*Op, len(m.Widths))
	private := func(t TensorID) *Op {
		if readers[t] == 1 {
			return writers[t]
		}
		return nil
	}
	for i := range m.Ops {
		op := &m.Ops[i]
		if op.Binary != nil && op.absorbOperands(private) {
			changed = true
		} else if op.Unary != nil && private(op.In[0]) != nil {
			if before := private(op.In[0]); before.absorb(op.Unary) {
				before.Out, op.Out = op.Out, before.Out
				op, changed = before, true
			}
		}
		writers[op.Out] = op
	}
	return changed
}

// absorb makes op apply u to its output, if it can.
func (op *Op) absorb(u *Unary) bool {
	switch d := op.Dense; {
	case op.Unary != nil:
		*op.Unary = compose(op.Unary, u)
	case op.Binary != nil:
		if len(u.Tables) > 1 {
			return false
		}
		for i, code := range op.Binary.Table {
			op.Binary.Table[i] = u.Tables[0][code]
		}
	case d.listed == nil:
		d.after = compose(&d.after, u)
	default:
		for c, steps := range d.listed {
			d.listed[c] = nil
			for _, s := range steps {
				d.listed[c] = appendStep(d.listed[c], Step{s.Lo, s.Hi, u.table(c)[s.Code]})
			}
		}
	}
	return true
}

// absorbOperands makes a Binary read past the Unary ops that only it reads. If
// both operands then come from one tensor, as in x·sigmoid(x), it becomes a Unary.
func (op *Op) absorbOperands(private func(TensorID) *Op) bool {
	in := [2]TensorID(op.In)
	var before [2]Unary
	for i, t := range op.In {
		if w := private(t); w != nil && w.Unary != nil {
			in[i], before[i] = w.In[0], *w.Unary
		}
	}
	table := op.Binary.Table
	if in[0] == in[1] {
		tables := make([][256]uint8, max(len(before[0].Tables), len(before[1].Tables)))
		for c := range tables {
			for code := range tables[c] {
				tables[c][code] = table[int(before[0].table(c)[code])<<8|int(before[1].table(c)[code])]
			}
		}
		u := newUnary(tables)
		op.In, op.Unary, op.Binary = in[:1], &u, nil
		return true
	}
	for i := range before {
		if len(before[i].Tables) > 1 { // a Binary has one table for all channels
			in[i], before[i] = op.In[i], Unary{}
		}
	}
	if in == [2]TensorID(op.In) {
		return false
	}
	op.In, op.Binary.Table = in[:], new([1 << 16]uint8)
	for i := range table {
		op.Binary.Table[i] = table[int(before[0].table(0)[i>>8])<<8|int(before[1].table(0)[i&255])]
	}
	return true
}

// newUnary keeps one table if all are equal.
func newUnary(tables [][256]uint8) Unary {
	if !slices.ContainsFunc(tables, func(t [256]uint8) bool { return t != tables[0] }) {
		tables = [][256]uint8{tables[0]}
	}
	return Unary{tables}
}

func (u *Unary) isIdentity() bool { return len(u.Tables) <= 1 && *u.table(0) == identity }

// compose returns the Unary that applies first and then second.
func compose(first, second *Unary) Unary {
	tables := make([][256]uint8, max(1, len(first.Tables), len(second.Tables)))
	for c := range tables {
		then := second.table(c)
		for code, between := range first.table(c) {
			tables[c][code] = then[between]
		}
	}
	return newUnary(tables)
}

// separateOutputs copies an output whose tensor is an input or another output.
func (m *Model) separateOutputs() {
	taken := map[TensorID]bool{}
	for _, p := range m.Inputs {
		taken[p.Tensor] = true
	}
	for i := range m.Outputs {
		p := &m.Outputs[i]
		if taken[p.Tensor] {
			duplicate := TensorID(len(m.Widths))
			m.Widths = append(m.Widths, m.Widths[p.Tensor])
			m.Ops = append(m.Ops, Op{Name: p.Name, In: []TensorID{p.Tensor}, Out: duplicate, Unary: &Unary{[][256]uint8{identity}}})
			p.Tensor = duplicate
		}
		taken[p.Tensor] = true
	}
}

// renumber names the tensors in the order in which they are written.
func (m *Model) renumber() {
	names := make([]TensorID, len(m.Widths))
	var widths []int
	define := func(t *TensorID) {
		names[*t] = TensorID(len(widths))
		widths = append(widths, m.Widths[*t])
		*t = names[*t]
	}
	for i := range m.Inputs {
		define(&m.Inputs[i].Tensor)
	}
	for i := range m.Ops {
		op := &m.Ops[i]
		for j, t := range op.In {
			op.In[j] = names[t]
		}
		define(&op.Out)
	}
	for i, p := range m.Outputs {
		m.Outputs[i].Tensor = names[p.Tensor]
	}
	m.Widths = widths
}
