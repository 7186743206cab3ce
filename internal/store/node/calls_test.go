package node_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"reflect"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/store/storetest"
)

func TestLifeOfARequest(t *testing.T) {
	for _, stores := range []int{1, 3, 5} {
		t.Run(fmt.Sprint(stores), func(t *testing.T) {
			t.Parallel()
			ctx, c := testContext(t), storetest.Start(t, cluster.Plan{Stores: stores}).Client()
			v := activate(ctx, c, "v1")
			r := request(1, v)
			if s := must(c.Read(ctx, r.Header.Key)); s.State != store.Absent {
				t.Fatalf("before Accept: %+v", s)
			}
			if s := must(c.Accept(ctx, r, v)); s.State != store.Open || !s.Fresh {
				t.Fatalf("Accept: %+v", s)
			}
			rival := request(1, v)
			rival.Header.Fingerprint[0]++
			if s := must(c.Accept(ctx, rival, v)); s.State != store.Open || s.Fresh || s.Header != r.Header {
				t.Fatalf("a conflicting Accept: %+v", s)
			}
			if s := must(c.Read(ctx, store.Key{Tenant: "insurer-02", ID: r.Header.Key.ID})); s.State != store.Absent {
				t.Fatalf("another tenant sees %+v", s)
			}
			for _, never := range []store.Request{rival, request(2, v)} {
				if _, err := c.Finish(ctx, results("proof", never)); !errors.Is(err, store.ErrInvalid) {
					t.Fatalf("finishing what was not accepted: %v", err)
				}
			}

			must(c.Finish(ctx, results("proof", r, r)))
			if n := must(c.Finish(ctx, results("a zombie's proof", r))); n != 0 {
				t.Fatalf("a second Finish made segment %d", n)
			}
			want := store.Status{State: store.Decided, Header: r.Header, Segment: 1}
			if s := must(c.Accept(ctx, rival, v)); s != want {
				t.Fatalf("Accept after Finish: %+v", s)
			}
			if s := must(c.Read(ctx, r.Header.Key)); s != want {
				t.Fatalf("Read after Finish: %+v", s)
			}
			segment := must(c.Segment(ctx, must(c.WaitHead(ctx, 0))))
			if string(segment.Payload) != "proof" || len(segment.Outcomes) != 1 || must(c.Head(ctx)) != 1 {
				t.Fatalf("segment: %+v", segment)
			}
		})
	}
}

func TestVersions(t *testing.T) {
	t.Parallel()
	ctx, c := testContext(t), storetest.Start(t, cluster.Plan{Stores: 3}).Client()
	if _, err := c.Accept(ctx, request(0, store.Version{}), store.Version{}); !errors.Is(err, store.ErrSwitched) {
		t.Fatalf("with no version active: %v", err)
	}
	v1 := activate(ctx, c, "v1")
	must(c.Accept(ctx, request(1, v1), v1))
	v2 := activate(ctx, c, "v2")
	if _, err := c.Accept(ctx, request(2, v1), v1); !errors.Is(err, store.ErrSwitched) {
		t.Fatalf("the old version after a switch: %v", err)
	}
	if s := must(c.Accept(ctx, request(1, v1), v1)); s.State != store.Open {
		t.Fatalf("a duplicate after a switch: %+v", s)
	}
	check(c.Activate(ctx, "fraud", v1.Model))
	if _, err := c.Accept(ctx, request(2, v1), v1); !errors.Is(err, store.ErrSwitched) {
		t.Fatalf("a call from before a switch, arriving after the rollback: %v", err)
	}
	if err := c.Activate(ctx, "other", v1.Model); !errors.Is(err, store.ErrNotFound) {
		t.Fatalf("activating what was not published: %v", err)
	}
	if got := must(c.Catalog(ctx)).Published["fraud"]; !reflect.DeepEqual(got, []store.Digest{v1.Model, v2.Model}) {
		t.Fatalf("published: %x", got)
	}

	onnx := make([]byte, 2*store.MaxChunk+1)
	rand.Read(onnx)
	check(c.PutPart(ctx, v1.Model, "onnx", onnx))
	if !bytes.Equal(must(c.Part(ctx, v1.Model, "onnx")), onnx) {
		t.Fatal("the part came back changed")
	}
	if _, err := c.Part(ctx, v2.Model, "onnx"); !errors.Is(err, store.ErrNotFound) {
		t.Fatalf("a part that was never put: %v", err)
	}
}

