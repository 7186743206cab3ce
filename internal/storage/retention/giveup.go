package retention

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// givenUpName is that of a cached value: the last segment that no Probe waits for.
const givenUpName = "retention-given-up"

func givenUp(ctx context.Context, s store.Store) (last uint64, _ error) {
	data, err := s.Cached(ctx, store.Digest{}, givenUpName)
	if errors.Is(err, store.ErrNotFound) {
		return 0, nil
	} else if err == nil {
		err = codec.Unmarshal(data, &last)
	}
	return last, err
}

// GiveUpLost lets outcomes age though the storage says that it lacks the oldest segments. It deletes nothing, and is for an operator's
// go-on. It returns the last segment that it has given up, or 0.
func GiveUpLost(ctx context.Context, s store.Store) (uint64, error) {
	head, noHead := s.Head(ctx)
	expired, noExpiry := s.Expired(ctx)
	before, err := givenUp(ctx, s)
	if err := cmp.Or(noHead, noExpiry, err); err != nil {
		return 0, err
	}
	isLost := func(number uint64) bool {
		soon, cancel := context.WithTimeout(store.Unasked(ctx), 2*time.Second) // since a read of a bucket that is down keeps trying
		defer cancel()
		_, err := s.Segment(soon, number)
		return store.IsLoss(err)
	}
	passed := min(max(expired.Segment, before), head) // which a go-on may have moved back
	last := passed
	for step := uint64(1); last < head && step > 0; {
		if next := min(last+step, head); isLost(next) {
			last, step = next, 2*step
		} else {
			step /= 2
		}
	}
	if last > passed || before > head {
		err = s.PutCached(ctx, store.Digest{}, givenUpName, codec.Marshal(last))
	}
	if last == passed {
		return 0, cmp.Or(err, ctx.Err())
	}
	return last, err
}
