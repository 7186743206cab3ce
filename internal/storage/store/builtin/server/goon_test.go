package server_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/admin"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/archive"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/member"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/peers"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/recovery"
	"github.com/sliceproof/sliceproof/internal/storage/store/history"
	"github.com/sliceproof/sliceproof/internal/storage/store/storetest"
)

// gapInTheLongestArchive returns a cluster whose first store has three segments, whose second is gone, and whose
// third is stopped. That has five, of which one is damaged, and must rebuild its index. mend undoes the damage.
func gapInTheLongestArchive(t *testing.T, damaged int) (_ *drill, mend func()) {
	d := layOut(t, 3).begin()
	for i := 1; i <= 5; i++ {
		if i == 4 {
			d.awaitRedundant()
			d.stop(0)
		}
		d.decide(fmt.Sprint(i), "proof")
	}
	d.await("the third has them", func(h store.Health) bool { return h.Stores[2].Segments == 5 })
	d.kill(d.all()...)
	path := d.files(2, segmentFiles)[damaged-1]
	flip(path, 100)
	d.lose(2, "archive/index")
	d.start(0)
	return d, func() { flip(path, 100) }
}

func TestGoingOnKeepsWhatLiesBeyondADamagedSegment(t *testing.T) {
	for _, name := range []string{"with the best log", "with no log"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d, _ := gapInTheLongestArchive(t, 2)
			if name == "with no log" {
				d.lose(2, "state")
			}
			d.start(2)
			d.goOn("store-2")
			d.expect("2", "proof")
			d.expect("5", "proof")
		})
	}
}

// A store that enters an incarnation sets aside all that lies beyond a segment which it can't read just then.
func TestSegmentsThatWereSetAsideAreTakenBackIfNoOtherStoreHasThem(t *testing.T) {
	t.Parallel()
	d := layOut(t, 1).begin()
	for _, id := range []string{"1", "2", "3"} {
		d.decide(id, "proof")
	}
	d.awaitRedundant()
	d.stop(0)
	a := must(archive.Open(filepath.Join(d.nodes[0].Data, archive.Folder), nil, slog.New(slog.DiscardHandler)))
	must(a.Rewind(1, filepath.Join(d.nodes[0].Data, archive.AsideFolder, "earlier")))
	check(a.Close())
	d.start(0)
	d.awaitRedundant()
	d.expect("2", "proof")
	d.expect("3", "proof")
}

func TestGoingOnWaitsForADamagedSegmentThatNobodyElseHas(t *testing.T) {
	t.Parallel()
	d, mend := gapInTheLongestArchive(t, 4)
	d.start(2)
	if d.tryGoOn(5*time.Second, "store-2") == nil {
		t.Fatal("they went on without a result that one of them has")
	}
	mend()
	d.goOn("store-2")
	d.expect("5", "proof")
}

// The store that was left out and one that has been rolled back are a majority, and agree on the old incarnation.
func TestARestartedGatewayDoesNotFollowAMajorityBackToAnOlderIncarnation(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).begin()
	rollBack := d.backUp(0)
	d.stop(0)
	d.decide("x", "before")
	d.await("the third has it", func(h store.Health) bool { return h.Stores[2].Segments == 1 })
	d.kill(2)
	d.wipe(1)
	d.start(0, 1)
	d.goOn("store-3")
	must(d.startGateway().Head(d.ctx))
	d.kill(1)
	rollBack()
	d.start(0, 2)
	d.await("they have met", func(h store.Health) bool {
		return h.Stores[0].Phase == store.Waiting && h.Stores[2].Phase == store.Waiting
	})
	d.expectNoAnswer(d.startGateway(), "x")
}

// restoreByAStoppedClock is a restore on hosts that can't know how far the counter had got.
func (d *drill) restoreByAStoppedClock(dir string) {
	defer storetest.NoForks()()
	for _, n := range d.nodes {
		config := d.config(n.Name)
		check(must(history.Open(dir)).Restore(d.ctx, config.Cluster, &admin.Stopped{Stores: []*cluster.Config{config}}, true))
	}
}

