package external

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sliceproof/sliceproof/internal/base/codec"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/chain"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/blobs"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/bucket"
)

// outcomes are the calls that extend and read the log.
type outcomes struct {
	*ledger
	lost *lossWatch
	// finishing has the segments that this process is storing.
	finishing chain.Chain
	leaf      func(context.Context, *store.Segment) (store.Digest, error)
	subtrees  func() func(store.Head, store.Digest) map[string][]byte // may be nil
	// growing says that the head had moved already when WaitHead was last called.
	growing atomic.Bool
}

// readAtOnce is how many segments are read side by side.
const readAtOnce = 16

// Finish writes the body and makes the segment beside any other calls, appends the header in its turn, and marks it while the next call appends.
// So a segment holds up the next for one round trip to the bucket and one commit. A body or a header that no head comes to name is never read.
//
// The header can't go ahead of its turn too. A go-on takes a header as evidence that its parent was committed.
func (s *outcomes) Finish(ctx context.Context, f store.Finish) (uint64, error) {
	body, err := f.Body()
	if err != nil {
		return 0, err
	}
	hash := store.BodyHash(body)
	if err := s.writeDraft(ctx, hash, body, f.Period); err != nil {
		return 0, err
	}
	for {
		jobs := jobsOf(&f)
		var base chain.Base
		link, err := s.finishing.Add(ctx, &f, hash, func() (_ chain.Base, err error) {
			base, err = s.readBase(ctx, &f, jobs)
			return base, err
		})
		if err != nil {
			return 0, err
		}
		if link == nil {
			return 0, cmp.Or(s.ensureMarker(ctx, base.Head), s.transact(ctx, func(t *txn) { t.dropBatches(f.Batches) }))
		}
		committed, err := s.commitLink(ctx, &f, hash, link, jobs)
		if committed {
			link.PassTurn()
			err = s.markNew(ctx, link.Head)
		}
		if link.End(committed); committed || err != nil && !errors.Is(err, chain.ErrBroken) {
			return link.Head.Number, err
		}
	}
}

func (s *outcomes) readBase(ctx context.Context, f *store.Finish, jobs *lineJobs) (base chain.Base, _ error) {
	var lone []store.Status
	err := s.look(ctx, func(t *txn) { base.Head, base.Time = t.Head, t.Time }, append(jobs.reads, readStatuses(&lone, store.Keys(f.Outcomes)))...)
	if err == nil {
		base.Statuses, err = store.Statuses(f.Outcomes, lone, jobs.known), f.CheckFiled(jobs.known)
	}
	return base, err
}

// commitLink waits until a link's parent is committed. It writes the link's header while the parent is being marked, and then makes the link the head.
func (s *outcomes) commitLink(ctx context.Context, f *store.Finish, body store.Digest, link *chain.Link, jobs *lineJobs) (committed bool, _ error) {
	segment, head := link.Segment, link.Head
	parent, leaf := store.Head{Number: head.Number - 1, Hash: segment.Parent}, s.leafOf(ctx, segment)
	if err := link.AwaitTurn(ctx); err != nil {
		return false, err
	}
	if len(jobs.begunIn(segment)) > 0 { // which an earlier link may have begun since the base was read
		if err := s.look(ctx, onlyRead, jobs.reads...); err != nil {
			return false, err
		}
	}
	if f.Stale() {
		return false, store.ErrStale
	}
	cancelled := jobs.cancelledIn(segment)
	var beside errgroup.Group
	beside.Go(func() error {
		return retry(ctx, func() error { return s.bucket.WriteJobs(ctx, head, segment.Period, jobs.begunIn(segment), cancelled) })
	})
	if err := cmp.Or(s.putUnlessGoneOn(ctx, blobs.SegmentName(head), link.Header), beside.Wait()); err != nil {
		return false, err
	}
	link.AwaitParent(ctx)
	if err := s.ensureMarker(ctx, parent); err != nil {
		return false, err
	}
	err := s.transact(ctx, func(t *txn) {
		jobsAreAsWritten := !jobs.anyGivenUp(segment) && slices.Equal(cancelled, jobs.cancelledIn(segment))
		if t.Head == parent && !f.Stale() && jobsAreAsWritten {
			t.append(segment, head, leaf, jobs)
			t.Bucket = s.bucketURL
			t.keepHeader(head.Number, link.Header)
			t.announce(segment, link.Header)
			t.Queue(dropDraft, body[:])
			t.dropBatches(f.Batches)
		}
		committed = t.Head == head
	}, jobs.reads...)
	return committed && err == nil, err
}

func (t *txn) dropBatches(ids []string) {
	for _, id := range ids {
		t.Queue(dropBatch, []byte(id))
	}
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
	t.fileJobs(segment, jobs)
	t.countNext(segment)
	keys := store.Keys(segment.Outcomes)
	tenants, ids := columns(store.Keys(indexedOutcomes(segment)))
	var again string
	if t.Expired.Segment > 0 || t.FreedIDs { // an expired ID's row is deleted only later, and a segment may have come back whose IDs were freed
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

// Segment needs only the bucket, unless that has lost the marker.
func (s *outcomes) Segment(ctx context.Context, number uint64) (segment *store.Segment, _ error) {
	if data := s.readAnnounced(ctx, number); data != nil {
		return store.ParseSegment(data)
	}
	began := time.Now()
	err := retryRead(ctx, func() (err error) {
		segment, err = parsed(s.readNumbered(bucket.Again(ctx, time.Since(began)), number))
		return err
	})
	return segment, err
}

// retryRead is retry, but a read that is store.Unasked, or made store.Promptly, ends at a loss.
func retryRead(ctx context.Context, read func() error) error {
	var lost error
	err := retry(ctx, func() error {
		err := read()
		if (store.IsUnasked(ctx) || store.IsPrompt(ctx)) && store.IsLoss(err) {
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
