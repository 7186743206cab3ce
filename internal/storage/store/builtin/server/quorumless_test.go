package server_test

import (
	"context"
	"reflect"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/storetest"
	"github.com/sliceproof/sliceproof/test/knownbug"
)

func TestAJobThatHasEndedIsReadWithNoQuorum(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).begin()
	end := func(name string) *store.JobStatus {
		j := d.acceptJob(name)
		must(d.client.Finish(d.ctx, storetest.Lines(j, 1, 2)))
		return must(d.client.Job(d.ctx, j.Key))
	}
	expired := end("expired")
	d.awaitRedundant()
	oldDisk := d.backUp(1)
	must(d.client.Finish(d.ctx, store.Finish{Notices: [][]byte{{1}}, Expiry: store.Position{Segment: expired.Ended()}}))
	filed := end("filed")
	must(d.client.Finish(d.ctx, store.Finish{Filed: must(d.client.EndedJobs(d.ctx, 1))}))
	unfiled, open := end("unfiled"), d.acceptJob("open")
	d.awaitRedundant()
	d.kill(2)
	oldDisk()
	d.start(1)
	for _, first := range []string{"still runs", "has restarted"} {
		for _, want := range []*store.JobStatus{filed, unfiled} {
			ctx, cancel := context.WithTimeout(d.ctx, patience)
			if got, err := d.client.Job(ctx, want.Key); err != nil || !reflect.DeepEqual(got, want) {
				t.Errorf("while the first store %s, %s is %+v: %v", first, want.Key.ID, got, err)
			}
			cancel()
		}
		for _, key := range []store.Key{expired.Key, open.Key} {
			ctx, cancel := context.WithTimeout(d.ctx, time.Second)
			if got, err := d.client.Job(ctx, key); err == nil && got.Whole() {
				t.Errorf("while the first store %s, %s is %+v", first, key.ID, got)
			}
			cancel()
		}
		d.kill(0)
		d.start(0)
	}
}

func TestAnEmptyStoreCountsTowardsALease(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "STO9")
	d := withResults(t, "x")
	check(d.client.Revoke(d.ctx, map[string]bool{"old": true}))
	gateway := d.startGateway()
	d.awaitLease(gateway)
	d.kill(1, 2)
	d.wipe(1)
	d.start(1)
	var lease *store.Lease
	for start := time.Now(); lease == nil && time.Since(start) < 10*time.Second; time.Sleep(100 * time.Millisecond) {
		lease, _ = gateway.Confirm(d.ctx, store.Mark{})
	}
	if lease == nil || !lease.Partial || !lease.Tokens.Revoked["old"] {
		t.Errorf("the lease is %+v", lease)
	}
}

func TestAMajorityOfEmptyStoresGrantsNoLease(t *testing.T) {
	t.Parallel()
	d := withResults(t, "x")
	gateway := d.startGateway()
	d.awaitLease(gateway)
	d.kill(0, 1, 2)
	for store := range 2 {
		d.wipe(store)
		d.start(store)
	}
	d.expectNoLease(gateway)
}
