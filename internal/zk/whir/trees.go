package whir

import (
	"github.com/sliceproof/sliceproof/internal/base/parallel"
	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/hash"
	"github.com/sliceproof/sliceproof/internal/zk/machine"
	"github.com/sliceproof/sliceproof/internal/zk/merkle"
	"github.com/sliceproof/sliceproof/internal/zk/outer"
	"github.com/sliceproof/sliceproof/internal/zk/poseidon2"
)

// A hasher is the prover's side of the hashes in an opening's trees.
type hasher struct {
	rows  func(leaves []hash.Digest, iv hash.Digest, columns [][]field.Elem, offset int)
	pairs func(parents, children []hash.Digest)
}

func (p Params) hasher() hasher {
	switch {
	case p.Outer:
		return hasher{func(leaves []hash.Digest, _ hash.Digest, columns [][]field.Elem, offset int) {
			outer.Rows(leaves, columns, offset)
		}, outer.Pairs}
	case p.Wide:
		return hasher{poseidon2.Wide.HashRows, poseidon2.CompressPairs}
	}
	return hasher{poseidon2.Narrow.HashRows, poseidon2.CompressPairs}
}

// build makes the tree over so many rows of the codewords. Any further leaves are zero.
func (h hasher) build(tree merkle.Tree, codewords [][]field.Elem, rows int) {
	iv, leaves := hash.IV(hash.MatrixRow, Layout{Columns: len(codewords)}.Exts()), tree.Leaves()
	parallel.Ranges(rows, min(1<<10, max(1<<7, rows/40&^127)), func(lo, hi int) { h.rows(leaves[lo:hi], iv, codewords, lo) })
	clear(leaves[rows:])
	tree.BuildWith(h.pairs)
}

type rowHash = func(iv hash.Digest, exts ...machine.Wire) machine.Digest

// treeHashes is the verifier's side of a hasher (protocol.md, section 6).
func (p Params) treeHashes(m *machine.Machine) (rowHash, merkle.Compression) {
	switch {
	case p.Outer:
		row := func(_ hash.Digest, exts ...machine.Wire) machine.Digest { return m.Outer(exts, machine.Zero) }
		return row, func(left, right machine.Digest, swap machine.Wire) machine.Digest {
			return m.Outer(machine.Exts(left, right), swap)
		}
	case p.Wide:
		return m.WideSum, m.Compress
	}
	return m.Sum, m.Compress
}
