package server_test

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/sliceproof/sliceproof/internal/base/durable"
	"github.com/sliceproof/sliceproof/internal/node/cluster"
	"github.com/sliceproof/sliceproof/internal/node/deploy"
	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/admin"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/archive"
	"github.com/sliceproof/sliceproof/internal/storage/store/history"
	"github.com/sliceproof/sliceproof/internal/storage/store/storetest"
)

// leaveOut returns a cluster that went on without its first store, which is stopped and has a longer archive.
func leaveOut(t *testing.T) *drill {
	d := layOut(t, 3).begin()
	return d.leaveOut(d.awaitRedundant)
}

// leaveOut calls settle before it copies a disk, and before it stops the stores.
func (d *drill) leaveOut(settle func()) *drill {
	d.decide("kept", "kept")
	settle()
	rollBack := d.backUp(1)
	for _, id := range []string{"x", "lost-1", "lost-2", "lost-3"} {
		d.decide(id, "before")
	}
	settle()
	d.kill(d.all()...)
	rollBack()
	d.wipe(2)
	d.start(1, 2)
	d.goOn("store-1")
	d.decide("x", "after")
	d.decide("new", "after")
	return d
}

func (d *drill) expectNewHistory() {
	d.t.Helper()
	for id, payload := range map[string]string{"kept": "kept", "x": "after", "new": "after", "lost-3": ""} {
		d.expect(id, payload)
	}
}

func TestAStoreThatWasLeftOutDoesNotTakeOverAtAFullRestart(t *testing.T) {
	t.Parallel()
	d := leaveOut(t)
	d.kill(d.all()...)
	d.start(d.all()...)
	d.awaitRedundant()
	d.expectNewHistory()

	aside := d.files(0, "set-aside/*/*.seg")
	if len(aside) != 4 || !strings.Contains(string(must(os.ReadFile(aside[3]))), "claim-lost-3") {
		t.Errorf("it set aside %v", aside)
	}
	if kept := durable.Glob(d.nodes[0].Data, "*state*"); len(kept) != 1 {
		t.Errorf("it has kept the state that was given up: %v", kept)
	}
	d.kill(1, 2) // its own archive now has the new history
	d.expect("x", "after")
}

func TestAStoreThatWasLeftOutSetsAsideTheModelFilesThatTheClusterLacks(t *testing.T) {
	t.Parallel()
	t.Run("it joins", func(t *testing.T) { returnWithOtherFiles(t, false) })
	t.Run("it restarts in a pact", func(t *testing.T) { returnWithOtherFiles(t, true) })
}

func TestAStoreThatWasLeftOutSetsNoRetiredWeightsAside(t *testing.T) {
	t.Parallel()
	d, model := layOut(t, 3).begin(), store.Digest{1}
	check(d.client.PutFile(d.ctx, model, store.WeightsFile(store.Digest{}, 0), []byte("weights")))
	check(d.client.Publish(d.ctx, "fraud", model))
	d.leaveOut(d.awaitRedundant)
	check(storetest.Retire(d.ctx, d.client, "fraud", model, true))
	d.start(0)
	d.awaitRedundant()
	if aside := must(filepath.Glob(fmt.Sprintf("%s/set-aside/*/blobs/%x", d.nodes[0].Data, sha256.Sum256([]byte("weights"))))); len(aside) > 0 {
		t.Errorf("nothing will delete %s", aside)
	}
}

