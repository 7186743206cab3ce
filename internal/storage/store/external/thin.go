package external

// This file deletes from the bucket and the index what the keyring can no longer read. Each step may be repeated, by any process.

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/blobs"
)

// thinnedAtOnce is how many segments one step takes.
const thinnedAtOnce = 8

// A lap goes slowly round the log for good, since a replica, an operator or a late write may put an object back as it was.
type lap struct {
	next uint64 // counted from 0
	pace *rate.Limiter
	// saved is the disposal for which this process has given the bucket the survivors.
	saved store.Disposal
}

func (s *outcomes) keepThin(ctx context.Context) {
	again := lap{next: rand.Uint64(), pace: rate.NewLimiter(rate.Every(5*time.Second), 1)}
	for pause := time.Second; process.Sleep(ctx, pause); {
		var busy bool
		err := patiently(store.Unasked(ctx), func(ctx context.Context) (err error) { busy, err = s.thinSome(ctx, &again); return err })
		switch pause = 2 * time.Second; {
		case err != nil && ctx.Err() == nil:
			s.objects.log.Warn("can't delete what has expired or been erased", "error", err)
			pause = 15 * time.Second
		case busy:
			pause = 0
		}
	}
}

// thinSome takes one step, and reports whether there was anything to do.
func (s *outcomes) thinSome(ctx context.Context, again *lap) (busy bool, _ error) {
	var saved []store.Keyring
	now, err := s.snapshot(ctx, readKeyring(&saved)) // which is only a hint, and may not even find its tables
	hint := only(saved).Disposal
	if err != nil || hint.Before == 0 && len(hint.Erased) == 0 {
		return false, nil
	}
	if hint.Before > 0 && !again.saved.Covers(hint) {
		if err := s.saveSurvivors(ctx, hint); err != nil {
			return false, err
		}
		again.saved = hint
	}
	if busy, err := s.thinDraft(ctx, hint); busy || err != nil {
		return busy, err
	}
	expired, err := s.thin(ctx, now.Thinned+1, now.Expired.Segment)
	if err == nil && expired > now.Thinned {
		return true, s.transact(ctx, func(t *txn) { t.Thinned = min(max(t.Thinned, expired), t.Expired.Segment) })
	}
	if err != nil {
		return false, err
	}
	if now.Erased >= len(hint.Erased) {
		return false, s.thinAgain(ctx, again, now)
	}
	done := max(now.Erasing, now.Thinned)
	if _, err := s.thin(ctx, done+1, now.Head.Number); err != nil {
		return false, err
	}
	return true, s.transact(ctx, func(t *txn) {
		if t.Erased != now.Erased {
			return
		}
		if t.Erasing = done + thinnedAtOnce; t.Erasing >= now.Head.Number {
			t.Erased, t.Erasing = t.Erased+1, 0
		}
	})
}

// saveSurvivors writes only what is durable, and has been marked.
func (s *outcomes) saveSurvivors(ctx context.Context, d store.Disposal) error {
	var jobs []store.JobStatus
	var requests []store.Request
	seen, err := s.durableSnapshot(ctx, nil, readUnfiledJobs(&jobs), readHeaders(&requests))
	if err == nil {
		_, err = s.marked(ctx, seen.Head.Number)
	}
	if err != nil {
		return err
	}
	survivors := store.Survivors{Head: seen.Head}
	for _, j := range jobs {
		survivors.Offer(j, seen.Expired, d)
	}
	for _, r := range requests {
		survivors.OfferRequest(r, seen.Expired, d)
	}
	return s.bucket.WriteSurvivors(ctx, seen.Incarnation.Counter, survivors)
}

// thinAgain takes a step of the lap, over the segments that have been thinned.
func (s *outcomes) thinAgain(ctx context.Context, l *lap, now state) error {
	last := now.Thinned
	if now.Erased > 0 {
		last = now.Head.Number
	}
	if last == 0 || !l.pace.Allow() {
		return nil
	}
	first := l.next % last / thinnedAtOnce * thinnedAtOnce
	l.next = first + thinnedAtOnce
	_, err := s.thin(ctx, first+1, last)
	return err
}

// thin takes some segments from first on, and none after last. It returns the one up to which they have no keys left.
func (s *outcomes) thin(ctx context.Context, first, last uint64) (expired uint64, _ error) {
	if last = min(last, first+thinnedAtOnce-1); last < first {
		return 0, nil
	}
	ring, err := s.Keyring(ctx, store.Keyring{})
	if err != nil {
		return 0, err
	}
	gone := make([]bool, last-first+2)
	var group errgroup.Group
	for number := first; number <= last; number++ {
		group.Go(func() (err error) { gone[number-first], err = s.thinOne(ctx, ring.Disposal, number); return err })
	}
	err = cmp.Or(s.bucket.ThinJobs(ctx, ring.Disposal, first, last), group.Wait())
	return first + uint64(slices.Index(gone, false)) - 1, err
}

// thinOne reports whether nothing is left to delete of a segment. One that the bucket has lost must not hold up the others.
func (s *outcomes) thinOne(ctx context.Context, d store.Disposal, number uint64) (gone bool, _ error) {
	head, err := s.marked(ctx, number)
	if err != nil {
		return false, err
	}
	data, err := s.bucket.ReadSegment(ctx, head)
	if blobs.IsLoss(err) {
		s.lost.reportLoss(ctx, blobs.SegmentName(head), err)
		return true, nil
	}
	segment, err := parsed(data, err)
	header, _, badHeader := store.CutHeader(data)
	if err = cmp.Or(err, badHeader); err == nil && d.Expires(header) {
		err = s.transact(ctx, func(t *txn) {
			if number <= t.Expired.Segment {
				t.unindex(segment)
				t.dropPositions(segment)
			}
		})
	}
	if err == nil && d.FormOf(data).TooFull {
		err = s.bucket.ThinBody(ctx, d, header.Body, header.Period)
	}
	return d.Expires(header), err
}

// unindex deletes a segment's rows of the table outcomes, but for those whose IDs have been used again.
func (t *txn) unindex(segment *store.Segment) {
	tenants, ids := columns(store.Keys(indexedOutcomes(segment)))
	t.Queue(`DELETE FROM outcomes WHERE segment = $1 AND ctid = ANY (ARRAY(
		SELECT (SELECT ctid FROM outcomes WHERE tenant = k.tenant AND id = k.id)
		FROM unnest($2::bytea[], $3::bytea[]) AS k(tenant, id)))`, segment.Number, tenants, ids)
}
