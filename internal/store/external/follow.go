package external

import (
	"context"
	"time"

	"github.com/sliceproof/sliceproof/internal/codec"
	"github.com/sliceproof/sliceproof/internal/process"
	"github.com/sliceproof/sliceproof/internal/store"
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
	listing     bool   // a Reset has more pages to come
}

// A page is some of the changes after a cursor.
type page struct {
	store.Change
	next cursor
	more bool // there are further requests already
}

func (s *Store) Follow(ctx context.Context, f func(store.Change)) error {
	var at cursor
	var change store.Change
	for {
		var p *page
		err := s.transact(ctx, func(t *txn) (err error) {
			p, err = t.page(at)
			return err
		})
		if err != nil {
			return err
		}
		if at.listing && !p.Reset {
			change.Accepted = append(change.Accepted, p.Accepted...)
		} else {
			change = p.Change
		}
		at = p.next
		if !at.listing && (change.Reset || len(change.Accepted)+len(change.Decided)+change.Open > 0) {
			f(change)
		}
		if !p.more {
			process.Sleep(ctx, followPause)
		}
	}
}

// page reports no decision during a listing. Those that were made meanwhile come in the page after it.
func (t *txn) page(at cursor) (*page, error) {
	p := &page{next: at}
	var err error
	switch {
	case at.incarnation != t.Incarnation || at.segment+recentSegments < t.Head.Number:
		p.Reset, p.next = true, cursor{incarnation: t.Incarnation, segment: t.Head.Number, listing: true}
		err = decodeEach(t, `SELECT record FROM batches ORDER BY id`, nil,
			func(b store.Batch) { p.Batches = append(p.Batches, b) })
	case !at.listing && at.segment < t.Head.Number:
		p.next.segment = t.Head.Number
		err = decodeEach(t, `SELECT keys FROM recent_segments WHERE segment > $1 ORDER BY segment`, []any{at.segment},
			func(keys []store.Key) { p.Decided = append(p.Decided, keys...) })
	}
	if err != nil {
		return nil, err
	}
	if p.next.sequence < t.Sequence {
		var record []byte
		err = t.each(`SELECT sequence, record FROM (
				SELECT *, sum(length(record)) OVER (ORDER BY sequence) - length(record) AS before
				FROM open_requests WHERE sequence > $1 ORDER BY sequence LIMIT $2) AS first
			WHERE before < $3 ORDER BY sequence`,
			[]any{p.next.sequence, pageRequests, pageBytes}, []any{&p.next.sequence, &record},
			func() error {
				p.Accepted = append(p.Accepted, store.Request{})
				return codec.Unmarshal(record, &p.Accepted[len(p.Accepted)-1])
			})
	}
	if len(p.Accepted) == 0 {
		p.next.sequence = t.Sequence
	}
	p.more = p.next.sequence < t.Sequence
	if !p.more && !p.next.listing {
		p.Open = t.Open
	}
	p.next.listing = p.next.listing && p.more
	return p, err
}

// decodeEach calls f with each value of a query's one column.
func decodeEach[T any](t *txn, sql string, args []any, f func(T)) error {
	var data []byte
	return t.each(sql, args, []any{&data}, func() error {
		var value T
		err := codec.Unmarshal(data, &value)
		f(value)
		return err
	})
}
