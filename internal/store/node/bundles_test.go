package node_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/cluster"
	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/internal/store/builtin"
)

// callAt asks one store until it answers, with no grouping.
func callAt[Request, Reply any](d *drill, i int, m cluster.Method[Request, Reply], request Request) Reply {
	credentials := must(d.config("gateway-1").Credentials())
	defer credentials.Close()
	var reply *Reply
	eventually(d.t, "the store answers", func() bool {
		reply, _ = m.Call(d.ctx, credentials, credentials.Stores()[i], &request)
		return reply != nil
	})
	return *reply
}

func (d *drill) acceptAt(i int, group ...builtin.Submission) []builtin.Answer {
	return callAt(d, i, builtin.AcceptCall, group)
}

// listing returns what a new scheduler would be told.
func (d *drill) listing() (open []store.Request) {
	ctx, cancel := context.WithCancel(d.ctx)
	d.client.Follow(ctx, func(c store.Change) { open = append(open, c.Accepted...); cancel() })
	return open
}

func TestAStaleVersionIsLeftOutOfItsGroup(t *testing.T) {
	t.Parallel()
	d := layOut(t, 1).begin()
	v1, v2 := d.version, activate(d.ctx, d.client, "v2")
	forged := store.Version{Model: v1.Model, Since: v2.Since}
	var group []builtin.Submission
	for i, v := range []store.Version{v1, v2, forged, v2} {
		group = append(group, builtin.Submission{Request: request(i, v), Since: v.Since})
	}
	for i, a := range d.acceptAt(0, group...) {
		if active := i%2 == 1; (a.Status.State == store.Open) != active {
			t.Errorf("request %d: %+v", i, a)
		}
	}
}

// Every store is given its own content for the same keys at once, so that etcd has
// several records of each. All must name the same winner, before and after they load anew.
func TestOnlyTheFirstRecordCounts(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).begin()
	const rounds = 30
	winners := map[store.Key]store.Header{}
	for round := range rounds {
		var answers [3][]builtin.Answer
		var wg sync.WaitGroup
		for i := range answers {
			// The second request keeps the bundle in etcd when the first is decided.
			contested, own := request(round, d.version), request([]int{round, i}, d.version)
			contested.Header.Fingerprint[0] = byte(i)
			wg.Go(func() {
				answers[i] = d.acceptAt(i, builtin.Submission{Request: contested, Since: d.version.Since}, builtin.Submission{Request: own, Since: d.version.Since})
			})
		}
		wg.Wait()
		winner := answers[0][0].Status.Header
		if answers[1][0].Status.Header != winner || answers[2][0].Status.Header != winner {
			t.Fatalf("the stores disagree: %+v", answers)
		}
		for _, a := range answers {
			winners[a[1].Status.Header.Key] = a[1].Status.Header
		}
		if winners[winner.Key] = winner; round%2 == 0 {
			own := answers[winner.Fingerprint[0]][1].Status.Header // so that the winner's bundle goes
			must(d.client.Finish(d.ctx, results("proof", store.Request{Header: winner}, store.Request{Header: own})))
			delete(winners, winner.Key)
			delete(winners, own.Key)
		}
	}
	t.Logf("etcd has %v records of %d open requests", d.metric(0, "sliceproof_store_open_records"), len(winners))
	for range 2 {
		open := d.listing()
		for _, r := range open {
			if r.Header != winners[r.Header.Key] {
				t.Errorf("%s is listed by a record that lost", r.Header.Key.ID)
			}
		}
		if len(open) != len(winners) {
			t.Errorf("%d requests are listed, and %d are open", len(open), len(winners))
		}
		d.kill(d.all()...)
		d.start(d.all()...)
	}
}

func TestAStragglerDoesNotKeepItsBundle(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).begin()
	var group []builtin.Submission
	var requests []store.Request
	for i := range 20 {
		requests = append(requests, request(i, d.version))
		group = append(group, builtin.Submission{Request: requests[i], Since: d.version.Since})
	}
	d.acceptAt(0, group...)
	must(d.client.Finish(d.ctx, results("proof", requests[1:]...)))
	eventually(t, "one record is left", func() bool { return d.metric(1, "sliceproof_store_open_records") == 1 })
	d.kill(d.all()...)
	d.start(d.all()...)
	if open := d.listing(); len(open) != 1 || string(open[0].Codes) != string(requests[0].Codes) {
		t.Fatalf("open: %+v", open)
	}
	must(d.client.Finish(d.ctx, results("proof", requests[0])))
	d.awaitRedundant()
	eventually(t, "none is left", func() bool { return d.metric(1, "sliceproof_store_open_records") == 0 })
}

// A store sleeps through more entries than the leader keeps, and through a compaction.
// So it gets a snapshot, and its view must catch up with no history.
func TestAViewCatchesUpWithoutTheHistory(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).begin()
	awake := d.leader()
	asleep := (awake + 1) % 3
	requests := make([]store.Request, 9)
	for i := range requests {
		requests[i] = request(i, d.version)
	}
	// Of each three, the first is decided in a bundle that goes, and the second in one that stays.
	accept := func(at, from int) {
		submit := func(i int) builtin.Submission {
			return builtin.Submission{Request: requests[i], Since: d.version.Since}
		}
		d.acceptAt(at, submit(from))
		d.acceptAt(at, submit(from+1), submit(from+2))
	}
	accept(asleep, 0)
	d.pause(asleep)
	accept(awake, 3)
	callAt(d, awake, builtin.FinishCall, results("proof", requests[0], requests[1], requests[3], requests[4]))
	// More than the sockets hold, and for longer than a write to them may take.
	filler := make([]byte, 32<<10)
	for i, start := 0, time.Now(); i < 1000 || time.Since(start) < 12*time.Second; i++ {
		check(d.client.PutNote(d.ctx, store.Digest{}, "filler", filler))
		time.Sleep(5 * time.Millisecond)
	}
	d.resume(asleep)
	accept(asleep, 6)
	callAt(d, asleep, builtin.FinishCall, results("proof", requests[6], requests[7]))

	open := callAt(d, asleep, builtin.FollowCall, builtin.Cursor{}).Change.Accepted
	for i, r := range requests {
		want := []store.State{store.Decided, store.Decided, store.Open}[i%3]
		if got := callAt(d, asleep, builtin.ReadCall, []store.Key{r.Header.Key})[0]; got.State != want {
			t.Errorf("request %d: %+v", i, got)
		}
		if len(open) != 3 || want == store.Open && open[i/3].Header != r.Header {
			t.Fatalf("open: %+v", open)
		}
	}
	eventually(t, "it has forgotten the bundles that went", func() bool { return d.metric(asleep, "sliceproof_store_open_records") == 6 })
}
