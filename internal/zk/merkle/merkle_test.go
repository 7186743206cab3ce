package merkle

import (
	"slices"
	"testing"

	"github.com/sliceproof/sliceproof/internal/zk/hash"
	"github.com/sliceproof/sliceproof/internal/zk/machine"
	"github.com/sliceproof/sliceproof/internal/zk/zktest"
)

func build(height int) Tree {
	tree := make(Tree, 2<<height)
	for i, w := range zktest.Exts(height, 1<<height) {
		tree.Leaves()[i] = hash.Sum(hash.IV(hash.MatrixRow, 1), w)
	}
	tree.Build()
	return tree
}

func TestAPathLeadsUpFromItsOwnPlaceOnly(t *testing.T) {
	for _, height := range []int{0, 1, 2, 5, 14} {
		tree := build(height)
		for leaf := 0; leaf < 1<<height; leaf += 1 + 1<<height/37 {
			for depth := range height + 1 {
				node, path, above := tree.Leaves()[leaf], tree.Path(leaf, depth), tree.Level(depth)[leaf>>(height-depth)]
				if Climb(node, leaf, path) != above {
					t.Fatalf("height %d: leaf %d misses its ancestor at depth %d", height, leaf, depth)
				}
				if depth < height && Climb(node, leaf^1<<(height-depth-1), path) == above {
					t.Fatalf("height %d: leaf %d is found in another place", height, leaf)
				}
			}
		}
	}
}

func TestEveryLevelHasTheRoot(t *testing.T) {
	tree := build(5)
	for depth := range 6 {
		got := zktest.Values(t, nil, func(m *machine.Machine) []machine.Wire {
			var level []machine.Digest
			for _, node := range tree.Level(depth) {
				level = append(level, m.ConstDigest(node))
			}
			return machine.Exts(Root(m, level))
		})
		if !slices.Equal(got, hash.Exts(tree.Root())) {
			t.Errorf("depth %d gives another root", depth)
		}
	}
}

func TestTrap3AnInnerNodeIsNoLeaf(t *testing.T) {
	tree := build(1)
	children := hash.Exts(tree.Leaves()...)
	for _, row := range [][]hash.Digest{tree.Leaves(), tree.Leaves()[1:]} {
		if exts := hash.Exts(row...); hash.Sum(hash.IV(hash.MatrixRow, len(exts)), exts...) == tree.Root() {
			t.Errorf("%d of its children's %d elements hash to their parent", len(exts), len(children))
		}
	}
}
