package gateway

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/pki"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// leaderless stores may lose their quorum, and still grant leases.
type leaderless struct {
	store.Store
	lost *atomic.Bool
}

func (s leaderless) Head(ctx context.Context) (uint64, error) {
	if s.lost.Load() {
		return 0, store.ErrUnavailable
	}
	return s.Store.Head(ctx)
}

func TestNoOutcomeAgesWhileTheStoresHaveNoQuorum(t *testing.T) {
	h, lost := newHarness(t), new(atomic.Bool)
	h.wrapStores = func(s store.Store) store.Store { return leaderless{s, lost} }
	g := h.start()
	until(g.serving)
	lost.Store(true)
	until(func() bool { return !g.stores.HeardLately() })
	before := g.stopwatch.tick(false)
	time.Sleep(time.Second)
	if _, err := g.readStopwatch(t.Context(), pki.Identity{}, nil); err == nil || g.stopwatch.tick(false) != before {
		t.Error("the stopwatch runs on")
	}
	lost.Store(false)
	until(func() bool { return g.stopwatch.tick(g.serving()).Elapsed > before.Elapsed })
}

// bucketless stores may lose their cold bucket, which has their only segment.
type bucketless struct {
	store.Store
	lost    *atomic.Bool
	refused chan struct{}
}

func (bucketless) Head(context.Context) (uint64, error) { return 1, nil }

func (s bucketless) Segment(ctx context.Context, _ uint64) (*store.Segment, error) {
	if !s.lost.Load() {
		return &store.Segment{}, nil
	}
	select {
	case s.refused <- struct{}{}:
	case <-ctx.Done():
	}
	return nil, store.Unavailable(store.ErrCold)
}

func TestNoOutcomeAgesWhileThisGatewayCannotReadIt(t *testing.T) {
	h, lost, refused := newHarness(t), new(atomic.Bool), make(chan struct{}, 100)
	h.wrapStores = func(s store.Store) store.Store { return bucketless{s, lost, refused} }
	g := h.start()
	until(g.serving)
	lost.Store(true)
	for range 2 { // by the second read, the first has ended
		select {
		case <-refused:
		case <-time.After(time.Minute):
			t.Fatal("the gateway reads no segment")
		}
	}
	if _, err := g.readStopwatch(t.Context(), pki.Identity{}, nil); err == nil {
		t.Error("the stopwatch runs on")
	}
	lost.Store(false)
	until(g.serving)
}
