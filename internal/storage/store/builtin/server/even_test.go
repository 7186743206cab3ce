package server_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/member"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/peers"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/recovery"
	"github.com/sliceproof/sliceproof/internal/storage/store/storetest"
)

// region returns the stores of the first zone, which are the most that the cluster can lose.
func (d *drill) region() []int { return map[int][]int{4: {0}, 6: {0, 3}}[len(d.nodes)] }

func (d *drill) allBut(stores ...int) []int {
	return slices.DeleteFunc(d.all(), func(i int) bool { return slices.Contains(stores, i) })
}

func (d *drill) silenceRegion() {
	for _, i := range d.region() {
		d.cutOff(i)
	}
}

func (d *drill) expectOpen(id string) {
	d.t.Helper()
	if s := must(d.client.Read(d.ctx, request(id, d.version).Header.Key)); s.State != store.Open {
		d.t.Errorf("the accepted request %s is in state %d", id, s.State)
	}
}

// The first store crashes at the instant at which the region falls silent, and no pact is ever made. So how long a store is down does not matter.
func TestEachStoreOfAnEvenClusterRebootsWhileARegionIsSilent(t *testing.T) {
	t.Parallel()
	for _, stores := range []int{4, 6} {
		t.Run(fmt.Sprint(stores), func(t *testing.T) {
			t.Parallel()
			d := layOut(t, stores).wire()
			d.longSilence = "1ms"
			d.begin()
			oldDisk := d.backUp(2)
			expectFiled := storetest.FileSomeJobs(d.ctx, d.client, d.version, func() {})
			d.acceptJob("night")
			l := d.load()
			l.progress()
			d.silenceRegion()
			reboot := func(i int, how string) {
				began := time.Now()
				d.start(i)
				l.progress()
				t.Logf("work goes on %v after %s", time.Since(began), how)
				d.await("any may restart", func(h store.Health) bool {
					if slices.ContainsFunc(h.Stores, func(s store.StoreHealth) bool { return s.InPact }) {
						t.Fatal("there is a pact")
					}
					return h.Restartable
				})
			}
			d.kill(1)
			reboot(1, "a kill")
			oldDisk()
			reboot(2, "an old disk")
			d.wipe(1)
			reboot(1, "an empty disk")
			if pieces := d.files(1, pieceFiles); len(pieces) < 2 {
				t.Errorf("it votes with the pieces %v", pieces)
			}
			d.stop(stores - 1)
			reboot(stores-1, "a clean stop")
			l.copy().auditAll()
			expectFiled(t, d.client)
			if !d.soundBackup(d.newBackup()) {
				t.Error("a backup without the region is not sound")
			}
			d.network.cut.Clear()
			l.settle()
		})
	}
}

// Only a bare majority have the result. Of those, one is gone, and as many as may be have lost their disks.
func TestAnEvenClusterGoesOnAfterAFullStopWithoutAStore(t *testing.T) {
	t.Parallel()
	for _, stores := range []int{4, 6} {
		for _, disks := range []string{"own", "old", "empty"} {
			t.Run(fmt.Sprint(stores, ", ", disks), func(t *testing.T) {
				t.Parallel()
				d := layOut(t, stores).begin()
				var harms []func()
				for i := 1; i <= recovery.Minority(stores); i++ {
					harms = append(harms, map[string]func(){"own": func() {}, "old": d.backUp(i), "empty": func() { d.wipe(i) }}[disks])
				}
				d.kill(d.all()[recovery.Majority(stores):]...)
				d.decide("x", "first")
				d.expectAcceptance("open", patience)
				d.kill(d.all()...)
				for _, harm := range harms {
					harm()
				}
				d.start(d.allBut(0)...)
				d.expectAcceptance("after", patience)
				d.expect("x", "first")
				d.expectOpen("open")
				d.start(0)
				d.awaitRedundant()
			})
		}
	}
}

// The two that restart could both have forgotten what only the region has. A fifth store, or an operator, ends the wait.
func TestSixStoresWaitIfTwoRestartWhileARegionIsAway(t *testing.T) {
	t.Parallel()
	for _, way := range []string{"a fifth store", "a go-on"} {
		t.Run(way, func(t *testing.T) {
			t.Parallel()
			d := layOut(t, 6).wire().begin()
			oldDisks := []func(){d.backUp(1), d.backUp(2)}
			d.cutOff(4)
			d.cutOff(5)
			d.decide("x", "first")
			d.kill(0, 1, 2, 3)
			d.network.resets.Add(1)
			d.network.cut.Clear()
			if way == "a fifth store" {
				oldDisks[0]()
				oldDisks[1]()
			}
			d.start(1, 2)
			d.await("the quorum has ended", func(h store.Health) bool { return !h.Ready })
			d.awaitReason("store go-on --without store-1,store-4")
			if way == "a fifth store" {
				d.start(0)
			} else {
				d.goOn("store-1", "store-4")
				d.kill(4) // the new incarnation outlasts a restart too
				d.start(4)
			}
			d.expectAcceptance("after", patience)
			d.expect("x", "first")
		})
	}
}

