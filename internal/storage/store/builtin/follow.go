package builtin

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/base/parallel"
	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/base/service"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// followEvery is the least time from one page to the next call. It can be short, since a store holds a call until it has news, and
// the gateways' groups already make that come seldom.
const followEvery = 4 * time.Millisecond

func (c *Client) Follow(ctx context.Context, f func(store.Change)) error {
	var at Cursor
	var change store.Change
	var pages [][]store.Request // a Reset is passed on only when it is whole
	for {
		asked, lane := time.Now(), service.InLine
		if !at.Begun || at.Listing {
			lane = service.Ordinary // since its pages are long
		}
		page, err := ask(service.WithLane(ctx, lane), c, FollowCall, &at, PollTime+quick)
		if err != nil {
			return err
		}
		answered := time.Now()
		if page.Reset {
			change, pages = store.Change{Reset: true}, nil
			if change.Batches, err = decodeAll[store.Batch](page.Batches); err != nil {
				return err
			}
		}
		accepted, err := decodeAll[store.Request](page.Accepted)
		if err != nil {
			return err
		}
		at, pages = page.Next, append(pages, accepted)
		if page.Jobs != nil { // of a listing's pages, only the first has any
			change.Jobs = page.Jobs
		}
		if at.Listing {
			continue
		}
		change.Accepted, change.Decided, change.Open = slices.Concat(pages...), page.Decided, page.Open
		if !page.More {
			change.AsOf = asked.Add(-page.Behind)
		}
		f(change)
		change, pages = store.Change{}, nil
		if !page.More {
			process.Sleep(ctx, followEvery-time.Since(answered))
		}
	}
}

func decodeAll[T any](records [][]byte) ([]T, error) {
	values, errs := make([]T, len(records)), make([]error, len(records))
	parallel.Ranges(len(records), 1024, func(lo, hi int) {
		for i := lo; i < hi; i++ {
			errs[i] = codec.Unmarshal(records[i], &values[i])
		}
	})
	return values, errors.Join(errs...)
}
