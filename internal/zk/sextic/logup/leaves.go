package logup

import (
	"slices"

	"github.com/sliceproof/sliceproof/internal/zk/sextic/field"
	"github.com/sliceproof/sliceproof/internal/zk/sextic/poly"
)

// leaves makes a list's fractions.
type leaves struct {
	List  // without the columns that are limbs
	limbs [field.Degree]Column
	alpha field.Ext
}

func newLeaves(l List, alpha field.Ext) leaves {
	ls := leaves{List: List{Len: l.Len, Weights: l.Weights}, alpha: alpha}
	for j, c := range l.Coefs {
		if limb := slices.Index(c[:], field.One); limb >= 0 && c == poly.Basis(limb) && ls.limbs[limb] == nil {
			ls.limbs[limb] = l.Columns[j]
		} else {
			ls.Columns, ls.Coefs = append(ls.Columns, l.Columns[j]), append(ls.Coefs, c.Neg())
		}
	}
	return ls
}

var zeros [2 * maxBlock * field.Lanes]field.Elem

// fill writes block b of the last layer into g.
func (ls *leaves) fill(g gates, b int, s *scratch) {
	size := 2 * len(g[q0]) * field.Lanes
	live := min(size, ls.Len-b*size)
	load := func(column Column, buffer int) []field.Elem {
		if column == nil {
			return zeros[:size]
		}
		values := s.columns[buffer][:size]
		column(values[:live], b*size)
		clear(values[live:])
		return values
	}

	var limbs [field.Degree][]field.Elem
	for i, column := range ls.limbs {
		limbs[i] = load(column, i)
	}
	field.SplitFrom(g[q0], g[q1], ls.alpha, &limbs)
	for j, column := range ls.Columns {
		halves := [][]field.Elem{s.columns[7][:size]}
		field.SplitBase(halves[0][:size/2], halves[0][size/2:], load(column, 6))
		field.Combine(g[q0], halves, 0, ls.Coefs[j:j+1])
		field.Combine(g[q1], halves, size/2, ls.Coefs[j:j+1])
	}
	for i := live; i < size; i++ {
		g[q0+i%2].Set(i/2, field.ExtOne)
	}

	if ls.Weights != nil {
		limbs = [field.Degree][]field.Elem{load(ls.Weights, 0), zeros[:size], zeros[:size], zeros[:size], zeros[:size], zeros[:size]}
		field.SubBase(limbs[0], limbs[1], limbs[0])
		field.SplitFrom(g[p0], g[p1], field.Ext{}, &limbs)
	}
}
