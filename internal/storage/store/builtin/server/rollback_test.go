package server_test

import (
	"os"
	"testing"

	"github.com/sliceproof/sliceproof/internal/node/rpc"
	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/admin"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/recovery"
)

// backUpMost returns a bare majority of the stores, and a function that kills those and gives them their present disks.
func (d *drill) backUpMost() (most []int, goBack func()) {
	var restores []func()
	most = d.all()[:recovery.Majority(len(d.nodes))]
	for _, i := range most {
		restores = append(restores, d.backUp(i))
	}
	return most, func() {
		d.kill(most...)
		for _, restore := range restores {
			restore()
		}
	}
}

// takeDisks kills some stores and takes their disks away. putBack kills every store first.
func (d *drill) takeDisks(stores ...int) (putBack func()) {
	d.kill(stores...)
	for _, i := range stores {
		check(os.Rename(d.nodes[i].Data, d.nodes[i].Data+".newer"))
	}
	return func() {
		d.kill(d.all()...)
		d.wipe(stores...)
		for _, i := range stores {
			check(os.Rename(d.nodes[i].Data+".newer", d.nodes[i].Data))
		}
	}
}

func (d *drill) stopFor(seen store.Mark) {
	d.t.Helper()
	eventually(d.t, "they stop", func() bool { return d.show(seen) != nil && !d.client.Health(d.ctx).Ready })
}

// promiseSome returns the mark of a gateway that has seen those promises, and a function that checks them.
func (d *drill) promiseSome() (seen store.Mark, expectKept func()) {
	d.decide("done", "proof")
	job := d.acceptJob("night")
	d.expectAcceptance("open", patience)
	seen = d.seen()
	return seen, func() {
		d.t.Helper()
		d.awaitRedundant()
		check(d.show(seen))
		d.expect("done", "proof")
		d.expectOpen("open")
		must(d.client.Job(d.ctx, job.Key))
		d.decide("later", "proof")
	}
}

func TestPuttingTheNewerDisksBackLosesNothing(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		stores  int
		stopped bool
	}{"three": {3, true}, "six": {6, true}, "before any gateway has noticed": {3, false}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := layOut(t, c.stores).begin()
			most, goBack := d.backUpMost()
			d.kill(d.allBut(most...)...)
			seen, expectKept := d.promiseSome()
			putBack := d.takeDisks(most...)
			goBack()
			d.start(d.all()...)
			if d.awaitRedundant(); c.stopped {
				d.stopFor(seen)
			}
			putBack()
			d.start(d.all()...)
			expectKept()
		})
	}
}

// The newer log is the best by Raft's order, so no log is overruled. But the other stores have applied entries that the newer log lacks.
func TestOneNewerDiskInALaterTermIsEnough(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).begin()
	goBacks := []func(){d.backUp(0), d.backUp(1), d.backUp(2)}
	d.kill(d.all()...)
	d.start(d.all()...)
	d.awaitRedundant()
	_, expectKept := d.promiseSome()
	d.awaitRedundant()
	d.kill(0, 2)
	putBack := d.takeDisks(1)
	for _, goBack := range goBacks {
		goBack()
	}
	d.start(d.all()...)
	d.awaitRedundant()
	putBack()
	d.start(d.all()...)
	expectKept()
}

// Stores with hosts of their own run through a migration, and began no branch when they started on the earlier format.
func TestAMigrationEndsInANewBranch(t *testing.T) {
	t.Parallel()
	d := layOut(t, 1).begin()
	d.expectAcceptance("before", patience)
	before, config := d.seen(), d.config("admin")
	must(builtin.NewClient(config, must(rpc.LoadOperator(config))).RaiseFormat(d.ctx, store.CurrentFormat))
	d.expectAcceptance("after", patience)
	if d.seen().Branch == before.Branch {
		t.Error("two migrations of one disk would make their promises in one branch")
	}
	check(d.show(before))
}

func TestTheOnlyStoreThatHasNotGoneBackLosesNothing(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ stopped, running bool }{
		"it starts after the stop": {true, false}, "it starts before any stop": {false, false}, "it was only cut off": {false, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			d := layOut(t, 4).wire().begin()
			most, goBack := d.backUpMost()
			seen, expectKept := d.promiseSome()
			if d.awaitRedundant(); c.running {
				d.cutOff(3)
			} else {
				d.kill(3)
			}
			goBack()
			d.start(most...)
			if d.await("they serve", func(h store.Health) bool { return h.Ready }); c.stopped {
				d.stopFor(seen)
			}
			if d.reconnect(3); !c.running {
				d.start(3)
			}
			expectKept()
		})
	}
}

func TestTwoHistoriesWithPromisesWaitForTheOperator(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).begin()
	most, goBack := d.backUpMost()
	d.kill(2)
	_, expectKept := d.promiseSome()
	putBack := d.takeDisks(most...)
	goBack()
	d.start(d.all()...)
	d.expectAcceptance("other", patience)
	d.awaitRedundant()
	putBack()
	d.start(d.all()...)
	d.awaitReason("one of them is on store-1, store-2")
	d.refuses(admin.GoOn(d.ctx, d.config("admin"), nil), "two histories")
	d.wipe(2)
	d.start(2)
	expectKept()
}

// The counts and the heads are the same.
func TestStoresThatHaveGoneBackAndMadeAsManyOtherChangesStop(t *testing.T) {
	t.Parallel()
	d := layOut(t, 1).begin()
	goBack := d.backUp(0)
	d.expectAcceptance("first", patience)
	seen := d.seen()
	goBack()
	d.start(0)
	d.expectAcceptance("other", patience)
	if d.show(seen) == nil {
		t.Error("a gateway that has seen the first request is answered")
	}
}

// No node remembers the request, and only the backup does.
func TestABackupStopsStoresThatHaveGoneBack(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).begin()
	goBacks := []func(){d.backUp(0), d.backUp(1), d.backUp(2)}
	d.expectAcceptance("x", patience)
	dir := d.newBackup()
	d.kill(d.all()...)
	for _, goBack := range goBacks {
		goBack()
	}
	d.start(d.all()...)
	d.awaitRedundant()
	d.refuses(d.takeBackup(dir), "a backup had seen")
	d.awaitReason("a backup had seen")

	// Once the operator has accepted the loss, that backup stops nobody.
	d.goOn()
	d.client = d.startGateway()
	d.refuses(d.takeBackup(dir), "use a new folder")
	d.decide("x", "after")
}
