package node_test

import (
	"context"
	"sync"
	"testing"

	"github.com/sliceproof/sliceproof/internal/store"
)

// acceptAt makes one call of one store, with no grouping and no second try.
func (d *drill) acceptAt(i int, group ...store.Submission) ([]store.Answer, error) {
	credentials := must(d.config("gateway-1").Credentials())
	defer credentials.Close()
	answers, err := store.AcceptCall.Call(d.ctx, credentials, credentials.Stores()[i], &group)
	if err != nil {
		return nil, err
	}
	return *answers, nil
}

func (d *drill) mustAcceptAt(i int, group ...store.Submission) (answers []store.Answer) {
	eventually(d.t, "the store answers", func() bool {
		answers, _ = d.acceptAt(i, group...)
		return answers != nil
	})
	return answers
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
	var group []store.Submission
	for i, v := range []store.Version{v1, v2, forged, v2} {
		group = append(group, store.Submission{Request: request(i, v), Since: v.Since})
	}
	for i, a := range d.mustAcceptAt(0, group...) {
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
		var answers [3][]store.Answer
		var wg sync.WaitGroup
		for i := range answers {
			// The second request keeps the bundle in etcd when the first is decided.
			contested, own := request(round, d.version), request([]int{round, i}, d.version)
			contested.Header.Fingerprint[0] = byte(i)
			wg.Go(func() {
				answers[i] = d.mustAcceptAt(i, store.Submission{Request: contested, Since: d.version.Since}, store.Submission{Request: own, Since: d.version.Since})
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
	var group []store.Submission
	var requests []store.Request
	for i := range 20 {
		requests = append(requests, request(i, d.version))
		group = append(group, store.Submission{Request: requests[i], Since: d.version.Since})
	}
	d.mustAcceptAt(0, group...)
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
