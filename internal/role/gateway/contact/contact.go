// Package contact is the stores as a gateway's callers meet them.
//
// It promises that once the gateway knows that it is cut off, no call waits long for what it can't get, so that
// the caller can ask another gateway. It refuses nothing by itself: a call that the stores answer soon still succeeds.
package contact

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/process"
	"github.com/sliceproof/sliceproof/internal/role/gateway/limit"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

const (
	// probeEvery is how long after their last answer the stores are asked for a quorum again.
	probeEvery = 300 * time.Millisecond
	// silence is how long the stores may go unheard before they are asked how they are, which can take 2 s more.
	silence = 2 * time.Second
	// grace is how long a call waits once they are known to be lost.
	grace = 500 * time.Millisecond
)

// Stores is a store.Store whose calls end early while Watch finds that they are hopeless.
type Stores struct {
	store.Store
	heard atomic.Pointer[time.Time]
	// The quorum is lost when the stores can commit nothing. Outcomes and models can still be read until the majority is lost too.
	quorum, majority loss
}

// New returns stores that have just been heard from.
func New(stores store.Store) *Stores {
	s := &Stores{Store: stores}
	s.hear()
	return s
}

// Slack returns how much longer than usual a call may take, if the stores know that they are slow.
func (s *Stores) Slack() time.Duration {
	if paced, ok := s.Store.(interface{ Pace() time.Duration }); ok {
		return 3 * min(paced.Pace(), limit.StoreTime)
	}
	return 0
}

// hear notes that a quorum has answered.
func (s *Stores) hear() {
	s.heard.Store(new(time.Now()))
	s.quorum.set(false)
	s.majority.set(false)
}

// HeardLately reports whether a quorum has answered within about the time of an election.
func (s *Stores) HeardLately() bool { return time.Since(*s.heard.Load()) < silence+s.Slack() }

// Watch notices the loss of the stores, until ctx ends.
func (s *Stores) Watch(ctx context.Context) {
	var probing sync.WaitGroup
	defer probing.Wait()
	probing.Go(func() { s.whileSilent(ctx, probeEvery, s.probe) })
	s.whileSilent(ctx, silence, s.askHealth)
}

func (s *Stores) whileSilent(ctx context.Context, least time.Duration, do func(context.Context)) {
	for process.Sleep(ctx, 200*time.Millisecond) {
		if time.Since(*s.heard.Load()) >= least {
			do(ctx)
		}
	}
}

// probe is as patient as any call, so that stores which are only slow are not given up for good.
func (s *Stores) probe(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, limit.StoreTime+s.Slack())
	defer cancel()
	if _, err := s.Store.Head(ctx); err == nil {
		s.hear()
	}
}

func (s *Stores) askHealth(ctx context.Context) {
	heard := s.heard.Load()
	health := s.Store.Health(ctx).Stores
	if s.heard.Load() == heard && time.Since(*heard) >= silence+time.Second { // which outlasts most elections
		reached := slices.DeleteFunc(slices.Clone(health), func(h store.StoreHealth) bool { return h.Phase == store.Unreachable })
		// A bucket says that it has a quorum whenever it answers, so the database must be reached too.
		tooFew := 2*len(reached) <= len(health)
		s.majority.set(tooFew)
		s.quorum.set(tooFew || !slices.ContainsFunc(reached, func(h store.StoreHealth) bool { return h.Quorum }))
	}
}

// A loss is a state that comes and goes. It must be set before it is used.
type loss struct {
	mu    sync.Mutex
	lost  context.Context // ends when the loss begins, and is replaced when that is over
	begin context.CancelFunc
}

func (l *loss) set(lost bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if lost {
		l.begin()
	} else if l.lost == nil || l.lost.Err() != nil {
		l.lost, l.begin = context.WithCancel(context.Background())
	}
}

func (l *loss) current() context.Context {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.lost
}

// unless makes a call, and ends it once it has spent the grace within one loss.
func unless[V any](ctx context.Context, l *loss, call func(context.Context) (V, error)) (V, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	lost := l.current()
	defer context.AfterFunc(lost, func() {
		if process.Sleep(ctx, grace) && l.current() == lost {
			cancel()
		}
	})()
	return call(ctx)
}