// loseAllDisks returns a cluster that has been through two restores, has lost every disk, and has been restored from its
// first backup. It has since decided x anew. It also returns a backup and a disk from just before the loss.
func loseAllDisks(t *testing.T, restore func(d *drill, dir string)) (_ *drill, lastBackup string, oldDisk func()) {
	d, first := layOut(t, 3).begin(), filepath.Join(t.TempDir(), "first")
	lastBackup = filepath.Join(t.TempDir(), "last")
	check(d.takeBackup(first))
	for range 2 {
		d.kill(d.all()...)
		d.restoreByAStoppedClock(first)
		d.start(d.all()...)
		d.awaitRedundant()
	}
	d.decide("x", "before")
	d.awaitRedundant()
	check(d.takeBackup(lastBackup))
	oldDisk = d.backUp(2)
	d.wipe(d.all()...)
	restore(d, first)
	d.start(d.all()...)
	d.client = d.startGateway()
	d.decide("x", "after")
	d.awaitRedundant()
	return d, lastBackup, oldDisk
}

func TestAnOldDiskDoesNotOutrankARestoreOntoEmptyOnes(t *testing.T) {
	t.Parallel()
	d, _, oldDisk := loseAllDisks(t, func(d *drill, dir string) { check(d.restore(dir, false, d.all()...)) })
	oldDisk()
	d.start(2)
	d.awaitRedundant()
	d.expect("x", "after")
}

func TestNoCommandGivesUpAHistoryForItsLowerCounter(t *testing.T) {
	t.Parallel()
	d, lastBackup, oldDisk := loseAllDisks(t, (*drill).restoreByAStoppedClock)
	d.kill(d.all()...)
	if err := d.restore(lastBackup, false, d.all()...); !errors.Is(err, store.ErrNewer) {
		t.Fatalf("restoring over an outcome that the backup lacks: %v", err)
	}
	oldDisk()
	d.start(d.all()...)
	if err := d.tryGoOn(patience); !errors.Is(err, recovery.ErrSplit) {
		t.Fatalf("going on beside two histories: %v", err)
	}
	d.wipe(2)
	d.kill(0, 1)
	d.start(d.all()...)
	d.expect("x", "after")
}

// Hosts that have lost everything can't know how far the counter had got.
func TestAGatewayFollowsARestoreThatLowersTheCounter(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).begin()
	d.decide("kept", "kept")
	dir := d.newBackup()
	for _, wipe := range []bool{false, false, true} {
		if d.kill(d.all()...); wipe {
			d.wipe(d.all()...)
		}
		d.restoreByAStoppedClock(dir)
		d.start(d.all()...)
		d.client = d.startGateway()
		d.expect("kept", "kept")
		d.awaitRedundant()
	}
}

// The state takes a while to copy, and all the stores answer, so they complete the recovery before the command can.
func TestAGoOnThatTheStoresCompleteSucceeds(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).begin()
	for i := range 40 {
		r := request(i, d.version)
		r.Codes = make([]byte, 1<<20)
		must(d.client.Accept(d.ctx, r, d.version))
	}
	d.awaitRedundant()
	d.wipe(1, 2)
	d.kill(0)
	d.start(d.all()...)
	if err := d.tryGoOn(patience); err != nil {
		t.Fatal(err)
	}
}

func TestAGatewayThatReachesOnlyTheStoreThatIsLeftOutHasNoLease(t *testing.T) {
	t.Parallel()
	d := silenceThird(t)
	d.unreachable("gateway-1", 0)
	d.unreachable("gateway-1", 1)
	gateway := d.serveGateway()
	d.goOn("store-3")
	d.kill(0, 1)
	d.resume(2)
	d.expectNoLease(gateway)
	d.expectNoLease(d.startGateway())
}

