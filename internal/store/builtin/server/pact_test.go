package server_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/store"
	"github.com/sliceproof/sliceproof/test/knownbug"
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

// Store 1 must commit nothing with store 2, or the guarantor would vouch for a round that lacks it.
func TestAPromiseHoldsWhileItsGuarantorIsCutOff(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).wire().begin()
	l := d.load()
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
	knownbug.Expect(t, "KN17")
	d := layOut(t, 3)
	d.longSilence = "1s"
	d.begin().pause(2)
	d.awaitGuarantors(0, 1)
	d.kill(1)
	d.resume(2)
	d.expectAcceptance("after", 15*time.Second)
}
