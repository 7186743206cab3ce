package slice

import (
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/tensor"
	"github.com/sliceproof/sliceproof/internal/zk/machine"
)

// A variable is one of a view's, with the weight of each of its values: zero from its
// length on, and below that eq(at, value), or one if it is summed over.
type variable struct {
	length int
	at     point
	summed bool
}

// A claim is that the sum of a view, under its variables' weights and at a row point, has
// some value (docs/reference/protocol.md, section 8.2). A tensor that isn't batched has no row point.
type claim struct {
	view  tensor.View
	vars  []variable
	row   point
	value wire
}

// An evaluation is the value of a tensor's extension at a point.
type evaluation struct {
	tensor  ID
	row, at point
	value   wire
}

// variablesAt gives a variable for each axis of a shape.
func variablesAt(shape tensor.Shape, at point) []variable {
	vars := make([]variable, len(shape))
	for axis, coordinates := range split(shape, at) {
		vars[axis] = variable{length: shape[axis], at: coordinates}
	}
	return vars
}

func lengths(vars []variable) []int {
	dims := make([]int, len(vars))
	for i, v := range vars {
		dims[i] = v.length
	}
	return dims
}

// plain returns the evaluation that a claim is, if its view only permutes axes
// (protocol.md, section 8.2).
func (s *session) plain(c claim) (_ evaluation, ok bool) {
	shape := s.tensors[c.view.Tensor].Shape
	if !c.view.Plain(shape, lengths(c.vars)) || slices.ContainsFunc(c.view.Vars(), func(v int) bool { return c.vars[v].summed }) {
		return evaluation{}, false
	}
	axes := make([]point, len(shape))
	for axis, index := range c.view.Indices {
		for _, step := range index.Steps {
			axes[axis] = c.vars[step.Var].at
		}
	}
	return evaluation{c.view.Tensor, c.row, join(axes), c.value}, true
}

// ask notes a claim, whose value the transcript must already bind (protocol.md, section 8.2).
func (s *session) ask(c claim) {
	t := &s.tensors[c.view.Tensor]
	if !t.Batched() {
		c.row = nil
	}
	// Only a constant may skip the weights: the padding of any other commitment is the prover's choice.
	if e, plain := s.plain(c); plain && t.Kind == Constant {
		s.open(e)
	} else {
		s.claims[c.view.Tensor] = append(s.claims[c.view.Tensor], c)
	}
}

// claimAt is a claim on a tensor's extension, so far without a value (protocol.md, section 8.2).
func (s *session) claimAt(id ID, row, at point) claim {
	shape := s.tensors[id].Shape
	return claim{view: tensor.Whole(id, len(shape)), vars: variablesAt(shape, at), row: row}
}

// askAt notes a claim on a tensor's extension (protocol.md, section 8.2).
func (s *session) askAt(id ID, row, at point, value wire) {
	c := s.claimAt(id, row, at)
	c.value = value
	s.ask(c)
}

// evaluate reads the value of a tensor's extension, and notes it as a claim
// (protocol.md, section 8.2).
func (s *session) evaluate(id ID, row, at point) wire {
	if s.tensors[id].Kind == Constant {
		return s.evaluateConstants(evaluation{tensor: id, at: at})[0]
	}
	c := s.claimAt(id, row, at)
	s.prove(func(p *prover) { p.t.Send(p.valueOf(c)) })
	c.value = s.Read(1)[0]
	s.ask(c)
	return c.value
}

// evaluateConstants reads the values of some constants' extensions, and hands them to the opening (protocol.md, section 8.2).
func (s *session) evaluateConstants(evaluations ...evaluation) (values []wire) {
	s.prove(func(p *prover) {
		for _, e := range evaluations {
			p.opening.Claim(s.refs[e.tensor], p.points(s.blockPoint(e))...)
		}
		p.opening.SendValues(len(evaluations))
	})
	for _, e := range evaluations {
		values = append(values, s.opening.Evaluate(s.refs[e.tensor], s.blockPoint(e)...))
	}
	return values
}

// weightAt is the extension of a claim's weights, at a point of its tensor's elements
// (protocol.md, section 8.2). No variable is in two indices, so it is a product over them, and each
// says that an index equals its axes' place.
func weightAt(m *machine.Machine, c claim, shape tensor.Shape, at point) wire {
	weight, axes := machine.One, split(shape, at)
	for i, group := range c.view.Groups(shape) {
		var unknowns []machine.Unknown
		for _, step := range c.view.Indices[i].Steps {
			v := c.vars[step.Var]
			unknowns = append(unknowns, machine.Unknown{Length: v.length, Stride: step.Stride, At: v.at, Summed: v.summed})
		}
		for axis, length := range group {
			unknowns = append(unknowns, machine.Unknown{Length: length, Stride: -group[axis+1:].Len(), At: axes[axis]})
		}
		weight, axes = m.Mul(weight, m.Solutions(c.view.Indices[i].Offset, unknowns...)), axes[len(group):]
	}
	return weight
}
