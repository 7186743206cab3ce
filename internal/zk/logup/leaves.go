package logup

import (
	"slices"

	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/poly"
)

// leaves makes a list's fractions.
type leaves struct {
	List  // without the columns that are limbs
	limbs [4]Column
	alpha field.Ext
	shift field.Ext // is added to every denominator, the padding's too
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

var zeros [maxBlock * field.Lanes]field.Elem

// fill writes block b of the last layer into g.
func (ls *leaves) fill(g gates, b int, s *scratch) {
	denominators := g[:]
	if ls.Weights != nil {
		denominators = g[q0:]
	}
	n, ways := len(g[q0])*field.Lanes, len(denominators)
	live := min(ways*n, ls.Len-b*ways*n)

	// deal returns the column's entries for each gate's first leaf, second leaf, and so on.
	deal := func(column Column) [4][]field.Elem {
		if column == nil {
			return [4][]field.Elem{zeros[:n], zeros[:n], zeros[:n], zeros[:n]}
		}
		x, y := s.columns[0][:ways*n], s.columns[1][:ways*n]
		column(x[:live], b*ways*n)
		clear(x[live:])
		field.SplitBase(y[:len(y)/2], y[len(y)/2:], x)
		if ways == 2 {
			return [4][]field.Elem{y[:n], y[n:]}
		}
		field.SplitBase(x[:2*n], x[2*n:], y)
		return [4][]field.Elem{x[:n], x[n : 2*n], x[2*n : 3*n], x[3*n:]}
	}

	alpha := ls.alpha.Add(ls.shift)
	for limb, column := range ls.limbs {
		hands := deal(column)
		for i, q := range denominators {
			field.SetLimb(q, limb, alpha[limb], hands[i])
		}
	}
	for j, column := range ls.Columns {
		hands := deal(column)
		for i, q := range denominators {
			field.Combine(q, hands[i:i+1], 0, ls.Coefs[j:j+1])
		}
	}
	for i, one := live, field.ExtOne.Add(ls.shift); i < ways*n; i++ {
		denominators[i%ways].Set(i/ways, one)
	}

	if ls.Weights != nil {
		hands := deal(ls.Weights)
		for i, p := range g[:q0] {
			clear(p)
			field.SubBase(hands[i], zeros[:n], hands[i])
			field.SetLimb(p, 0, 0, hands[i])
		}
	}
}