// Two of six are impaired while a region is away. One restarts with an old disk, and the other's goes back while a recovery has it frozen.
func TestADiskThatGoesBackWhileItsStoreRunsIsNotTrusted(t *testing.T) {
	t.Parallel()
	d := layOut(t, 6).wire().begin()
	oldDisk, image := d.backUp(2), filepath.Join(t.TempDir(), "image")
	d.pause(3)
	check(os.CopyFS(image, os.DirFS(filepath.Join(d.nodes[3].Data, "state"))))
	d.resume(3)
	d.cutOff(4)
	d.cutOff(5)
	d.expectAcceptance("x", patience)
	d.kill(0, 1, 2)
	d.network.resets.Add(1)
	oldDisk()
	coordinator := must(rpc.LoadCredentials(d.config("admin"))) // which is lost after its first call
	defer coordinator.Close()
	must(member.RecoveryCall.Call(d.ctx, coordinator, coordinator.Stores()[3], &member.RecoveryRequest{Call: recovery.Call{Store: 3, Partial: true}}))
	check(os.RemoveAll(filepath.Join(d.nodes[3].Data, "state")))
	check(os.Rename(image, filepath.Join(d.nodes[3].Data, "state")))
	d.network.cut.Clear()
	d.start(2)
	d.awaitReason("no answer from store-1, store-2,")
	d.start(0)
	d.expectAcceptance("after", patience)
	d.expectOpen("x")
}

// The best log has an entry that no other store has, and is lost just after a recovery has started it.
func TestAnEvenClusterOutlastsItsBestLog(t *testing.T) {
	t.Parallel()
	for _, stores := range []int{4, 6} {
		t.Run(fmt.Sprint(stores), func(t *testing.T) {
			t.Parallel()
			d := layOut(t, stores).wire().begin()
			best := d.leader()
			others := d.allBut(best)
			crashing, away := others[0], others[stores/2:]
			d.network.muted.Store(d.nodes[best].Name, true)
			for _, i := range away {
				d.cutOff(i)
			}
			d.kill(crashing)
			soon, cancel := context.WithTimeout(d.ctx, time.Second)
			defer cancel()
			gateway := must(rpc.LoadCredentials(d.config("gateway-1")))
			defer gateway.Close()
			group := []builtin.Submission{{Request: request("pending", d.version), Since: d.version.Since}}
			builtin.AcceptCall.Call(soon, gateway, gateway.Stores()[best], &group)
			starts := func() int {
				return strings.Count(string(must(os.ReadFile(d.nodes[best].LogPath()))), "chosen to restart")
			}
			before := starts()
			d.start(crashing)
			eventually(t, "a recovery has started the best log", func() bool { return starts() > before })
			d.kill(best)
			d.network.resets.Add(1)
			d.network.cut.Clear()
			d.expectAcceptance("after", patience)
		})
	}
}

// The go-on moves one store into a new incarnation, which would undo whatever the other three committed in the old one.
func TestFourStoresDoNotGoOnPastAnInterruptedGoOn(t *testing.T) {
	t.Parallel()
	for _, way := range []string{"the store returns", "another go-on"} {
		t.Run(way, func(t *testing.T) {
			t.Parallel()
			d := layOut(t, 4).begin()
			d.decide("x", "first")
			d.awaitRedundant()
			d.kill(3)
			operator := must(rpc.LoadCredentials(d.config("admin")))
			defer operator.Close()
			var counter uint64
			eventually(t, "a go-on has got as far as to begin", func() bool {
				member.GoOn(d.ctx, operator, []int{3}, 1, func(next recovery.Incarnation) error {
					counter = next.Counter
					d.kill(1, 2)
					return nil
				})
				return counter > 0
			})
			if got := d.client.Health(d.ctx).Stores[0].Incarnation; got != counter {
				t.Fatalf("the first store is in incarnation %d, and not %d", got, counter)
			}
			d.kill(0)
			d.start(1, 2, 3)
			d.awaitReason(recovery.ErrUnfinished.Error())
			if way == "another go-on" {
				d.goOn("store-1")
				d.decide("y", "second")
			}
			d.start(0)
			d.awaitRedundant()
			d.expect("x", "first")
			if way == "another go-on" {
				d.expect("y", "second")
			}
		})
	}
}

// The machine that was replaced could still be voting with the region, which has not heard of its successor.
func TestANewSuccessorDoesNotMakeUpAMajority(t *testing.T) {
	t.Parallel()
	d := layOut(t, 6).begin()
	d.decide("x", "first")
	d.kill(0, 1, 3)
	d.replace(1)
	d.await("the quorum has ended", func(h store.Health) bool { return !h.Ready })
	d.awaitReason("no answer from store-1, store-4,")
	d.start(0)
	d.await("the successor votes", func(h store.Health) bool { return h.Stores[1].Quorum })
	d.replace(3)
	d.awaitRedundant()

	// A successor that has voted is like any other store.
	peer := must(rpc.LoadCredentials(d.config("admin")))
	defer peer.Close()
	eventually(t, "a survey has seen it vote", func() bool {
		report, err := peers.ReportCall.Call(d.ctx, peer, peer.Stores()[2], &builtin.None{})
		return err == nil && report.SeenVoting[1] > 0
	})
	d.kill(0, 3)
	d.wipe(1)
	d.start(1)
	d.expectAcceptance("after", patience)
	d.expect("x", "first")
}

