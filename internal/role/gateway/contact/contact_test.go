package contact

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/role/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
)

const never = time.Hour

// A state says how long the stores take over a call that needs a majority, and over one that needs a single store.
type state struct{ majority, one time.Duration }

type fakeStores struct {
	store.Store
	atomic.Pointer[state]
}

func answer(ctx context.Context, after time.Duration) error {
	if !process.Sleep(ctx, after) {
		return store.ErrUnavailable
	}
	return nil
}

func (f *fakeStores) Head(ctx context.Context) (uint64, error) {
	return 0, answer(ctx, f.Load().majority)
}

func (f *fakeStores) Read(ctx context.Context, _ store.Key) (store.Status, error) {
	return store.Status{}, answer(ctx, f.Load().one)
}

func (f *fakeStores) Health(ctx context.Context) store.Health {
	s, h := f.Load(), store.StoreHealth{Phase: store.Unreachable}
	process.Sleep(ctx, min(s.majority, 2*time.Second))
	if s.one < never {
		h = store.StoreHealth{Phase: store.Voting, Quorum: s.majority < 2*time.Second}
	}
	return store.Health{Stores: []store.StoreHealth{h}}
}

func TestCallsEndEarlyOnlyIfTheyAreHopeless(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fake := new(fakeStores)
		fake.Pointer.Store(&state{never, never})
		s := New(fake)
		go s.Watch(t.Context())
		head := func(ctx context.Context) error { _, err := s.Head(ctx); return err }
		read := func(ctx context.Context) error { _, err := s.Read(ctx, store.Key{}); return err }
		expect := func(what string, call func(context.Context) error, succeeds bool, within time.Duration) {
			t.Helper()
			ctx, cancel := context.WithTimeout(t.Context(), limit.StoreTime)
			defer cancel()
			start := time.Now()
			if err := call(ctx); (err == nil) != succeeds || time.Since(start) > within {
				t.Errorf("%s: %v after %v", what, err, time.Since(start))
			}
		}
		expect("a call that began as the stores were lost", read, false, 5*time.Second)
		expect("a later read", read, false, grace)
		expect("a later call of a majority", head, false, grace)

		fake.Pointer.Store(&state{never, 3 * time.Second})
		time.Sleep(5 * time.Second)
		expect("a slow read with no quorum", read, true, 3*time.Second)
		expect("a call of a majority, with none", head, false, grace)

		fake.Pointer.Store(&state{})
		expect("a call just as they return", head, true, 0)

		fake.Pointer.Store(&state{time.Second, time.Second})
		time.Sleep(limit.StoreTime + 2*time.Second)
		for range 10 {
			expect("a call of stores that are slow", head, true, time.Second)
		}
	})
}

// cutOff can reach only what its health says.
type cutOff struct {
	fakeStores
	health []store.StoreHealth
	asked  int // of the archives
}

func (c *cutOff) Health(context.Context) store.Health { return store.Health{Stores: c.health} }

func (c *cutOff) Accept(ctx context.Context, _ store.Request, _ store.Version) (store.Status, error) {
	return store.Status{}, answer(ctx, never)
}

// expectAnEarlyEnd makes a call once the stores have been in that health for a while.
func expectAnEarlyEnd(t *testing.T, health []store.StoreHealth, call func(context.Context, *Stores)) {
	synctest.Test(t, func(t *testing.T) {
		fake := &cutOff{health: health}
		fake.Pointer.Store(&state{never, never})
		s := New(fake)
		go s.Watch(t.Context())
		time.Sleep(5 * time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), limit.StoreTime)
		defer cancel()
		if call(ctx, s); ctx.Err() != nil {
			t.Error("it waited for as long as any call may")
		}
	})
}

// The bucket is said to have a quorum whenever it answers.
var bucketAlone = []store.StoreHealth{{Name: "database", Phase: store.Unreachable}, {Name: "bucket", Phase: store.Serving, Quorum: true}}

func TestTheBucketAloneIsNoMajority(t *testing.T) {
	expectAnEarlyEnd(t, bucketAlone, func(ctx context.Context, s *Stores) { s.Head(ctx) })
}

var (
	minority = []store.StoreHealth{{Phase: store.Voting}, {Phase: store.Unreachable}, {Phase: store.Unreachable}}
	// noQuorum is a majority, which grants a lease, though one of them has restarted and can't vote.
	noQuorum = []store.StoreHealth{{Phase: store.Voting}, {Phase: store.Waiting}, {Phase: store.Unreachable}}
)

func TestASubmissionThatReachesOnlyAMinorityEndsEarly(t *testing.T) {
	expectAnEarlyEnd(t, minority, func(ctx context.Context, s *Stores) { s.Accept(ctx, store.Request{}, store.Version{}) })
}

var _ Archives = (*builtin.Client)(nil)

// Archived takes a second, as it does beside a store that is silent. The ID says what it finds.
func (c *cutOff) Archived(ctx context.Context, key store.Key) (store.Status, error) {
	c.asked++
	switch err := answer(ctx, time.Second); {
	case err != nil || c.health[0].Phase == store.Unreachable || key.ID == "starting" && c.asked < 4:
		return store.Status{}, store.ErrUnavailable
	case key.ID == "open" || key.ID == "":
		return store.Status{}, nil
	}
	return store.Status{State: store.Decided}, nil
}

func TestWithNoQuorumACallAboutARequestFindsItsOutcomeOrFailsSoon(t *testing.T) {
	for _, c := range []struct {
		health []store.StoreHealth
		id     string
		found  bool
		within time.Duration
	}{
		{noQuorum, "open", false, time.Second},
		{noQuorum, "decided", true, time.Second},
		{noQuorum, "starting", true, 5 * time.Second},
		{minority, "decided", false, grace},
		{bucketAlone, "decided", false, grace},
	} {
		key := store.Key{ID: c.id}
		for name, call := range map[string]func(context.Context, *Stores) (store.Status, error){
			"a read": func(ctx context.Context, s *Stores) (store.Status, error) { return s.Read(ctx, key) },
			"a submission": func(ctx context.Context, s *Stores) (store.Status, error) {
				return s.Accept(ctx, store.Request{Header: store.Header{Key: key}}, store.Version{})
			},
		} {
			expectAnEarlyEnd(t, c.health, func(ctx context.Context, s *Stores) {
				start := time.Now()
				status, err := call(ctx, s)
				if (err == nil) != c.found || (status.State == store.Decided) != c.found || time.Since(start) > c.within {
					t.Errorf("%s of %q: %v and %v after %v", name, c.id, status.State, err, time.Since(start))
				}
			})
		}
	}
}
