package server_test

import (
	"context"
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
	"github.com/sliceproof/sliceproof/test/knownbug"
)

// seen returns the mark of a gateway that has just read the stores' head.
func (d *drill) seen() store.Mark {
	gateway := d.startGateway()
	d.awaitLease(gateway)
	must(gateway.Head(d.ctx))
	return d.awaitLease(gateway).Mark
}

// show starts a gateway that has saved a mark, and returns how its first call for a quorum ends.
func (d *drill) show(seen store.Mark) error {
	gateway := d.startGateway()
	ctx, cancel := context.WithTimeout(d.ctx, 5*time.Second)
	defer cancel()
	gateway.Confirm(ctx, seen)
	_, err := gateway.Catalog(ctx)
	return err
}

func TestAnyMajorityGrantsALeaseThoughNoStoreVotes(t *testing.T) {
	t.Parallel()
	d := withResults(t, "x")
	d.kill(0)
	must(d.client.Tokens(d.ctx, store.Tokens{Issued: map[string]string{"new": "acme"}, Revoked: map[string]bool{"old": true}}))
	d.kill(1, 2)
	d.start(0)
	d.expectNoLease(d.startGateway())
	d.start(1)
	lease := d.awaitLease(d.startGateway())
	lease.Tokens.Merge(lease.Pending)
	if lease.Tokens.Issued["new"] != "acme" || !lease.Tokens.Revoked["old"] {
		t.Errorf("the lease has %+v", lease.Tokens)
	}
	d.expect("x", "proof")
}

func TestStoresThatHaveGoneBackStopUntilAnOperatorDecides(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ lost, meanwhile func(*drill) }{
		"an acceptance": {func(d *drill) { d.expectAcceptance("x", patience) }, func(*drill) {}},
		"an outcome":    {func(d *drill) { d.decide("x", "before") }, func(*drill) {}},
		"a log that has grown again": {
			func(d *drill) { d.decide("x", "before") },
			func(d *drill) { d.decide("y", "after"); d.decide("z", "after"); d.awaitRedundant() },
		},
		"an incarnation": {func(d *drill) { d.kill(d.all()...); d.start(0, 1); d.goOn("store-3") }, func(*drill) {}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := withResults(t, "kept")
			rollBacks := []func(){d.backUp(0), d.backUp(1), d.backUp(2)}
			c.lost(d)
			seen := d.seen()
			d.kill(d.all()...)
			for _, rollBack := range rollBacks {
				rollBack()
			}
			d.start(d.all()...)
			d.awaitRedundant()
			c.meanwhile(d)

			eventually(t, "they stop", func() bool { return d.show(seen) != nil && !d.client.Health(d.ctx).Ready })
			for _, restarted := range [][]int{{0, 1, 2}, {1, 2}, {0, 1, 2}} {
				d.kill(d.all()...)
				d.start(restarted...)
				d.await("they say why", func(h store.Health) bool {
					return strings.Contains(h.Stores[1].Detail+h.Stores[2].Detail, "gateway-1 had seen")
				})
				d.expectNoLease(d.startGateway())
			}
			if _, err := d.startGateway().Confirm(d.ctx, store.Mark{}); !errors.Is(err, store.ErrWentBack) {
				t.Errorf("a gateway that has seen nothing is told: %v", err)
			}

			d.goOn()
			d.client = d.startGateway()
			d.awaitRedundant()
			check(d.show(seen))
			d.expect("kept", "proof")
			d.decide("x", "after")
		})
	}
}

func TestAMinorityThatLagsOrGoesBackStopsNobody(t *testing.T) {
	t.Parallel()
	d := withResults(t)
	for i := range 3 {
		rollBack := d.backUp(i)
		d.pause(i)
		d.decide(d.nodes[i].Name, "proof")
		seen := d.seen()
		// This gateway can ask only the store that is behind.
		config := d.config("gateway-1")
		for j := range config.Stores {
			config.Stores[j] = config.Stores[i]
		}
		gateway := builtin.NewClient(config, must(rpc.LoadCredentials(config)))
		for _, comeBack := range []func(){func() { d.resume(i) }, func() { rollBack(); d.start(i) }} {
			comeBack()
			gateway.Confirm(d.ctx, seen)
			must(gateway.Catalog(d.ctx))
			d.awaitRedundant()
		}
	}
}

