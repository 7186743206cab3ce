package node

import (
	"context"

	etcd "go.etcd.io/etcd/client/v3"

	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/store/builtin"
	"github.com/sliceproof/sliceproof/internal/store/openset"
	"github.com/sliceproof/sliceproof/internal/store/replica"
)

const (
	// pageBytes is about the size of a page of open requests.
	pageBytes = 4 << 20
	// A stretch is about so many open requests. Several are on their way at once, so each
	// answer is smaller than a page.
	stretchRequests, stretchBytes, stretchBundles = 2048, 1 << 20, 512
	// maxLag is the segments that a follower may be behind before it gets a new listing.
	maxLag = 1000
)

// follow returns the requests that are open by a bundle after the cursor's, and those
// decided by a segment after the cursor's. It needs none of etcd's history.
func (n *node) follow(ctx context.Context, at builtin.Cursor) (builtin.Page, error) {
	return withQuorum(ctx, n, func(ctx context.Context, s *replica.Server) (page builtin.Page, err error) {
		v := n.view.Load()
		if !at.Begun || !v.awaitNews(ctx, at) {
			// No news is an answer only from a store that would have had it.
			if err := v.sync(ctx, s); err != nil {
				return page, err
			}
		}
		bundles, head, open := v.news(at.Revision)
		// The cursor is ahead only if an operator has gone on from an older log.
		if !at.Begun || at.Revision > s.Local().Rev() || at.Segment > head.Number || head.Number-at.Segment > maxLag {
			at = builtin.Cursor{Begun: true, Listing: true, Segment: head.Number}
			reply, err := s.Get(ctx, batchPrefix, etcd.WithPrefix())
			if err != nil {
				return page, err
			}
			page.Change.Reset = true
			if page.Change.Batches, err = decodeAll[store.Batch](reply.Kvs); err != nil {
				return page, err
			}
			// Their members must be in the listing.
			if err := v.await(ctx, reply.Header.Revision); err != nil {
				return page, err
			}
			bundles = v.after(0)
		}

		size := 0
		for ; len(bundles) > 0 && size < pageBytes; bundles = bundles[1:] {
			content, err := v.openIn(ctx, s, bundles[0])
			if err != nil {
				return page, err
			}
			for _, r := range content.Requests {
				page.Change.Accepted, size = append(page.Change.Accepted, r), size+200+len(r.Codes)
			}
			at.Revision = bundles[0].Revision
		}
		for size = 0; !at.Listing && at.Segment < head.Number && size < pageBytes; at.Segment++ {
			decided, err := n.decidedBy(at.Segment + 1)
			if err != nil {
				return page, err
			}
			page.Change.Decided, size = append(page.Change.Decided, decided...), size+64*len(decided)
		}
		if at.Listing = at.Listing && len(bundles) > 0; at.Listing {
			page.Cuts = cuts(bundles)
		}
		page.Next, page.More = at, len(bundles) > 0 || at.Segment < head.Number
		if !page.More && !page.Change.Reset {
			page.Change.Open = open
		}
		return page, nil
	})
}

// cuts divides some bundles into stretches.
func cuts(bundles []openset.Bundle) (revisions []int64) {
	open := 0
	for i, b := range bundles {
		if open += b.Open; open >= stretchRequests || i == len(bundles)-1 {
			revisions, open = append(revisions, b.Revision), 0
		}
	}
	return revisions
}

// stretch answers for a part of a listing that another store may have begun.
func (n *node) stretch(ctx context.Context, want builtin.Stretch) (builtin.Bundles, error) {
	return withQuorum(ctx, n, func(ctx context.Context, s *replica.Server) (builtin.Bundles, error) {
		// A view short of the revision would miss requests. One short of the segment would
		// list some whose outcomes the follower will never be told of.
		v := n.view.Load()
		if err := v.until(ctx, func() bool { return v.revision >= want.Until && v.head.Number >= want.Segment }); err != nil {
			return builtin.Bundles{}, err
		}
		reply, size := builtin.Bundles{Reached: want.Until}, 0
		bundles := v.after(want.After)
		for i, b := range bundles {
			if b.Revision > want.Until {
				break
			}
			if size >= stretchBytes || len(reply.Encoded) == stretchBundles {
				reply.Reached = bundles[i-1].Revision
				break
			}
			data, err := v.encodeOpen(ctx, s, b)
			if err != nil {
				return builtin.Bundles{}, err
			}
			if data != nil {
				reply.Encoded, size = append(reply.Encoded, data), size+len(data)
			}
		}
		return reply, nil
	})
}

// awaitNews waits a while for the view to have all that a follower has, and more.
func (v *view) awaitNews(ctx context.Context, at builtin.Cursor) bool {
	ctx, cancel := context.WithTimeout(ctx, builtin.PollTime)
	defer cancel()
	return nil == v.until(ctx, func() bool {
		return v.revision >= at.Revision && v.head.Number >= at.Segment &&
			(v.head.Number > at.Segment || len(v.set.After(at.Revision)) > 0)
	})
}

// decidedBy returns the keys that a committed segment decides.
func (n *node) decidedBy(number uint64) ([]store.Key, error) {
	data, err := n.archive.Segment(number)
	if err != nil {
		return nil, err
	}
	segment, err := store.ParseSegment(data)
	if err != nil {
		return nil, err
	}
	keys := make([]store.Key, len(segment.Outcomes))
	for i, o := range segment.Outcomes {
		keys[i] = o.Header.Key
	}
	return keys, nil
}