func TestGoingOnDoesNotGiveUpSegmentsThatCannotBeRead(t *testing.T) {
	t.Parallel()
	d, mend := gapInTheLongestArchive(t, 5)
	mend()
	putBack := makeUnreadable(d.files(2, segmentFiles)[4])
	d.start(2)
	if err := d.tryGoOn(patience, "store-2"); err == nil {
		t.Fatal("they went on without a result that may only be unreadable for now")
	}
	putBack()
	d.goOn("store-2")
	d.expect("5", "proof")
}

// Files are copied in from a backup of a longer history, which was abandoned. They don't follow the stores' own.
func TestSegmentsOfAnotherHistoryDoNotStopARestart(t *testing.T) {
	t.Parallel()
	other := otherHistory(t, "a", "b", "undone")
	d := withResults(t, "x")
	d.kill(d.all()...)
	for _, path := range other[1:] {
		d.copyIn(0, path)
	}
	d.start(d.all()...)
	d.expect("undone", "")
	d.decide("y", "proof")
}

// Only the last file of that history is copied in, so there is no neighbour to contradict it.
func TestASegmentOfAnotherHistoryBeyondAGapDoesNotStopARestart(t *testing.T) {
	t.Parallel()
	path := otherHistory(t, "a", "b", "undone")[2]
	d := withResults(t, "x")
	d.kill(d.all()...)
	d.copyIn(0, path)
	d.start(d.all()...)
	d.expectAcceptance("y", 10*time.Second)
	for _, id := range []string{"2", "3", "4"} { // the log passes the file's number
		d.expect("undone", "")
		d.decide(id, "proof")
	}
	d.awaitRedundant()
	d.kill(1, 2)
	d.expect("3", "proof")
	if aside := d.files(0, "set-aside/replaced/*.seg")[0]; !bytes.Equal(must(os.ReadFile(aside)), must(os.ReadFile(path))) {
		t.Error("the file was not kept")
	}
}

func TestAGoOnThatASegmentOfAnotherHistoryStopsLeavesNoTraceOfIt(t *testing.T) {
	t.Parallel()
	path := otherHistory(t, "a", "b", "undone")[2]
	d := withResults(t, "x")
	d.kill(d.all()...)
	d.copyIn(0, path)
	d.copyIn(1, path)
	d.start(0, 1)
	if err := d.tryGoOn(5*time.Second, "store-3"); err == nil || !strings.Contains(err.Error(), "segment 2") {
		t.Errorf("it should refuse and name the segment that is missing, and says: %v", err)
	}
	d.start(2)
	d.expect("undone", "")
	d.decide("y", "proof")
	d.awaitRedundant()
}

// Two disks are rolled back, and the third has lost its log. Only what lies beyond its gap shows what was committed.
func TestARestartKeepsWhatLiesBeyondADamagedSegment(t *testing.T) {
	t.Parallel()
	d := rollBackMost(t)
	flip(d.files(2, segmentFiles)[1], 100)
	d.start(d.all()...)
	d.decide("5", "proof")
	d.expect("3", "proof")
	d.expect("4", "proof")
}

// The stores that take part are from before the last go-on, and so is the operator's folder. Only the gateway knows better.
func TestGoingOnUsesNoCounterThatAGatewayHasMet(t *testing.T) {
	t.Parallel()
	d := forgetGoOns(t, 1, func(d *drill) { must(d.startGateway().Head(d.ctx)) })
	gateway := d.serveGateway()
	d.goOn("store-3")
	if begun := d.client.Health(d.ctx).Stores[0].Incarnation; begun <= gateway.LastMet() {
		t.Errorf("the counter is %d, and the gateway has met %d", begun, gateway.LastMet())
	}
	d.kill(0, 1)
	d.resume(2)
	d.expectNoLease(gateway)
	d.expectNoLease(d.startGateway())
}

