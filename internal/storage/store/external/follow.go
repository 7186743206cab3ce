package external

import (
	"context"
	"slices"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

const (
	// followPause comes between two pages, so that under load each brings a good many requests.
	followPause = 100 * time.Millisecond
	// A page is bounded, since all other transactions wait while it is read.
	pageRequests, pageBytes = 4096, 4 << 20
	// recentSegments is how far a follower may fall behind before it lists the open requests again.
	recentSegments = 256
)

// A cursor says how much a follower has been told. The zero cursor has been told nothing.
type cursor struct {
	incarnation store.Incarnation
	sequence    int64  // of the last request accepted
	segment     uint64 // of the last requests decided
	jobs        uint64 // the count of the changes to jobs
	listing     bool   // a Reset has more pages to come
}

// A page is some of the changes after a cursor.
type page struct {
	store.Change
	// openJobs has the numbers of all, if the page has news of jobs. The row of a job that has ended may be gone.
	openJobs []uint64
	next     cursor
	more     bool // there are further requests already
}

func (s *requests) Follow(ctx context.Context, f func(store.Change)) error {
	var at cursor
	var change store.Change
	var openJobs []uint64
	for {
		asked := time.Now()
		p, err := s.page(ctx, at)
		if err != nil {
			return err
		}
		if p.Jobs != nil {
			slices.Sort(p.openJobs)
			isOpen := func(number uint64) bool { _, open := slices.BinarySearch(p.openJobs, number); return open }
			if !p.Reset {
				p.Jobs.Ended = slices.DeleteFunc(openJobs, isOpen)
			}
			openJobs = p.openJobs
		}
		if at.listing && !p.Reset {
			change.Accepted = append(change.Accepted, p.Accepted...)
		} else {
			change = p.Change
		}
		at = p.next
		s.hurry.Note(p.Accepted)
		if !p.more {
			change.AsOf = asked
		}
		if !at.listing {
			f(change)
		}
		if !p.more {
			process.Sleep(ctx, s.hurry.Shorten(followPause))
		}
	}
}

// page reports no decision during a listing. Those that were made meanwhile come in the page after it.
func (s *requests) page(ctx context.Context, at cursor) (*page, error) {
	p := &page{next: at}
	p.Reset = at == cursor{}
	var decided [][]store.Key
	reads := []read{p.readAccepted(at.sequence)}
	if p.Reset {
		reads = append(reads, readRecords(&p.Batches, `SELECT record FROM batches ORDER BY id`))
	} else if !at.listing {
		reads = append(reads, readRecords(&decided, `SELECT keys FROM recent_segments WHERE segment > $1 ORDER BY segment`, at.segment))
	}
	var jobs store.JobNews
	if !at.listing {
		reads = append(reads, readJobNews(&jobs, &p.openJobs, at.jobs)...)
	}
	var now state
	if err := s.look(ctx, func(t *txn) { now = t.state }, reads...); err != nil {
		return nil, err
	}
	switch {
	case p.Reset:
		p.next.incarnation, p.next.segment, p.next.listing = now.Incarnation, now.Head.Number, true
	case at.incarnation != now.Incarnation || at.segment+recentSegments < now.Head.Number:
		return s.page(ctx, cursor{})
	case !at.listing:
		p.Decided, p.next.segment = slices.Concat(decided...), now.Head.Number
	}
	if p.Reset || !at.listing && now.Jobs != at.jobs {
		p.Jobs, p.next.jobs = &jobs, now.Jobs
	}
	if len(p.Accepted) == 0 {
		p.next.sequence = now.Sequence
	}
	p.more = p.next.sequence < now.Sequence
	if !p.more && !p.next.listing {
		p.Open = now.Open
	}
	p.next.listing = p.next.listing && p.more
	return p, nil
}

// readAccepted fills the page with the open requests after a sequence number, and moves its cursor past them.
func (p *page) readAccepted(after int64) read {
	return func(b batch) {
		p.Accepted = nil
		var record []byte
		each(b, `SELECT sequence, record FROM (
				SELECT *, sum(length(record)) OVER (ORDER BY sequence) - length(record) AS before
				FROM open_requests WHERE sequence > $1 ORDER BY sequence LIMIT $2) AS first
			WHERE before < $3 ORDER BY sequence`,
			[]any{after, pageRequests, pageBytes}, []any{&p.next.sequence, &record},
			func() error {
				p.Accepted = append(p.Accepted, store.Request{})
				return codec.Unmarshal(record, &p.Accepted[len(p.Accepted)-1])
			})
	}
}
