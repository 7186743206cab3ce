package results

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/sliceproof/sliceproof/internal/role/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// passUnread is WaitAny for a search that can't read its next segment. It asks the stores' index where the IDs are. If some are in that
// segment it stays before it, and returns what the next one decides of the others. It reports whether it has got any further.
func (r *Reader) passUnread(ctx context.Context, tenant string, ids []string, after uint64) (_ uint64, _ []store.Status, ok bool) {
	head := r.head.Load()
	if after >= head || r.SegmentOf == nil {
		return after, nil, false
	}
	ctx, cancel := context.WithTimeout(ctx, limit.StoreTime/4)
	defer cancel()
	var reading errgroup.Group
	reading.SetLimit(64)
	segments := make([]uint64, len(ids))
	for i, id := range ids {
		reading.Go(func() (err error) { segments[i], err = r.SegmentOf(ctx, store.Key{Tenant: tenant, ID: id}); return err })
	}
	if reading.Wait() != nil {
		return after, nil, false
	}
	next := head + 1
	for _, segment := range segments {
		if segment > after+1 {
			next = min(next, segment)
		}
	}
	if !slices.Contains(segments, after+1) {
		return next - 1, nil, true
	}
	_, statuses, err := r.Search(ctx, tenant, ids, next-1, next)
	return after, statuses, err == nil && len(statuses) > 0
}