func returnWithOtherFiles(t *testing.T, inPact bool) {
	t.Parallel()
	d, files := layOut(t, 3).begin(), 0
	d.leaveOut(func() {
		files++
		check(d.client.PutFile(d.ctx, d.version.Model, fmt.Sprint("file-", files), []byte{byte(files)}))
		d.awaitRedundant()
	})
	if inPact {
		image := filepath.Join(t.TempDir(), "image")
		check(os.Rename(d.nodes[0].Data, image))
		d.start(0)
		d.awaitRedundant()
		d.kill(2)
		d.awaitGuarantors(0, 1)
		d.wipe(0)
		check(os.Rename(image, d.nodes[0].Data))
		d.start(0)
		d.decide("in the pact", "after")
		d.start(2)
	} else {
		d.start(0)
	}
	d.awaitRedundant()
	for content, folder := range map[byte]string{1: "archive", 2: "set-aside"} {
		var found []string
		for _, pattern := range []string{"archive", "set-aside/*"} {
			found = append(found, must(filepath.Glob(fmt.Sprintf("%s/%s/blobs/%x", d.nodes[0].Data, pattern, sha256.Sum256([]byte{content}))))...)
		}
		if len(found) != 1 || !strings.Contains(found[0], folder) {
			t.Errorf("file %d is at %q, and should be in %s", content, found, folder)
		}
	}
}

func TestAStoreThatWasLeftOutIsNotBelieved(t *testing.T) {
	t.Parallel()
	d := leaveOut(t)
	d.kill(1, 2)
	d.start(0) // with nobody to tell it
	d.await("it has started", func(h store.Health) bool { return strings.Contains(h.Stores[0].Detail, "no answer") })
	ctx, cancel := context.WithTimeout(d.ctx, 2*time.Second)
	defer cancel()
	gateway := d.config("gateway-1") // which has restarted too, and so has met no other incarnation
	if status, err := builtin.NewClient(gateway, must(rpc.LoadCredentials(gateway))).Read(ctx, request("lost-1", d.version).Header.Key); err == nil {
		t.Errorf("an outcome that was undone is given as %+v", status)
	}
	d.start(1, 2)
	d.awaitRedundant()
	d.expectNewHistory()
}

// The stores that take part in the second go-on know nothing of the first.
func TestAStoreThatWasLeftOutIsOlderEvenIfTheOthersForgot(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).begin()
	rollBack := d.backUp(1)
	d.kill(d.all()...)
	d.start(0, 1)
	d.goOn("store-3")
	d.decide("x", "before")
	d.kill(d.all()...)
	rollBack()
	d.start(1, 2)
	d.goOn("store-1")
	d.decide("x", "after")
	d.start(0)
	d.awaitRedundant()
	d.expect("x", "after")
}

func TestAStoreWithNoRecordOfItsIncarnationRejoins(t *testing.T) {
	t.Parallel()
	d := leaveOut(t)
	flip(d.files(0, "incarnation")[0], 3)
	d.start(0)
	d.awaitRedundant()
	d.kill(1, 2)
	d.expect("x", "after")
}

// A snapshot of a volume may catch the replicated state ahead of the archive.
func TestGoingOnFromAStateThatIsAheadOfItsArchive(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).begin()
	d.decide("kept", "kept")
	d.awaitRedundant()
	older := filepath.Join(t.TempDir(), "archive")
	d.stop(0)
	check(os.CopyFS(older, os.DirFS(filepath.Join(d.nodes[0].Data, "archive"))))
	d.start(0)
	d.decide("lost", "before")
	check(d.client.PutFile(d.ctx, d.version.Model, "lost", []byte("a file that is lost")))
	open := request("open", d.version)
	must(d.client.Accept(d.ctx, open, d.version))
	d.awaitRedundant()
	d.stop(d.all()...)
	d.wipe(1, 2)
	archive := filepath.Join(d.nodes[0].Data, "archive")
	check(errors.Join(os.RemoveAll(archive), os.Rename(older, archive)))
	d.start(d.all()...)
	d.goOn()
	d.awaitRedundant()
	must(d.client.Finish(d.ctx, results("after", open)))
	d.kill(d.all()...)
	d.start(d.all()...)
	d.awaitRedundant()
	d.expect("kept", "kept")
	d.expect("open", "after")
}

