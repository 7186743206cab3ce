package results

// Only a few segments are read at once, to bound their memory. Suppose that the cold bucket is slow, or that some segments are lost, and that
// their tenants keep asking for them. If those reads kept their turns while they waited, no tenant would get a new result.
// So each read is first made store.Promptly. A cold segment is then read in a lane of its own, and a lost one is awaited in none.

import (
	"context"
	"errors"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/cache"
	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/role/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/role/gateway/quota"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// A lane is a queue of reads. Each tenant has one place in it.
type lane struct {
	tenants quota.Loads[uint64, *segment]
	slots   cache.Lane
	prompt  bool
}

// lossPatience is how long a segment that the storage lacks is asked for. A store may be about to mend it.
// The rest of the caller's time is for finding out whether it has expired, or a way past it.
const lossPatience = limit.StoreTime / 2

func (r *Reader) cachedSegment(ctx context.Context, tenant string, number uint64) (*segment, error) {
	return r.inEitherLane(ctx, func(l *lane) (*segment, error) {
		if held(ctx, number) != nil || r.segments.Has(number) {
			return r.readIn(ctx, l, number)
		}
		return l.tenants.Do(ctx, tenant, number, func(ctx context.Context) (*segment, error) { return r.readIn(ctx, l, number) })
	})
}

// readThroughCache waits for no tenant's turn.
func (r *Reader) readThroughCache(ctx context.Context, number uint64) (*segment, error) {
	return r.inEitherLane(ctx, func(l *lane) (*segment, error) { return r.readIn(ctx, l, number) })
}

func (r *Reader) inEitherLane(ctx context.Context, read func(*lane) (*segment, error)) (*segment, error) {
	for began, pause := time.Now(), 20*time.Millisecond; ; pause = min(2*pause, 500*time.Millisecond) {
		s, err := read(&r.atHand)
		for errors.Is(err, store.ErrNotAtHand) { // again if it has shared another caller's prompt read
			s, err = read(&r.cold)
		}
		mayComeSoon := store.IsLoss(err) && !errors.Is(err, store.ErrColdLost) && !errors.Is(err, store.ErrGivenUp)
		if !mayComeSoon || time.Since(began) > lossPatience || !process.Sleep(ctx, pause) {
			return s, err
		}
	}
}

func (r *Reader) readIn(ctx context.Context, l *lane, number uint64) (*segment, error) {
	if s := held(ctx, number); s != nil {
		return s, nil
	}
	return r.segments.GetIn(ctx, l.slots, number, func(ctx context.Context) (*segment, int, error) {
		if l.prompt {
			ctx = store.Promptly(ctx)
		}
		return r.loadSegment(ctx, number)
	})
}
