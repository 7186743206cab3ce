package slice

// A slice that is a whole model shares its links with no other proof, so it need not commit to them apart. If its links are
// Clear, they lie in the witness's matrix, and the verifier is given their bytes, twelve to an extension element
// (docs/reference/protocol.md, section 8.3, step 3). Packing is linear, so a gate for each extension element ties the two.

import (
	"errors"

	"github.com/sliceproof/sliceproof/internal/ml/tensor"
	"github.com/sliceproof/sliceproof/internal/zk/circuit"
	"github.com/sliceproof/sliceproof/internal/zk/machine"
	"github.com/sliceproof/sliceproof/internal/zk/poly"
)

// ErrPacked rejects a clear link that holds other bytes than the verifier was given.
var ErrPacked = errors.New("a link is not the one that was given in the clear")

// A Packed is what circuit.Pack makes of each row of a link.
type Packed = [][]machine.Wire

// A packedValue claims that the extension of a link's Packed has a value, at a row point and a point of a row's extension elements.
type packedValue struct {
	row, at point
	value   wire
}

// askPacked reads the value of each clear link's Packed at a random point, and notes that as a claim on the link
// (protocol.md, section 8.3, step 3).
func (s *session) askPacked(row point) {
	if !s.key.Clear {
		return
	}
	for _, id := range s.key.Links {
		shape := s.tensors[id].Shape
		at := s.Challenges(poly.Vars(circuit.PackedLen(shape.Len())))
		unknowns, scale := circuit.Packing(s.Machine, shape.Len(), at)
		c, index := claim{row: row}, tensor.Index{Axes: len(shape)}
		for i, u := range unknowns {
			c.vars, index.Steps = append(c.vars, variable{length: u.Length, at: u.At}), append(index.Steps, tensor.Step{Var: i, Stride: u.Stride})
		}
		c.view = tensor.View{Tensor: id, Indices: []tensor.Index{index}}
		s.prove(func(p *prover) { p.t.Send(p.valueOf(c)) })
		c.value = s.Read(1)[0]
		s.ask(c)
		s.packed = append(s.packed, packedValue{row, at, s.Mul(c.value, s.Const(scale))})
	}
}

// checkPacked compares those values with the links that the verifier was given (protocol.md, section 8.3, step 3).
func (s *session) checkPacked(links []Packed) {
	for i, v := range s.packed {
		eq, byRow := s.EqTable(v.at, len(links[i][0])), make([]wire, s.key.Rows)
		for k := range byRow {
			byRow[k] = s.Dot(links[i][k], eq)
		}
		s.AssertEqual(s.Evaluate(byRow, v.row), v.value, ErrPacked)
	}
}
