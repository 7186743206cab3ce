// Package sparse is a Merkle tree of RFC 6962 that hides how many leaves it has, and in what order.
//
// Every tree has Size places. A secret seed scatters the leaves among them, and gives each largest empty subtree a
// pseudorandom hash. It promises that without the seed, the root and the paths of any leaves tell nothing of the others.
// It imports nothing of the project.
package sparse

import (
	"cmp"
	"crypto/sha256"
	"crypto/sha3"
	"encoding/binary"
	"slices"
	"sort"

	"golang.org/x/mod/sumdb/tlog"
)

const (
	depth = 20
	// Size is the number of places.
	Size = 1 << depth
)

// A Tree is immutable. Its nodes are numbered from 1 at the root, and node n has the children 2n and 2n+1.
type Tree struct {
	seed   [32]byte
	places []uint32 // by leaf
	root   tlog.Hash
	// forks has the nodes that have leaves, and whose siblings have too. Any other sibling on a path is empty.
	forks map[uint32]tlog.Hash
}

type placed struct {
	place uint32
	hash  *[32]byte
}

// New takes at most Size hashes, each of a leaf or of what lies below its place.
func New(seed [32]byte, leaves [][32]byte) *Tree {
	if len(leaves) > Size {
		panic("sparse: too many leaves")
	}
	t := &Tree{seed: seed, places: make([]uint32, len(leaves)), forks: make(map[uint32]tlog.Hash, 2*len(leaves))}
	random := sha3.NewSHAKE256()
	random.Write(append([]byte("sliceproof places"), seed[:]...))
	sorted, taken := make([]placed, 0, len(leaves)), make(map[uint32]bool, len(leaves))
	var drawn [4]byte
	for i := 0; i < len(leaves); {
		random.Read(drawn[:])
		if place := binary.LittleEndian.Uint32(drawn[:]) % Size; !taken[place] {
			t.places[i], taken[place], sorted = place, true, append(sorted, placed{place, &leaves[i]})
			i++
		}
	}
	slices.SortFunc(sorted, func(a, b placed) int { return cmp.Compare(a.place, b.place) })
	t.root = t.build(1, depth, sorted)
	return t
}

// build hashes a node of some height, given the leaves below it in order.
func (t *Tree) build(node uint32, height int, below []placed) tlog.Hash {
	switch {
	case len(below) == 0:
		return t.empty(node)
	case height == 0:
		return *below[0].hash
	}
	half := sort.Search(len(below), func(i int) bool { return below[i].place>>(height-1)&1 == 1 })
	left, right := t.build(2*node, height-1, below[:half]), t.build(2*node+1, height-1, below[half:])
	if 0 < half && half < len(below) {
		t.forks[2*node], t.forks[2*node+1] = left, right
	}
	return tlog.NodeHash(left, right)
}

// empty hashes bytes that begin unlike a leaf's and a node's. So no path leads into an empty subtree.
func (t *Tree) empty(node uint32) tlog.Hash {
	var input [37]byte
	return sha256.Sum256(binary.LittleEndian.AppendUint32(append(append(input[:0], 2), t.seed[:]...), node))
}

// Root is the tree's hash.
func (t *Tree) Root() [32]byte { return t.root }

// Prove returns the place of the i-th leaf, and its path to the root.
func (t *Tree) Prove(i int) (place uint32, path tlog.RecordProof) {
	path = make(tlog.RecordProof, 0, depth+1) // with room for a step below the place
	for node := Size + t.places[i]; node > 1; node /= 2 {
		sibling, full := t.forks[node^1]
		if !full {
			sibling = t.empty(node ^ 1)
		}
		path = append(path, sibling)
	}
	return t.places[i], path
}

// Owner is the hash of the leaf that shares a place with each of a tenant's outcomes. It needs no key, so an audit
// can tell whose an erased outcome was.
func Owner(tenant string) tlog.Hash { return tlog.RecordHash([]byte("sliceproof owner v1\n" + tenant)) }
