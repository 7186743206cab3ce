package proof

import (
	"fmt"
	"hash/maphash"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/sliceproof/sliceproof/internal/ml/tensor"
	"github.com/sliceproof/sliceproof/internal/proof/slice"
	"github.com/sliceproof/sliceproof/internal/zk/arena"
	"github.com/sliceproof/sliceproof/internal/zk/whir"
)

// linkMemos lets a process hash a link once for all of its own tasks that touch it. They change no proof.
var linkMemos, _ = lru.New[link, *whir.Memo](128) // fails only for a size below one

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
	name := link{maphash.Bytes(linkSeed, x.Memory()), form, opening.LogRows, opening.Oracles[0].LogRate}
	linkMemos.ContainsOrAdd(name, new(whir.Memo))
	memo, _ := linkMemos.Get(name) // nil, which is no memo, if it is gone already
	return slice.CommitLink(memory, opening, x, memo)
}