func TestABackupUnderLoadHoldsAllThatWasAcknowledged(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).begin()
	l, dir := d.load(), filepath.Join(t.TempDir(), "backup")
	check(d.takeBackup(dir))
	l.progress()
	d.pause(0) // a store that has just resumed is behind
	l.progress()
	d.resume(0)
	before := l.copy()
	check(d.takeBackup(dir))
	l.progress()
	l.halt()
	if !d.soundBackup(dir) {
		t.Fatal("fsck refuses the backup")
	}

	d.wipe(d.all()...)
	for _, i := range d.all() { // as on three hosts
		check(d.restore(dir, false, i))
	}
	d.start(d.all()...)
	d.awaitRedundant()
	before.auditAll()
	d.decide("new", "after")
}

func TestARestoreRefusesToUndoAnythingUnasked(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).begin()
	dir := filepath.Join(t.TempDir(), "backup")
	d.decide("kept", "kept")
	check(d.takeBackup(dir))
	if err := d.restore(dir, true, d.all()...); !errors.Is(err, durable.ErrLocked) {
		t.Fatalf("restoring running stores: %v", err)
	}
	d.stop(d.all()...)
	check(d.restore(dir, false, d.all()...))
	d.start(d.all()...)
	d.awaitRedundant()

	for what, change := range map[string]func(){
		"an open request": func() { must(d.client.Accept(d.ctx, request("x", d.version), d.version)) },
		"an outcome":      func() { d.decide("x", "undone") },
		"a switch":        func() { check(storetest.Switch(d.ctx, d.client, d.version.Model)) },
		"a revocation":    func() { must(d.client.Tokens(d.ctx, store.Tokens{Revoked: map[string]bool{"t": true}})) },
	} {
		check(d.takeBackup(dir))
		change()
		d.kill(d.all()...)
		if err := d.restore(dir, false, d.all()...); !errors.Is(err, store.ErrNewer) {
			t.Fatalf("with %s since the backup: %v", what, err)
		}
		check(d.restore(dir, true, 0, 1)) // the third finds out by itself
		d.start(d.all()...)
		d.awaitRedundant()
		d.expect("kept", "kept")
		d.expect("x", "")
	}
	if len(d.files(0, "before-restore-*/archive/segments/*/000000001.seg")) != 5 {
		t.Error("the old data was not kept")
	}
}

// The store has gone on from an old disk, and has confirmed fewer changes than the backup has, but another one.
func TestARestoreUndoesNothingThatAnOldDiskHasConfirmed(t *testing.T) {
	t.Parallel()
	for name, change := range confirmations {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := layOut(t, 1).begin()
			must(d.client.Accept(d.ctx, request("a", d.version), d.version))
			putBack := d.backUp(0)
			for _, id := range []string{"a", "b", "c", "d"} {
				d.decide(id, id)
			}
			dir := d.newBackup()
			for _, end := range []func(...int){d.stop, d.kill} { // after a kill the change may be in the Raft log alone
				putBack()
				d.start(0)
				d.awaitRedundant()
				change(d, "other")
				end(0)
				if err := d.restore(dir, false, 0); !errors.Is(err, store.ErrNewer) {
					t.Fatalf("the restore says %v", err)
				}
			}
			putBack()
			check(d.restore(dir, false, 0)) // the old disk itself holds nothing that the backup lacks
		})
	}
}

// The command passes on the hosts whose disks are lost, and refuses on the third, which the operator then leaves alone.
func TestARestoreThatOneHostRefusedUndoesNothing(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).begin()
	dir := d.newBackup()
	d.decide("late", "late")
	d.awaitRedundant()
	d.stop(d.all()...)
	d.wipe(0, 1)
	check(d.restore(dir, false, 0, 1))
	if err := d.restore(dir, false, 2); !errors.Is(err, store.ErrNewer) {
		t.Fatalf("restoring the store that has the later result: %v", err)
	}
	d.start(d.all()...)
	d.expectWaiting()
	d.await("they say what to do", func(h store.Health) bool { return strings.Contains(h.Stores[2].Detail, "restore it on the others") })
	d.goOn()
	d.expect("late", "late")
}

