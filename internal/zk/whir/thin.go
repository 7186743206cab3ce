package whir

// The first matrix of an opening may be one that anyone can make, as a seal's wiring is. No challenge depends on its
// cap, its rows or their paths, beyond its root. So whoever stores a proof can leave those out, and put the very same
// elements back. Only an opening of two matrices, with trees of SHA-256 and a hiding last matrix, is provided for.

import (
	"errors"
	"slices"

	"github.com/sliceproof/sliceproof/internal/zk/arena"
	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/hash"
	"github.com/sliceproof/sliceproof/internal/zk/machine"
	"github.com/sliceproof/sliceproof/internal/zk/poly"
)

// A ThinProof is a proof without what it has of its first matrix.
type ThinProof struct {
	Start int   // where that matrix's cap was
	Rows  []int // the row of each of the first oracle's queries
	Rest  []field.Ext
}

// ErrThin rejects a thin proof that does not fit its opening.
var ErrThin = errors.New("the thin proof does not fit its opening")

// A gap is the place of some elements that are left out: after so many that are not, since the last gap.
type gap struct{ after, length int }

// gaps lists that of the cap, and then that of each query.
func (p Params) gaps(layouts []Layout, start int) []gap {
	const digest, masks = 2, 2 // in extension elements
	o := p.Oracles[0]
	gaps, other := []gap{{start, digest << o.Strata}}, digest<<o.Strata
	for _, width := range o.widths(p.Height()) {
		gaps = append(gaps, gap{other, layouts[0].Exts() + digest*width})
		other = layouts[1].Exts() + masks + digest*width
	}
	return gaps
}

// An observer notes how much of a proof has been read before its first tree is climbed, and which way each hash turns.
type observer struct {
	*machine.Native
	read, firstTree int
	swaps           []int
}

func (o *observer) Input() machine.Wire {
	o.read++
	return o.Native.Input()
}

func (o *observer) Outer(exts []machine.Wire, swap machine.Wire) machine.Digest {
	if o.swaps == nil {
		o.firstTree = o.read
	}
	o.swaps = append(o.swaps, int(o.Values[swap][0].Uint32()))
	return o.Native.Outer(exts, swap)
}

// Thin thins a proof that ends in this opening, if it verifies. What it leaves out is then under the first matrix's root.
func (p Params) Thin(layouts []Layout, proof []field.Ext, verify func(*machine.Machine)) (ThinProof, error) {
	seen := &observer{Native: machine.NewNative(proof, 12*len(proof))}
	if verify(machine.New(seen)); seen.Err() != nil {
		return ThinProof{}, seen.Err()
	}
	// Both caps are hashed first. Then each query has, for each matrix, the hash of a row and one for each bit.
	o := p.Oracles[0]
	thin, swaps := ThinProof{Start: seen.firstTree - 2<<o.Strata}, seen.swaps[2*(1<<o.Strata-1):]
	for q, width := range o.widths(p.Height()) {
		_, place := o.stratum(q)
		row := place << width
		for i, bit := range swaps[1:][:width] {
			row |= bit << i
		}
		thin.Rows, swaps = append(thin.Rows, row), swaps[2*(1+width):]
	}
	for _, g := range p.gaps(layouts, thin.Start) {
		thin.Rest, proof = append(thin.Rest, proof[:g.after]...), proof[g.after+g.length:]
	}
	thin.Rest = append(thin.Rest, proof...)
	return thin, nil
}

// Detach returns a copy of a committed matrix that has no part of any arena: only the columns, and the top of the tree.
// It serves for Restore.
func (m *Matrix) Detach() *Matrix {
	d := &Matrix{logRate: m.logRate, hasher: m.hasher}
	d.tree = slices.Clone(m.tree[:min(len(m.tree), memoNodes(poly.Vars(len(m.columns[0]))+m.logRate, false))])
	for _, column := range m.columns {
		d.columns = append(d.columns, slices.Clone(column))
	}
	return d
}

// Restore inverts Thin, given the first matrix. It verifies nothing.
func (p Params) Restore(layouts []Layout, first *Matrix, thin ThinProof) ([]field.Ext, error) {
	o, gaps := p.Oracles[0], p.gaps(layouts, thin.Start)
	isNoRow := func(row int) bool { return uint(row)>>p.Height() != 0 }
	if len(thin.Rows) != o.Queries || slices.ContainsFunc(thin.Rows, isNoRow) {
		return nil, ErrThin
	}
	var memory arena.Arena
	defer memory.Release()
	open := first.opener(&memory, thin.Rows)
	proof, rest := make([]field.Ext, 0, 2*len(thin.Rest)), thin.Rest
	for i, g := range gaps {
		if uint(g.after) > uint(len(rest)) {
			return nil, ErrThin
		}
		if proof, rest = append(proof, rest[:g.after]...), rest[g.after:]; i == 0 {
			proof = append(proof, hash.Exts(first.tree.Level(o.Strata)...)...)
		} else {
			depth, _ := o.stratum(i - 1)
			proof = append(proof, open(thin.Rows[i-1], depth)...)
		}
	}
	return append(proof, rest...), nil
}
