package external

import (
	"context"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/election"
)

// Elect casts one ballot, in one transaction.
func (s *Store) Elect(ctx context.Context, request store.ElectRequest) (store.LeaderRecord, error) {
	run := s.look
	if isRenewal := request.Stale == store.NeverStale; isRenewal {
		run = s.transact
	}
	return s.candidate.Elect(request, func(change func(*election.Office)) error {
		return run(ctx, func(t *txn) { change(&t.Office) })
	})
}
