package server_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
)

// callAt asks one store until it answers, with no grouping.
func callAt[Request, Reply any](d *drill, i int, m rpc.Method[Request, Reply], request Request) Reply {
	credentials := must(rpc.LoadCredentials(d.config("gateway-1")))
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

// Every store is given its own content for the same keys at once, so that the log has
// several candidates for each. All must name the same winner, before and after a restart.
func TestOnlyTheFirstCandidateIsRecorded(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).begin()
	const rounds = 30
	winners := map[store.Key]store.Header{}
	for round := range rounds {
		var answers [3][]builtin.Answer
		var wg sync.WaitGroup
		for i := range answers {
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
			own := answers[winner.Fingerprint[0]][1].Status.Header
			must(d.client.Finish(d.ctx, results("proof", store.Request{Header: winner}, store.Request{Header: own})))
			delete(winners, winner.Key)
			delete(winners, own.Key)
		}
	}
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

// A client sends a slow group again. If each copy were proposed, slow stores would only get slower.
func TestAGroupThatIsSentAgainEntersTheLogOnce(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).begin()
	leader := d.leader()
	followers := []int{(leader + 1) % 3, (leader + 2) % 3}
	group := []builtin.Submission{{Request: request(0, d.version), Since: d.version.Since}}
	group[0].Request.Codes = []byte(rand.Text())
	copiesAt := func(i int) (n int) {
		for _, path := range must(filepath.Glob(filepath.Join(d.nodes[i].Data, "state", "*.log"))) {
			data, _ := os.ReadFile(path)
			n += bytes.Count(data, group[0].Request.Codes)
		}
		return n
	}
	credentials := must(rpc.LoadCredentials(d.config("gateway-1")))
	defer credentials.Close()
	var first, again sync.WaitGroup
	var refused atomic.Bool // as it is if the leader has noticed the pause already
	d.pause(followers...)
	first.Go(func() {
		builtin.AcceptCall.Call(d.ctx, credentials, credentials.Stores()[leader], &group)
		refused.Store(true)
	})
	eventually(t, "the first copy is in the log", func() bool { return copiesAt(leader) > 0 || refused.Load() })
	again.Go(func() {
		if s := callAt(d, leader, builtin.AcceptAgainCall, group)[0].Status; s.State != store.Open || !s.Fresh {
			t.Errorf("the second call gives %+v", s)
		}
	})
	time.Sleep(100 * time.Millisecond) // for the second call to arrive while the first waits
	d.resume(followers...)
	first.Wait()
	again.Wait()
	d.stop(d.all()...)
	if n := max(copiesAt(followers[0]), copiesAt(followers[1])); n > 2 {
		t.Errorf("the input was written %d times, and not just in one command and one record", n)
	}
}

// A store sleeps through more entries than the leader keeps, and is then needed for the quorum.
// Nobody could vouch for it as for one that joins, and nobody need: it has forgotten nothing.
func TestAStoreThatLagsCatchesUpWhileAnotherIsDown(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).begin()
	leader := d.leader()
	asleep, third := (leader+1)%3, (leader+2)%3
	requests := []store.Request{request(0, d.version), request(1, d.version), request(2, d.version)}
	submit := func(at, i int) { d.acceptAt(at, builtin.Submission{Request: requests[i], Since: d.version.Since}) }
	submit(asleep, 0)
	d.pause(asleep)
	submit(leader, 1)
	callAt(d, leader, builtin.FinishCall, results("proof", requests[0]))
	// More than the sockets hold, and for longer than a stream may be silent.
	filler := make([]byte, 32<<10)
	for i, start := 0, time.Now(); i < 2500 || time.Since(start) < 6*time.Second; i++ {
		check(d.client.PutCached(d.ctx, store.Digest{}, "filler", filler))
	}
	d.kill(third)
	d.resume(asleep)
	submit(asleep, 2)

	open := callAt(d, asleep, builtin.FollowCall, builtin.Cursor{}).Accepted
	for i, want := range []store.State{store.Decided, store.Open, store.Open} {
		if got := callAt(d, asleep, builtin.ReadCall, []store.Key{requests[i].Header.Key})[0]; got.State != want {
			t.Errorf("request %d: %+v", i, got)
		}
	}
	if copies := d.metric(asleep, `sliceproof_store_recoveries_total{how="caught-up"}`); len(open) != 2 || copies < 1 {
		t.Errorf("it lists %d requests, after %v copies of the state", len(open), copies)
	}
}

