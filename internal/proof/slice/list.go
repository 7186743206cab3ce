package slice

// This file is how a tensor becomes a list of fractions (docs/reference/protocol.md, section 8.1).

import (
	"slices"

	"github.com/sliceproof/sliceproof/internal/ml/tensor"
	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/logup"
	"github.com/sliceproof/sliceproof/internal/zk/poly"
)

// minRun is the fewest neighbouring entries that are worth reading from an array at a time.
const minRun = 32

// axes is the tensor's shape, with a last axis of whole runs taken as two. That changes neither the order of its
// elements nor its points, and lets the count of the runs go first in a small batch too.
func (t *Tensor) axes() tensor.Shape {
	last := len(t.Shape) - 1
	if t.Shape[last]%minRun != 0 {
		return t.Shape
	}
	return append(t.Shape[:last:last], t.Shape[last]/minRun, minRun)
}

// outerAxis is the axis that goes first in the tensor's list, and so is not padded. It is the one that padding would
// lengthen most.
func (t *Tensor) outerAxis(rows int) (outer int) {
	shape := t.axes()
	for axis, d := range shape {
		if best := shape[outer]; d<<poly.Vars(best) < best<<poly.Vars(d) && t.rows(rows)<<vars(shape[axis+1:]) >= minRun {
			outer = axis
		}
	}
	return outer
}

// move returns a list with one entry in another place.
func move[S ~[]T, T any](list S, from, to int) S {
	return slices.Insert(slices.Concat(list[:from], list[from+1:]), to, list[from])
}

// listShape is the tensor's shape in the order of its list.
func (t *Tensor) listShape(rows int) tensor.Shape { return move(t.axes(), t.outerAxis(rows), 0) }

// listLen is the length of the tensor's list.
func (t *Tensor) listLen(rows int) int {
	shape := t.listShape(rows)
	return t.rows(rows) * shape[0] << vars(shape[1:])
}

// toList turns a tensor's whole point into its list's.
func (s *session) toList(id ID, at point) point {
	t, n := &s.tensors[id], poly.Vars(s.rowsOf(id))
	return append(at[:n:n], join(move(split(t.axes(), at[n:]), t.outerAxis(s.key.Rows), 0))...)
}

// fromList cuts a list's point into its tensor's row point, the point of its elements, and any further coordinates.
func (s *session) fromList(id ID, end point) (row, at, rest point) {
	t, n := &s.tensors[id], poly.Vars(s.rowsOf(id))
	at = join(move(split(t.listShape(s.key.Rows), end[n:]), 0, t.outerAxis(s.key.Rows)))
	return end[:n], at, end[n+len(at):]
}

// listColumn is column in the order of the list, and with its padding.
func (p *prover) listColumn(id ID) logup.Column {
	column, shape, outer := p.column(id), p.tensors[id].axes(), p.tensors[id].outerAxis(p.key.Rows)
	// The axes from last on make one run, with any padding at its end.
	last := len(shape)
	for last > outer+1 && shape[last:].Len() == 1<<vars(shape[last:]) {
		last--
	}
	live, padded := shape[last:].Len()*p.rowsOf(id), p.rowsOf(id)<<vars(shape[last:])
	if last == 1 && live == padded {
		return column
	}
	axes := move(tensor.Count(0, last), outer, 0)
	return func(dst []field.Elem, offset int) {
		for len(dst) > 0 {
			at, rest := offset%padded, offset/padded
			part := dst[:min(len(dst), padded-at)]
			n, source := max(0, min(len(part), live-at)), at
			for _, axis := range slices.Backward(axes) {
				bits := poly.Vars(shape[axis])
				if rest&(1<<bits-1) >= shape[axis] {
					n = 0
				}
				source, rest = source+rest&(1<<bits-1)*shape[axis+1:last].Len()*live, rest>>bits
			}
			if n > 0 {
				column(part[:n], source)
			}
			clear(part[n:])
			dst, offset = dst[len(part):], offset+len(part)
		}
	}
}
