package store

// This file is the tree of a segment's leaves in the transparency log.

import (
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/sliceproof/sliceproof/internal/base/sparse"
)

// Leaves is a tree in which the i-th leaf is that of a segment's Outcomes[i].
type Leaves interface {
	Root() Digest
	Prove(i int) (position uint32, path tlog.RecordProof)
}

// Leaves returns the tree of the segment's outcomes. The notices come after those.
func (s *Segment) Leaves() Leaves {
	if s.Twin() {
		t := &twinLeaves{segment: s}
		for _, leaf := range s.Dense {
			t.tree.Append(leaf)
		}
		return t
	}
	pairs := make([]Digest, 0, len(s.Outcomes)+len(s.Notices))
	var owner tlog.Hash
	for i, o := range s.Outcomes {
		if tenant := o.Header.Key.Tenant; i == 0 || tenant != s.Outcomes[i-1].Header.Key.Tenant {
			owner = sparse.Owner(tenant)
		}
		pairs = append(pairs, tlog.NodeHash(o.Leaf, owner))
	}
	for _, notice := range s.Notices {
		pairs = append(pairs, tlog.NodeHash(tlog.RecordHash(notice), sparse.Owner("")))
	}
	return ownedLeaves{sparse.New(s.Seed, pairs), s}
}

// LeafCount is the size of that tree.
func (s *Segment) LeafCount() uint32 {
	if s.Twin() {
		return uint32(len(s.Dense))
	}
	return 2 * sparse.Size
}

// ownedLeaves has two leaves at each place: an outcome's, and its owner's.
type ownedLeaves struct {
	*sparse.Tree
	segment *Segment
}

func (t ownedLeaves) Prove(i int) (uint32, tlog.RecordProof) {
	var tenant string // which a notice lacks
	if i < len(t.segment.Outcomes) {
		tenant = t.segment.Outcomes[i].Header.Key.Tenant
	}
	place, path := t.Tree.Prove(i)
	return 2 * place, slices.Insert(path, 0, sparse.Owner(tenant))
}

// twinLeaves is the tree that release 0.1.0 made.
type twinLeaves struct {
	tree    sparse.Dense
	segment *Segment
}

func (t *twinLeaves) Root() Digest { return t.tree.Root(t.tree.Size()) }

func (t *twinLeaves) Prove(i int) (uint32, tlog.RecordProof) {
	position := slices.Index(t.segment.Dense, t.segment.Outcomes[i].Leaf)
	path, _ := tlog.ProveRecord(t.tree.Size(), int64(position), &t.tree) // which is none if the tree lacks the leaf
	return uint32(position), path
}
