package whir

// A tree costs its verifier a path for every query, however little it holds. So a matrix of one small block has no
// tree (docs/reference/protocol.md, section 6). Its commitment is the hash of its tile, an opening sends that whole,
// and the verifier evaluates the claims itself.

import (
	"slices"

	"github.com/sliceproof/sliceproof/internal/zk/arena"
	"github.com/sliceproof/sliceproof/internal/zk/field"
	"github.com/sliceproof/sliceproof/internal/zk/hash"
	"github.com/sliceproof/sliceproof/internal/zk/machine"
	"github.com/sliceproof/sliceproof/internal/zk/poly"
)

// MaxWhole is the most elements of a tile that is sent whole. At twice as many, a tree costs a join about as much.
const MaxWhole = 1 << 11

// Alone lays out a matrix that holds one block.
func Alone(logRows int, dims ...int) (Layout, Block) {
	l := Layout{LogRows: logRows}
	b := l.Add(dims...)
	if size := 1 << b.tileVars(); l.Columns == 1 && size <= MaxWhole {
		l.Whole = size
	}
	return l, b
}

// CommitAlone commits to a matrix that holds one block, whose elements source writes as for FillFlat. memo may be nil.
func CommitAlone(memory *arena.Arena, p Params, dims []int, source func(dst []field.Elem, offset int), memo *Memo) *Matrix {
	l, b := Alone(p.LogRows, dims...)
	m := NewMatrix(memory, l)
	m.FillFlat(b, source)
	m.Commit(p, memo)
	return m
}

// words is the tile of a matrix that is sent whole.
func (m *Matrix) words() (exts []field.Ext) {
	for word := range slices.Chunk(m.columns[0][:m.whole], 4) {
		exts = append(exts, field.Ext(word))
	}
	return exts
}

// sendWhole sends the matrices that have no tree, and returns a prover for the others.
func (p *Prover) sendWhole() *Prover {
	for _, m := range p.matrices {
		if m.whole > 0 {
			p.t.Open(m.words()...)
		}
	}
	return p.Only(func(i int) bool { return p.matrices[i].whole == 0 })
}

// checkWhole checks the claims on the matrices that have no tree, and returns a verifier for the others
// (protocol.md, section 6).
func (v *Verifier) checkWhole() *Verifier {
	t := v.t
	for i, m := range v.commitments {
		if m.whole == 0 {
			continue
		}
		words := t.Opened(m.whole / 4)
		t.AssertDigests(t.Sum(hash.IV(hash.Whole, m.whole), words...), m.Root, ErrPath)
		for _, c := range v.claims {
			if c.matrix != i {
				continue
			}
			// The tile is at the start of its column, so the point's later coordinates are zero.
			across, value := t.EqTable(c.point[2:poly.Vars(m.whole)], len(words)), machine.Zero
			for k, within := range t.EqTable(c.point[:2], 4) {
				limb := machine.Zero // X^k times the extension of the words' limb k
				for j, word := range words {
					limb = t.Gate(poly.Basis(k), word, across[j], limb)
				}
				value = t.MulAdd(t.Mul(limb, t.Const(poly.Basis(k).Inv())), within, value)
			}
			t.AssertEqual(t.Mul(value, c.weights[0]), c.value, ErrClaim)
		}
	}
	return v.Only(func(i int) bool { return v.commitments[i].whole == 0 })
}