func TestGoingOnDoesNotPassOverANewerBackup(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).begin()
	d.stop(2)
	d.decide("late", "late")
	dir := d.newBackup()
	d.wipe(0, 1)
	check(d.restore(dir, false, 0))
	d.start(d.all()...)
	var err error
	eventually(t, "all answer", func() bool {
		err = admin.GoOn(d.ctx, d.config("admin"), nil)
		return !errors.Is(err, store.ErrUnavailable)
	})
	if err == nil {
		t.Fatal("they went on from an archive that is shorter than the restored one")
	}
	d.stop(2)
	check(d.restore(dir, false, 2))
	d.start(2)
	d.expect("late", "late")
}

// Without its record, only the hashes show that the store's history is not the backup's.
func TestARestoreRefusesToReplaceAnotherHistoryOfTheSameLength(t *testing.T) {
	t.Parallel()
	d := layOut(t, 1).begin()
	old, dir := filepath.Join(t.TempDir(), "old"), filepath.Join(t.TempDir(), "backup")
	check(d.takeBackup(old))
	d.decide("x", "before")
	check(d.takeBackup(dir))
	d.stop(0)
	check(d.restore(old, true, 0))
	d.start(0)
	d.decide("y", "after")
	d.awaitRedundant()
	d.stop(0)
	check(errors.Join(os.Remove(d.files(0, "incarnation")[0]), os.RemoveAll(d.files(0, "state")[0])))
	if err := d.restore(dir, false, 0); !errors.Is(err, store.ErrNewer) {
		t.Errorf("restoring over an outcome that the backup lacks: %v", err)
	}
}

func TestABackupIsNotReplacedByOneThatHoldsLess(t *testing.T) {
	t.Parallel()
	d := layOut(t, 1).begin()
	old, withFile, withOutcome := filepath.Join(t.TempDir(), "old"), filepath.Join(t.TempDir(), "file"), filepath.Join(t.TempDir(), "outcome")
	check(d.takeBackup(old))
	check(d.client.PutFile(d.ctx, d.version.Model, "more", []byte("more")))
	check(d.takeBackup(withFile))
	d.decide("x", "before")
	check(d.takeBackup(withOutcome))
	check(os.Remove(filepath.Join(withOutcome, "manifest")))
	d.wipe(0)
	check(d.restore(old, false, 0))
	d.start(0)
	d.awaitRedundant()
	if d.takeBackup(withFile) == nil {
		t.Error("the only copy of a model's file was given up")
	}
	if d.takeBackup(withOutcome) == nil {
		t.Error("the only copy of an outcome was deleted, for want of a manifest")
	}
}

// An update has copied all but its manifest, and the cluster is then restored from that folder.
func TestABackupKeepsWhatAnInterruptedUpdateLeft(t *testing.T) {
	t.Parallel()
	for _, left := range []string{"a segment", "an open request", "a state with no name yet"} {
		t.Run(left, func(t *testing.T) {
			t.Parallel()
			d := layOut(t, 1).begin()
			dir := d.newBackup()
			before := map[string][]byte{}
			for _, path := range append(durable.Glob(dir, "state-*"), filepath.Join(dir, "manifest")) {
				before[path] = must(os.ReadFile(path))
			}
			must(d.client.Accept(d.ctx, request("x", d.version), d.version))
			if left == "a segment" {
				d.decide("x", "proof")
			}
			check(d.takeBackup(dir))
			if left == "a segment" {
				check(os.Remove(durable.Glob(dir, "state-*")[0]))
			} else if left != "an open request" {
				check(os.Rename(durable.Glob(dir, "state-*")[0], filepath.Join(dir, "state-partial")))
			}
			for path, data := range before {
				check(os.WriteFile(path, data, 0o600))
			}
			copied := filepath.Join(t.TempDir(), "copy")
			check(os.CopyFS(copied, os.DirFS(dir)))
			check(d.takeBackup(copied)) // while the cluster has it all

			d.wipe(0)
			check(d.restore(dir, false, 0))
			d.start(0)
			for _, id := range []string{"y", "z"} {
				d.refuses(d.takeBackup(dir), "keep it")
				d.decide(id, "proof")
			}
		})
	}
}

