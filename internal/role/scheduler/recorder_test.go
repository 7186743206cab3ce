package scheduler_test

import (
	"context"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/storage/body"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/receipt"
)

// A crowdedStore holds each segment for a while, and then refuses it. It counts them, and those that came beside another.
type crowdedStore struct {
	store.Store
	open, all, beside atomic.Int32
}

func (s *crowdedStore) Finish(context.Context, store.Finish) (uint64, error) {
	defer s.open.Add(-1)
	if s.all.Add(1); s.open.Add(1) > 1 {
		s.beside.Add(1)
	}
	time.Sleep(3 * time.Second)
	return 0, store.ErrInvalid
}

func TestWideSegmentsAreStoredOneAtATime(t *testing.T) {
	t.Parallel()
	const rows, width = 64, 640 << 10
	port := []receipt.Port{{Name: "x", Datatype: "INT8", Shape: []int{1, width}}}
	m := body.Member{
		Card:  must(receipt.NewCard(receipt.Card{Inputs: port, Outputs: port, Classes: []receipt.Class{{Rows: rows}}, Levels: []receipt.Level{receipt.RootLevel()}})),
		Batch: &receipt.Batch{Rows: rows, PaddingOutput: make([]byte, width), Place: receipt.Place{Kind: 1, Path: make([]receipt.Digest, 1)}},
	}
	for i := range rows {
		key := store.Key{Tenant: "insurer-1", ID: strconv.Itoa(i)}
		m.Requests = append(m.Requests, &store.Request{Header: store.Header{Key: key, Model: m.Card.Commitment()}})
		m.Batch.Entries = append(m.Batch.Entries, receipt.Entry{Tenant: key.Tenant, ID: key.ID, Output: m.Batch.PaddingOutput})
	}
	r, stores := newRig(t, roomy), new(crowdedStore)
	r.stop("scheduler-1")
	r.wrap = func(s store.Store) store.Store { stores.Store = s; return stores }
	r.startCandidate("scheduler-2")
	r.eventually("it has taken over", func() bool { return r.gateway.Status().Scheduler == "scheduler-2" })
	var deciding sync.WaitGroup
	for range 2 {
		deciding.Go(func() { r.candidates["scheduler-2"].Decide(body.Draft{Members: []body.Member{m}}) })
	}
	if deciding.Wait(); stores.all.Load() < 2 || stores.beside.Load() > 0 {
		t.Errorf("%d of %d segments came beside another", stores.beside.Load(), stores.all.Load())
	}
}

// The scheduler has yet to hear that a request has expired, and that a job has been given up.
func TestAStaleFailureKeepsNoOtherFromBeingStored(t *testing.T) {
	t.Parallel()
	r := newRig(t, roomy)
	lone := r.accept(3)
	stale := lone[0]
	stale.Header.Key.ID = "never-accepted"
	failing := []store.Request{lone[0], stale, lone[1], lone[2]}
	for line := range 100 {
		stale.Header.Key.ID, stale.Line = "given-up/"+strconv.Itoa(line), line+1
		failing = append(failing, stale)
	}
	var calls finishCounter
	r.stop("scheduler-1")
	r.wrap = func(s store.Store) store.Store { calls.Store = s; return &calls }
	r.startCandidate("scheduler-2")
	r.eventually("it has taken over", func() bool { return r.gateway.Status().Scheduler == "scheduler-2" })
	r.candidates["scheduler-2"].Fail(failing)
	for _, q := range lone {
		if must(r.store.Read(t.Context(), q.Header.Key)).State != store.Decided {
			t.Error("a request is still open")
		}
	}
	if calls.finishes.Load() > 20 {
		t.Errorf("that took %d calls", calls.finishes.Load())
	}
}

type finishCounter struct {
	store.Store
	finishes atomic.Int32
}

func (s *finishCounter) Finish(ctx context.Context, f store.Finish) (uint64, error) {
	s.finishes.Add(1)
	return s.Store.Finish(ctx, f)
}
