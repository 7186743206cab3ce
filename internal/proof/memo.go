package proof

import (
	"fmt"
	"hash/maphash"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/sliceproof/sliceproof/internal/proof/slice"
	"github.com/sliceproof/sliceproof/internal/tensor"
	"github.com/sliceproof/sliceproof/internal/zk/arena"
	"github.com/sliceproof/sliceproof/internal/zk/hash"
	"github.com/sliceproof/sliceproof/internal/zk/whir"
	"github.com/sliceproof/sliceproof/receipt"
)

// A process hashes a key once for many batches, and a link once for all of its own
// tasks that touch it. Each memo is at most half a megabyte. They change no proof.
var (
	keyMemos  = newMemos[key](512)
	linkMemos = newMemos[link](128)
)

type memos[K comparable] struct{ cache *lru.Cache[K, *whir.Memo] }

func newMemos[K comparable](size int) memos[K] {
	cache, _ := lru.New[K, *whir.Memo](size) // fails only for a size below one
	return memos[K]{cache}
}

func (m memos[K]) get(key K) *whir.Memo {
	m.cache.ContainsOrAdd(key, new(whir.Memo))
	memo, _ := m.cache.Get(key) // nil, which is no memo, if it is gone already
	return memo
}

// A key's memo is found by its model and by the root that the manifest gives for it.
type key struct {
	model hash.Digest
	root  receipt.Digest
}

// A link's memo is found by the link's contents, since a slice may be given other activations than its neighbour
// computed. A collision would only make a proof that doesn't verify.
type link struct {
	contents         uint64
	form             string // the array's shape, and how its bytes stand for values
	logRows, logRate int
}

var linkSeed = maphash.MakeSeed()

// commitLink commits to a tensor that several leaves touch.
func commitLink(memory *arena.Arena, opening whir.Params, x *tensor.Array) *whir.Matrix {
	form := fmt.Sprint(x.Shape, x.Rows, x.Base)
	memo := linkMemos.get(link{maphash.Bytes(linkSeed, x.Memory()), form, opening.LogRows, opening.Oracles[0].LogRate})
	return slice.CommitLink(memory, opening, x, memo)
}
