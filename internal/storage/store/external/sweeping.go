package external

// This file deletes the bucket's records of open work and of drafts, once the database has no more use for them.

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/blobs"
	"github.com/sliceproof/sliceproof/internal/storage/store/sweep"
)

// keepSweeping makes a pass now and then, until ctx ends.
func (s *ledger) keepSweeping(ctx context.Context) {
	var drafts []blobs.Draft
	for process.Sleep(ctx, sweep.Period) {
		pass, cancel := context.WithTimeout(ctx, 10*time.Minute)
		var err error
		drafts, err = s.sweepDrafts(pass, drafts)
		if err = errors.Join(err, s.sweepCopies(pass)); err != nil && ctx.Err() == nil {
			s.objects.log.Warn("can't delete the records of work that has ended", "error", err)
		}
		cancel()
	}
}

// markedSnapshot is a durableSnapshot whose head is marked. So a database that lacks that head's decisions will be noticed.
func (s *ledger) markedSnapshot(ctx context.Context, reads ...read) (seen state, _ error) {
	err := patiently(ctx, func(ctx context.Context) (err error) {
		if seen, err = s.durableSnapshot(ctx, nil, reads...); err != nil {
			return err
		}
		return s.ensureMarker(ctx, seen.Head)
	})
	return seen, err
}

func (s *ledger) deleteAll(ctx context.Context, names []string) error {
	deleting, ctx := errgroup.WithContext(ctx)
	deleting.SetLimit(readAtOnce)
	for _, name := range names {
		deleting.Go(func() error { return s.bucket.Delete(ctx, name) })
	}
	return deleting.Wait()
}