func TestARestoreInACopyOfTheFolderRefusesBesideTheRunningStore(t *testing.T) {
	t.Parallel()
	d := layOut(t, 1).begin()
	dir := d.newBackup()
	copied := d.config("store-1")
	copied.Data = t.TempDir()
	if _, err := storetest.Restore(d.ctx, nil, dir, []*cluster.Config{copied}, true); err == nil || !strings.Contains(err.Error(), "store-1 is running") {
		t.Errorf("the restore says %v", err)
	}
}

// silenceThird returns a cluster that waits for its third store, which is paused and alone has an outcome for x.
func silenceThird(t *testing.T) *drill {
	d := layOut(t, 3).begin()
	d.stop(0)
	d.decide("x", "before")
	d.await("the third has it", func(h store.Health) bool { return h.Stores[2].Segments == 1 })
	must(d.startGateway().Head(d.ctx))
	d.pause(2)
	d.wipe(1)
	d.start(0, 1)
	return d
}

// leaveOutRunning returns a cluster that went on without that store, and without its gateway, which is off.
func leaveOutRunning(t *testing.T) *drill {
	d := silenceThird(t)
	d.goOn("store-3", "gateway-1")
	return d
}

func TestARestartedGatewayDoesNotBelieveAStoreThatWasLeftOutRunning(t *testing.T) {
	t.Parallel()
	d := leaveOutRunning(t)
	must(d.startGateway().Head(d.ctx))
	d.kill(0, 1)
	d.resume(2)
	d.expectNoAnswer(d.startGateway(), "x")
	check(os.RemoveAll(d.config("gateway-1").Data))
	d.expectNoAnswer(d.startGateway(), "x")
}

func TestAGatewayThatMissedAGoOnDoesNotBelieveAStoreThatWasLeftOutRunning(t *testing.T) {
	t.Parallel()
	d := leaveOutRunning(t)
	d.kill(0, 1)
	d.resume(2)
	d.expectNoLease(d.startGateway())
}

func TestARestoreRefusesWhileAStoreCouldMissIt(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).begin()
	dir := d.newBackup()
	d.stop(0, 1)
	refuses := func(node string, without ...string) {
		t.Helper()
		d.refuses(d.restoreWithout(without, dir, true, 0, 1), node)
	}
	refuses("store-3")
	d.pause(2)
	refuses("store-3")
	d.kill(2)
	silent := must(net.Listen("tcp", d.config("gateway-1").Listen))
	defer silent.Close()
	refuses("gateway-7", "gateway-7")
	if aside := must(filepath.Glob(filepath.Join(d.nodes[0].Data, "before-restore-*"))); len(aside) > 0 {
		t.Errorf("a restore that refused has made %v", aside)
	}
	check(d.restore(dir, true, 0, 1)) // though the gateway is silent
}

// The third store is said to be switched off, and is not.
func TestAGatewayThatIsLeftRunningThroughARestoreHasNoLease(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).begin()
	dir := d.newBackup()
	d.decide("x", "before")
	d.awaitRedundant()
	config := d.config("gateway-1")
	credentials := must(rpc.LoadCredentials(config))
	gateway := builtin.NewClient(config, credentials)
	life := gateway.UntilNewIncarnation(d.ctx)
	d.awaitLease(gateway)
	d.kill(0, 1)
	d.pause(2)
	check(d.restoreWithout([]string{"store-3"}, dir, true, 0, 1))
	d.resume(2)
	d.expectNoLease(gateway)
	d.expectNoLease(d.startGateway())
	d.start(0, 1)
	d.client = d.startGateway()
	d.awaitRedundant()
	if _, err := gateway.Confirm(d.ctx, store.Mark{}); err == nil || life.Err() == nil {
		t.Fatal("the gateway still has in memory what was undone")
	}
	d.expect("x", "")
}

func TestARestartedGatewayReadsFromALoneStore(t *testing.T) {
	t.Parallel()
	d := withResults(t, "x")
	must(d.startGateway().Head(d.ctx))
	d.kill(0, 1)
	d.client = d.startGateway()
	d.expect("x", "proof")
}

