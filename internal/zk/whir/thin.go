package whir

import (
	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/hash"
)

// Opening is an experiment. It returns what a proof has of a matrix that anyone can make: its cap, and its part of each query.
// low has the random bits of each query's row.
func (m *Matrix) Opening(p Params, low []int) (cap []field.Ext, queries [][]field.Ext) {
	o, rows := p.Oracles[0], make([]int, len(low))
	for q := range rows {
		depth, place := o.stratum(q)
		rows[q] = low[q] | place<<(p.Height()-depth)
	}
	open := m.opener(m.memory, rows)
	for q, row := range rows {
		depth, _ := o.stratum(q)
		queries = append(queries, open(row, depth))
	}
	return hash.Exts(m.tree.Level(o.Strata)...), queries
}

// Widths is the number of random bits in each of the first oracle's queries.
func (p Params) Widths() []int { return p.Oracles[0].widths(p.Height()) }
