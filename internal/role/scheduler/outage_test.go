package scheduler_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// An interrupted store goes away when the first result is ready, and keeps the next heartbeat waiting for eight seconds.
type interrupted struct {
	store.Store
	begin, end  *sync.Once
	begun, over chan struct{}
}

func (s interrupted) await(ctx context.Context) error {
	select {
	case <-s.over:
		return nil
	case <-ctx.Done():
		return store.Unavailable(ctx.Err())
	}
}

func (s interrupted) Finish(ctx context.Context, f store.Finish) (uint64, error) {
	s.begin.Do(func() { close(s.begun) })
	if err := s.await(ctx); err != nil {
		return 0, err
	}
	return s.Store.Finish(ctx, f)
}

func (s interrupted) Elect(ctx context.Context, r store.ElectRequest) (store.LeaderRecord, error) {
	select {
	case <-s.begun:
		s.end.Do(func() { time.AfterFunc(8*time.Second, func() { close(s.over) }) })
		if err := s.await(ctx); err != nil {
			return store.LeaderRecord{}, err
		}
	default:
	}
	return s.Store.Elect(ctx, r)
}

func TestAShortOutageOfTheStorageLosesNoProof(t *testing.T) {
	t.Parallel()
	r := newRig(t, roomy)
	r.wrap = func(s store.Store) store.Store {
		return interrupted{s, new(sync.Once), new(sync.Once), make(chan struct{}), make(chan struct{})}
	}
	r.replaceScheduler("scheduler-1", "scheduler-2")
	r.startProver("prover-1", "")
	r.results(r.accept(1))
	if n := r.log.count("batch proved", "trial=false"); n != 1 {
		t.Errorf("its batch was proved %d times", n)
	}
}
