package client

// A busy client's latest checkpoint moves many times while one poll is open, so no consistency proof that the gateway could send with
// the answer would begin at the right size. The gateway sends the hashes of the new entries instead. The client appends those to a tree
// that it knows, and so has the root at every size on the way. Any two checkpoints among those roots are consistent, since one list
// of entries gives both. The hashes need no trust: false ones give roots that match no checkpoint.

import (
	"slices"
	"sync"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/sliceproof/sliceproof/internal/api"
	"github.com/sliceproof/sliceproof/receipt/logproof"
)

// An edge is a tree of RFC 6962, as far as it is needed to append to the tree. The zero value is the empty tree.
type edge struct {
	size int64
	// subtrees are the roots of its largest complete subtrees, from the left. There is one for each bit of size that is set.
	subtrees []tlog.Hash
}

// edgeOf returns the tree of an inclusion file's checkpoint, if that ends with the file's entry. The entry's path is then the edge before it.
func edgeOf(proved *logproof.Proved) (_ edge, ok bool) {
	in, err := logproof.ParseInclusion(proved.Bytes())
	if err != nil || in.Index+1 != proved.Logged().Checkpoint.Size {
		return edge{}, false
	}
	e := edge{in.Index, in.Proof}
	slices.Reverse(e.subtrees)
	e.append(tlog.RecordHash(in.Entry.Record()))
	return e, true
}

func (e *edge) append(hash tlog.Hash) {
	e.size++
	for n := e.size; n%2 == 0; n /= 2 {
		last := len(e.subtrees) - 1
		hash, e.subtrees = tlog.NodeHash(e.subtrees[last], hash), e.subtrees[:last]
	}
	e.subtrees = append(e.subtrees, hash)
}

// root is for a tree that is not empty.
func (e *edge) root() tlog.Hash {
	last := len(e.subtrees) - 1
	root := e.subtrees[last]
	for _, left := range slices.Backward(e.subtrees[:last]) {
		root = tlog.NodeHash(left, root)
	}
	return root
}

// A growth is one tree at some sizes in a row. The zero value has none.
type growth struct {
	least int64
	// roots begin at the size least. Most answers are of a checkpoint that is known, so the roots are computed only when they are needed.
	roots func() []tlog.Hash
}

// grownBy returns the growth of e by the entries whose hashes a gateway has sent.
func (e edge) grownBy(hashes []byte) growth {
	if e.size == 0 || len(hashes)%tlog.HashSize != 0 || len(hashes) > api.MaxLogHashes*tlog.HashSize {
		return growth{}
	}
	return growth{e.size, sync.OnceValue(func() []tlog.Hash {
		tree := edge{e.size, slices.Clone(e.subtrees)}
		roots := []tlog.Hash{tree.root()}
		for hash := range slices.Chunk(hashes, tlog.HashSize) {
			tree.append(tlog.Hash(hash))
			roots = append(roots, tree.root())
		}
		return roots
	})}
}

// links reports whether g shows two checkpoints to be consistent.
func (g growth) links(a, b logproof.Checkpoint) bool {
	return a.Origin == b.Origin && g.has(a) && g.has(b)
}

func (g growth) has(c logproof.Checkpoint) bool {
	i := c.Size - g.least
	return g.roots != nil && i >= 0 && i < int64(len(g.roots())) && g.roots()[i] == c.Root
}

// upTo returns a checkpoint and those of its prefixes that g shows.
func (g growth) upTo(c logproof.Checkpoint) []logproof.Checkpoint {
	prefixes := []logproof.Checkpoint{c}
	if g.has(c) {
		for i, root := range g.roots()[:c.Size-g.least] {
			prefixes = append(prefixes, logproof.Checkpoint{Origin: c.Origin, Size: g.least + int64(i), Root: root})
		}
	}
	return prefixes
}
