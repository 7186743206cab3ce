package external

// The election needs only the database, but a scheduler can do nothing without the bucket. So each candidate keeps trying
// the bucket. The scheduler's heartbeat says if it has lost that, and a rival that has not then takes over at once.
// If the bucket is down or slow for all of them, the scheduler stays, and keeps its work.

import (
	"context"
	"sync"
	"time"

	"github.com/sliceproof/sliceproof/internal/store"
)

const (
	probeEvery, probeTime = time.Second, 2 * time.Second
	// When the bucket returns for all, the scheduler's next probe comes before a rival has had so many succeed.
	failuresToYield, successesToTakeOver = 3, 5
	// The probe takes more than one packet on any network, since a path may lose only the large ones.
	probeName, probeSize = "probe", 16 << 10
)

func (s *Store) Elect(ctx context.Context, request store.ElectRequest) (leader store.LeaderRecord, _ error) {
	var failures, successes int
	if request.Token != "" {
		failures, successes = s.reach.runs(s.probeBucket)
	}
	err := s.transact(ctx, func(t *txn) {
		request := request
		if t.LeaderCutOff && successes >= successesToTakeOver && request.Stale != store.NeverStale {
			request.Stale = t.Leader.Heartbeat
		}
		if next, won := request.Wins(t.Leader); won {
			t.Leader, t.LeaderCutOff = next, failures >= failuresToYield
		}
		leader = t.Leader
	})
	return leader, err
}

// probeBucket writes only if its object can't be read or another write has failed, since a bucket may keep every version of an object.
func (s *Store) probeBucket() error {
	ctx, cancel := context.WithTimeout(context.Background(), probeTime)
	defer cancel()
	if probe, err := s.bucket.Get(ctx, probeName); err == nil && len(probe) == probeSize && !s.bucket.LastWriteFailed() {
		return nil
	}
	if err := s.checkBucket(ctx); err != nil {
		return err
	}
	if err := s.bucket.Put(ctx, probeName, make([]byte, probeSize)); err != nil {
		return err
	}
	_, err := s.bucket.Get(ctx, probeName)
	return err
}

// A reach counts the latest probes that ended alike.
type reach struct {
	mu                  sync.Mutex
	failures, successes int
	probing             bool
}

// runs returns the counts, of which one is zero. It starts another probe if one is due.
func (r *reach) runs(probe func() error) (failures, successes int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.probing {
		r.probing = true
		go func() {
			due := time.After(probeEvery)
			r.count(probe())
			<-due
			r.mu.Lock()
			defer r.mu.Unlock()
			r.probing = false
		}()
	}
	return r.failures, r.successes
}

func (r *reach) count(failure error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if failure == nil {
		r.failures, r.successes = 0, r.successes+1
	} else {
		r.failures, r.successes = r.failures+1, 0
	}
}
