package external

// This file is store.Burier. The database has a lost segment's IDs and counts. Burying copies those to the bucket, for a go-on from an older database.

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/blobs"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/bucket"
)

var _ store.Burier = (*Store)(nil)

// PropUpHead gives the last segment an empty body if the bucket lacks that. The body then reads as damaged. A bucket with none seems to be
// behind the database, which so serves nobody, and could not log the loss.
func (s *outcomes) PropUpHead(ctx context.Context) error {
	var now state
	if err := s.db.Snapshot(ctx, all([]read{readValue(&now, `SELECT record FROM state`)})); err != nil || now.Old != "" || now.Cluster != s.cluster {
		return nil // and the next call says what is wrong
	}
	if marked, _ := s.bucket.ReadMarker(ctx, now.Head.Number); marked != now.Head || !errors.Is(s.bucket.CheckSegment(ctx, now.Head), blobs.ErrBehind) {
		return nil
	}
	s.mendHeader(ctx, now.Head)
	header, _ := s.bucket.ReadHeader(ctx, now.Head)
	if body, needed := store.BodyOf(header); needed {
		return s.propUp(ctx, body)
	}
	return nil
}

// propUp replaces no body, since the bucket may have that again.
func (s *ledger) propUp(ctx context.Context, body store.Digest) error {
	if err := s.bucket.Create(ctx, blobs.BodyName(body), nil); !errors.Is(err, bucket.ErrExists) {
		return err
	}
	return nil
}

// isLost needs the bucket to say so twice. Its error is an outage.
func isLost(ctx context.Context, read func() error) (bool, error) {
	for range 2 {
		if err := retryRead(store.Unasked(ctx), read); !store.IsLoss(err) {
			return false, err
		}
	}
	return true, nil
}

// LostSegments puts back the headers that only the database has.
func (s *outcomes) LostSegments(ctx context.Context, first, last uint64) ([]store.LostSegment, error) {
	lost := make([]store.LostSegment, last-first+1)
	var reading errgroup.Group
	reading.SetLimit(readAtOnce)
	for i := range lost {
		reading.Go(func() (err error) { lost[i], err = s.lostSegment(ctx, first+uint64(i)); return err })
	}
	if err := reading.Wait(); err != nil {
		return nil, err
	}
	return slices.DeleteFunc(lost, func(s store.LostSegment) bool { return s.Number == 0 }), nil
}

// lostSegment returns the zero value for one that has a copy.
func (s *outcomes) lostSegment(ctx context.Context, number uint64) (none store.LostSegment, _ error) {
	if lost, err := isLost(ctx, func() error { _, err := s.readOrMend(ctx, number); return err }); !lost {
		return none, err
	}
	h, err := store.HeadingOf(store.Unasked(ctx), s, number)
	if store.IsLoss(err) || h.Format1 {
		return store.LostSegment{Number: number}, nil
	} else if err != nil {
		return none, err
	}
	remains, err := s.bucket.ReadRemains(ctx, h.Head())
	if err != nil {
		return none, store.Unavailable(err)
	}
	return store.LostSegment{Number: number, Heading: &h, Buried: remains != nil}, nil
}

// AwaitLeases need not wait, since each lease is read from the database.
func (s *outcomes) AwaitLeases(context.Context, uint64) error { return nil }

func (s *outcomes) Bury(ctx context.Context, segment store.Heading) error {
	remains, err := s.readRemains(ctx, segment)
	if err != nil {
		return err
	}
	ring, err := s.Keyring(ctx, store.LatestKeyring)
	if err != nil {
		return err
	}
	return retry(ctx, func() error { return s.bucket.WriteRemains(ctx, remains, ring.Disposal) })
}

// orBuried returns the remains of a segment whose read has shown a loss, if the bucket has those. Otherwise it returns the read's error.
func (s *ledger) orBuried(ctx context.Context, head store.Head, cause error) (*store.Remains, error) {
	if !blobs.IsLoss(cause) && !store.IsLoss(cause) {
		return nil, cause
	}
	remains, err := s.bucket.ReadRemains(ctx, head)
	if remains == nil {
		return nil, cmp.Or(err, cause)
	}
	return remains, nil
}

// segmentOrStandIn is for the tallies.
func (s *outcomes) segmentOrStandIn(ctx context.Context, number uint64) (*store.Segment, error) {
	segment, cause := s.Segment(store.Unasked(ctx), number)
	if !store.IsLoss(cause) {
		return segment, cause
	}
	head, err := s.marked(ctx, number)
	if err != nil {
		return nil, err
	}
	remains, err := s.orBuried(ctx, head, cause)
	if err != nil {
		return nil, err
	}
	return remains.StandIn(), nil
}

func (s *jobCalls) LostPieces(ctx context.Context, pieces []store.Digest) (lost []store.Digest, _ error) {
	for _, hash := range pieces {
		if _, err := s.examinePiece(ctx, hash); errors.Is(err, store.ErrUnavailable) {
			return nil, err
		} else if err != nil {
			lost = append(lost, hash)
		}
	}
	return lost, nil
}

func (s *jobCalls) GiveUpJobs(ctx context.Context, lost []store.Digest) error {
	var open []store.JobStatus
	return s.change(ctx, func(t *txn) {
		for _, j := range open {
			if j.GiveUp(t.Head.Number, lost) {
				t.putJob(&j)
				t.Changes++
			}
		}
	}, readOpenJobs(&open))
}
