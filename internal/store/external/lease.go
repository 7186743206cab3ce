package external

import (
	"context"
	"errors"
	"fmt"

	"github.com/sliceproof/sliceproof/internal/store"
)

// Confirm implements store.Store. Its majority is a commit, which takes the primary and the standbys that a commit waits
// for, together with the bucket. The commit shows that no other server has been promoted. The bucket shows that the
// cluster has not gone on in another database.
func (s *ledger) Confirm(ctx context.Context, seen store.Mark) (*store.Lease, error) {
	listed := make(chan error, 1)
	go func() { listed <- s.noticeGoOn(ctx) }()
	var lease store.Lease
	var saved []store.Tokens
	var summaries map[uint64]store.Summary
	err := s.try(newJob(ctx, func(t *txn) {
		lease.Mark = store.Mark{Incarnation: t.Incarnation, Changes: uint64(t.Changes), Head: t.Head}
		summary, known := summaries[seen.Head.Number]
		if seen.Exceeds(lease.Mark) {
			t.Old = fmt.Sprintf("it has %v, and a gateway had seen %v"+restoredAdvice, lease.Mark, seen)
		} else if seen.Incarnation == t.Incarnation && known && summary.Hash != seen.Head.Hash {
			t.Old = fmt.Sprintf("a gateway had seen another segment %d"+restoredAdvice, seen.Head.Number)
		}
	}, []read{readTokens(&saved), readSummaries(&summaries, seen.Head.Number, seen.Head.Number)}, false))
	if errors.Is(err, errOld) {
		return nil, fmt.Errorf("%w: %w", store.ErrWentBack, err)
	}
	if err = errors.Join(err, <-listed); err != nil {
		return nil, store.Unavailable(err)
	}
	if begun := s.seen.knowledge().begun; begun > lease.Mark.Incarnation.Counter { // which the next transaction records
		return nil, store.Unavailable(fmt.Errorf("incarnation %d has begun", begun))
	}
	for _, record := range saved {
		lease.Tokens.Merge(record)
	}
	return &lease, nil
}
