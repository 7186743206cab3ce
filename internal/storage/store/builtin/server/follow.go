package server

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"github.com/sliceproof/sliceproof/internal/storage/store"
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
	// maxBehind bounds a builtin.Page's Behind. It covers the last call, which may have been held for the whole of PollTime.
	maxBehind = builtin.PollTime + 200*time.Millisecond
	// syncEvery spaces the Syncs that no call waits for. Each costs a round among all the stores.
	syncEvery = 50 * time.Millisecond
)

// A lastSync knows a time before which this store has all that was committed.
type lastSync struct {
	running atomic.Bool
	at      atomic.Pointer[time.Time]
}

// began returns when the last Sync that succeeded was begun, or the zero time.
func (l *lastSync) began() time.Time { return *cmp.Or(l.at.Load(), new(time.Time)) }

// renew makes a Sync, unless one is running or has only just been made.
func (l *lastSync) renew(m *member.Member) {
	if time.Since(l.began()) < syncEvery || !l.running.CompareAndSwap(false, true) {
		return
	}
	defer l.running.Store(false)
	ctx, cancel := context.WithTimeout(context.Background(), maxBehind)
	defer cancel()
	began := time.Now()
	_, err := member.WithQuorum(ctx, m, func(ctx context.Context, v *voter.Voter) (any, error) { return nil, v.Sync(ctx) })
	if err == nil {
		l.at.Store(&began)
	}
}

// follow returns the open requests that were accepted after the cursor's, and the requests that were
// decided after the cursor's segment. A cursor means the same on every store.
func (s *server) follow(ctx context.Context, at builtin.Cursor) (builtin.Page, error) {
	return member.WithQuorum(ctx, s.member, func(ctx context.Context, v *voter.Voter) (none builtin.Page, _ error) {
		// Admission must know up to when it has been told of all that was accepted, and a store that lags has news too. Only a
		// Sync shows that, but news should not wait for its round trip. So news goes out on the word of a recent Sync.
		arrived, hasNews := time.Now(), false
		if at.Begun {
			go s.synced.renew(s.member)
			hasNews = awaitNews(ctx, v, at)
		}
		behind := max(0, arrived.Sub(s.synced.began()))
		if !hasNews || behind > maxBehind {
			if err := v.Sync(ctx); err != nil {
				return none, err
			}
			behind = 0
		}
		var meta state.Meta
		page, err := voter.Read(v, func(view *state.View) (builtin.Page, error) {
			meta = view.Meta
			return openPage(v.Machine(), view, at)
		})
		if err != nil {
			return none, err
		}
		if page.Behind = behind; behind == 0 && page.Next.Listing {
			s.synced.at.Store(&arrived) // so that the listing's next pages need no Sync
		}
		next := &page.Next
		for size := 0; !next.Listing && next.Segment < meta.Head.Number && size < pageBytes; next.Segment++ {
			hasOtherNews := len(page.Accepted)+len(page.Decided) > 0
			if announced, _ := s.archive.AnnouncedHead(); announced.Number <= next.Segment && (hasOtherNews || s.acceptsFirst(ctx, v, *next)) {
				break // send what is ready, rather than wait for this store's archive
			}
			segment, err := s.syncer.Announced(ctx, next.Segment+1)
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

// acceptsFirst waits for the archive to have the segment after a cursor's, or for the state to have a request after the cursor's, and
// reports whether the request came first. A long segment may take the archive a while, and no in-line request should wait for that.
func (s *server) acceptsFirst(ctx context.Context, v *voter.Voter, at builtin.Cursor) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		s.syncer.AwaitAnnounced(ctx, at.Segment+1) // if it fails, so does the reading of the segment
	}()
	_, err := v.Machine().Await(ctx, func(m state.Meta) bool { return m.Sequence > at.Sequence })
	return err == nil
}

// openPage returns the part of a page that comes from the state.
func openPage(m *state.Machine, view *state.View, at builtin.Cursor) (page builtin.Page, err error) {
	head := view.Meta.Head.Number
	// The cursor is ahead only if the stores have gone back to an older state.
	page.Reset = !at.Begun || at.Sequence > view.Meta.Sequence || at.Jobs > view.Meta.Jobs || at.Segment > head || head-at.Segment > maxLag
	if !page.Reset && !at.Listing && at.Jobs < view.Meta.Jobs {
		if page.Jobs, err = m.JobNews(view, at.Jobs); err != nil {
			return page, err
		}
		page.Reset, at.Jobs = page.Jobs == nil, view.Meta.Jobs
	}
	if page.Reset {
		at, page.Jobs = builtin.Cursor{Begun: true, Listing: true, Segment: head, Jobs: view.Meta.Jobs}, new(store.JobNews)
		if page.Batches, err = view.Batches(); err != nil {
			return page, err
		}
		if page.Jobs.Changed, err = view.OpenJobs(); err != nil {
			return page, err
		}
	}
	page.Accepted, at.Sequence, err = view.Records(at.Sequence, pageBytes)
	at.Listing = at.Listing && at.Sequence < view.Meta.Sequence
	page.Next = at
	return page, err
}

// awaitNews waits a while for the state to have all that a follower has, and more. It reports whether the state has.
func awaitNews(ctx context.Context, v *voter.Voter, at builtin.Cursor) bool {
	ctx, cancel := context.WithTimeout(ctx, builtin.PollTime)
	defer cancel()
	_, err := v.Machine().Await(ctx, func(m state.Meta) bool {
		hasAll := m.Sequence >= at.Sequence && m.Head.Number >= at.Segment && m.Jobs >= at.Jobs
		return hasAll && m.Sequence+m.Head.Number+m.Jobs > at.Sequence+at.Segment+at.Jobs
	})
	return err == nil
}
