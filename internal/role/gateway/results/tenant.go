package results

import (
	"context"
	"time"

	"github.com/sliceproof/sliceproof/internal/role/gateway/limit"
)

// AwaitTenant calls read, and again after each new segment with outcomes of a tenant, until read has enough or the time is up.
// So, like a Query's wait, it costs the stores nothing while only others get results.
func (r *Reader) AwaitTenant(ctx context.Context, tenant string, until time.Time, read func(context.Context) (enough bool, _ error)) error {
	return r.readAsLogGrows(ctx, anyOf(tenant), until, read)
}

func (r *Reader) readAsLogGrows(ctx context.Context, in interest, until time.Time, read func(context.Context) (enough bool, _ error)) error {
	if _, known := r.Cursor(); !known && r.mayWait(ctx, until) {
		if err := r.AskHead(ctx); err != nil {
			return err
		}
	}
	for {
		after := r.Head() // before the reading, so that no outcome falls in between
		reading, cancel := context.WithTimeout(ctx, limit.StoreTime)
		enough, err := read(reading)
		if cancel(); enough || err != nil || !r.mayWait(ctx, until) {
			return err
		}
		if _, err := r.waitFor(ctx, in, nil, after, until); err != nil {
			return err
		}
	}
}