// The missing store could be the one that holds a backup.
func TestAnEvenClusterIsFoundedAndRestoredByAllItsStores(t *testing.T) {
	t.Parallel()
	d := layOut(t, 6)
	d.start(d.allBut(5)...)
	d.awaitReason(recovery.ErrNotEstablished.Error())
	d.kill(d.all()...)
	d.begin().decide("kept", "kept")
	backup := d.newBackup()
	d.decide("undone", "undone")
	d.stop(d.all()...)

	check(d.restore(backup, true, d.allBut(d.region()...)...))
	d.start(d.allBut(5)...)
	d.expectWaiting()
	d.start(5)
	d.awaitRedundant()
	d.kill(append(d.region(), 1)...)
	d.start(1)
	d.expect("undone", "")
	d.expect("kept", "kept")
}

func TestThreeStoresMoveToSixAndBackByRestores(t *testing.T) {
	t.Parallel()
	old := layOut(t, 3).begin()
	old.decide("x", "first")
	backup := old.newBackup()
	d := old.succeed(6)
	check(d.restore(backup, true, d.all()...))
	d.start(d.all()...)
	d.awaitRedundant()
	d.kill(append(d.region(), 1)...)
	d.wipe(1)
	d.start(1)
	d.decide("y", "second")
	d.expect("x", "first")

	backup, back := d.newBackup(), d.succeed(3)
	check(back.restore(backup, true, back.all()...))
	back.start(back.all()...)
	back.decide("z", "third")
	back.expect("x", "first")
	back.expect("y", "second")
}

// A recovery gives up no segment. Only the operator does, once every store has answered.
func TestSixStoresGoOnPastASegmentThatOnlyTheRegionHas(t *testing.T) {
	t.Parallel()
	d := layOut(t, 6).begin()
	must(d.vault().WritingRing(d.ctx))
	for _, id := range []string{"first", "lost", "last"} {
		d.decide(id, "proof")
	}
	d.awaitRedundant()
	const file = "archive/segments/000000/000000002.seg"
	d.kill(append(d.region(), 1)...)
	for _, i := range d.allBut(d.region()...) {
		d.lose(i, file)
	}
	d.start(1)
	d.decide("after", "another")
	if found, err := d.findLosses(); !errors.Is(err, store.ErrUnavailable) {
		t.Fatalf("while the last copies are away, the search gives %+v, %v", found, err)
	}
	for _, i := range d.region() {
		d.lose(i, file)
		d.start(i)
	}
	if got := d.giveUp(); !slices.Equal(got, []store.Loss{{First: 2, Last: 2}}) {
		t.Errorf("the losses are %+v", got)
	}
	d.awaitRedundant()
	d.kill(d.region()...)
	d.wipe(1)
	d.start(1)
	d.expectGivenUp("lost", 2)
	d.expect("after", "another")
}

// Only the third store and the sixth reach all the others. The stores of the second zone lack the end of the best log.
func TestSixStoresRestartBesideACutLink(t *testing.T) {
	t.Parallel()
	d := layOut(t, 6).wire().begin()
	d.kill(1, 4)
	d.expectAcceptance("first", patience)
	d.kill(d.all()...)
	for _, pair := range [][2]int{{0, 1}, {0, 4}, {3, 1}, {3, 4}} {
		d.part(pair[0], pair[1])
	}
	d.wipe(2, 5) // so that the best log is in the first zone, and the second zone's stores are chosen
	d.start(d.all()...)
	d.expectAcceptance("after", patience)
	d.expectOpen("first")
}

func TestASuccessorThatHasVotedCountsAfterAFullStop(t *testing.T) {
	t.Parallel()
	d := layOut(t, 4).begin()
	d.kill(1)
	d.replace(1)
	d.awaitRedundant()
	d.decide("x", "first")
	d.kill(d.all()...)
	d.wipe(1)
	d.start(1, 2, 3)
	d.expectAcceptance("after", patience)
	d.expect("x", "first")
}

// replace starts an empty successor of a store that has been killed.
func (d *drill) replace(i int) {
	successor, _, err := deploy.Replace(d.ctx, d.dir, d.nodes[i].Name, "localhost", must(deploy.FreePort()))
	check(err)
	d.nodes[i] = *successor
	d.edit(i, func(c *cluster.Config) { c.MetricsListen = "" })
	d.wipe(i)
	d.start(i)
	gateway := d.config("gateway-1")
	d.client = builtin.NewClient(gateway, must(rpc.LoadCredentials(gateway)))
}
