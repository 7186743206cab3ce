package whir

import (
	"errors"
	"sync/atomic"

	"github.com/sliceproof/sliceproof/internal/base/parallel"
	"github.com/sliceproof/sliceproof/internal/zk/hash"
	"github.com/sliceproof/sliceproof/internal/zk/merkle"
)

// A Memo remembers the top of one matrix's Merkle tree. Committing to the same matrix again then
// takes no work, and opening it recomputes only the subtrees that are queried. The zero value is
// ready, and safe for concurrent use.
type Memo struct {
	once parallel.Once // of the hashing
	top  atomic.Pointer[merkle.Tree]
}

// memoNodes is how much of a tree its Memo has: down to subtrees of 64 rows, in 64 to 512 KiB. The subtrees under a
// proof's queries are then less than a tenth of any large tree. An honest matrix is a slice's key, whose rows are so long
// that its subtrees have only 16.
func memoNodes(height int, honest bool) int {
	depth := min(height-5, 14)
	if honest {
		depth += 2
	}
	return min(2<<height, 1<<max(depth, 11))
}

// MemoBytes is the size of the Memo of a tree of some height.
func MemoBytes(height int, honest bool) int64 { return 32 * int64(memoNodes(height, honest)) }

// Known reports whether the memo has its nodes.
func (m *Memo) Known() bool { return m.top.Load() != nil }

// Bytes encodes the memo's lowest nodes, if it has any, in half of MemoBytes.
func (m *Memo) Bytes() []byte {
	if !m.Known() {
		return nil
	}
	return hash.Encode(nil, hash.Exts(m.top.Load().Leaves()...)...)
}

// Set gives the memo its nodes.
func (m *Memo) Set(top merkle.Tree) { m.top.Store(&top) }

// ErrMemo rejects nodes that are not the top of the tree.
var ErrMemo = errors.New("the memo is not that of the key")

// ParseMemo inverts Bytes, for the tree that has a root and a height. It is not for a tree of SHA-256.
func ParseMemo(b []byte, root hash.Digest, height int, honest bool) (merkle.Tree, error) {
	exts, err := hash.Decode(b)
	if err != nil || len(exts) != memoNodes(height, honest) { // any other level of the tree has its root too
		return nil, ErrMemo
	}
	top := make(merkle.Tree, len(exts))
	for i := range top.Leaves() {
		top.Leaves()[i] = hash.FromExts(exts[2*i], exts[2*i+1])
	}
	if top.Build(); top.Root() != root {
		return nil, ErrMemo
	}
	return top, nil
}
