package sparse

import (
	"crypto/sha256"
	"fmt"
	"testing"

	"golang.org/x/mod/sumdb/tlog"
)

func someLeaves(n int) (leaves [][32]byte) {
	for i := range n {
		leaves = append(leaves, tlog.RecordHash(fmt.Append(nil, i)))
	}
	return leaves
}

// With 5,000 leaves, some draw a place that is taken, and some are siblings.
func TestEveryPathLeadsToTheRoot(t *testing.T) {
	for _, n := range []int{1, 2, 5000} {
		leaves := someLeaves(n)
		tree := New([32]byte{1}, leaves)
		for i, leaf := range leaves {
			place, path := tree.Prove(i)
			if err := tlog.CheckRecord(path, Size, tree.Root(), int64(place), leaf); err != nil {
				t.Fatalf("leaf %d of %d: %v", i, n, err)
			}
		}
	}
}

func TestAPathShowsNeitherTheOrderNorAnEmptySubtree(t *testing.T) {
	const trees = 1000
	inOrder, seen := 0, map[tlog.Hash]bool{}
	for i := range trees {
		tree := New(sha256.Sum256(fmt.Append(nil, i)), someLeaves(2))
		first, path := tree.Prove(0)
		if second, _ := tree.Prove(1); first < second {
			inOrder++
		}
		for _, sibling := range path {
			seen[sibling] = true
		}
	}
	if len(seen) != trees*depth || inOrder < 450 || inOrder > 550 {
		t.Errorf("%d siblings differ, and %d pairs are in order", len(seen), inOrder)
	}
}

func BenchmarkNew(b *testing.B) {
	leaves := someLeaves(4096)
	for b.Loop() {
		New([32]byte{}, leaves)
	}
}
