package server_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/storetest"
)

func (d *drill) awaitGuarantors(stores ...int) {
	d.t.Helper()
	d.await("they are guarantors", func(h store.Health) bool {
		return !slices.ContainsFunc(stores, func(i int) bool { return !h.Stores[i].Guarantor })
	})
}

func TestEachSurvivorRestartsWhileAZoneIsAway(t *testing.T) {
	t.Parallel()
	for stores, zone := range map[int][]int{3: {0}, 5: {0, 3}} {
		for _, away := range []string{"killed", "cut off"} {
			t.Run(fmt.Sprint(stores, ", ", away), func(t *testing.T) {
				t.Parallel()
				d := layOut(t, stores)
				if away == "cut off" {
					d.wire()
				}
				l := d.begin().load()
				oldDisk := d.backUp(1)
				for _, i := range zone {
					if away == "killed" {
						d.kill(i)
					} else {
						d.cutOff(i)
					}
				}
				survivors := slices.DeleteFunc(d.all(), func(i int) bool { return slices.Contains(zone, i) })
				restart := func(i int, how string) {
					began := time.Now()
					d.start(i)
					l.progress()
					t.Logf("work goes on %v after %s", time.Since(began), how)
					d.awaitGuarantors(survivors...)
				}
				l.progress()
				d.stop(1)
				restart(1, "a clean stop")
				d.kill(2)
				restart(2, "a kill")
				oldDisk()
				restart(1, "an old disk")
				d.wipe(2)
				restart(2, "an empty disk")
				l.copy().auditAll()

				for _, i := range zone {
					if away == "killed" {
						d.start(i)
					} else {
						d.reconnect(i)
					}
				}
				l.settle()
			})
		}
	}
}

// Store 1 must commit nothing with store 2, or the guarantor would vouch for a recovery that lacks it.
func TestAPromiseHoldsWhileItsGuarantorIsCutOff(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).wire()
	d.promiseTerm = "1h"
	l := d.begin().load()
	d.cutOff(2)
	d.awaitGuarantors(0, 1)
	d.part(0, 1)
	d.part(0, 2)
	d.reconnect(2)
	d.await("the quorum has ended", func(h store.Health) bool { return !h.Ready })
	d.expectWaiting()
	d.await("it says why", func(h store.Health) bool { return strings.Contains(h.Stores[1].Detail, "has promised store-1") })
	d.wipe(0)
	d.start(0)
	d.network.parted.Clear()
	l.settle()
}

// A store that stops cleanly asks for no promise, so the other can take the third back without it.
func TestACleanStopLeavesTheOthersFreeToGoOn(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).wire()
	d.longSilence = "1h"
	d.begin().cutOff(2)
	d.decide("before", "a result")
	d.stop(1)
	d.reconnect(2)
	d.decide("after", "another")
	d.expect("before", "a result")
}

func TestAStoreThatWakesGoesOnWithTheLastOfAPact(t *testing.T) {
	t.Parallel()
	for stores, asleep := range map[int][]int{3: {2}, 5: {3, 4}} {
		t.Run(fmt.Sprint(stores), func(t *testing.T) {
			t.Parallel()
			d := layOut(t, stores)
			d.longSilence, d.promiseTerm = "1s", "6s"
			d.begin().pause(asleep...)
			d.awaitGuarantors(d.all()[:asleep[0]]...)
			d.decide("before", "a result")
			d.kill(1)
			d.resume(asleep...)
			d.expectAcceptance("after", 15*time.Second)
			d.expect("before", "a result")
		})
	}
}

// The others go on without store 0. It then meets store 1 with an old or empty disk, as it would after a plain restart.
func TestAGuarantorVouchesForNoPromiseThatHasLapsed(t *testing.T) {
	t.Parallel()
	for _, disk := range []string{"old", "empty"} {
		t.Run(disk, func(t *testing.T) {
			t.Parallel()
			d := layOut(t, 3).wire()
			d.longSilence, d.promiseTerm = "1s", "6s"
			l := d.begin().load()
			oldDisk := d.backUp(1)
			d.cutOff(2)
			d.awaitGuarantors(0, 1)
			d.part(0, 1)
			d.part(0, 2)
			d.reconnect(2)
			// The outage lasts until the promise lapses, which is longer than a call waits behind the load's before it is told busy.
			storetest.AcceptPatiently(d.ctx, d.client, request("meanwhile", d.version), d.version)
			d.decide("meanwhile", "a result")
			d.cutOff(2)
			if d.wipe(1); disk == "old" {
				oldDisk()
			}
			d.network.resets.Add(1) // or its call for a release would still arrive
			d.start(1)
			d.network.parted.Clear()
			d.await("store 1 has heard from store 0", func(h store.Health) bool {
				return h.Stores[1].Quorum || strings.Contains(h.Stores[1].Detail, "no answer from store-3,")
			})
			d.expectWaiting()
			d.reconnect(2)
			d.awaitRedundant()
			d.expect("meanwhile", "a result")
			l.progress()
			l.copy().auditAll()
			l.settle()
		})
	}
}

func TestALiveMajorityGoesOnThoughAPactsRecoveryIsCutShort(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3)
	d.longSilence, d.promiseTerm = "1s", "6s"
	d.begin().pause(2)
	d.awaitGuarantors(0, 1)
	d.decide("before", "a result")
	d.stop(1)
	d.wipe(1)
	putBack := makeUnreadable(d.files(0, "archive/blobs/*")[0]) // so that no recovery ends
	d.start(1)
	d.await("a recovery has turned store 0 off", func(h store.Health) bool { return h.Stores[0].Phase == store.Waiting })
	d.kill(1)
	putBack()
	d.resume(2)
	d.expectAcceptance("after", time.Minute)
	d.expect("before", "a result")
}

func TestAGuaranteeOutlastsAPauseOfAStoreThatKeepsItsPromise(t *testing.T) {
	t.Parallel()
	d := layOut(t, 5)
	d.longSilence, d.promiseTerm = "1s", "6s"
	d.begin().pause(3, 4)
	d.awaitGuarantors(0, 1, 2)
	d.stop(1)
	d.pause(2)
	time.Sleep(7 * time.Second)
	d.resume(2)
	d.start(1)
	d.expectAcceptance("after", time.Minute)
}

func TestAGuaranteeOutlastsItsTermIfNoPromiseCanHaveLapsed(t *testing.T) {
	t.Parallel()
	for name, leave := range map[string]func(*drill){
		"the zone has stopped": func(d *drill) { d.kill(2); d.awaitGuarantors(0, 1); d.kill(1) },
		"a clean stop":         func(d *drill) { d.pause(2); d.awaitGuarantors(0, 1); d.stop(1) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := layOut(t, 3)
			d.longSilence, d.promiseTerm = "1s", "6s"
			leave(d.begin())
			time.Sleep(7 * time.Second)
			d.start(1)
			d.expectAcceptance("after", time.Minute)
		})
	}
}
