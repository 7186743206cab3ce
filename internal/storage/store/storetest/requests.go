package storetest

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/storage/store"
)

func lifeOfARequest(ctx context.Context, t *testing.T, connect Connect) {
	c := connect()
	v := Activate(ctx, c, "v1")
	r := Request(1, v)
	if s := must(c.Read(ctx, r.Header.Key)); s.State != store.Absent {
		t.Fatalf("before Accept: %+v", s)
	}
	if s := must(c.Accept(ctx, r, v)); s.State != store.Open || !s.Fresh {
		t.Fatalf("Accept: %+v", s)
	}
	rival := Request(1, v)
	rival.Header.Fingerprint[0]++
	if s := must(c.Accept(ctx, rival, v)); s.State != store.Open || s.Fresh || s.Header != r.Header {
		t.Fatalf("a conflicting Accept: %+v", s)
	}
	if s := must(c.Read(ctx, store.Key{Tenant: "insurer-02", ID: r.Header.Key.ID})); s.State != store.Absent {
		t.Fatalf("another tenant sees %+v", s)
	}
	for _, never := range []store.Request{rival, Request(2, v)} {
		if _, err := c.Finish(ctx, Results("proof", never)); !errors.Is(err, store.ErrInvalid) {
			t.Fatalf("finishing what was not accepted: %v", err)
		}
	}

	must(c.Finish(ctx, Results("proof", r, r)))
	if n := must(c.Finish(ctx, Results("a zombie's proof", r))); n != 0 {
		t.Fatalf("a second Finish made segment %d", n)
	}
	want := store.DecidedIn(1, r.Header.Key)
	if s := must(c.Accept(ctx, rival, v)); s != want {
		t.Fatalf("Accept after Finish: %+v", s)
	}
	if s := must(c.Read(ctx, r.Header.Key)); s != want {
		t.Fatalf("Read after Finish: %+v", s)
	}
	segment := must(c.Segment(ctx, must(c.WaitHead(ctx, 0)).Head))
	if string(segment.Payload) != "proof" || len(segment.Outcomes) != 1 || must(c.Head(ctx)) != 1 {
		t.Fatalf("segment: %+v", segment)
	}
}

// Gateways race to accept the same keys, and schedulers to finish them.
// Each key must be accepted once and decided once.
func racesHaveOneWinner(ctx context.Context, t *testing.T, connect Connect) {
	v := Activate(ctx, connect(), "v1")
	const rounds, width = 40, 20
	var fresh [rounds * width]atomic.Int32
	var gateways sync.WaitGroup
	for g := range 3 {
		name := fmt.Sprint("gateway-", g+1)
		c := connect()
		gateways.Go(func() {
			for step := range 2 * rounds { // the second time round, most have been decided
				batch := make([]store.Request, width)
				var wg sync.WaitGroup
				for i := range batch {
					wg.Go(func() {
						id := step%rounds*width + i
						batch[i] = Request(id, v)
						batch[i].Header.Fingerprint[0] = byte(g)
						s := AcceptPatiently(ctx, c, batch[i], v)
						// If a store is slow to answer, another is asked too. By then the request may
						// have its outcome, which does not say which call recorded it.
						if s.State == store.Decided {
							s.Fresh = (s.Fresh || step < rounds) && Decides(must(c.Segment(ctx, s.Segment)), batch[i])
						}
						if batch[i].Header = s.Header; s.Fresh {
							fresh[id].Add(1)
						}
					})
				}
				wg.Wait()
				must(c.Finish(ctx, Results(name, batch...)))
			}
		})
	}
	gateways.Wait()

	c, decided := connect(), map[store.Key]int{}
	for number := range must(c.Head(ctx)) {
		for _, o := range must(c.Segment(ctx, number+1)).Outcomes {
			decided[o.Header.Key]++
		}
	}
	for id := range fresh {
		if key := Request(id, v).Header.Key; fresh[id].Load() != 1 || decided[key] != 1 {
			t.Errorf("%s was accepted %d times and decided %d times", key.ID, fresh[id].Load(), decided[key])
		}
	}
}

// A store may remember recent outcomes in one way and old ones in another.
func anOldIDStaysDecided(ctx context.Context, t *testing.T, connect Connect) {
	c := connect()
	v := Activate(ctx, c, "v1")
	const segments = 340 // which is more than a built-in store's state has the IDs of
	for i := range segments {
		must(c.Accept(ctx, Request(i, v), v))
		f := Results("", Request(i, v))
		f.Outcomes[0].Failure = fmt.Sprint("failure ", i)
		must(c.Finish(ctx, f))
	}
	for i := range segments {
		r := Request(i, v)
		want := store.DecidedIn(uint64(i+1), r.Header.Key)
		if s := must(c.Accept(ctx, r, v)); s != want {
			t.Fatalf("request %d, sent again: %+v", i, s)
		}
		if n := must(c.Finish(ctx, Results("proof", r))); n != 0 {
			t.Fatalf("request %d was decided again, in segment %d", i, n)
		}
	}
}

