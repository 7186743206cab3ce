package proof

import (
	"hash/maphash"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/sliceproof/sliceproof/internal/model"
	"github.com/sliceproof/sliceproof/internal/proof/slice"
	"github.com/sliceproof/sliceproof/internal/zk/arena"
	"github.com/sliceproof/sliceproof/internal/zk/circuit"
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

// A key is known by its model and the root that the manifest gives for it.
type key struct {
	model hash.Digest
	root  receipt.Digest
}

// keptCircuits is joins of slices, recorded and encoded.
var keptCircuits, _ = lru.New[key, func() *circuit.Circuit](16)

func (c class) keptJoin(node int, k key) *circuit.Circuit {
	keep := sync.OnceValue(func() *circuit.Circuit { return c.join(node).Keep(c.circuitKey(node).Shape) })
	if earlier, ok, _ := keptCircuits.PeekOrAdd(k, keep); ok {
		keptCircuits.Get(k) // to mark it as used
		keep = earlier
	}
	return keep()
}

// A link is known by its contents, since a slice may be given other activations than
// its neighbour computed. A collision would only make a proof that doesn't verify.
type link struct {
	contents             uint64
	width, rows, logRows int
}

var linkSeed = maphash.MakeSeed()

// commitLink commits to a tensor that several leaves touch.
func commitLink(memory *arena.Arena, opening whir.Params, x *model.Matrix) *whir.Matrix {
	memo := linkMemos.get(link{maphash.Bytes(linkSeed, x.Codes), x.Width, x.Rows, opening.LogRows})
	return whir.CommitAlone(memory, opening, slice.Array(x), memo)
}