// forgetGoOns returns a cluster whose third store is paused, and alone knows of some go-ons and of an outcome for x.
// The others are running, and wait for it. before is called while they all still know.
func forgetGoOns(t *testing.T, count int, before ...func(*drill)) *drill {
	d := withResults(t)
	rollBack := d.backUp(0)
	for range count {
		d.kill(d.all()...)
		d.wipe(1, 2)
		d.start(d.all()...)
		d.goOn()
		d.awaitRedundant()
	}
	d.decide("x", "before")
	d.awaitRedundant()
	for _, f := range before {
		f(d)
	}
	d.kill(0, 1)
	d.pause(2)
	d.wipe(1)
	rollBack()
	check(os.Remove(filepath.Join(filepath.Dir(d.config("admin").Keys), "incarnations")))
	d.start(0, 1)
	return d
}

// As above, but the gateway has not met the last incarnation either. Only the store that is left out knows of it.
func TestGoingOnUsesNoCounterThatOnlyAStoreThatIsLeftOutHasMet(t *testing.T) {
	t.Parallel()
	for _, forgotten := range []int{1, 2} {
		t.Run(fmt.Sprint(forgotten), func(t *testing.T) {
			t.Parallel()
			d := forgetGoOns(t, forgotten)
			gateway := d.serveGateway()
			d.goOn("store-3")
			d.client = d.startGateway()
			d.decide("x", "after")
			d.kill(0, 1)
			d.resume(2)
			d.expectNoLease(gateway)
			d.expectNoAnswer(d.startGateway(), "x")
			d.start(0, 1)
			d.awaitRedundant()
			d.expect("x", "after")
		})
	}
}

// The go-on is made by a clock that is far behind, so its counter is no higher than that of the store that is left out.
func TestARunningGatewayLeavesItsIncarnationForNoLoneStore(t *testing.T) {
	t.Parallel()
	for _, forgotten := range []int{1, 2} {
		t.Run(fmt.Sprint(forgotten), func(t *testing.T) {
			t.Parallel()
			d := forgetGoOns(t, forgotten)
			credentials := must(rpc.LoadCredentials(d.config("admin")))
			eventually(t, "they go on", func() bool { return member.GoOn(d.ctx, credentials, []int{2}, 0, nil) == nil })
			gateway := d.startGateway()
			must(gateway.Head(d.ctx))
			d.kill(0, 1)
			d.resume(2)
			d.expectNoAnswer(gateway, "x")
			d.expectNoAnswer(d.startGateway(), "x")
		})
	}
}

// The new history has no segment yet, so no archive that counts is longer than the one that is counted as empty.
func TestARestartTakesNothingFromAStoreThatWasLeftOutOfAnEmptyHistory(t *testing.T) {
	t.Parallel()
	d := withResults(t)
	rollBack := d.backUp(1)
	d.decide("undone", "before")
	d.awaitRedundant()
	d.kill(d.all()...)
	rollBack()
	d.wipe(2)
	d.start(1, 2)
	d.goOn("store-1")
	d.expect("undone", "")
	d.kill(1, 2)
	d.start(d.all()...)
	d.expectAcceptance("y", 20*time.Second)
	d.expect("undone", "")
}

// The first store lacks segment 2, and its third file is of another history. The second store has all three.
func TestGoingOnPrefersAWholeArchiveToAFileOfTheSameNumberBeyondAGap(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"behind", "with the best log"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			path := otherHistory(t, "a", "b", "undone")[2]
			d := withResults(t, "1")
			if name == "behind" {
				d.stop(0)
			}
			d.decide("2", "proof")
			d.decide("3", "proof")
			d.await("they have them", func(h store.Health) bool {
				return h.Stores[1].Segments == 3 && (name == "behind" || h.Stores[0].Segments == 3)
			})
			d.kill(d.all()...)
			if name != "behind" {
				check(os.Remove(d.files(0, segmentFiles)[1]))
				d.lose(0, "archive/index")
				d.lose(1, "state")
			}
			d.copyIn(0, path)
			d.start(0, 1)
			if err := d.tryGoOn(10*time.Second, "store-3"); err != nil {
				t.Errorf("%v: %+v", err, d.client.Health(d.ctx).Stores)
			}
			d.start(2)
			ctx, cancel := context.WithTimeout(d.ctx, 5*time.Second)
			defer cancel()
			if status, err := d.client.Read(ctx, request("undone", d.version).Header.Key); err == nil && status.State != store.Absent {
				t.Errorf("an outcome that was undone is in state %d", status.State)
			}
			if !t.Failed() {
				d.expect("3", "proof")
			}
		})
	}
}

