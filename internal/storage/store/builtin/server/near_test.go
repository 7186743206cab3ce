package server_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
)

// distant puts the stores 50 ms apart, and the drill's client beside one that follows. It returns that store.
func (d *drill) distant() (near int) {
	near = (d.leader() + 1) % len(d.nodes)
	d.network.beside.Store(d.nodes[near].Name)
	d.network.roundTrip.Store(int64(50 * time.Millisecond))
	config := d.config("gateway-1")
	credentials := must(rpc.LoadCredentials(config))
	config.Name = fmt.Sprint((near + 1) % len(d.nodes)) // which makes it begin with that store
	d.client = builtin.NewClient(config, credentials)
	return near
}

func TestAClientReturnsToTheStoreBesideIt(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).wire().begin()
	near, requests := d.distant(), 0
	acceptedNear := func() bool {
		const accepted = "sliceproof_store_accepted_total"
		before := d.metric(near, accepted)
		requests++
		must(d.client.Accept(d.ctx, request(fmt.Sprint(requests), d.version), d.version))
		return d.metric(near, accepted) > before
	}
	eventually(t, "the near store takes the requests", acceptedNear)
	d.cutOff(near)
	if acceptedNear() {
		t.Error("a store that is cut off has taken a request")
	}
	d.reconnect(near)
	eventually(t, "the near store takes them again", acceptedNear)
}

func TestTheLeadMovesToTheElectedScheduler(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).wire().begin()
	first, near := d.leader(), d.distant()
	standby := store.ElectRequest{Holder: "scheduler-2", Token: "standby", Stale: store.NeverStale}
	for began := time.Now(); time.Since(began) < 5*time.Second; time.Sleep(100 * time.Millisecond) {
		must(d.client.Elect(d.ctx, standby))
	}
	if d.leader() != first {
		t.Error("the lead has moved to a scheduler that is not elected")
	}
	if _, _, err := store.Campaign(d.ctx, d.client, "scheduler-1", func() store.Standing { return store.Standing{} }, store.Watch{}); err != nil {
		t.Fatal(err)
	}
	eventually(t, "the near store leads", func() bool { return d.leader() == near })
	d.decide("after", "proof")
	d.expect("after", "proof")
}

// On a busy machine an election may outlast the store's patience, so the leader is paused up to five times.
func TestAStoreKeepsACallThroughAnElection(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).begin()
	credentials := must(rpc.LoadCredentials(d.config("gateway-1")))
	var err error
	for try := range 5 {
		leader := d.leader()
		follower := credentials.Stores()[(leader+1)%len(d.nodes)]
		d.pause(leader)
		group := []builtin.Submission{{Request: request(fmt.Sprint(try), d.version), Since: d.version.Since}}
		var answers *[]builtin.Answer
		answers, err = builtin.AcceptCall.Call(d.ctx, credentials, follower, &group)
		if d.resume(leader); err == nil {
			if status := (*answers)[0].Status; status.State != store.Open || !status.Fresh {
				t.Errorf("the request's status is %+v", status)
			}
			return
		}
		d.awaitRedundant()
	}
	t.Errorf("the follower refused every time: %v", err)
}