// The checker seldom meets this, since a gateway keeps to a store that answers.
func TestAStoreThatLagsNeverSaysAbsent(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).wire().begin()
	d.awaitRedundant()
	leader := d.leader()
	lagging, third := (leader+1)%3, (leader+2)%3
	r := request(0, d.version)
	d.cutOff(lagging)
	d.acceptAt(leader, builtin.Submission{Request: r, Since: d.version.Since})
	d.cutOff(leader)
	d.cutOff(third)
	d.reconnect(lagging)

	credentials := must(rpc.LoadCredentials(d.config("gateway-1")))
	defer credentials.Close()
	ctx, cancel := context.WithTimeout(d.ctx, 3*time.Second)
	defer cancel()
	if statuses, err := builtin.ReadCall.Call(ctx, credentials, credentials.Stores()[lagging], &[]store.Key{r.Header.Key}); err == nil {
		t.Errorf("with no quorum it answers %+v", *statuses)
	}
}

// Admission takes a page that has no more to come for all that was accepted before the call. A store that lags
// nearly always has some news, though not the latest.
func TestAStoreThatLagsNeverTellsAFollowerThatItHasHeardAll(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).wire().begin()
	d.awaitRedundant()
	leader := d.leader()
	lagging := (leader + 1) % 3
	at := callAt(d, lagging, builtin.FollowCall, builtin.Cursor{}).Next
	d.acceptAt(lagging, builtin.Submission{Request: request(0, d.version), Since: d.version.Since})
	d.part(leader, lagging)
	d.acceptAt(leader, builtin.Submission{Request: request(1, d.version), Since: d.version.Since})

	credentials := must(rpc.LoadCredentials(d.config("gateway-1")))
	defer credentials.Close()
	ctx, cancel := context.WithTimeout(d.ctx, 3*time.Second)
	defer cancel()
	if page, err := builtin.FollowCall.Call(ctx, credentials, credentials.Stores()[lagging], &at); err == nil && !page.More && len(page.Accepted) != 2 {
		t.Errorf("it tells of %d of 2 requests, and says that there are no more", len(page.Accepted))
	}
}

// The third store can get no copy of a segment that has been committed.
func TestAFollowerHearsOfARequestWhileItsStoreLacksASegment(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).wire().begin()
	first, second := request(1, d.version), request(2, d.version)
	d.acceptAt(0, builtin.Submission{Request: first, Since: d.version.Since})
	at := callAt(d, 2, builtin.FollowCall, builtin.Cursor{}).Next
	d.hold(0, 2)
	d.hold(1, 2)
	d.hold(2, 0, 1)
	callAt(d, 0, builtin.FinishCall, results("proof", first))
	pages := make(chan builtin.Page, 1)
	go func() {
		page := builtin.Page{Next: at}
		for len(page.Accepted) == 0 {
			page = callAt(d, 2, builtin.FollowCall, page.Next)
		}
		pages <- page
	}()
	time.Sleep(200 * time.Millisecond) // if the call comes after the request instead, the test passes and shows nothing
	d.acceptAt(0, builtin.Submission{Request: second, Since: d.version.Since})
	select {
	case page := <-pages:
		if len(page.Accepted) != 1 || len(page.Decided) != 0 {
			t.Errorf("the page has %d requests and %d outcomes", len(page.Accepted), len(page.Decided))
		}
	case <-time.After(30 * time.Second):
		t.Error("the request waited for the segment")
	}
}
