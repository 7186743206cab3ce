package whir

import (
	"github.com/sliceproof/sliceproof/internal/zk/arena"
	"github.com/sliceproof/sliceproof/internal/zk/poly"
)

// Alone lays out a matrix that holds one block.
func Alone(logRows, inner, outer int) (Layout, Block) {
	l := Layout{LogRows: logRows}
	b := l.Add(inner, outer)
	return l, b
}

// CommitAlone commits to a matrix that holds one block. memo may be nil.
func CommitAlone(memory *arena.Arena, p Params, a poly.Array, memo *Memo) *Matrix {
	l, b := Alone(p.LogRows, a.Inner, a.Outer)
	m := NewMatrix(memory, l)
	m.FillFlat(b, a.Read)
	m.Commit(p, memo)
	return m
}
