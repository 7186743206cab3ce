package gateway

import (
	"context"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/role/gateway/call"
	"github.com/sliceproof/sliceproof/internal/role/gateway/quota"
	"github.com/sliceproof/sliceproof/internal/storage/body"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/receipt"
)

func TestCallsThatWaitForAVerifierHoldNoSegment(t *testing.T) {
	const segments = 6
	h := newHarness(t)
	g, card := h.start(), h.activate(2)
	for i := range segments {
		g.call(alice, fmt.Sprint("PUT /v1/requests/", i), claim("1, 2")).is(202)
		h.finish(card, nil, fmt.Sprint(i))
	}
	reader, freed, resume := h.newGateway().results, make(chan struct{}, 2*segments), make(chan struct{})
	reader.VerifySeal = func(receipt.Statement, []byte) error { <-resume; return nil }
	reader.Open = func(ctx context.Context, s *store.Segment) (*body.Body, error) {
		b, err := h.stores.Open(ctx, s)
		if err == nil {
			runtime.AddCleanup(b, func(int) { freed <- struct{}{} }, 0)
		}
		return b, err
	}
	var calls sync.WaitGroup
	defer calls.Wait()
	defer close(resume)
	for i := range segments {
		status := h.status(fmt.Sprint(i))
		calls.Go(func() {
			if _, err := reader.Result(t.Context(), status); err != nil {
				t.Error(err)
			}
		})
	}
	for began := time.Now(); len(freed) < segments-1; time.Sleep(50 * time.Millisecond) {
		if reader.DropCaches(); time.Since(began) > time.Minute {
			t.Fatalf("only %d segments were let go", len(freed))
		}
		runtime.GC()
	}
}

func TestAStreamIsChargedForItsLinesBeforeItFindsThem(t *testing.T) {
	h, reads := newHarness(t), new(atomic.Int32)
	h.wrapStores = func(s store.Store) store.Store { return countedSegments{s, reads} }
	g, card := h.start(), h.activate(2)
	g.call(alice, putNight, jobFile(1)).is(202)
	h.finishRequests(card, nil, h.lines("night", 1))
	others := g.resources.Budget.Charge(alice)
	for others.Grow(1<<10, quota.Brief) {
	}
	others.Grow(-call.StreamBytes, quota.Brief)
	if g.call(alice, "GET /v1/jobs/night/results", "").is(503, "too many calls"); reads.Load() > 0 {
		t.Error("it read the segment")
	}
}