func TestAnotherClustersBackupAndDiskAreRefused(t *testing.T) {
	t.Parallel()
	d, other := layOut(t, 1).begin(), layOut(t, 1).begin()
	dir := filepath.Join(t.TempDir(), "backup")
	check(other.takeBackup(dir))
	if d.takeBackup(dir) == nil {
		t.Error("another cluster's backup was overwritten")
	}
	other.stop(0)
	d.wipe(0)
	if d.restore(dir, true, 0) == nil {
		t.Error("another cluster's backup was restored")
	}
	check(errors.Join(os.RemoveAll(d.nodes[0].Data), os.Rename(other.nodes[0].Data, d.nodes[0].Data)))
	d.start(0)
	if d.running[0].Wait() == nil {
		t.Error("a store ran on another cluster's disk")
	}
	d.running[0] = nil
}

func TestABackupIsWholeOrRefused(t *testing.T) {
	t.Parallel()
	d := layOut(t, 1).begin()
	old, dir := filepath.Join(t.TempDir(), "old"), filepath.Join(t.TempDir(), "backup")
	check(d.takeBackup(old))
	d.decide("1", "1")
	check(d.takeBackup(dir))
	for _, pattern := range []string{"manifest", "state-*", segmentFiles, "archive/blobs/*", "archive/model-files"} {
		path := must(filepath.Glob(filepath.Join(dir, pattern)))[0]
		data := must(os.ReadFile(path))
		for _, harm := range []func(){func() { flip(path, 1) }, func() { check(os.Remove(path)) }} {
			harm()
			if d.soundBackup(dir) {
				t.Errorf("fsck passes a backup with a bad %s", pattern)
			}
			check(os.WriteFile(path, data, 0o600))
		}
	}

	// This update fails at its last step, for a folder is in a blob's way.
	d.decide("2", "2")
	check(d.client.PutFile(d.ctx, d.version.Model, "more", []byte("more")))
	hash := sha256.Sum256([]byte("more"))
	obstacle := filepath.Join(dir, "archive", "blobs", hex.EncodeToString(hash[:]))
	check(os.Mkdir(obstacle, 0o700))
	if d.takeBackup(dir) == nil {
		t.Fatal("the update was not interrupted")
	}
	check(os.Remove(obstacle))
	d.stop(0)
	check(d.restore(dir, true, 0))
	d.start(0)
	d.expect("1", "1")
	d.expect("2", "")

	d.stop(0)
	check(d.restore(old, true, 0))
	d.start(0)
	d.decide("1", "another history")
	d.decide("2", "another history")
	if d.takeBackup(dir) == nil || !d.soundBackup(dir) {
		t.Error("a backup with outcomes that the cluster has lost was overwritten")
	}
}

func TestABackupDeletesNothingButItsOwnOldState(t *testing.T) {
	t.Parallel()
	d, root := layOut(t, 1).begin(), t.TempDir()
	other, dir := filepath.Join(root, "b1"), filepath.Join(root, "b[1]")
	check(errors.Join(d.takeBackup(other), d.takeBackup(dir)))
	paper := filepath.Join(other, "state-filings.pdf")
	check(os.WriteFile(paper, nil, 0o600))
	if !d.soundBackup(other) {
		t.Error("the backup beside it was harmed")
	}
	check(d.takeBackup(other))
	if _, err := os.Stat(paper); err != nil {
		t.Error(err)
	}
}

// An update that was interrupted may leave one, and no later update mends it.
func TestADamagedBlobThatABackupDoesNotNeedStopsNoRestore(t *testing.T) {
	t.Parallel()
	d := layOut(t, 1).begin()
	dir := d.newBackup()
	check(os.WriteFile(filepath.Join(dir, "archive", "blobs", strings.Repeat("ab", 32)), []byte("damaged"), 0o600))
	d.wipe(0)
	if err := d.restore(dir, false, 0); err != nil {
		t.Error(err)
	}
}

