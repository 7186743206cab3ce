package server_test

import (
	"errors"
	"os"
	"slices"
	"testing"

	"github.com/sliceproof/sliceproof/internal/storage/store"
	"github.com/sliceproof/sliceproof/internal/storage/store/builtin/archive"
	"github.com/sliceproof/sliceproof/internal/storage/store/storetest"
	"github.com/sliceproof/sliceproof/internal/storage/vault"
)

func (d *drill) vault() *vault.Vault { return vault.New(d.client, vault.NoMaster) }

func (d *drill) findLosses() (vault.Losses, error) {
	return d.vault().FindLosses(d.ctx, d.client, 1, func(int, int) {})
}

// giveUp is that command, once every store answers. It returns the keyring's losses.
func (d *drill) giveUp() []store.Loss {
	var found vault.Losses
	eventually(d.t, "every store can tell what it has lost", func() (done bool) {
		var err error
		found, err = d.findLosses()
		return err == nil && found.Headless == 0
	})
	check(d.vault().GiveUp(d.ctx, d.client, found))
	if again := must(d.findLosses()); len(again.Segments)+len(again.Jobs) > 0 {
		d.t.Errorf("a second search finds %+v", again)
	}
	return must(d.client.Keyring(d.ctx, store.LatestKeyring)).GivenUp.Losses
}

func (d *drill) expectGivenUp(id string, segment uint64) {
	d.t.Helper()
	v := d.vault()
	must(v.Ring(d.ctx))
	status := must(d.client.Accept(d.ctx, request(id, d.version), d.version))
	if _, err := v.Segment(d.ctx, segment); status.Segment != segment || !errors.Is(err, store.ErrGivenUp) {
		d.t.Errorf("%s is %+v, and its segment gives %v", id, status, err)
	}
}

// expectWell requires that no check minds a loss, and that a restore keeps it as it is.
func (d *drill) expectWell(id string, segment uint64) {
	d.t.Helper()
	d.await("all is well", func(h store.Health) bool { return h.Sound && (h.Redundant || len(d.nodes) == 1) })
	backup := d.newBackup()
	d.stop(d.all()...)
	if f := d.fsck(0, archive.Inventory{}); len(f.Problems) > 0 || f.Lost == 0 {
		d.t.Errorf("fsck finds %+v", f)
	}
	check(d.restore(backup, false, d.all()...))
	d.start(d.all()...)
	d.awaitRedundant()
	d.expectGivenUp(id, segment)
}

func TestASegmentIsGivenUpOnlyOnceEveryStoreLacksIt(t *testing.T) {
	t.Parallel()
	d := layOut(t, 3).begin()
	must(d.vault().WritingRing(d.ctx))
	for _, id := range []string{"first", "lost", "last"} {
		d.decide(id, "proof")
	}
	d.awaitRedundant()
	const file = "archive/segments/000000/000000002.seg"
	d.stop(2)
	d.lose(0, file)
	d.lose(1, file)
	if found, err := d.findLosses(); !errors.Is(err, store.ErrUnavailable) {
		t.Fatalf("while the last copy is away, the search gives %+v, %v", found, err)
	}
	d.stop(0, 1)
	d.lose(0, "archive/index")
	putBack := makeUnreadable(d.files(2, file)...)
	d.start(d.all()...)
	d.await("it is ready", func(h store.Health) bool { return h.Stores[1].Quorum && h.Stores[2].Quorum })
	if found, err := d.findLosses(); err == nil {
		t.Fatalf("while the last copy can't be read, the search gives %+v", found)
	}
	d.stop(d.all()...)
	putBack()
	d.lose(2, file, "archive/index") // so it can't join until the segment is buried
	d.start(d.all()...)
	if got := d.giveUp(); !slices.Equal(got, []store.Loss{{First: 2, Last: 2}}) {
		t.Errorf("the losses are %+v", got)
	}
	for i := range 3 {
		d.awaitRedundant()
		d.wipe(i)
		d.start(i)
	}
	d.expectWell("lost", 2)
	d.expect("first", "proof")
}