func TestReadinessWaitsForNoStoreThatAMajorityCanDoWithout(t *testing.T) {
	t.Parallel()
	d := withResults(t)
	d.pause((d.leader() + 1) % 3)
	eventually(t, "the answer comes before the paused store is given up", func() bool {
		ctx, cancel := context.WithTimeout(d.ctx, time.Second)
		defer cancel()
		return d.client.Ready(ctx) && ctx.Err() == nil
	})
}

// The backup has all that the stores still hold, and lacks what the gateway had seen.
func TestStoresThatHaveStoppedAreNotBackedUpNorRestoredUnasked(t *testing.T) {
	t.Parallel()
	d := withResults(t, "kept")
	dir, seen := d.newBackup(), d.seen()
	seen.Changes++
	eventually(t, "they stop", func() bool { return d.show(seen) != nil && !d.client.Health(d.ctx).Ready })
	if err := d.takeBackup(t.TempDir()); !errors.Is(err, store.ErrWentBack) {
		t.Errorf("a backup would claim to have all that was acknowledged: %v", err)
	}
	d.kill(d.all()...)
	if err := d.restore(dir, false, d.all()...); !errors.Is(err, store.ErrWentBack) {
		t.Fatalf("a restore that accepts no loss says %v", err)
	}
	check(d.restore(dir, true, d.all()...))
	d.start(d.all()...)
	d.client = d.startGateway()
	d.awaitRedundant()
	check(d.show(seen))
	d.expect("kept", "proof")
}

// The gateway has missed the third store's replacement, and the old machine still runs. The second may since have been
// replaced too, and then the two know of nothing that the cluster has done.
func TestAMachineThatAnotherKnowsToBeReplacedIsNoPartOfAMajority(t *testing.T) {
	t.Parallel()
	d := withResults(t)
	gateway, operator := d.startGateway(), d.config("admin")
	d.awaitLease(gateway)
	successor := operator.Stores[2]
	successor.Generation++
	d.kill(0)
	must(rpc.ReplacedCall.Call(d.ctx, must(rpc.LoadCredentials(operator)), operator.Stores[1], &successor))
	d.expectNoLease(gateway)
	d.start(0)
	d.awaitLease(gateway)
}

// The gateway has had no renewal between the acceptance and the stores' return.
func TestStoresThatGoBackBetweenTwoRenewalsAcceptNothing(t *testing.T) {
	t.Parallel()
	d := withResults(t, "kept")
	rollBacks := []func(){d.backUp(0), d.backUp(1), d.backUp(2)}
	d.awaitRedundant()
	gateway, plain := d.startGateway(), d.client
	d.awaitLease(gateway)
	d.client = gateway
	d.expectAcceptance("x", patience)
	d.client = plain
	d.kill(d.all()...)
	for _, rollBack := range rollBacks {
		rollBack()
	}
	d.start(d.all()...)
	d.awaitRedundant()
	ctx, cancel := context.WithTimeout(d.ctx, 5*time.Second)
	defer cancel()
	if _, err := gateway.Catalog(ctx); err == nil {
		t.Error("the stores answered a gateway that had seen a later state")
	}
}

// goBackAfterAnAcceptance has a gateway's client accept a request, and then puts back every store's disk from before.
func goBackAfterAnAcceptance(t *testing.T) *drill {
	d := withResults(t, "kept")
	rollBacks, gateway := []func(){d.backUp(0), d.backUp(1), d.backUp(2)}, d.startGateway()
	d.awaitLease(gateway)
	must(gateway.Accept(d.ctx, request("x", d.version), d.version))
	d.kill(d.all()...)
	for _, rollBack := range rollBacks {
		rollBack()
	}
	d.start(d.all()...)
	d.awaitRedundant()
	return d
}

func TestAGatewayThatIsKilledAtOnceStillKnowsThatTheStoresHaveGoneBack(t *testing.T) {
	t.Parallel()
	if goBackAfterAnAcceptance(t).show(store.Mark{}) == nil {
		t.Error("it is answered by stores that have lost its request")
	}
}

func TestAGatewayWithAnEmptyDiskIsNotAnsweredByStoresThatHaveGoneBack(t *testing.T) {
	t.Parallel()
	knownbug.Expect(t, "KN2")
	d := goBackAfterAnAcceptance(t)
	check(os.RemoveAll(d.config("gateway-1").Data))
	var answered bool
	eventually(t, "they answer or stop", func() bool {
		answered = d.show(store.Mark{}) == nil
		return answered || strings.Contains(d.client.Health(d.ctx).Stores[0].Detail, store.ErrWentBack.Error())
	})
	if answered {
		t.Error("it is answered by stores that have lost a request")
	}
}
