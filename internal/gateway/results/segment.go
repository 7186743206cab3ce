package results

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/sliceproof/sliceproof/internal/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/receipt"
)

// A segment is all that a gateway keeps of one entry of the log.
type segment struct {
	*store.Segment
	index map[store.Key]int // into Outcomes

	// The payload is verified when a result of it is first wanted, since a search passes over most segments.
	verifying sync.Mutex
	batch     atomic.Pointer[Batch]
}

// A load is a reading of a segment and, unless model is zero, its verification by that version's card.
type load struct {
	number uint64
	model  store.Digest
}

// segment returns a segment of the log, which is read once for all that need it. Given a card, it also verifies it.
func (r *Reader) segment(ctx context.Context, tenant string, number uint64, card *receipt.Card) (*segment, error) {
	get := func(ctx context.Context) (*segment, error) {
		return r.segments.Get(ctx, number, func(ctx context.Context) (*segment, int, error) { return r.loadSegment(ctx, number) })
	}
	if r.segments.Has(number) {
		if s, err := get(ctx); err != nil || card == nil || s.batch.Load() != nil {
			return s, err
		}
	}
	if card == nil {
		return r.loading.Do(ctx, tenant, load{number: number}, get)
	}
	return r.loading.Do(ctx, tenant, load{number, card.Commitment()}, func(ctx context.Context) (*segment, error) {
		s, err := get(ctx)
		if err != nil {
			return nil, err
		}
		return s, r.verify(s, card)
	})
}

// loadSegment also returns the size that the segment will have once it is verified.
func (r *Reader) loadSegment(ctx context.Context, number uint64) (*segment, int, error) {
	stored, err := r.Stores.Segment(ctx, number)
	if err != nil {
		return nil, 0, err
	}
	s := &segment{Segment: stored, index: make(map[store.Key]int, len(stored.Outcomes))}
	for i, o := range s.Outcomes {
		s.index[o.Header.Key] = i
	}
	r.keepNew()
	// An outcome has its header, its key in the index, its entry in the batch, and the tree's digests
	// for its row and for some rows of padding.
	const perOutcome = 768
	return s, 2*len(s.Payload) + perOutcome*(1+len(s.Outcomes)), nil
}

// newSegments is how many segments at the log's end are kept for the waits.
const newSegments = 33

// keepNew makes the newest segments the last to be evicted, or one tenant's reading of the old log would push
// out what all the waits need. It favors no more than half of the cache, since waits that are behind share old segments.
func (r *Reader) keepNew() {
	head, room := r.head.Load(), limit.SegmentCacheBytes/2
	for age := uint64(0); age < min(newSegments, head) && room > 0; age++ {
		room -= r.segments.Touch(head - age)
	}
}

// decisions returns the statuses that s gives to any of a tenant's IDs.
func (s *segment) decisions(tenant string, ids []string) (statuses []store.Status) {
	for _, id := range ids {
		if i, ok := s.index[store.Key{Tenant: tenant, ID: id}]; ok {
			o := s.Outcomes[i]
			statuses = append(statuses, o.Status(s.Number))
		}
	}
	return statuses
}
