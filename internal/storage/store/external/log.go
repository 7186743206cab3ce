package external

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/blobs"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/bucket"
)

// outcomes are the calls that extend and read the log.
type outcomes struct {
	*ledger
	lost *lossWatch
	// turn lets one Finish append at a time: of two that began at one head, one would write its header in vain. Whoever
	// has the turn passes it on as a channel, and closes that on returning.
	turn     chan (<-chan struct{})
	leaf     func(context.Context, *store.Segment) (store.Digest, error)
	subtrees func() func(store.Head, store.Digest) map[string][]byte // may be nil
}

// readAtOnce is how many segments are read side by side.
const readAtOnce = 16

// headPause comes between two looks at the head.
const headPause = 50 * time.Millisecond

// Finish writes the body beside any other calls, appends the header in its turn, and marks it while the next call appends.
// So a segment holds up the next for one round trip to the bucket. A body or a header that no head comes to name is never read.
func (s *outcomes) Finish(ctx context.Context, f store.Finish) (uint64, error) {
	body, err := f.Body()
	if err != nil {
		return 0, err
	}
	hash := store.BodyHash(body)
	if err := s.writeDraft(ctx, hash, body, f.Period); err != nil {
		return 0, err
	}
	var previous <-chan struct{}
	select {
	case previous = <-s.turn:
	case <-ctx.Done():
		return 0, store.Unavailable(context.Cause(ctx))
	}
	done := make(chan struct{})
	defer close(done)
	head, err := s.appendHeader(ctx, &f, hash, previous)
	if s.turn <- done; err != nil {
		return 0, err
	}
	return head.Number, s.markNew(ctx, head)
}

// appendHeader commits f's segment, and returns its head, or the zero Head if it decides nothing. The previous Finish may be
// marking the parent still.
func (s *outcomes) appendHeader(ctx context.Context, f *store.Finish, body store.Digest, previous <-chan struct{}) (store.Head, error) {
	drop := func(t *txn) {
		for _, id := range f.Batches {
			t.Queue(dropBatch, []byte(id))
		}
	}
	for {
		jobs := jobsOf(f.Outcomes)
		segment, parent, err := s.draft(ctx, f, jobs)
		if err != nil {
			return store.Head{}, err
		}
		if segment == nil {
			return store.Head{}, cmp.Or(s.ensureMarker(ctx, parent), s.transact(ctx, drop))
		}
		if f.Stale() {
			return store.Head{}, store.ErrStale
		}
		header, head := segment.Header(body)
		var beside errgroup.Group
		beside.Go(func() error {
			return retry(ctx, func() error { return s.bucket.WriteJobs(ctx, head, segment.Period, jobs.begunIn(segment)) })
		})
		if err := cmp.Or(s.putUnlessGoneOn(ctx, blobs.SegmentName(head), header), beside.Wait()); err != nil {
			return head, err
		}
		select {
		case <-previous:
		case <-ctx.Done():
		}
		if err := s.ensureMarker(ctx, parent); err != nil {
			return head, err
		}
		leaf := s.leafOf(ctx, segment)
		var won bool
		err = s.transact(ctx, func(t *txn) {
			if t.Head == parent && !f.Stale() {
				t.append(segment, head, leaf, jobs)
				t.Queue(dropDraft, body[:])
				drop(t)
			}
			won = t.Head == head
		}, jobs.reads...)
		if err != nil || won {
			return head, err
		}
	}
}

// draft returns the segment that f would add to the log as it is now, if any, and its parent.
// Only a new segment can decide a request, so the draft is right for as long as the parent is the head.
func (s *outcomes) draft(ctx context.Context, f *store.Finish, jobs *lineJobs) (*store.Segment, store.Head, error) {
	var parent state
	var statuses []store.Status
	err := s.look(ctx, func(t *txn) { parent = t.state }, append(jobs.reads, readStatuses(&statuses, store.Keys(f.Outcomes)))...)
	if err != nil {
		return nil, store.Head{}, err
	}
	segment, err := f.Segment(parent.Head, parent.Time, store.Statuses(f.Outcomes, statuses, jobs.known))
	return segment, parent.Head, err
}

const indexOutcomes = `INSERT INTO outcomes (segment, tenant, id) SELECT $1::bigint, * FROM unnest($2::bytea[], $3::bytea[])`

// indexAgain adds the rows that a segment lacks.
func (t *txn) indexAgain(segment uint64, keys []store.Key) {
	tenants, ids := columns(keys)
	t.Queue(indexOutcomes+` ON CONFLICT DO NOTHING`, segment, tenants, ids)
}

// append makes a segment the head, and records its outcomes. After a restore, the database may not know their keys.
func (t *txn) append(segment *store.Segment, head store.Head, leaf []byte, jobs *lineJobs) {
	t.decideLines(segment, jobs)
	t.countNext(segment)
	keys := store.Keys(segment.Outcomes)
	tenants, ids := columns(store.Keys(indexedOutcomes(segment)))
	var again string
	if t.Expired.Segment > 0 { // an expired ID's row is deleted only later
		again = ` ON CONFLICT (tenant, id) DO UPDATE SET segment = $1`
	}
	t.Queue(indexOutcomes+again, head.Number, tenants, ids)
	t.Queue(`DELETE FROM open_requests WHERE sequence = ANY (ARRAY(
		SELECT (SELECT sequence FROM open_requests WHERE tenant = k.tenant AND id = k.id)
		FROM unnest($1::bytea[], $2::bytea[]) AS k(tenant, id)))`, tenants, ids)
	t.Queue(`INSERT INTO segments VALUES ($1, $2, $3)`, head.Number, head.Hash[:], leaf)
	t.Queue(`INSERT INTO recent_segments VALUES ($1, $2)`, head.Number, codec.Marshal(keys))
	t.Queue(`DELETE FROM recent_segments WHERE segment <= $1`, int64(head.Number)-recentSegments)
	t.Head, t.Time, t.Open = head, segment.Time, t.Open-len(keys)
	if segment.Expiry.Segment > t.Expired.Segment {
		t.Expired = t.Expired.Max(segment.Expiry)
		t.expireJobs()
	}
}