func aFollowerHearsOfEveryChange(ctx context.Context, t *testing.T, connect Connect) {
	c := connect()
	v := Activate(ctx, c, "v1")
	requests := make([]store.Request, 600)
	accept := func(from, to int) {
		var wg sync.WaitGroup
		for i := from; i < to; i++ {
			requests[i] = Request(i, v)
			requests[i].Codes = make([]byte, 150<<10) // so that there are several pages
			wg.Go(func() { AcceptPatiently(ctx, c, requests[i], v) })
		}
		wg.Wait()
	}
	accept(0, 400)
	batch := store.Batch{ID: "b", Rows: 16, Members: []store.Key{requests[399].Header.Key}}
	check(c.RecordBatch(ctx, batch))
	check(c.RecordBatch(ctx, store.Batch{ID: "finished", Members: batch.Members}))
	f := Results("proof", requests[:10]...)
	f.Batches = []string{"finished"}
	must(c.Finish(ctx, f))

	changes := make(chan store.Change, 1000)
	go c.Follow(ctx, func(change store.Change) { changes <- change })
	open := map[store.Key]bool{}
	apply := func(change store.Change) {
		if change.Reset {
			clear(open)
		}
		for _, r := range change.Accepted {
			if open[r.Header.Key] {
				t.Fatalf("%s was announced twice", r.Header.Key.ID)
			}
			open[r.Header.Key] = true
		}
		for _, key := range change.Decided {
			delete(open, key)
		}
	}
	first := <-changes
	apply(first)
	if !first.Reset || len(open) != 390 || !reflect.DeepEqual(first.Batches, []store.Batch{batch}) {
		t.Fatalf("the first change has %d requests, and batches %v", len(open), first.Batches)
	}
	accept(400, 600)
	must(c.Finish(ctx, Results("proof", requests[:599]...)))
	for counted := 0; len(open) != 1 || !open[requests[599].Header.Key] || counted != 1; {
		select {
		case change := <-changes:
			apply(change)
			counted = change.Open
		case <-ctx.Done():
			t.Fatalf("%d requests are still open", len(open))
		}
	}
	must(c.Finish(ctx, Results("proof", requests[599])))
	for idle, asOf := time.Now().Add(time.Second), first.AsOf; asOf.Before(idle); {
		select {
		case change := <-changes:
			asOf = change.AsOf
		case <-ctx.Done():
			t.Fatal("a follower can't tell an idle store from one that it does not hear")
		}
	}
}

func segmentsFormAChain(ctx context.Context, t *testing.T, connect Connect) {
	c := connect()
	v, now := Activate(ctx, c, "v1"), time.Now()
	var parent store.Digest
	for i, step := range []struct{ clock, want time.Duration }{{0, 0}, {-time.Hour, 0}, {time.Second, time.Second}} {
		r := Request(i, v)
		must(c.Accept(ctx, r, v))
		f := Results("proof", r)
		f.Time, f.Seed, f.Incarnation = now.Add(step.clock), store.Digest{1, byte(i)}, must(c.Incarnation(ctx))
		segment := must(c.Segment(ctx, must(c.Finish(ctx, f))))
		if segment.Seed != f.Seed || segment.Incarnation != f.Incarnation || f.Incarnation.Counter != 1 {
			t.Errorf("the segment has lost its seed, or has the incarnation %v for %v", segment.Incarnation, f.Incarnation)
		}
		if got := segment.Time.Sub(now); got != step.want {
			t.Errorf("with the clock at %v, the segment is at %v", step.clock, got)
		}
		if raised := step.clock != step.want; raised != (segment.Clock != nil) || raised && !segment.Clock.Equal(f.Time) {
			t.Errorf("with the clock at %v, the segment keeps the reading %v", f.Time, segment.Clock)
		}
		if segment.Number != uint64(i+1) || segment.Parent != parent {
			t.Errorf("segment %d does not follow the one before", i+1)
		}
		data, _ := segment.Encode()
		parent = store.SegmentHash(data)
	}
}

// AcceptPatiently sends a request again while the store is busy, as any may be under a burst. Each such answer takes
// 3 s. A store that has not worked off a test's burst after twenty of them has collapsed, and the test fails.
func AcceptPatiently(ctx context.Context, s store.Store, r store.Request, v store.Version) store.Status {
	const tries = 20
	for try := 1; ; try++ {
		status, err := s.Accept(ctx, r, v)
		if !errors.Is(err, store.ErrBusy) || try == tries {
			return must(status, err)
		}
	}
}