func TestFsckPassesAStoreThatHasJustBeenRestored(t *testing.T) {
	t.Parallel()
	d := layOut(t, 1).begin()
	d.decide("x", "proof")
	dir := d.newBackup()
	d.wipe(0)
	check(d.restore(dir, false, 0))
	if f := d.fsck(0, archive.Inventory{}); len(f.Problems)+len(f.Lacks) > 0 {
		t.Errorf("it finds %+v", f)
	}
}

func TestFsckFindsThatTheListOfModelFilesIsGone(t *testing.T) {
	t.Parallel()
	d := layOut(t, 1).begin()
	check(d.client.PutFile(d.ctx, d.version.Model, store.CardFile, []byte("a card")))
	dir := d.newBackup()
	d.wipe(0)
	check(d.restore(dir, false, 0))
	check(os.Remove(d.files(0, "archive/model-files")[0]))
	if f := d.fsck(0, archive.Inventory{}); len(f.Lacks) != 1 {
		t.Errorf("it finds %+v", f)
	}
}

func TestAddingACertificateAuthority(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).begin()
	l, second := d.load(), must(os.ReadFile(filepath.Join(layOut(t, 1).dir, "ca.pem")))
	for i, n := range d.nodes {
		keys := must(rpc.LoadCredentials(d.config(n.Name))).Keys()
		check(keys.Trusted.UnmarshalText(second))
		check(cluster.WriteJSON(d.config(n.Name).Keys, keys))
		d.stop(i)
		d.start(i)
		d.awaitRedundant()
	}
	l.settle()
}

func TestAStoreThatIsCatchingUpHasNoGapInItsLog(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).begin()
	d.kill(0)
	const segments = 100
	for i := range segments {
		d.decide(fmt.Sprint(i), "proof")
	}
	d.start(0)
	for count := 0; count < segments && d.ctx.Err() == nil; time.Sleep(time.Millisecond) {
		d.signal(syscall.SIGSTOP, 0)
		for runs(d.running[0].Process.Pid) {
			time.Sleep(100 * time.Microsecond)
		}
		files := must(filepath.Glob(filepath.Join(d.nodes[0].Data, segmentFiles)))
		count = len(files)
		if count > 0 && filepath.Base(files[count-1]) != fmt.Sprintf("%09d.seg", count) {
			t.Fatalf("it has %d segments, the last of them %s", count, files[count-1])
		}
		d.resume(0)
	}
}

// The replaced machines may only be cut off, and have later results. An empty store follows a restored one, so no host may pass.
func TestARestoreAfterAReplacementUndoesNothingUnasked(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).begin()
	dir := d.newBackup()
	d.decide("late", "late")
	d.stop(d.all()...)
	d.wipe(d.all()...)
	for _, n := range d.nodes[:2] {
		_, _, err := deploy.Replace(d.ctx, d.dir, n.Name, "", 0)
		check(err)
	}
	for i, n := range d.nodes {
		if err := d.restore(dir, false, i); !errors.Is(err, store.ErrNewer) {
			t.Errorf("restoring %s: %v", n.Name, err)
		}
	}
	check(d.restore(dir, true, d.all()...))
	d.start(d.all()...)
	d.awaitRedundant()

	dir = d.newBackup() // which has all that the replaced machines had
	d.stop(d.all()...)
	check(d.restore(dir, false, d.all()...))
}

// External storage refuses a second backup that lacks one of the first's switches.
func TestABackupNamesEachChangeOfLimitsAmongItsSwitches(t *testing.T) {
	t.Parallel()
	d := layOut(t, 1).begin()
	var before []string
	for serial := range uint64(2) {
		must(d.client.Tokens(d.ctx, store.Tokens{Limits: map[string]store.Limits{"acme": {Serial: serial + 1}}}))
		c := must(must(history.Open(d.newBackup())).Contents(false))
		c.Changes = slices.Compact(slices.Sorted(slices.Values(c.Changes)))
		if serial > 0 && (len(c.Changes) != len(before)+1 || slices.ContainsFunc(before, func(s string) bool { return !slices.Contains(c.Changes, s) })) {
			t.Errorf("after %q come %q", before, c.Changes)
		}
		before = c.Changes
	}
}
