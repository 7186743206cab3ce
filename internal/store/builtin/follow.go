package builtin

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/store"
)

func (c *Client) Follow(ctx context.Context, f func(store.Change)) error {
	var at Cursor
	var l *listing // while one is in progress
	for {
		page, err := ask(ctx, c, FollowCall, &at, PollTime+quick)
		if err != nil {
			return err
		}
		change := page.Change
		if at = page.Next; change.Reset {
			l = &listing{batches: change.Batches}
		}
		if l != nil {
			if l.parts = append(l.parts, change.Accepted); at.Listing {
				at.Revision = l.hasten(ctx, c, at, page.Cuts)
				continue
			}
			change, l = store.Change{Reset: true, Batches: l.batches, Accepted: oldestFirst(l.parts), Decided: change.Decided}, nil
		}
		if change.Reset || len(change.Accepted)+len(change.Decided)+change.Open > 0 {
			f(change)
		}
		if !page.More {
			cluster.Sleep(ctx, followPause) // so that under load each call brings a good many
		}
	}
}

const (
	followPause = 200 * time.Millisecond
	// listers is how many stretches of a listing are fetched at once.
	listers = 8
	// stretchTime is how long one call for a stretch is tried.
	stretchTime = 8 * time.Second
)

// A listing is a Reset on its way. No request is proved until it is whole.
type listing struct {
	batches []store.Batch
	parts   [][]store.Request // in the order of their bundles
	serial  bool              // a stretch has failed, so the rest comes page by page
}

// hasten adds the stretches between the cuts, from all the stores at once. It returns
// the revision up to which the listing then has no gap.
func (l *listing) hasten(ctx context.Context, c *Client, at Cursor, cuts []int64) int64 {
	if l.serial || len(cuts) == 0 {
		return at.Revision
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	edges := append([]int64{at.Revision}, cuts...)
	got, whole := make([][][]store.Request, len(cuts)), make([]bool, len(cuts))
	var next atomic.Int64
	var wg sync.WaitGroup
	for lister := range int32(listers) {
		wg.Go(func() {
			var preferred atomic.Int32
			preferred.Store(c.preferred.Load() + lister)
			for i := int(next.Add(1)) - 1; i < len(cuts) && ctx.Err() == nil; i = int(next.Add(1)) - 1 {
				var err error
				got[i], err = c.stretch(ctx, &preferred, Stretch{After: edges[i], Until: edges[i+1], Segment: at.Segment})
				if whole[i] = err == nil; !whole[i] {
					cancel()
				}
			}
		})
	}
	wg.Wait()
	n := 0
	for ; n < len(cuts) && whole[n]; n++ {
		l.parts = append(l.parts, got[n]...)
	}
	l.serial = n < len(cuts)
	return edges[n]
}

// stretch returns a stretch's requests, bundle by bundle.
func (c *Client) stretch(ctx context.Context, preferred *atomic.Int32, s Stretch) (parts [][]store.Request, _ error) {
	for s.After < s.Until {
		asking, cancel := context.WithTimeout(ctx, stretchTime)
		reply, err := askFrom(asking, c, preferred, StretchCall, new(s), PollTime+quick)
		if cancel(); err != nil {
			return nil, err
		}
		if reply.Reached <= s.After || reply.Reached > s.Until {
			return nil, errors.New("a store answered for another stretch")
		}
		for _, data := range reply.Encoded {
			var bundle struct{ Requests []store.Request }
			if err := cluster.Unmarshal(data, &bundle); err != nil {
				return nil, err
			}
			parts = append(parts, bundle.Requests)
		}
		s.After = reply.Reached
	}
	return parts, nil
}

// oldestFirst joins the parts and sorts them, stably. A Request is large, so it is moved only once.
func oldestFirst(parts [][]store.Request) []store.Request {
	type place struct {
		accepted  int64
		part, row int32
	}
	count := 0
	for _, part := range parts {
		count += len(part)
	}
	places := make([]place, 0, count)
	for i, part := range parts {
		for j := range part {
			places = append(places, place{part[j].Accepted.UnixNano(), int32(i), int32(j)})
		}
	}
	slices.SortFunc(places, func(a, b place) int {
		return cmp.Or(cmp.Compare(a.accepted, b.accepted), cmp.Compare(a.part, b.part), cmp.Compare(a.row, b.row))
	})
	sorted := make([]store.Request, count)
	for i, p := range places {
		sorted[i] = parts[p.part][p.row]
	}
	return sorted
}