func TestANoteIsReplaced(t *testing.T) {
	t.Parallel()
	ctx, c := testContext(t), storetest.Start(t, cluster.Plan{}).Client()
	if _, err := c.Note(ctx, store.Digest{}, "times"); !errors.Is(err, store.ErrNotFound) {
		t.Fatalf("a note that was never put: %v", err)
	}
	for _, text := range []string{"first", "second"} {
		check(c.PutNote(ctx, store.Digest{}, "times", []byte(text)))
		if got := must(c.Note(ctx, store.Digest{}, "times")); string(got) != text {
			t.Fatalf("the note is %q, not %q", got, text)
		}
	}
}

func TestALateCopyOfASwitchUndoesNothing(t *testing.T) {
	t.Parallel()
	stores := storetest.Start(t, cluster.Plan{})
	ctx, c := testContext(t), stores.Client()
	first := store.CatalogUpdate{Name: "fraud", Model: activate(ctx, c, "v1").Model, Switch: "first"}
	send := func() *store.Catalog {
		return must(store.CatalogCall.Call(ctx, stores.Credentials("gateway-1"), stores.Config("store-1").Self(), &first))
	}
	send()
	if v2 := activate(ctx, c, "v2"); send().Active["fraud"] != v2 {
		t.Fatal("the old version is active again")
	}
}

// Gateways race to accept the same keys, and schedulers to finish them, while the
// stores prune. Each key must be accepted once and decided once.
func TestRacesHaveOneWinner(t *testing.T) {
	t.Parallel()
	stores := storetest.Start(t, cluster.Plan{Stores: 3, Gateways: 3})
	ctx := testContext(t)
	v := activate(ctx, stores.Client(), "v1")
	const rounds, width = 40, 20
	var fresh [rounds * width]atomic.Int32
	var gateways sync.WaitGroup
	for g := range 3 {
		name := fmt.Sprint("gateway-", g+1)
		c := store.NewClient(stores.Config(name), stores.Credentials(name))
		gateways.Go(func() {
			for step := range 2 * rounds { // the second time round, most have been pruned
				batch := make([]store.Request, width)
				var wg sync.WaitGroup
				for i := range batch {
					wg.Go(func() {
						id := step%rounds*width + i
						batch[i] = request(id, v)
						batch[i].Header.Fingerprint[0] = byte(g)
						s := must(c.Accept(ctx, batch[i], v))
						// If a store is slow to answer, another is asked too. By then the request may
						// have its outcome, which does not say which call recorded it.
						overtaken := step < rounds && s.State == store.Decided && s.Header == batch[i].Header
						if batch[i].Header = s.Header; s.Fresh || overtaken {
							fresh[id].Add(1)
						}
					})
				}
				wg.Wait()
				must(c.Finish(ctx, results(name, batch...)))
			}
		})
	}
	gateways.Wait()

	c, decided := stores.Client(), map[store.Key]int{}
	for number := range must(c.Head(ctx)) {
		for _, o := range must(c.Segment(ctx, number+1)).Outcomes {
			decided[o.Header.Key]++
		}
	}
	for id := range fresh {
		if key := request(id, v).Header.Key; fresh[id].Load() != 1 || decided[key] != 1 {
			t.Errorf("%s was accepted %d times and decided %d times", key.ID, fresh[id].Load(), decided[key])
		}
	}
}

