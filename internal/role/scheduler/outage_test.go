package scheduler_test

import (
	"context"
	"regexp"
	"sync"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/role/proverapi"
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

// A heldStore keeps its first Finish waiting until it is released.
type heldStore struct {
	store.Store
	first          *sync.Once
	held, released chan struct{}
}

func (s heldStore) Finish(ctx context.Context, f store.Finish) (uint64, error) {
	s.first.Do(func() { close(s.held) })
	select {
	case <-s.released:
		return s.Store.Finish(ctx, f)
	case <-ctx.Done():
		return 0, store.Unavailable(ctx.Err())
	}
}

// sealAndHold has scheduler-2 seal a request's batch, and wait to store it.
func (r *rig) sealAndHold() (requests []store.Request, release func()) {
	held := heldStore{first: new(sync.Once), held: make(chan struct{}), released: make(chan struct{})}
	r.wrap = func(s store.Store) store.Store { held.Store = s; return held }
	r.replaceScheduler("scheduler-1", "scheduler-2")
	r.wrap = nil
	r.startProver("prover-1", "")
	requests = r.accept(1)
	<-held.held
	return requests, func() { close(held.released) }
}

func TestADeposedSchedulerStoresWhatItHasSealed(t *testing.T) {
	t.Parallel()
	r := newRig(t, roomy)
	requests, release := r.sealAndHold()
	r.stop("prover-1") // so that no later term can prove the request
	rival := store.ElectRequest{Holder: "scheduler-1", Token: "rival", Stale: store.NeverStale, Challenge: true, Standing: store.Standing{Reach: 1 << 20}}
	must(r.store.Elect(t.Context(), rival))
	r.eventually("it knows that it is deposed", func() bool { return r.candidates["scheduler-2"].Term() == 0 })
	release()
	r.results(requests)
}

func TestAStackThatWasNotStoredIsNotProvedAgain(t *testing.T) {
	t.Parallel()
	r := newRig(t, roomy)
	requests, _ := r.sealAndHold()
	time.Sleep(2 * proverapi.PollTime) // for the prover to have had orders since
	stacks := func() string {
		return regexp.MustCompile(`tasks_total\{kind="stack",outcome="done"\} \d+`).FindString(r.scrape("prover-1"))
	}
	before := stacks()
	r.startCandidate("scheduler-1")
	r.stop("scheduler-2")
	if r.results(requests); stacks() != before || before == "" {
		t.Errorf("the prover had %q for one scheduler, and %q after the next", before, stacks())
	}
}
