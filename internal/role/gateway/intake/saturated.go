package intake

// Every answer to an accepted submission names the values that its version clamps. The stores don't keep that list, so
// it is made again from the values. But a submission that is found busy should hold little while its ID is read.
// So a small one keeps its values. A large one lets them go, and if its ID turns out to be known, it is asked to come
// again, and keeps them then.

import (
	"context"
	"hash/maphash"
	"sync/atomic"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/receipt"
)

// keptBytes is the size of the values that a busy submission keeps in any case.
const keptBytes = 64 << 10

// resent remembers some of the known IDs whose submissions were asked to come again.
type resent [1 << 12]atomic.Uint64

var resentSeed = maphash.MakeSeed()

func (r *resent) note(key store.Key) {
	hash := maphash.Comparable(resentSeed, key)
	r[hash%uint64(len(r))].Store(hash)
}

func (r *resent) has(key store.Key) bool {
	hash := maphash.Comparable(resentSeed, key)
	return r[hash%uint64(len(r))].Load() == hash
}

// saturated lists the values of an accepted request that its version clamps.
func (in *Intake) saturated(ctx context.Context, s *Submission, model store.Digest) (receipt.Saturations, error) {
	if s.quantizedBy == model {
		return s.saturated, nil
	}
	if s.request == nil {
		in.resent.note(s.header.Key)
		return nil, errKnown
	}
	card, err := in.Catalog.Card(ctx, model)
	if err != nil {
		return nil, err
	}
	claim, err := card.Quantize(s.request)
	return claim.Saturated, err
}
