package results

// An answer that sends thousands of one segment's rows holds that segment meanwhile. Otherwise more such answers than
// the cache has room for would push out each other's segments, and each would read its own again for every few rows.

import (
	"context"
	"time"

	"github.com/sliceproof/sliceproof/internal/role/gateway/limit"
)

// holdPatience is how long an answer waits for its turn. It then relies on the cache, so that slow readers can't stop it.
const holdPatience = 2 * time.Second

// A Hold keeps one segment in memory until it is released. The zero Hold keeps none.
type Hold struct {
	reader  *Reader
	segment *segment
}

// Hold returns the zero Hold if there is no room, or if the segment can't be read.
func (r *Reader) Hold(ctx context.Context, tenant string, number uint64) Hold {
	s, err := r.cachedSegment(ctx, tenant, number)
	if err != nil {
		return Hold{}
	}
	if weight := s.weight(); !r.holding.TryAcquire(weight) {
		waiting, cancel := context.WithTimeout(ctx, holdPatience)
		defer cancel()
		if r.holding.Acquire(waiting, weight) != nil {
			return Hold{}
		}
		// The segment was not kept through the wait, since nothing bounds those who wait.
		if s, err = r.cachedSegment(ctx, tenant, number); err != nil || s.weight() != weight {
			r.holding.Release(weight)
			return Hold{}
		}
	}
	return Hold{r, s}
}

func (s *segment) weight() int64 { return int64(min(s.Size(), limit.HeldSegmentBytes)) }

// Release must be called once.
func (h Hold) Release() {
	if h.segment != nil {
		h.reader.holding.Release(h.segment.weight())
	}
}

type heldSegment struct{}

// In returns a context under which the Reader, and whoever reads through it, finds the held segment.
func (h Hold) In(ctx context.Context) context.Context {
	return context.WithValue(ctx, heldSegment{}, h.segment)
}

// held returns nil unless ctx holds that segment.
func held(ctx context.Context, number uint64) *segment {
	if s, _ := ctx.Value(heldSegment{}).(*segment); s != nil && s.Number == number {
		return s
	}
	return nil
}
