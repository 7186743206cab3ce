// Package external is a store.Store on PostgreSQL and an S3 bucket. The database holds the requests, the
// catalog and the head of the log. The bucket holds the segments, the models, and a commit marker for each head.
//
// It promises that an answer rests only on a commit that the database's synchronous standbys have, and that
// an outcome which it has shown is never contradicted, even by a database that comes back old.
// docs/design/external-storage.md gives the argument. It imports packages store, chain, coalesce, fsck, cluster and those below it.
package external

import (
	"context"
	"sync"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/election"
	"github.com/sliceproof/sliceproof/internal/storage/store/external/postgres"
)

// A Store is one process's client of the database and the bucket. Each of its parts has one job, and owns that job's state.
type Store struct {
	*ledger
	*requests
	*jobCalls
	*outcomes
	*models
	*health
	candidate *election.Candidate
	distance  postgres.Distance
}

var _ store.Store = (*Store)(nil)

// Open returns a client of the storage that config names. It makes no call.
func Open(config *cluster.Config) (*Store, error) {
	l, err := openLedger(config)
	if err != nil {
		return nil, err
	}
	lost := newLossWatch(l)
	return &Store{
		ledger: l, requests: newRequests(l), outcomes: &outcomes{ledger: l, lost: lost},
		jobCalls: &jobCalls{l, lost}, models: newModels(l, lost), health: &health{ledger: l, lost: lost},
		candidate: election.New(l.bucket.Bucket, l.bucket.CheckOwn),
	}, nil
}

// Near reports whether the database's primary is in this process's region. It needs Maintain.
func (s *Store) Near() bool { return s.distance.Near() }

// Maintain does what each built-in store does for itself, until ctx ends: it deletes the pieces and copies that no open work needs, retired weights and the bytes that have no key, and counts
// the segments that the tallies lack. Any number of processes may run it at once.
func (s *Store) Maintain(ctx context.Context) {
	var counting sync.WaitGroup
	defer counting.Wait()
	counting.Go(func() { s.distance.Measure(ctx, s.db) })
	counting.Go(func() { s.countOld(ctx) })
	counting.Go(func() { s.copyOldHeaders(ctx) })
	counting.Go(func() { s.keepThin(ctx) })
	counting.Go(func() { s.sweepWeights(ctx) })
	counting.Go(func() { s.copyRestrictions(ctx) })
	counting.Go(func() { s.keepSweeping(ctx) })
	s.sweepPieces(ctx)
}