// Archives are stores that can tell of an outcome with no quorum.
type Archives interface {
	// Archived returns the status Absent if some answer, and none of them has an outcome. It fails if none answers.
	Archived(context.Context, store.Key) (store.Status, error)
}

// about makes a call about one request. With no quorum that can only find an outcome, so it ends once the stores that answer have none.
func (s *Stores) about(ctx context.Context, key store.Key, call func(context.Context) (store.Status, error)) (store.Status, error) {
	archives, ok := s.Store.(Archives)
	if !ok {
		return unless(ctx, &s.majority, call)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	lost, outcome := s.quorum.current(), make(chan store.Status, 1)
	defer context.AfterFunc(lost, func() {
		for began := time.Now(); s.quorum.current() == lost && ctx.Err() == nil; process.Sleep(ctx, grace/2) {
			if status, err := archives.Archived(ctx, key); err == nil && status.State == store.Decided {
				outcome <- status
				cancel()
			} else if err == nil && time.Since(began) >= grace && s.quorum.current() == lost {
				cancel()
			}
		}
	})()
	status, err := unless(ctx, &s.majority, call)
	if err != nil && len(outcome) > 0 {
		return <-outcome, nil
	}
	return status, err
}

func (s *Stores) Accept(ctx context.Context, r store.Request, v store.Version) (store.Status, error) {
	return s.about(ctx, r.Header.Key, func(ctx context.Context) (store.Status, error) { return s.Store.Accept(ctx, r, v) })
}

func (s *Stores) AcceptAll(ctx context.Context, rs []store.Request, v store.Version) ([]store.Status, error) {
	return unless(ctx, &s.quorum, func(ctx context.Context) ([]store.Status, error) { return s.Store.AcceptAll(ctx, rs, v) })
}

func (s *Stores) Read(ctx context.Context, key store.Key) (store.Status, error) {
	return s.about(ctx, key, func(ctx context.Context) (store.Status, error) { return s.Store.Read(ctx, key) })
}

func (s *Stores) Head(ctx context.Context) (uint64, error) {
	return unless(ctx, &s.quorum, s.Store.Head)
}

func (s *Stores) WaitHead(ctx context.Context, after uint64) (store.News, error) {
	return unless(ctx, &s.quorum, func(ctx context.Context) (store.News, error) { return s.Store.WaitHead(ctx, after) })
}

func (s *Stores) Segment(ctx context.Context, number uint64) (*store.Segment, error) {
	return unless(ctx, &s.majority, func(ctx context.Context) (*store.Segment, error) { return s.Store.Segment(ctx, number) })
}

func (s *Stores) Headings(ctx context.Context, first uint64, count int) ([]store.Heading, error) {
	return unless(ctx, &s.majority, func(ctx context.Context) ([]store.Heading, error) { return s.Store.Headings(ctx, first, count) })
}

func (s *Stores) Catalog(ctx context.Context) (*store.Catalog, error) {
	return unless(ctx, &s.majority, s.Store.Catalog)
}

func (s *Stores) File(ctx context.Context, model store.Digest, name string) ([]byte, error) {
	return unless(ctx, &s.majority, func(ctx context.Context) ([]byte, error) { return s.Store.File(ctx, model, name) })
}

func (s *Stores) Cached(ctx context.Context, model store.Digest, name string) ([]byte, error) {
	return unless(ctx, &s.majority, func(ctx context.Context) ([]byte, error) { return s.Store.Cached(ctx, model, name) })
}

func (s *Stores) Keyring(ctx context.Context, next store.Keyring) (store.Keyring, error) {
	needed := &s.quorum
	if next.IsNone() {
		needed = &s.majority
	}
	return unless(ctx, needed, func(ctx context.Context) (store.Keyring, error) { return s.Store.Keyring(ctx, next) })
}

func (s *Stores) Expired(ctx context.Context) (store.Position, error) {
	return unless(ctx, &s.quorum, s.Store.Expired)
}
