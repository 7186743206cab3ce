package external

// Only a segment's header names its body. So the database keeps a copy of each, and the loss of that small object loses nothing.
// The commit of a segment adds its header. Those of earlier releases and of repairs are added in the background.

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/blobs"
)

func (t *txn) keepHeader(segment uint64, header []byte) {
	t.Queue(`INSERT INTO headers VALUES ($1, $2) ON CONFLICT (segment) DO UPDATE SET header = $2`, segment, header)
	if t.Headed == segment-1 {
		t.Headed = segment
	}
}

// forgetHeaders is for a repair that has moved the head back.
func (t *txn) forgetHeaders() {
	t.Queue(`DELETE FROM headers WHERE segment > $1`, t.Head.Number)
	t.Headed = min(t.Headed, t.Head.Number)
}

// copyOldHeaders returns once the database has all that the bucket does, or ctx has ended.
func (s *outcomes) copyOldHeaders(ctx context.Context) {
	for pause := time.Duration(0); process.Sleep(ctx, pause); {
		done := false
		err := patiently(store.Unasked(ctx), func(ctx context.Context) (err error) { done, err = s.copySomeHeaders(ctx); return err })
		if pause = 100 * time.Millisecond; err != nil {
			pause = 15 * time.Second
		} else if done {
			return
		}
	}
}

func (s *outcomes) copySomeHeaders(ctx context.Context) (done bool, _ error) {
	now, err := s.snapshot(ctx)
	if err != nil || now.Headed >= now.Head.Number {
		return err == nil, err
	}
	headers := make([][]byte, min(store.MaxHeadings, now.Head.Number-now.Headed))
	var reading errgroup.Group
	reading.SetLimit(readAtOnce)
	for i := range headers {
		reading.Go(func() error {
			h, err := store.HeadingOf(ctx, s, now.Headed+1+uint64(i))
			if store.IsLoss(err) || h.Format1 {
				return nil
			}
			headers[i] = h.Encode()
			return err
		})
	}
	if err := reading.Wait(); err != nil {
		return false, err
	}
	return false, s.transact(ctx, func(t *txn) {
		if t.Headed != now.Headed || t.Incarnation != now.Incarnation {
			return
		}
		for i, header := range headers {
			if header != nil {
				t.keepHeader(now.Headed+1+uint64(i), header)
			}
		}
		t.Headed = now.Headed + uint64(len(headers))
	})
}

// mendHeader puts back a header that the bucket has lost, and reports whether it did. The database's copy need not be durable, since it has the hash.
func (s *ledger) mendHeader(ctx context.Context, head store.Head) bool {
	if _, err := s.bucket.ReadHeader(ctx, head); !blobs.IsLoss(err) {
		return false
	}
	var header []byte
	s.db.Snapshot(ctx, all([]read{readValue(&header, `SELECT header FROM headers WHERE segment = $1`, head.Number)})) // or there is no such table yet
	return len(header) > 0 && store.HeaderHash(header) == head.Hash && s.bucket.Put(ctx, blobs.SegmentName(head), header) == nil
}

// readOrMend is readNumbered for an operator's command that may put back a header.
func (s *outcomes) readOrMend(ctx context.Context, number uint64) ([]byte, error) {
	return s.readMarked(ctx, number, func(ctx context.Context, head store.Head) ([]byte, error) {
		data, err := s.bucket.ReadSegment(ctx, head)
		if blobs.IsLoss(err) && s.mendHeader(ctx, head) {
			return s.bucket.ReadSegment(ctx, head)
		}
		return data, err
	})
}
