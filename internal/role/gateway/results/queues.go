package results

// Only a few segments are read at once, to bound their memory. Suppose that the cold bucket is slow, or that some segments are lost, and that
// their tenants keep asking for them. If those reads kept their turns while they waited, no tenant would get a new result.
// So each read is first made store.Promptly. A cold segment is then read in a queue of its own, and a lost one is awaited in none.
// A new in-line segment waits in neither queue, and not for its tenant's other reads.

import (
	"context"
	"errors"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/role/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/role/gateway/quota"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// In a queue of reads each tenant has one place.
type queue struct {
	tenants quota.Loads[uint64, *segment]
	turns   sweep
	prompt  bool
	// rereaders holds a token for each segment that is being read again, and then verified.
	rereaders chan struct{}
}

func newQueue(prompt bool) *queue {
	return &queue{prompt: prompt, rereaders: make(chan struct{}, 2)}
}

// lossPatience is how long a segment that the storage lacks is asked for. A store may be about to mend it.
// The rest of the caller's time is for finding out whether it has expired, or a way past it.
const lossPatience = limit.StoreTime / 2

func (r *Reader) cachedSegment(ctx context.Context, tenant string, number uint64) (*segment, error) {
	if s := r.inMemory(ctx, number); s != nil {
		return s, nil
	}
	return r.inEitherQueue(ctx, func(q *queue) (*segment, error) {
		if r.segments.Has(number) || q.prompt && r.inLine(number) != nil {
			return r.readIn(ctx, q, number)
		}
		return q.tenants.Do(ctx, tenant, number, func(ctx context.Context) (*segment, error) { return r.readIn(ctx, q, number) })
	})
}

// readThroughCache waits for no tenant's turn.
func (r *Reader) readThroughCache(ctx context.Context, number uint64) (*segment, error) {
	return r.inEitherQueue(ctx, func(q *queue) (*segment, error) { return r.readIn(ctx, q, number) })
}

func (r *Reader) inEitherQueue(ctx context.Context, read func(*queue) (*segment, error)) (*segment, error) {
	for began, pause := time.Now(), 20*time.Millisecond; ; pause = min(2*pause, 500*time.Millisecond) {
		s, err := read(r.atHand)
		for errors.Is(err, store.ErrNotAtHand) { // again if it has shared another caller's prompt read
			s, err = read(r.cold)
		}
		mayComeSoon := store.IsLoss(err) && !errors.Is(err, store.ErrColdLost) && !errors.Is(err, store.ErrGivenUp)
		if !mayComeSoon || time.Since(began) > lossPatience || !process.Sleep(ctx, pause) {
			return s, err
		}
	}
}

// inMemory returns nil if the segment would have to be read.
func (r *Reader) inMemory(ctx context.Context, number uint64) *segment {
	if s := held(ctx, number); s != nil {
		return s
	}
	return r.segments.Held(number)
}

func (r *Reader) readIn(ctx context.Context, q *queue, number uint64) (*segment, error) {
	if a := r.inLine(number); a != nil && q.prompt {
		return r.segments.GetAtOnce(ctx, number, func(ctx context.Context) (*segment, int, error) { return r.loadInLine(ctx, a) })
	}
	return r.segments.GetAtOnce(ctx, number, func(ctx context.Context) (*segment, int, error) { return r.loadInTurn(ctx, q, number) })
}

func (r *Reader) loadInTurn(ctx context.Context, q *queue, number uint64) (*segment, int, error) {
	place := number
	if r.announced.of(number) == nil { // or a few tenants who read the old log could keep the sweep there
		place = 0
	}
	if err := q.turns.take(ctx, place); err != nil {
		return nil, 0, err
	}
	defer q.turns.done()
	// Reading is quicker than verifying. So a read waits behind the batches that wait for a verifier, or it would push out their segments.
	r.verifiers <- struct{}{}
	<-r.verifiers
	if q.prompt {
		ctx = store.Promptly(ctx)
	}
	return r.loadSegment(ctx, number)
}

func (r *Reader) loadInLine(ctx context.Context, a *announcement) (*segment, int, error) {
	const copies = 4 // as it is received, decoded, parsed and opened
	weight := int64(min(copies*a.bytes, limit.InLineReadBytes))
	if err := r.inLineReads.Acquire(ctx, weight); err != nil {
		return nil, 0, err
	}
	defer r.inLineReads.Release(weight)
	ctx = store.Announced(store.Promptly(service.WithLane(ctx, service.InLine)), a.heading)
	return r.loadSegment(ctx, a.heading.Number)
}
