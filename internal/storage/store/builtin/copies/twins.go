package copies

import (
	"context"
	"fmt"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
)

// convert completes a migration for this store, which may have missed it.
func (s *Syncer) convert(ctx context.Context, d store.Disposal) error {
	return s.archive.Convert(d.Converted, func(number uint64) ([]byte, error) {
		ctx, cancel := context.WithTimeout(ctx, callTime)
		defer cancel()
		for _, peer := range s.peers.Answering(int(number)) {
			if data, err := builtin.SegmentCall.Call(ctx, s.peers, peer, &number); err == nil && !d.Stale(*data) {
				return *data, nil
			}
		}
		return nil, fmt.Errorf("no store that answers has segment %d in encrypted form", number)
	})
}