func TestFollow(t *testing.T) {
	t.Parallel()
	ctx, c := testContext(t), storetest.Start(t, cluster.Plan{Stores: 3}).Client()
	v := activate(ctx, c, "v1")
	requests := make([]store.Request, 600)
	accept := func(from, to int) {
		var wg sync.WaitGroup
		for i := from; i < to; i++ {
			requests[i] = request(i, v)
			requests[i].Codes = make([]byte, 30<<10) // so that there are several pages
			wg.Go(func() { must(c.Accept(ctx, requests[i], v)) })
		}
		wg.Wait()
	}
	accept(0, 400)
	batch := store.Batch{ID: "b", Rows: 16, Members: []store.Key{requests[399].Header.Key}}
	check(c.RecordBatch(ctx, batch))
	check(c.RecordBatch(ctx, store.Batch{ID: "finished", Members: batch.Members}))
	f := results("proof", requests[:10]...)
	f.Batch = "finished"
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
	if apply(first); !first.Reset || len(open) != 390 || !reflect.DeepEqual(first.Batches, []store.Batch{batch}) {
		t.Fatalf("the first change has %d requests, and batches %v", len(open), first.Batches)
	}
	accept(400, 600)
	must(c.Finish(ctx, results("proof", requests[:599]...)))
	for counted := 0; len(open) != 1 || !open[requests[599].Header.Key] || counted != 1; {
		select {
		case change := <-changes:
			apply(change)
			counted = change.Open
		case <-ctx.Done():
			t.Fatalf("%d requests are still open", len(open))
		}
	}
}

func TestElection(t *testing.T) {
	t.Parallel()
	ctx, c := testContext(t), storetest.Start(t, cluster.Plan{Stores: 3}).Client()
	alive, die := context.WithCancel(ctx)
	held, first, err := c.Campaign(alive, "gateway-1")
	if check(err); must(c.Scheduler(ctx)) != first {
		t.Fatal("the winner is not the scheduler")
	}
	die()
	<-held.Done()
	held, second, err := c.Campaign(ctx, "gateway-2")
	if check(err); second.Holder != "gateway-2" || second.Number <= first.Number {
		t.Fatalf("after %v came %v", first, second)
	}
	_, _, err = c.Campaign(ctx, "gateway-2") // as after a restart, with the old process still running
	check(err)
	if <-held.Done(); ctx.Err() != nil {
		t.Fatal("the deposed scheduler never noticed")
	}
}

func TestOnlyStoresReachEtcdAndProversReachNothing(t *testing.T) {
	t.Parallel()
	stores := storetest.Start(t, cluster.Plan{Provers: 1})
	peer := stores.Config("store-1").Self()
	internal := []string{
		"/raft", "/raft/snapshot", "/raft/stream/message/1", "/members", "/version",
		"/peer/seed", "/peer/round", "/peer/stage", "/peer/fetch", "/peer/inventory", "/cluster/replaced",
	}
	public := []string{store.AcceptCall.Path, store.ReadCall.Path, store.FollowCall.Path, store.SegmentCall.Path, store.GetChunkCall.Path}
	for name, paths := range map[string][]string{"gateway-1": internal, "prover-1": append(public, internal...)} {
		for _, path := range paths {
			response := must(stores.Credentials(name).Client(peer).Post("https://"+peer.Addr+path, "", http.NoBody))
			if response.Body.Close(); response.StatusCode != http.StatusForbidden {
				t.Errorf("%s got %s from %s", name, response.Status, path)
			}
		}
	}
}

func TestASegmentIsNeverDatedBeforeItsParent(t *testing.T) {
	ctx, c := testContext(t), storetest.Start(t, cluster.Plan{Stores: 3}).Client()
	v, now := activate(ctx, c, "v1"), time.Now()
	for i, step := range []struct{ clock, want time.Duration }{{0, 0}, {-time.Hour, 0}, {time.Second, time.Second}} {
		r := request(i, v)
		must(c.Accept(ctx, r, v))
		f := results("proof", r)
		f.Time = now.Add(step.clock)
		if got := must(c.Segment(ctx, must(c.Finish(ctx, f)))).Time.Sub(now); got != step.want {
			t.Errorf("with the clock at %v, the segment is at %v", step.clock, got)
		}
	}
}
