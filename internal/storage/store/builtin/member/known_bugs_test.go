package member

import (
	"testing"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
	"github.com/sliceproof/sliceproof/test/knownbug"
)

// A store that joins asks for the inventory in one call, and each retired version keeps its card there for good.
func TestAStoreCanJoinBesideAMillionVersions(t *testing.T) {
	knownbug.Expect(t, "KNO25")
	var one Committed
	empty := len(codec.Marshal(one))
	one.Files = []builtin.FileBlobs{{File: store.ModelKey{Name: store.CardFile}, Blobs: make([]store.Digest, 1)}}
	if size := 1_000_000 * int64(len(codec.Marshal(one))-empty); size > InventoryCall.MaxReply {
		t.Errorf("the inventory has %d MiB, and the call takes %d", size>>20, InventoryCall.MaxReply>>20)
	}
}