func (s *outcomes) Expired(ctx context.Context) (store.Position, error) {
	var seen state
	if err := s.look(ctx, func(t *txn) { seen = t.state }); err != nil {
		return store.Position{}, err
	}
	return seen.Expired, s.ensureMarker(ctx, seen.Head)
}

// indexedOutcomes returns a segment's rows of the table outcomes. Jobs' lines have none. But a segment with no row would look
// like a loss (partial.go), so one that has only lines gets a row of no tenant.
func indexedOutcomes(segment *store.Segment) []store.Outcome {
	if lone := store.Lone(segment.Outcomes); len(lone) > 0 {
		return lone
	}
	return []store.Outcome{{Header: store.Header{Key: store.Key{ID: fmt.Sprint(segment.Number)}}}}
}

// Committed returns the head of the log.
func (s *ledger) Committed(ctx context.Context) (head store.Head, _ error) {
	if err := s.look(ctx, func(t *txn) { head = t.Head }); err != nil {
		return store.Head{}, err
	}
	if err := s.ensureMarker(ctx, head); err != nil {
		return store.Head{}, err
	}
	return head, nil
}

func (s *outcomes) Head(ctx context.Context) (uint64, error) {
	head, err := s.Committed(ctx)
	return head.Number, err
}

func (s *outcomes) WaitHead(ctx context.Context, after uint64) (uint64, error) {
	for {
		if !s.seemsAt(ctx, after) {
			if head, err := s.Head(ctx); err != nil || head != after {
				return head, err
			}
		}
		if !process.Sleep(ctx, s.hurry.Shorten(headPause)) {
			return 0, store.Unavailable(context.Cause(ctx))
		}
	}
}

// seemsAt looks at the head without a commit. That is cheap, and good only as a hint.
func (s *outcomes) seemsAt(ctx context.Context, number uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, firstPatience)
	defer cancel()
	var now state
	err := s.db.Pool.QueryRow(ctx, `SELECT record FROM sliceproof.state`).Scan(&now)
	return err == nil && now.Head.Number == number
}

// Segment needs only the bucket, unless that has lost the marker.
func (s *outcomes) Segment(ctx context.Context, number uint64) (segment *store.Segment, _ error) {
	began := time.Now()
	err := retryRead(ctx, func() (err error) {
		segment, err = parsed(s.readNumbered(bucket.Again(ctx, time.Since(began)), number))
		return err
	})
	return segment, err
}

// retryRead is retry, but a read that is store.Unasked ends at a loss.
func retryRead(ctx context.Context, read func() error) error {
	var lost error
	err := retry(ctx, func() error {
		err := read()
		if store.IsUnasked(ctx) && store.IsLoss(err) {
			lost, err = store.Unavailable(err), nil
		}
		return err
	})
	return cmp.Or(lost, err)
}

// Headings needs what Segment does.
func (s *outcomes) Headings(ctx context.Context, first uint64, count int) ([]store.Heading, error) {
	if err := store.CheckHeadings(first, count); err != nil {
		return nil, err
	}
	headings := make([]store.Heading, count)
	var reading errgroup.Group
	reading.SetLimit(readAtOnce)
	for i := range headings {
		reading.Go(func() error {
			return retryRead(ctx, func() error {
				header, err := s.readMarked(ctx, first+uint64(i), s.bucket.ReadHeader)
				if err == nil {
					headings[i], err = store.ParseHeading(header)
				}
				return err
			})
		})
	}
	return headings, reading.Wait()
}

func (s *outcomes) readNumbered(ctx context.Context, number uint64) ([]byte, error) {
	return s.readMarked(ctx, number, s.bucket.ReadSegment)
}

// readMarked reads some or all of the segment that is marked with a number.
func (s *outcomes) readMarked(ctx context.Context, number uint64, read func(context.Context, store.Head) ([]byte, error)) (segment []byte, _ error) {
	if s.seen.knowledge().lacksDuring {
		return nil, errors.New("the bucket lacks the database's incarnation, so its segments may have been given up")
	}
	head, err := s.marked(ctx, number)
	if err == nil {
		segment, err = read(ctx, head)
		s.lost.reportLoss(ctx, blobs.SegmentName(head), err)
	}
	if errors.Is(err, store.ErrNotFound) {
		// The caller knows that it exists, and must not tell a tenant otherwise.
		return nil, &rpc.Error{Code: store.MissingCode, Message: fmt.Sprintf("the bucket lacks segment %d", number)}
	} else if blobs.IsLoss(err) {
		return nil, fmt.Errorf("%w: %w", &rpc.Error{Code: store.MissingCode, Message: fmt.Sprint("segment ", number)}, err)
	}
	return segment, err
}

func parsed(data []byte, err error) (*store.Segment, error) {
	if err != nil {
		return nil, err
	}
	return store.ParseSegment(data)
}