// rollBackMost returns a stopped cluster of four segments, in which two disks have gone back to segment 2, and the third
// has lost its log and its index.
func rollBackMost(t *testing.T) *drill {
	d := withResults(t, "1", "2")
	first, second := d.backUp(0), d.backUp(1)
	d.decide("3", "proof")
	d.decide("4", "proof")
	d.awaitRedundant()
	d.kill(d.all()...)
	first()
	second()
	d.lose(2, "archive/index", "state")
	return d
}

// Segment 3 is damaged. Segment 4 is sound, so the stores must not go on as if that had never been decided.
func TestARestartDoesNotForgetASoundSegmentBeyondALostOne(t *testing.T) {
	t.Parallel()
	for _, end := range []string{"it is put back", "the operator gives it up"} {
		t.Run(end, func(t *testing.T) {
			t.Parallel()
			d := rollBackMost(t)
			files := d.files(2, segmentFiles)
			flip(files[2], 100)
			d.start(d.all()...)
			d.awaitReason("follows a segment 3 that no store gives")
			d.expectNoAnswer(d.client, "3")
			if end == "it is put back" {
				flip(files[2], 100)
				d.expect("3", "proof")
				d.expect("4", "proof")
			} else {
				check(errors.Join(os.Remove(files[2]), os.Remove(files[3])))
				d.goOn()
				d.expect("4", "")
			}
			d.decide("5", "proof")
			d.awaitRedundant()
		})
	}
}

func TestARestartDoesNotForgetASegmentThatCannotBeRead(t *testing.T) {
	t.Parallel()
	d := rollBackMost(t)
	putBack := makeUnreadable(d.files(2, segmentFiles)[3])
	d.start(d.all()...)
	d.awaitReason("that it can't read")
	d.pause(2)
	putBack()
	d.resume(2)
	d.expect("4", "proof")
}

func TestALaterFileOfAnotherHistoryHidesNoSegmentFromARestart(t *testing.T) {
	t.Parallel()
	other := otherHistory(t, "a", "b", "c", "d", "e", "f")
	d := rollBackMost(t)
	flip(d.files(2, segmentFiles)[1], 100) // the other stores have it
	d.copyIn(2, other[5])
	d.start(d.all()...)
	d.expect("4", "proof")
}

// The first store has found the second silent, and the go-on comes before it has looked again.
func TestGoingOnAsksAStoreThatHasJustStartedForASegment(t *testing.T) {
	t.Parallel()
	path := otherHistory(t, "a", "b", "undone")[2]
	d := withResults(t, "x")
	d.kill(d.all()...)
	d.copyIn(0, path)
	d.start(0)
	d.await("it waits for the others", func(h store.Health) bool {
		return strings.Contains(fmt.Sprintf("%+v", h.Stores[0]), "store-2, store-3")
	})
	d.start(1)
	if err := d.tryGoOn(20*time.Second, "store-3"); err == nil || !strings.Contains(err.Error(), "segment 2") {
		t.Errorf("it should refuse and name the segment that is missing, and says: %v", err)
	}
}

