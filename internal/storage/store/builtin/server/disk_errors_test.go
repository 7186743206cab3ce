//go:build linux

package server_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/sliceproof/sliceproof/internal/base/durable"
	"github.com/sliceproof/sliceproof/internal/storage/store"
)

// failWrites makes every write of some stores fail, by a limit of zero on the size of files, until mend is called.
func (d *drill) failWrites(stores ...int) (mend func()) {
	limit := func(bytes uint64) {
		for _, i := range stores {
			check(unix.Prlimit(d.running[i].Process.Pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: bytes, Max: unix.RLIM_INFINITY}, nil))
		}
	}
	limit(0)
	return func() { limit(unix.RLIM_INFINITY) }
}

func (d *drill) startFailing(i int) (mend func()) {
	lock := must(durable.LockFolder(d.nodes[i].Data))
	defer lock.Close()
	d.start(i)
	return d.failWrites(i)
}

func (d *drill) awaitDiskErrors(stores ...int) {
	d.t.Helper()
	for _, i := range stores {
		d.await("it tells of its disk", func(h store.Health) bool {
			if !runs(d.running[i].Process.Pid) {
				d.t.Fatal("the store has exited")
			}
			s := h.Stores[i]
			return !h.Sound && !s.Quorum && s.Phase == store.Waiting && strings.Contains(s.Detail, "the disk returns errors")
		})
	}
}

func TestAStoreOutlivesErrorsOfItsDisk(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).begin()
	failing := d.leader()
	mend := d.failWrites(failing)
	d.decide("a", "proof")
	time.Sleep(3 * time.Second)
	d.awaitDiskErrors(failing)
	mend()
	d.awaitRedundant()
	d.wipe((failing + 1) % 3)
	d.expect("a", "proof")
	d.decide("b", "proof")
}

func TestStoresWhoseDisksAllFailConfirmNothingAndStillServeResults(t *testing.T) {
	for _, stores := range []int{1, 3} {
		t.Run(fmt.Sprint(stores), func(t *testing.T) {
			t.Parallel()
			d := layOut(t, stores).begin()
			d.decide("kept", "proof")
			d.awaitRedundant()
			mend := d.failWrites(d.all()...)
			ctx, cancel := context.WithTimeout(d.ctx, 3*time.Second)
			defer cancel()
			if _, err := d.client.Accept(ctx, request("unsaved", d.version), d.version); err == nil {
				t.Error("a request that is on no disk was accepted")
			}
			d.awaitDiskErrors(d.all()...)
			d.expectSoon("kept")
			mend()
			d.awaitRedundant()
			d.expect("kept", "proof")
			d.decide("later", "proof")
			d.stop(d.all()...)
		})
	}
}

func TestAStoreThatStartsOnAFailingDiskWaitsForIt(t *testing.T) {
	t.Parallel()
	d := layOut(t, 1).begin()
	d.decide("kept", "proof")
	d.kill(0)
	d.startFailing(0)
	d.awaitDiskErrors(0)
	d.stop(0)
	mend := d.startFailing(0)
	d.awaitDiskErrors(0)
	mend()
	d.awaitRedundant()
	d.expect("kept", "proof")
	if _, err := os.Stat(d.nodes[0].Data + "/archive/index.damaged"); err == nil {
		t.Error("the index was set aside for an error that passed")
	}
}

func TestAGuarantorThatRestartsOnAFailingDiskReleasesTheOthers(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3)
	d.longSilence = "1s"
	d.begin().pause(2)
	d.awaitGuarantors(0, 1)
	d.kill(1)
	d.startFailing(1)
	d.awaitDiskErrors(1)
	d.resume(2)
	d.expectAcceptance("after", time.Minute)
}

// Only the disk that is rolled back loses anything, so nothing may be lost.
func TestAFailingDiskDoesNotLetTwoStaleLogsStart(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).begin()
	rollBack := d.backUp(1)
	d.awaitRedundant()
	d.stop(2)
	d.expectAcceptance("kept", time.Minute)
	d.kill(1)
	// A link to itself makes every look at the state fail, and harms none of its files.
	state := filepath.Join(d.nodes[0].Data, "state")
	aside := filepath.Join(d.nodes[0].Data, "aside")
	d.pause(0)
	check(errors.Join(os.Rename(state, aside), os.Symlink(state, state)))
	d.resume(0)
	rollBack()
	d.start(1, 2)
	d.awaitReason("store-1 may hold the newest log")
	d.awaitDiskErrors(0)
	d.refuses(d.tryGoOn(time.Minute), "store-1 may hold the newest log")
	d.pause(0)
	check(errors.Join(os.Remove(state), os.Rename(aside, state)))
	d.resume(0)
	d.awaitRedundant()
	if open := d.listing(); len(open) != 1 {
		t.Errorf("%d requests are open", len(open))
	}
}

func TestBesideASilentZoneAFailedDiskMayTakeLongToReplace(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3)
	d.longSilence, d.promiseTerm = "1s", "6s"
	d.begin().pause(2)
	d.awaitGuarantors(0, 1)
	check(unix.Prlimit(d.running[1].Process.Pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: 1, Max: 1}, nil))
	go d.client.PutCached(d.ctx, store.Digest{}, "filler", []byte("a write"))
	d.await("it has stopped voting", func(h store.Health) bool { return h.Stores[1].Phase == store.Waiting })
	d.stop(1)
	d.wipe(1)
	time.Sleep(7 * time.Second)
	d.start(1)
	d.expectAcceptance("after", time.Minute)
}

// A recovery leaves out a store whose disk fails, as it does one that is silent.
func TestSixStoresRecoverBesideAFailingDisk(t *testing.T) {
	t.Parallel()
	d := layOut(t, 6).begin()
	d.decide("x", "first")
	mend := d.failWrites(0)
	d.decide("y", "second")
	d.awaitDiskErrors(0)
	d.kill(1, 3)
	d.start(1)
	d.decide("z", "third")
	mend()
	d.start(3)
	d.awaitRedundant()
	d.expect("y", "second")
}

func TestAPassingErrorOfTheDiskIsNoRestart(t *testing.T) {
	t.Parallel()
	d := layOut(t, 6).begin()
	d.kill(0, 3)
	d.decide("kept", "proof")
	mend := d.failWrites(1, 4)
	eventually(t, "both have met the errors", func() bool {
		ctx, cancel := context.WithTimeout(d.ctx, time.Second)
		defer cancel()
		d.client.Accept(ctx, request("unsaved", d.version), d.version)
		stores := d.client.Health(d.ctx).Stores
		return stores[1].Phase == store.Waiting && stores[4].Phase == store.Waiting
	})
	mend()
	d.expectAcceptance("after", patience)
	d.expect("kept", "proof")
}
