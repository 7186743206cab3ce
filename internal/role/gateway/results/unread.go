package results

import (
	"context"
	"slices"

	"github.com/sliceproof/sliceproof/internal/role/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// passUnread is Wait for a search that can't read its next segment. It asks the stores' index where the IDs are. If some are in that
// segment it stays before it, and returns what the next one decides of the others. It reports whether it has got any further.
func (q Query) passUnread(ctx context.Context, after uint64) (_ uint64, _ []store.Status, ok bool) {
	r := q.reader
	head := r.head.Load()
	if after >= head || r.Index == nil {
		return after, nil, false
	}
	ctx, cancel := context.WithTimeout(ctx, limit.StoreTime/4)
	defer cancel()
	places, err := r.Index.Places(ctx, q.tenant, q.ids, placesAtOnce)
	if err != nil {
		return after, nil, false
	}
	next := head + 1
	for _, place := range places {
		if place.Segment > after+1 {
			next = min(next, place.Segment)
		}
	}
	if !slices.ContainsFunc(places, func(place store.Status) bool { return place.Segment == after+1 }) {
		return next - 1, nil, true
	}
	_, statuses, err := q.Search(ctx, next-1, next)
	return after, statuses, err == nil && len(statuses) > 0
}