// leaveModelToThird returns a stopped cluster in which only the first store has a log, and only the third has the model.
func leaveModelToThird(t *testing.T) *drill {
	d := withResults(t)
	d.wipe(1)
	d.kill(0, 2)
	check(errors.Join(os.RemoveAll(d.files(0, "archive/blobs")[0]), os.RemoveAll(d.files(2, "state")[0])))
	return d
}

// Most of the stores lack the model, and the one that has it can't read it for now.
func TestGoingOnDoesNotGiveUpAModelThatCannotBeRead(t *testing.T) {
	t.Parallel()
	d := leaveModelToThird(t)
	putBack := makeUnreadable(d.files(2, "archive/blobs/*")...)
	d.start(d.all()...)
	done := make(chan struct{})
	go func() { defer close(done); d.tryGoOn(patience) }()
	d.awaitReason("may have the last copy")
	d.pause(2)
	putBack()
	d.resume(2)
	<-done
	if card := must(d.client.File(d.ctx, d.version.Model, "card")); string(card) != "v1" {
		t.Errorf("the card is now %q", card)
	}
}

func TestGoingOnDoesNotGiveUpAModelOfAStoreThatFallsSilent(t *testing.T) {
	t.Parallel()
	d := leaveModelToThird(t)
	check(os.Remove(d.files(0, "archive/model-files")[0])) // or it would fetch them before the recovery
	d.start(d.all()...)
	credentials, operator := must(rpc.LoadCredentials(d.config("admin"))), func(recovery.Incarnation) error {
		d.pause(2) // for which the recovery has no more calls
		return nil
	}
	eventually(t, "they go on", func() bool { return member.GoOn(d.ctx, credentials, nil, 0, operator) == nil })
	d.awaitReason("store-3 may have the last copy")
	d.resume(2)
	d.awaitRedundant()
	if card := must(d.client.File(d.ctx, d.version.Model, "card")); string(card) != "v1" {
		t.Errorf("the card is now %q", card)
	}
}

func TestAGoOnOutlastsARecoveryThatOvertakesIt(t *testing.T) {
	t.Parallel()
	d := withResults(t, "x")
	d.kill(d.all()...)
	d.start(0, 1)
	rival := must(rpc.LoadCredentials(d.config("store-2")))
	defer rival.Close()
	var spoiling sync.WaitGroup
	defer spoiling.Wait()
	for range 4 { // so that one is always next in line
		spoiling.Go(func() {
			for first, met := rival.Stores()[0], 0; met < 5 && d.ctx.Err() == nil; {
				member.RecoveryCall.Call(d.ctx, rival, first, &member.RecoveryRequest{})
				if report, _ := peers.ReportCall.Call(d.ctx, rival, first, &builtin.None{}); met > 0 || report != nil && report.Coordinating {
					met++
				}
			}
		})
	}
	if err := d.tryGoOn(patience, "store-3"); err != nil {
		t.Fatal(err)
	}
	d.expectAcceptance("after", patience)
}

func TestAGoOnGivesUpALostSegmentThatHoldsUpAQuorum(t *testing.T) {
	t.Parallel()
	for _, stores := range []int{1, 3} {
		t.Run(fmt.Sprint(stores), func(t *testing.T) {
			t.Parallel()
			d := layOut(t, stores).begin()
			for _, id := range []string{"kept", "lost", "later"} {
				d.decide(id, "a result")
			}
			d.awaitRedundant()
			d.refuses(d.tryGoOn(patience), "has a quorum")
			d.stop(d.all()...)
			for _, i := range d.all() {
				files := d.files(i, segmentFiles)
				check(errors.Join(os.Remove(files[1]), os.Remove(files[2])))
				d.lose(i, "archive/index", "archive/staged")
			}
			d.start(d.all()...)
			d.await("they have a quorum", func(h store.Health) bool {
				return slices.ContainsFunc(h.Stores, func(s store.StoreHealth) bool { return s.Quorum })
			})
			check(d.tryGoOn(patience))
			d.decide("new", "another")
			d.expect("kept", "a result")
			d.expect("later", "")
		})
	}
}
