package server

import (
	"context"

	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/member"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/state"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/voter"
)

const (
	// pageBytes is about the size of a page of open requests, and of a page of decided keys.
	pageBytes = 8 << 20
	// maxLag is the segments that a follower may be behind before it gets a new listing.
	maxLag = 1000
)

// follow returns the open requests that were accepted after the cursor's, and the requests that were
// decided after the cursor's segment. A cursor means the same on every store.
func (s *server) follow(ctx context.Context, at builtin.Cursor) (builtin.Page, error) {
	return member.WithQuorum(ctx, s.member, func(ctx context.Context, v *voter.Voter) (none builtin.Page, _ error) {
		if at.Begun {
			awaitNews(ctx, v, at)
		}
		// Admission counts on having been told of all that was accepted before the call. A store that lags has news too.
		if err := v.Sync(ctx); err != nil {
			return none, err
		}
		var meta state.Meta
		page, err := voter.Read(v, func(view *state.View) (builtin.Page, error) {
			meta = view.Meta
			return openPage(view, at)
		})
		if err != nil {
			return none, err
		}
		next := &page.Next
		for size := 0; !next.Listing && next.Segment < meta.Head.Number && size < pageBytes; next.Segment++ {
			if archived, _ := s.archive.Head(); archived.Number <= next.Segment && len(page.Accepted)+len(page.Decided) > 0 {
				break // send what is ready, rather than wait for this store's archive
			}
			segment, err := s.syncer.Decided(ctx, next.Segment+1)
			if err != nil {
				return none, err
			}
			page.Decided, size = append(page.Decided, segment.Keys...), size+64*segment.Count()
		}
		page.More = next.Sequence < meta.Sequence || next.Segment < meta.Head.Number || next.Jobs < meta.Jobs
		if !page.More && !page.Reset {
			page.Open = int(meta.Open)
		}
		return page, nil
	})
}

// openPage returns the part of a page that comes from the state.
func openPage(view *state.View, at builtin.Cursor) (page builtin.Page, err error) {
	head := view.Meta.Head.Number
	// The cursor is ahead only if the stores have gone back to an older state.
	if !at.Begun || at.Sequence > view.Meta.Sequence || at.Jobs > view.Meta.Jobs || at.Segment > head || head-at.Segment > maxLag {
		at, page.Reset = builtin.Cursor{Begun: true, Listing: true, Segment: head}, true
		if page.Batches, err = view.Batches(); err != nil {
			return page, err
		}
	}
	if page.Reset || !at.Listing && at.Jobs < view.Meta.Jobs {
		if page.Jobs, err = view.JobNews(at.Jobs); err != nil {
			return page, err
		}
		at.Jobs = view.Meta.Jobs
	}
	page.Accepted, at.Sequence, err = view.Records(at.Sequence, pageBytes)
	at.Listing = at.Listing && at.Sequence < view.Meta.Sequence
	page.Next = at
	return page, err
}

// awaitNews waits a while for the state to have all that a follower has, and more.
func awaitNews(ctx context.Context, v *voter.Voter, at builtin.Cursor) {
	ctx, cancel := context.WithTimeout(ctx, builtin.PollTime)
	defer cancel()
	v.Machine().Await(ctx, func(m state.Meta) bool {
		return m.Sequence >= at.Sequence && m.Head.Number >= at.Segment && m.Sequence+m.Head.Number+m.Jobs > at.Sequence+at.Segment+at.Jobs
	})
}