func TestASegmentWithNoHeaderIsNotGivenUp(t *testing.T) {
	t.Parallel()
	d := rebuildBeside(t, 3)
	d.stop(0)
	d.lose(0, "archive/segments/000000/000000002.seg", "archive/headings")
	d.start(0)
	d.await("it has a quorum", func(h store.Health) bool { return h.Stores[0].Quorum })
	if found := must(d.findLosses()); found.Headless != 2 || len(found.Segments) > 0 {
		t.Errorf("the search finds %+v", found)
	}
}

func TestALostFilingFreesNoName(t *testing.T) {
	t.Parallel()
	for _, withIndex := range []bool{false, true} {
		d := layOut(t, 1).begin()
		must(d.vault().WritingRing(d.ctx))
		expect := storetest.FileSomeJobs(d.ctx, d.client, d.version, func() {})
		d.awaitRedundant()
		d.stop(0)
		if check(os.Remove(d.files(0, segmentFiles)[3])); withIndex {
			d.lose(0, "archive/index")
		}
		d.start(0)
		d.giveUp()
		if d.awaitRedundant(); !withIndex {
			d.stop(0)
			d.lose(0, "archive/index") // which the stub must now make good
			d.start(0)
			expect(t, d.client)
		} else if j := must(d.client.AcceptJob(d.ctx, storetest.Upload(d.ctx, d.client, "first", d.version, 1), d.version)); !j.Lost || len(j.Runs) != 2 {
			t.Errorf("a job whose lines are in the log is %+v", j)
		}
	}
}

func aLostPackIsGivenUp(t *testing.T, d coldDrill) {
	must(d.vault().WritingRing(d.ctx))
	d.decide("lost", "proof")
	d.awaitAllCold(d.all()...)
	if found := must(d.findLosses()); len(found.Segments) > 0 {
		t.Fatalf("while the bucket has the pack, the search finds %+v", found)
	}
	check(d.bucket.Delete(d.ctx, d.config("admin").Cluster, func(string) bool { return true }))
	if got := d.giveUp(); !slices.Equal(got, []store.Loss{{First: 1, Last: 1}}) {
		t.Errorf("the losses are %+v", got)
	}
	d.expectGivenUp("lost", 1)
	d.expectWell("lost", 1)
	d.front.Close()
	if found, err := d.findLosses(); err == nil {
		t.Errorf("while the bucket is away, the search gives %+v", found)
	}
}

// A segment that has just been committed is still staged on every store.
func TestASearchUnderLoadTakesNoNewSegmentForLost(t *testing.T) {
	t.Parallel()
	d := layOut(t, 1).begin()
	must(d.vault().WritingRing(d.ctx))
	l, v := d.load(), d.vault()
	for range 300 {
		if found := must(v.FindLosses(d.ctx, d.client, must(v.Head(d.ctx)), func(int, int) {})); found.Headless > 0 || len(found.Segments) > 0 {
			t.Fatalf("nothing is lost, and the search finds %+v", found)
		}
	}
	l.settle()
}

// Nothing names a job once its lines, its filing and the index are all lost.
func TestAJobsNameIsNotFreedInSilence(t *testing.T) {
	t.Parallel()
	d := layOut(t, 1).begin()
	must(d.vault().WritingRing(d.ctx))
	storetest.FileSomeJobs(d.ctx, d.client, d.version, func() {})
	d.awaitRedundant()
	d.stop(0)
	files := d.files(0, segmentFiles)
	check(errors.Join(os.Remove(files[1]), os.Remove(files[3]))) // the lines of "third", and the filing
	d.lose(0, "archive/index")
	d.start(0)
	if got := d.giveUp(); !slices.Contains(got, store.Loss{First: 4, Last: 4, FreesIDs: true}) {
		t.Errorf("the losses are %+v", got)
	}
}
